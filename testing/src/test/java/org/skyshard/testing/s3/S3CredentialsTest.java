package org.skyshard.testing.s3;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.RestoreSystemProperties;
import org.skyshard.cluster.s3.S3Path;
import org.skyshard.cluster.s3.S3Store;
import org.skyshard.cluster.setting.Settings;

/** A mock on loopback is both the instance metadata service and the JVM's HTTP proxy. */
@RestoreSystemProperties
class S3CredentialsTest {
    private static final Path OBJECT = S3Path.parsePath("s3://survey/t.csv");
    private static final AtomicInteger MOCK_REQUEST_COUNT = new AtomicInteger();

    @TempDir
    static Path directory;

    private static S3Server store;
    private static HttpServer mock;
    private Path credentialsFile;

    @BeforeAll
    static void startServers() throws IOException {
        store = new S3Server(directory.resolve("store"));
        store.putText("t.csv", "id\n1\n");
        mock = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        mock.createContext("/", exchange -> {
            MOCK_REQUEST_COUNT.incrementAndGet();
            byte[] body = (exchange.getRequestURI().getPath().endsWith("/role")
                            ? "{\"AccessKeyId\": \"%s\", \"SecretAccessKey\": \"%s\", \"Expiration\": \"2999-01-01T00:00:00Z\"}"
                                    .formatted(S3Server.ACCESS_KEY, S3Server.SECRET_KEY)
                            : "role")
                    .getBytes(StandardCharsets.UTF_8);
            exchange.sendResponseHeaders(200, body.length);
            exchange.getResponseBody().write(body);
            exchange.close();
        });
        mock.start();
    }

    @AfterAll
    static void stopServers() {
        mock.stop(0);
        store.close();
        S3Store.configureInstance(Settings.EMPTY);
    }

    @BeforeEach
    void setSystemProperties(@TempDir Path homeDirectory) {
        MOCK_REQUEST_COUNT.set(0);
        credentialsFile = homeDirectory.resolve("credentials");
        System.setProperty("aws.sharedCredentialsFile", credentialsFile.toString());
        System.setProperty("aws.configFile", homeDirectory.resolve("config").toString());
        System.setProperty(
                "aws.ec2MetadataServiceEndpoint",
                "http://127.0.0.1:" + mock.getAddress().getPort());
        // With this mode, the SDK asks the instance metadata service for the region.
        System.setProperty("aws.defaultsMode", "auto");
    }

    @Test
    void contactsOnlyTheEndpoint() throws IOException {
        System.setProperty("http.proxyHost", "127.0.0.1");
        System.setProperty("http.proxyPort", String.valueOf(mock.getAddress().getPort()));
        System.setProperty("http.nonProxyHosts", "");
        S3Server.writeCredentials(credentialsFile, S3Server.SECRET_KEY);

        assertThat(readObject("standard")).isEqualTo("id\n1\n");
        assertThat(MOCK_REQUEST_COUNT).hasValue(0);
    }

    @Test
    void asksTheInstanceMetadataServiceOnlyIfASettingSaysSo() throws IOException {
        assertThatThrownBy(() -> readObject("standard")).hasMessageContaining("no S3 credentials");
        Files.writeString(
                credentialsFile,
                "[default]\nrole_arn = arn:aws:iam::1:role/a\ncredential_source = Ec2InstanceMetadata\n");
        assertThatThrownBy(() -> readObject("standard")).hasMessageContaining("no S3 credentials");
        assertThatThrownBy(() -> readObject("anonymous")).hasMessageContaining("status 403");
        assertThat(MOCK_REQUEST_COUNT).hasValue(0);

        assertThat(readObject("instance")).isEqualTo("id\n1\n");
        assertThat(MOCK_REQUEST_COUNT).hasPositiveValue();
    }

    @Test
    void quotesNoSecretInAnError() throws IOException {
        S3Server.writeCredentials(credentialsFile, "wrong-secret");
        assertThatThrownBy(() -> readObject("standard"))
                .hasMessageContaining("status 403")
                .hasMessageNotContaining("wrong-secret")
                .hasNoCause();
        Files.writeString(credentialsFile, "[default]\nwrong-secret\n");
        assertThatThrownBy(() -> readObject("standard"))
                .hasMessageContaining("is malformed")
                .hasNoCause();
        assertThatThrownBy(() -> new Settings(Map.of("s3.endpoint", "http://key:wrong-secret@127.0.0.1")))
                .hasMessageContaining("without credentials")
                .hasMessageNotContaining("wrong-secret");
    }

    @Test
    void refusesALocationWithoutAnEndpoint() {
        S3Store.configureInstance(Settings.EMPTY);
        assertThatThrownBy(() -> Files.exists(OBJECT)).hasMessageContaining("s3.endpoint");
    }

    private static String readObject(String credentialsSource) throws IOException {
        S3Store.configureInstance(new Settings(
                Map.of("s3.endpoint", "http://127.0.0.1:" + store.getPort(), "s3.credentials", credentialsSource)));
        return Files.readString(OBJECT);
    }
}
