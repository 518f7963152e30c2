package org.skyshard.testing.tap;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.crypto.RSASSASigner;
import com.nimbusds.jose.jwk.JWKSet;
import com.nimbusds.jose.jwk.RSAKey;
import com.nimbusds.jose.jwk.gen.RSAKeyGenerator;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.SignedJWT;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import java.util.Map;
import org.eclipse.jetty.util.ssl.SslContextFactory;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.openqa.selenium.Keys;
import org.skyshard.cluster.security.CredentialsGenerator;
import org.skyshard.common.client.Credentials;
import org.skyshard.common.client.TapClient;
import org.skyshard.tap.security.TlsSettings;
import org.skyshard.testing.ProcessCluster;

/** Drives the console with OIDC tokens, through a TLS proxy with a path prefix in front of two coordinators. */
class ProxiedConsoleTest {
    private static final String ISSUER = "https://login.example.org";
    private static final Duration TOKEN_LIFETIME = Duration.ofHours(1);

    @TempDir
    static Path directory;

    private static RSAKey signingKey;
    private static PrefixProxy proxy;
    private static ProcessCluster cluster;

    /** The TAP base URL redirects to the console. */
    @AutoClose
    private final Browser browser = new Browser(proxy.getUrl() + "/tap", directory);

    @BeforeAll
    static void startCluster() throws Exception {
        signingKey = new RSAKeyGenerator(2048).generate();
        Path keysFile = Files.writeString(directory.resolve("keys.json"), new JWKSet(signingKey).toString(true));
        CredentialsGenerator.generateCredentials(directory.resolve("tls"), List.of());
        SslContextFactory factory = new TlsSettings("tls/node.crt", "tls/node.key").createContextFactory(directory);
        factory.start();
        proxy = new PrefixProxy(factory.getSslContext());
        Path file = Files.writeString(
                directory.resolve("http.yaml"), """
                public_url: %s
                oidc: {issuer: "%s", audience: skyshard, jwks_url: "%s", operator_group: operators}
                """.formatted(proxy.getUrl(), ISSUER, keysFile.toUri()));
        cluster = ProcessCluster.startCluster(
                directory.resolve("cluster"), 1, 2, 2, Map.of("http.configuration", file.toString()));
        proxy.startForwarding(List.of(cluster.getUrl(0), cluster.getUrl(1)));
        Credentials credentials = Credentials.createBearer(createToken("admin", "operators", TOKEN_LIFETIME));
        try (TapClient operator =
                new TapClient(proxy.getUrl(), credentials.withTrustedCertificates(directory.resolve("tls/ca.crt")))) {
            SampleReleases.publishLabels(operator, directory);
        }
    }

    @AfterAll
    static void stopCluster() {
        proxy.close();
        cluster.close();
    }

    @Test
    void uploadsDownloadsAndDeletesUnderThePrefix() throws Exception {
        signIn(createToken("first", "astronomers", TOKEN_LIFETIME));
        browser.waitForText("#account", "Sign out oidc:first");
        browser.waitForText("#schema", "RAJ2000");
        browser.waitForText("#cluster-summary", "2 workers");
        assertThat(browser.findElement("#tap-url").getText()).isEqualTo(proxy.getUrl() + "/tap");
        assertThat(browser.findElement("#show-running").isDisplayed()).isFalse();

        browser.findElement("#upload-file")
                .sendKeys(Files.writeString(directory.resolve("ids.txt"), "id\n2\n7\n")
                        .toString());
        browser.typeText("#sql", "SELECT RAJ2000 FROM TAP_UPLOAD.upload JOIN label USING (id)");
        browser.clickElement("#submit");
        browser.clickElement(".job .view");
        browser.waitForText("#table tbody", "10.6");

        String jobId = browser.findElement(".job .details").getText().split(" ")[0];
        browser.findElement(".job select").sendKeys(Keys.DOWN, Keys.DOWN);
        browser.clickElement(".job .download");
        await().atMost(Browser.TIMEOUT)
                .untilAsserted(
                        () -> assertThat(directory.resolve(jobId + ".tsv")).hasContent("RAJ2000\n10.6\n"));
        assertThat(directory.resolve(jobId + ".csv"))
                .as("the format that the Down key passed")
                .doesNotExist();

        browser.clickElement(".job .delete");
        browser.getConfirmation().accept();
        browser.waitForText("#jobs", "No jobs yet");
        assertThat(browser.readErrors())
                .as("only the request before the sign-in fails")
                .singleElement()
                .asString()
                .contains("api/status", "401");
    }

    @Test
    void refusesAnExpiredTokenAndAcceptsAnOperator() throws Exception {
        signIn(createToken("admin", "operators", TOKEN_LIFETIME.negated()));
        browser.waitForText("#sign-in-error", "Expired JWT");
        signIn(createToken("admin", "operators", TOKEN_LIFETIME));
        browser.clickElement("#show-running");
        browser.waitForText("#running-message", "No query is running");
    }

    @Test
    void showsAndRemovesPersonalTables() throws Exception {
        signIn(createToken("second", "astronomers", TOKEN_LIFETIME));
        browser.waitForText("#schema", "RAJ2000");
        browser.typeText("#sql", "CREATE TABLE mydb.selection AS SELECT id, POINT(RAJ2000, DEJ2000) AS p FROM label");
        browser.clickElement("#submit");
        browser.waitForText("#schema", "mydb");
        browser.typeText("#sql", "SELECT * FROM mydb.selection WHERE id = 2");
        browser.clickElement("#run");
        browser.waitForText("#table tbody", "2 10.6 -20.5");
        browser.typeText("#sql", "DROP TABLE mydb.selection");
        browser.clickElement("#run");
        await().atMost(Browser.TIMEOUT)
                .until(() -> !browser.findElement("#schema").getText().contains("mydb"));
    }

    private void signIn(String token) {
        browser.waitForText("#sign-in", "Password or token");
        browser.typeText("#secret", token);
        browser.clickElement("#sign-in .primary");
    }

    private static String createToken(String user, String group, Duration lifetime) throws JOSEException {
        SignedJWT token = new SignedJWT(
                new JWSHeader(JWSAlgorithm.RS256),
                new JWTClaimsSet.Builder()
                        .issuer(ISSUER)
                        .audience("skyshard")
                        .subject(user)
                        .claim("groups", List.of(group))
                        .expirationTime(Date.from(Instant.now().plus(lifetime)))
                        .build());
        token.sign(new RSASSASigner(signingKey));
        return token.serialize();
    }
}
