package org.skyshard.testing.tap;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.skyshard.testing.ProcessCluster.runCommand;

import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyStore;
import java.security.cert.CertificateFactory;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.skyshard.cli.release.ReleaseClient;
import org.skyshard.cluster.security.CredentialsGenerator;
import org.skyshard.common.client.Credentials;
import org.skyshard.common.client.TapClient;
import org.skyshard.testing.ProcessCluster;

/** Drives the clients against a cluster with HTTPS and accounts that {@code skyshard user} created. */
class SecuredServiceTest {
    private static final Map<String, String> TOKENS = new HashMap<>();

    @TempDir
    static Path directory;

    private static ProcessCluster cluster;
    private static Path authorityFile;
    private static Programs programs;
    private static String url;

    @BeforeAll
    static void startCluster() throws Exception {
        CredentialsGenerator.generateCredentials(directory.resolve("tls"), List.of());
        authorityFile = directory.resolve("tls/ca.crt");
        String configuration = "tls: {certificate_file: tls/node.crt, private_key_file: tls/node.key}\nusers:\n"
                + createAccount("user", "first") + createAccount("user", "second")
                + createAccount("user", "admin", "--operator");
        Path file = Files.writeString(directory.resolve("http.yaml"), configuration);
        cluster = ProcessCluster.startCluster(
                directory.resolve("cluster"), 1, 2, 2, Map.of("http.configuration", file.toString()));
        url = cluster.getUrl(0);
        try (TapClient operator = signIn("admin")) {
            SampleReleases.publishLabels(operator, directory);
        }
        programs = new Programs(
                directory,
                Map.of(
                        "SKYSHARD_URL", url,
                        "SECOND_URL", cluster.getUrl(1),
                        "REQUESTS_CA_BUNDLE", authorityFile.toString(),
                        "FIRST_TOKEN", TOKENS.get("first"),
                        "SECOND_TOKEN", TOKENS.get("second")));
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
    }

    @Test
    void closesTheMetadataPortsToCallersWithoutNodeCredentials() throws Exception {
        assertThat(ProcessCluster.runCommand("metadata", "status", "--dir=" + cluster.getDirectory())
                        .getSuccessfulOutput())
                .contains("leading");
        assertThat(ProcessCluster.runCommand("metadata", "status", "--metadata=" + cluster.getMetadataAddresses())
                        .errorOutput())
                .contains("no metadata quorum");
    }

    @Test
    void refusesAccountsWithoutNodeCredentials() throws Exception {
        assertThat(ProcessCluster.runCommand(
                                "node",
                                "coordinator",
                                "--dir=" + directory.resolve("unprotected"),
                                "--metadata=" + cluster.getMetadataAddresses(),
                                "--set=http.configuration=" + directory.resolve("http.yaml"))
                        .errorOutput())
                .contains("has accounts", "--credentials");
    }

    @Test
    void isolatesUsersOfPyvo() throws Exception {
        assertThat(programs.runPythonTests("test_isolation.py").getSuccessfulOutput())
                .contains("\nOK");
    }

    @Test
    void acceptsBasicAuthenticationFromStilts() throws Exception {
        assertThat(runTapQuery("tapurl=" + url + "/tap", "adql=SELECT MAX(id) AS largest FROM label", "progress=false"))
                .endsWith("largest\n2\n");
    }

    /** The parameter {@code progress} is valid only for a job, which is the default. */
    @ParameterizedTest
    @ValueSource(strings = {"sync=true", "progress=false"})
    void acceptsAnUploadFromStilts(String mode) throws Exception {
        Path file = Files.writeString(directory.resolve("targets.csv"), "id\n7\n");
        assertThat(runTapQuery(
                        "tapurl=" + url + "/auth/tap",
                        "interface=cap",
                        mode,
                        "adql=SELECT id FROM TAP_UPLOAD.up1",
                        "nupload=1",
                        "upload1=" + file,
                        "ufmt1=csv"))
                .endsWith("id\n7\n");
    }

    @Test
    @ExpectedToFail(value = "FAIL13", withExceptions = AssertionError.class)
    void acceptsAnUploadFromStiltsWithoutThePrefix() throws Exception {
        Path file = Files.writeString(directory.resolve("unprefixed.csv"), "id\n7\n");
        assertThat(runTapQuery(
                        "tapurl=" + url + "/tap",
                        "sync=true",
                        "adql=SELECT id FROM TAP_UPLOAD.up1",
                        "nupload=1",
                        "upload1=" + file,
                        "ufmt1=csv"))
                .endsWith("id\n7\n");
    }

    private static String runTapQuery(String... parameters) throws Exception {
        Path trustStore = directory.resolve("trust.jks");
        KeyStore store = KeyStore.getInstance("JKS");
        store.load(null, null);
        try (InputStream input = Files.newInputStream(authorityFile);
                OutputStream output = Files.newOutputStream(trustStore)) {
            store.setCertificateEntry(
                    "authority", CertificateFactory.getInstance("X.509").generateCertificate(input));
            store.store(output, new char[0]);
        }
        List<String> arguments = new ArrayList<>(List.of(
                "-Djavax.net.ssl.trustStore=" + trustStore,
                "-Dstar.basicauth.user=first",
                "-Dstar.basicauth.password=" + TOKENS.get("first"),
                "tapquery",
                "ofmt=csv"));
        arguments.addAll(List.of(parameters));
        return programs.runStilts(arguments.toArray(String[]::new)).getSuccessfulOutput();
    }

    @Test
    void reservesReleasesForOperators() {
        try (ReleaseClient releases = new ReleaseClient(signIn("first"))) {
            assertThatThrownBy(() -> releases.dropRelease("labels")).hasMessageContaining("operator role");
        }
    }

    @Test
    void signsInToTheConsole() {
        try (Browser browser = new Browser(url, directory)) {
            browser.waitForText("#sign-in", "Password or token");
            browser.typeText("#secret", "wrong");
            browser.clickElement("#sign-in button");
            browser.waitForText("#sign-in-error", "invalid bearer token");
            browser.typeText("#secret", TOKENS.get("second"));
            browser.clickElement("#sign-in button");
            browser.waitForText("#account", "Sign out second");
            browser.typeText("#sql", "SELECT text FROM label");
            browser.clickElement("#run");
            browser.waitForText("#table", SampleReleases.MARKUP);
        }
    }

    private static String createAccount(String... arguments) throws Exception {
        ProcessCluster.CommandResult result = runCommand(arguments);
        TOKENS.put(arguments[1], result.errorOutput().strip().replaceFirst("(?s).*token: ", ""));
        return result.getSuccessfulOutput();
    }

    private static TapClient signIn(String user) {
        return new TapClient(url, Credentials.createBearer(TOKENS.get(user)).withTrustedCertificates(authorityFile));
    }
}
