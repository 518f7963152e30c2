package org.skyshard.tap;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import java.math.BigInteger;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.hc.core5.ssl.SSLContexts;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.openssl.jcajce.JcaPEMWriter;
import org.bouncycastle.openssl.jcajce.JcaPKCS8Generator;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.skyshard.cluster.membership.NodeInfo;
import org.skyshard.cluster.node.NodeRole;
import org.skyshard.common.client.TapQuery;
import org.skyshard.tap.security.TlsSettings;

/** The certificates of an outdated coordinator to which a download is relayed. The upgraded one's certificate names localhost. */
class RelayCertificateTest extends ServerFixture {
    private static final String PATH = "/tap/async/job1/results/result";
    private static final GeneralName OWN_NAME = new GeneralName(GeneralName.dNSName, "localhost");

    @ParameterizedTest
    @CsvSource({
        "true, true, 127.0.0.1, 200",
        "true, true, localhost, 200",
        "true, true, other.invalid, 307",
        "true, false, 127.0.0.1, 307",
        "true, false, localhost, 307",
        "false, true, 127.0.0.1, 307"
    })
    void relaysOnlyToAVerifiedPeerAndOtherwiseRedirects(
            boolean listsAuthority, boolean hasSameAuthority, String peerHost, int expectedStatus) throws Exception {
        startServer(null);
        backend.results.put("rows", SampleResults.createRandom(3, 5));
        client.submitJob(new TapQuery("rows", "csv"));
        server.close();
        KeyPair authority = createKeyPair();
        writeCredentials("own", OWN_NAME, authority, listsAuthority);
        writeCredentials(
                "peer",
                new GeneralName(peerHost.equals("127.0.0.1") ? GeneralName.iPAddress : GeneralName.dNSName, peerHost),
                hasSameAuthority ? authority : createKeyPair(),
                true);
        startServer("tls: {certificate_file: own.crt, private_key_file: own.key}");
        AtomicInteger requestCount = new AtomicInteger();
        HttpsServer peer = startPeer(requestCount);
        String url = "https://127.0.0.1:" + peer.getAddress().getPort();
        backend.nodes = List.of(new NodeInfo("old", NodeRole.COORDINATOR, 1, "127.0.0.1", 1, "rack", 1, 1, url, 1, ""));
        backend.outdatedCoordinators = backend.nodes;
        ((FakeJobService) backend.getJobService()).excludesOutdatedCoordinators = false;
        ((FakeJobService) backend.getJobService()).spansUpgrade = true;

        try (HttpClient tlsClient = HttpClient.newBuilder()
                .sslContext(SSLContexts.custom()
                        .loadTrustMaterial(
                                new TlsSettings("own.crt", "own.key")
                                        .createContextFactory(directory)
                                        .getKeyStore(),
                                null)
                        .build())
                .build()) {
            HttpResponse<String> response = tlsClient.send(
                    HttpRequest.newBuilder(URI.create(
                                    server.getUrl().replace("127.0.0.1", "localhost") + PATH + "?FORMAT=fits"))
                            .build(),
                    HttpResponse.BodyHandlers.ofString());
            assertThat(response.statusCode()).as(response.body()).isEqualTo(expectedStatus);
            if (expectedStatus == 200) {
                assertThat(response.body()).isEqualTo("old");
            } else {
                assertThat(requestCount).hasValue(0);
                assertThat(response.headers().firstValue("Location").orElseThrow())
                        .startsWith(url + PATH + "?")
                        .contains("fits");
                // FAIL54: a client drops its credentials at a redirect.
                response = tlsClient.send(
                        HttpRequest.newBuilder(response.uri())
                                .header("Authorization", "Bearer token")
                                .build(),
                        HttpResponse.BodyHandlers.ofString());
                assertThat(response.body()).startsWith("SIMPLE");
                assertThat(requestCount).hasValue(0);
                assertThat(backend.getJobService().excludesOutdatedCoordinators("job1"))
                        .isTrue();
            }
        } finally {
            peer.stop(0);
        }
    }

    private HttpsServer startPeer(AtomicInteger requestCount) throws Exception {
        var factory = new TlsSettings("peer.crt", "peer.key").createContextFactory(directory);
        factory.start();
        HttpsServer peer = HttpsServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        peer.setHttpsConfigurator(new HttpsConfigurator(factory.getSslContext()));
        peer.createContext("/", exchange -> {
            requestCount.incrementAndGet();
            exchange.sendResponseHeaders(200, 3);
            exchange.getResponseBody().write("old".getBytes(UTF_8));
            exchange.close();
        });
        peer.start();
        return peer;
    }

    private void writeCredentials(String name, GeneralName host, KeyPair authority, boolean listsAuthority)
            throws Exception {
        KeyPair keys = createKeyPair();
        var signer = new JcaContentSignerBuilder("SHA256withECDSA").build(authority.getPrivate());
        try (JcaPEMWriter certificates = new JcaPEMWriter(Files.newBufferedWriter(directory.resolve(name + ".crt")));
                JcaPEMWriter key = new JcaPEMWriter(Files.newBufferedWriter(directory.resolve(name + ".key")))) {
            key.writeObject(new JcaPKCS8Generator(keys.getPrivate(), null));
            certificates.writeObject(createBuilder(name, keys)
                    .addExtension(Extension.subjectAlternativeName, false, new GeneralNames(host))
                    .build(signer));
            if (listsAuthority) {
                certificates.writeObject(createBuilder("authority", authority)
                        .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
                        .build(signer));
            }
        }
    }

    private static JcaX509v3CertificateBuilder createBuilder(String subject, KeyPair keys) {
        return new JcaX509v3CertificateBuilder(
                new X500Name("CN=authority"),
                new BigInteger(1, subject.getBytes(UTF_8)),
                Date.from(Instant.now().minus(Duration.ofDays(1))),
                Date.from(Instant.now().plus(Duration.ofDays(1))),
                new X500Name("CN=" + subject),
                keys.getPublic());
    }

    private static KeyPair createKeyPair() throws Exception {
        KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
        generator.initialize(256);
        return generator.generateKeyPair();
    }
}
