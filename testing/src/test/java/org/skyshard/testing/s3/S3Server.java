package org.skyshard.testing.s3;

import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.skyshard.cluster.node.Ports;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.awscore.defaultsmode.DefaultsMode;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;

/** SeaweedFS on loopback, without telemetry, with one bucket and one account. bin/test installs it and sets SKYSHARD_TEST_SEAWEEDFS. */
final class S3Server implements AutoCloseable {
    static final String BUCKET = "survey";
    static final String ACCESS_KEY = "test-access-key";
    static final String SECRET_KEY = "test-secret-key-4f1c";

    private final Process process;
    private final Thread shutdownHook;
    private final int port;
    private final S3Client client;

    S3Server(Path directory) throws IOException {
        Files.createDirectories(directory);
        Path accounts = Files.writeString(directory.resolve("accounts.json"), """
                {"identities": [{"name": "test", "credentials": [{"accessKey": "%s", "secretKey": "%s"}], "actions": ["Admin", "Read", "List", "Write"]}]}
                """.formatted(ACCESS_KEY, SECRET_KEY));
        List<String> command = new ArrayList<>(List.of(
                System.getenv().getOrDefault("SKYSHARD_TEST_SEAWEEDFS", "weed"),
                "server",
                "-dir=" + directory,
                "-ip=127.0.0.1",
                "-ip.bind=127.0.0.1",
                "-master.telemetry=false",
                "-master.peers=none",
                "-master.volumeSizeLimitMB=1024",
                "-volume.max=64",
                "-volume.minFreeSpace=0",
                "-filer.localSocket=filer.sock",
                "-s3",
                "-s3.localSocket=s3.sock",
                "-s3.port.iceberg=0",
                "-s3.config=" + accounts));
        port = Ports.findFreeRange(8);
        int nextPort = port;
        for (String service : List.of("s3", "master", "volume", "filer")) {
            command.add("-" + service + ".port=" + nextPort++);
            command.add("-" + service + ".port.grpc=" + nextPort++);
        }
        process = new ProcessBuilder(command)
                .directory(directory.toFile())
                .redirectErrorStream(true)
                .redirectOutput(directory.resolve("server.log").toFile())
                .start();
        shutdownHook = new Thread(process::destroyForcibly);
        Runtime.getRuntime().addShutdownHook(shutdownHook);
        client = S3Client.builder()
                .endpointOverride(URI.create("http://127.0.0.1:" + port))
                .region(Region.US_EAST_1)
                .defaultsMode(DefaultsMode.STANDARD)
                .forcePathStyle(true)
                .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
                .credentialsProvider(
                        StaticCredentialsProvider.create(AwsBasicCredentials.create(ACCESS_KEY, SECRET_KEY)))
                .build();
        await().atMost(Duration.ofMinutes(3))
                .failFast(() -> !process.isAlive())
                .ignoreExceptions()
                .untilAsserted(() -> {
                    if (client.listBuckets().buckets().isEmpty()) {
                        client.createBucket(request -> request.bucket(BUCKET));
                    }
                    putText("ready", "x".repeat(100_000));
                });
    }

    int getPort() {
        return port;
    }

    void putText(String key, String text) {
        client.putObject(request -> request.bucket(BUCKET).key(key), RequestBody.fromString(text));
    }

    void putFile(String key, Path file) {
        client.putObject(request -> request.bucket(BUCKET).key(key), file);
    }

    /** Copies each file under {@code directory} to the key {@code prefix/RELATIVE_PATH}. */
    void putDirectory(String prefix, Path directory) throws IOException {
        try (Stream<Path> paths = Files.walk(directory)) {
            paths.filter(Files::isRegularFile)
                    .forEach(path -> putFile(prefix + "/" + directory.relativize(path), path));
        }
    }

    List<String> listKeys(String prefix) {
        return client.listObjectsV2Paginator(request -> request.bucket(BUCKET).prefix(prefix)).contents().stream()
                .map(object -> object.key())
                .toList();
    }

    byte[] getBytes(String key) {
        return client.getObjectAsBytes(request -> request.bucket(BUCKET).key(key))
                .asByteArray();
    }

    void putBytes(String key, byte[] data) {
        client.putObject(request -> request.bucket(BUCKET).key(key), RequestBody.fromBytes(data));
    }

    void flipMiddleBit(String key) {
        byte[] data = getBytes(key);
        data[data.length / 2] ^= 1;
        putBytes(key, data);
    }

    void deleteObject(String key) {
        client.deleteObject(request -> request.bucket(BUCKET).key(key));
    }

    /** Returns an AWS credentials file with the account's access key and {@code secretKey}. */
    static Path writeCredentials(Path file, String secretKey) throws IOException {
        return Files.writeString(
                file, "[default]\naws_access_key_id = " + ACCESS_KEY + "\naws_secret_access_key = " + secretKey + "\n");
    }

    @Override
    public void close() {
        client.close();
        process.destroyForcibly().onExit().join();
        Runtime.getRuntime().removeShutdownHook(shutdownHook);
    }
}
