package org.skyshard.testing.s3;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyStore;
import java.security.cert.CertificateFactory;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.skyshard.cluster.archive.ArchiveStore;
import org.skyshard.cluster.s3.S3Path;
import org.skyshard.cluster.s3.S3Store;
import org.skyshard.cluster.security.CredentialsGenerator;
import org.skyshard.cluster.security.NodeCredentials;
import org.skyshard.cluster.setting.Settings;
import org.skyshard.testing.s3.S3Proxy.Fault;

/** Objects of several parts and HTTPS, without a cluster. */
class ArchiveStoreTest {
    private static final String URL = "s3://" + S3Server.BUCKET + "/a b+c";

    @TempDir
    static Path directory;

    private static S3Server server;

    @BeforeAll
    static void startServer() throws IOException {
        server = new S3Server(directory.resolve("store"));
        System.setProperty(
                "aws.sharedCredentialsFile",
                S3Server.writeCredentials(directory.resolve("credentials"), S3Server.SECRET_KEY)
                        .toString());
    }

    @AfterAll
    static void stopServer() {
        server.close();
        S3Store.configureInstance(Settings.EMPTY);
        System.clearProperty("aws.sharedCredentialsFile");
    }

    @AfterEach
    void clearTrustStore() {
        System.clearProperty("javax.net.ssl.trustStore");
        System.clearProperty("javax.net.ssl.trustStorePassword");
    }

    private static ArchiveStore openStore(S3Proxy proxy) {
        S3Store.configureInstance(new Settings(Map.of("s3.endpoint", proxy.getUrl(), "s3.attempts", "3")));
        return ArchiveStore.openStore(URL);
    }

    @Test
    void repeatsOnlyTheFailedPartAndContinuesATruncatedRead() throws IOException {
        byte[] data = new byte[(64 << 20) + 12_345];
        new Random(1).nextBytes(data);
        try (S3Proxy proxy = new S3Proxy(server.getPort())) {
            ArchiveStore store = openStore(proxy);
            AtomicInteger partCount = new AtomicInteger();
            AtomicInteger readCount = new AtomicInteger();
            proxy.setFaults(request -> request.method().equals("PUT") && partCount.incrementAndGet() == 2
                    ? Fault.INTERNAL_ERROR
                    : request.isObjectRead() && readCount.incrementAndGet() == 1 ? Fault.TRUNCATED_BODY : Fault.NONE);

            store.writeBytes("large/file", data);

            assertThat(partCount).hasValue(3);
            assertThat(Arrays.mismatch(store.readBytes("large/file"), data)).isEqualTo(-1);
            assertThat(readCount).hasValue(2);

            Set<String> methods = ConcurrentHashMap.newKeySet();
            proxy.setFaults(request -> {
                methods.add(request.method());
                return request.target().contains("partNumber=2") ? Fault.THROTTLING : Fault.NONE;
            });
            assertThatThrownBy(() -> store.writeBytes("large/aborted", data)).hasMessageContaining("status 503");
            assertThat(methods).contains("DELETE");
            assertThat(store.listObjects("large")).containsOnlyKeys("large/file");
        }
    }

    @Test
    void usesHttpsOnlyWithATrustedCertificateForTheEndpoint() throws Exception {
        for (String host : List.of("127.0.0.1", "127.0.0.2")) {
            NodeCredentials credentials = CredentialsGenerator.generateCredentials(directory.resolve(host), List.of());
            try (S3Proxy proxy = new S3Proxy(server.getPort(), host, credentials.createSslContext())) {
                clearTrustStore();
                assertThatThrownBy(() -> openStore(proxy).listObjects("secure"))
                        .hasMessageContaining("certification path");

                trustAuthority(credentials);
                ArchiveStore store = openStore(proxy);
                if (host.equals("127.0.0.1")) {
                    store.writeBytes("secure/file", new byte[] {1, 2, 3});
                    assertThat(store.readBytes("secure/file")).containsExactly(1, 2, 3);
                    assertThat(Files.readAllBytes(S3Path.parsePath(URL + "/secure/file")))
                            .containsExactly(1, 2, 3);
                } else {
                    assertThatThrownBy(() -> store.listObjects("secure"))
                            .hasMessageContaining("subject alternative name");
                }
            }
        }
    }

    private static void trustAuthority(NodeCredentials credentials) throws Exception {
        KeyStore trustStore = KeyStore.getInstance("PKCS12");
        trustStore.load(null, null);
        Path file = credentials.directory().resolve("trust.p12");
        try (InputStream input = Files.newInputStream(credentials.directory().resolve(NodeCredentials.AUTHORITY_FILE));
                OutputStream output = Files.newOutputStream(file)) {
            trustStore.setCertificateEntry(
                    "authority", CertificateFactory.getInstance("X.509").generateCertificate(input));
            trustStore.store(output, "password".toCharArray());
        }
        System.setProperty("javax.net.ssl.trustStore", file.toString());
        System.setProperty("javax.net.ssl.trustStorePassword", "password");
    }
}
