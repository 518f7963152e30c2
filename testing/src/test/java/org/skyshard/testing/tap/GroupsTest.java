package org.skyshard.testing.tap;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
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
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Date;
import java.util.List;
import java.util.Map;
import org.awaitility.core.ThrowingRunnable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.skyshard.cli.release.ReleaseClient;
import org.skyshard.common.client.Credentials;
import org.skyshard.common.client.TapClient;
import org.skyshard.common.client.TapQuery;
import org.skyshard.coordinator.release.LoadOptions;
import org.skyshard.coordinator.release.LoadRequest;
import org.skyshard.tap.security.Passwords;
import org.skyshard.testing.ProcessCluster;

/** The release {@code secret} is current, and only the group {@code team} reads it. Each account's token is its name. */
class GroupsTest {
    private static final String COUNT = "SELECT COUNT(*) FROM ";
    private static final List<List<String>> TWO_ROWS = List.of(List.of("2"));
    private static final List<TapClient> CLIENTS = new ArrayList<>();

    @TempDir
    static Path directory;

    private static ProcessCluster cluster;
    private static RSAKey signingKey;
    private static ReleaseClient releases;

    @BeforeAll
    static void startCluster() throws Exception {
        signingKey = new RSAKeyGenerator(2048).keyID("key").generate();
        Files.writeString(directory.resolve("keys.json"), new JWKSet(signingKey.toPublicJWK()).toString());
        Path configuration = writeConfiguration("", "member");
        cluster = ProcessCluster.startCluster(
                directory.resolve("cluster"), 1, 2, 2, Map.of("http.configuration", configuration.toString()));
        releases = new ReleaseClient(connect(0, "admin"));
        Files.writeString(directory.resolve("t.csv"), "id,ra,dec\n1,1.0,2.0\n2,3.0,4.0\n");
        loadRelease("open");
        releases.publishRelease("open");
        loadRelease("secret");
        runSetCommand("secret", "team,other").getSuccessfulOutput();
        releases.publishRelease("secret");
    }

    @AfterAll
    static void stopCluster() {
        CLIENTS.forEach(TapClient::close);
        cluster.close();
    }

    @Test
    void showsAReleaseOnlyToItsReadersAndOperators() throws Exception {
        for (String token : List.of("member", "admin", createJwt("a", "team"))) {
            TapClient client = connect(1, token);
            for (String table : List.of("t", "secret.t", "open.t")) {
                assertThat(client.fetchRows(COUNT + table)).isEqualTo(TWO_ROWS);
            }
            client.waitForJob(client.submitJob(new TapQuery(COUNT + "secret.t", "csv")))
                    .checkCompleted();
            assertThat(describeCatalog(client)).allMatch(text -> text.contains("secret"));
        }
        TapClient anonymous = new TapClient(cluster.getUrl(1));
        CLIENTS.add(anonymous);
        // The plans of these queries are now cached.
        for (TapClient client : List.of(connect(1, "outsider"), connect(1, createJwt("b", "guests")), anonymous)) {
            assertThat(client.fetchRows(COUNT + "open.t")).isEqualTo(TWO_ROWS);
            assertThatThrownBy(() -> client.fetchRows(COUNT + "secret.t")).hasMessageContaining("unknown release");
            assertThatThrownBy(() -> client.fetchRows(COUNT + "t"))
                    .hasMessageContaining("current release")
                    .hasMessageNotContaining("secret");
            assertThatThrownBy(() -> client.getText("/tap/sync?LANG=ADQL&RELEASE=secret&QUERY=SELECT+*+FROM+t"))
                    .hasMessageContaining("no published release named secret");
            assertThatThrownBy(() -> client.waitForJob(client.submitJob(new TapQuery(COUNT + "secret.t", "csv")))
                            .checkCompleted())
                    .hasMessageContaining("unknown release");
            assertThatThrownBy(() -> client.getText("/api/releases/secret/sky-map"))
                    .hasMessageContaining("unknown release");
            assertThat(describeCatalog(client)).noneMatch(text -> text.contains("secret"));
            assertThat(client.getText("/tap/examples")).doesNotContain("secret");
        }
    }

    @Test
    void restrictsDerivedReleasesAndValueAddedCatalogsLikeTheirSource() throws IOException {
        loadManifest("release: derived\nbase: secret\ntables:\n  - {name: more, kind: replicated, files: [t.csv]}\n");
        loadManifest("""
                catalog: added
                tables:
                  - {name: score, kind: child, files: [t.csv], parent: secret.t, parent_id_column: id}
                """);
        releases.publishRelease("added");
        releases.publishRelease("derived");
        releases.publishRelease("secret");

        assertThat(connect(1, "member").fetchRows(COUNT + "derived.t")).isEqualTo(TWO_ROWS);
        assertThat(connect(1, "member").fetchRows(COUNT + "added.score")).isEqualTo(TWO_ROWS);
        TapClient outsider = connect(1, "outsider");
        for (String table : List.of("derived.t", "added.score")) {
            assertThatThrownBy(() -> outsider.fetchRows(COUNT + table)).hasMessageContaining("unknown release");
        }
        assertThat(describeCatalog(outsider)).noneMatch(text -> text.contains("score") || text.contains("more"));
    }

    @Test
    void changesTheReadersOnAllCoordinatorsBeforeTheCommandReturns() throws IOException {
        loadRelease("changing");
        releases.publishRelease("changing");
        releases.publishRelease("secret");
        TapClient outsider = connect(1, "outsider");
        for (int round = 0; round < 5; round++) {
            releases.setReaders("changing", List.of("PUBLIC"));
            assertThat(outsider.fetchRows(COUNT + "changing.t")).isEqualTo(TWO_ROWS);
            releases.setReaders("changing", List.of("team"));
            assertThatThrownBy(() -> outsider.fetchRows(COUNT + "changing.t")).hasMessageContaining("unknown release");
        }
        assertThat(runSetCommand("changing", "").errorOutput()).contains("PUBLIC");
        assertThatThrownBy(() -> releases.setReaders("changing", List.of("team", "PUBLIC")))
                .hasMessageContaining("PUBLIC");
        assertThatThrownBy(() -> new ReleaseClient(outsider).setReaders("changing", List.of("PUBLIC")))
                .hasMessageContaining("operator role");
    }

    @Test
    void reloadsAccountsAndGroupsButKeepsThemIfTheFileIsInvalid() throws IOException {
        TapClient monitor = connect(0, "prometheus");
        TapClient first = connect(0, Credentials.createBasic("late", "first"));
        TapClient second = connect(0, Credentials.createBasic("late", "second"));
        String account = "  - {name: late, password_bcrypt: \"%s\"}\n";
        assertThatThrownBy(() -> first.fetchRows(COUNT + "open.t")).hasMessageContaining("wrong user name");

        writeConfiguration(account.formatted(Passwords.hashPassword("first")), "member, late");
        waitUntil(() -> assertThat(first.fetchRows(COUNT + "secret.t")).isEqualTo(TWO_ROWS));

        Files.writeString(directory.resolve("http.yaml"), "users: [");
        waitUntil(() -> assertThat(monitor.getText("/metrics")).contains("skyshard_configuration_valid 0"));
        assertThat(first.fetchRows(COUNT + "secret.t")).isEqualTo(TWO_ROWS);

        writeConfiguration(account.formatted(Passwords.hashPassword("second")), "member");
        waitUntil(() -> assertThat(second.fetchRows(COUNT + "open.t")).isEqualTo(TWO_ROWS));
        assertThatThrownBy(() -> first.fetchRows(COUNT + "open.t")).hasMessageContaining("wrong user name");
        assertThatThrownBy(() -> second.fetchRows(COUNT + "secret.t")).hasMessageContaining("unknown release");
        waitUntil(() -> assertThat(monitor.getText("/metrics")).contains("skyshard_configuration_valid 1"));
    }

    @Test
    void appliesTheLargestQuotaOfAUsersGroups() throws JOSEException {
        TapQuery query = new TapQuery(COUNT + "open.t", "csv");
        TapClient small = connect(0, createJwt("c", "small"));
        small.submitJob(query);
        assertThatThrownBy(() -> small.submitJob(query)).hasMessageContaining("max_stored_jobs=1");
        TapClient both = connect(0, createJwt("d", "small", "large"));
        both.submitJob(query);
        both.submitJob(query);
        assertThatThrownBy(() -> both.submitJob(query)).hasMessageContaining("max_stored_jobs=2");
    }

    @Test
    void letsAMonitorReadOnlyMetrics() {
        TapClient monitor = connect(0, "prometheus");
        assertThat(monitor.getText("/metrics/cluster"))
                .containsPattern("skyshard_node_disk_capacity_bytes\\{node=\"worker-0\",disk=\"0\"} [1-9]")
                .containsPattern("skyshard_node_disk_free_bytes\\{node=\"worker-1\",disk=\"0\"} [1-9]")
                .contains("skyshard_node_scrub_age_seconds{node=\"worker-0\"}");
        assertThatThrownBy(() -> monitor.fetchRows(COUNT + "open.t")).hasMessageContaining("only read metrics");
        assertThatThrownBy(() -> monitor.getText("/admin/releases")).hasMessageContaining("only read metrics");
        assertThatThrownBy(() -> connect(0, "member").getText("/metrics")).hasMessageContaining("role");
    }

    @Test
    void reportsNodesThatAreDown() throws IOException {
        TapClient monitor = connect(0, "prometheus");
        assertThat(monitor.getText("/metrics/cluster")).contains("skyshard_node_up{node=\"coordinator-1\"} 1");
        cluster.stopNodes("worker-1", "coordinator-1");
        try {
            assertThat(monitor.getText("/metrics/cluster"))
                    .contains(
                            "skyshard_node_up{node=\"worker-0\"} 1",
                            "skyshard_node_up{node=\"coordinator-1\"} 0",
                            "skyshard_node_up{node=\"worker-1\"} 0");
        } finally {
            cluster.restartNodes();
        }
    }

    private static List<String> describeCatalog(TapClient client) {
        return List.of(
                client.fetchRows("SELECT * FROM TAP_SCHEMA.tables").toString(),
                client.fetchRows("SELECT * FROM TAP_SCHEMA.columns").toString(),
                client.getText("/tap/tables"),
                client.getText("/api/status"),
                client.getText("/api/catalog?RELEASE=secret"));
    }

    private static void waitUntil(ThrowingRunnable assertion) {
        await().atMost(Duration.ofMinutes(1)).ignoreExceptions().untilAsserted(assertion);
    }

    private static Path writeConfiguration(String moreUsers, String teamMembers) throws IOException {
        return Files.writeString(directory.resolve("http.yaml"), """
                allow_anonymous: true
                oidc: {issuer: test, audience: skyshard, jwks_url: "%s"}
                groups:
                  team: {members: [%s], weight: 2}
                  small: {quota: {max_stored_jobs: 1}}
                  large: {quota: {max_stored_jobs: 2}}
                users:
                  - {name: admin, token_sha256: "%s", operator: true}
                  - {name: member, token_sha256: "%s"}
                  - {name: outsider, token_sha256: "%s"}
                  - {name: prometheus, token_sha256: "%s", monitor: true}
                %s""".formatted(
                        directory.resolve("keys.json").toUri(),
                        teamMembers,
                        Passwords.hashToken("admin"),
                        Passwords.hashToken("member"),
                        Passwords.hashToken("outsider"),
                        Passwords.hashToken("prometheus"),
                        moreUsers));
    }

    private static String createJwt(String subject, String... groups) throws JOSEException {
        SignedJWT token = new SignedJWT(
                new JWSHeader.Builder(JWSAlgorithm.RS256).keyID("key").build(),
                new JWTClaimsSet.Builder()
                        .issuer("test")
                        .audience("skyshard")
                        .subject(subject)
                        .claim("groups", List.of(groups))
                        .expirationTime(Date.from(Instant.now().plus(Duration.ofDays(1))))
                        .build());
        token.sign(new RSASSASigner(signingKey));
        return token.serialize();
    }

    private static TapClient connect(int coordinatorIndex, String token) {
        return connect(coordinatorIndex, Credentials.createBearer(token));
    }

    private static TapClient connect(int coordinatorIndex, Credentials credentials) {
        CLIENTS.add(new TapClient(cluster.getUrl(coordinatorIndex), credentials));
        return CLIENTS.getLast();
    }

    private static ProcessCluster.CommandResult runSetCommand(String release, String readers) throws IOException {
        return ProcessCluster.runCommand(
                Map.of("SKYSHARD_URL", cluster.getUrl(0), "SKYSHARD_TOKEN", "admin"),
                "release",
                "set",
                release,
                "--readers",
                readers);
    }

    private static void loadRelease(String name) throws IOException {
        loadManifest(
                "release: " + name
                        + "\ntables:\n  - {name: t, kind: partitioned, files: [t.csv], id_column: id, ra_column: ra, dec_column: dec}\n");
    }

    private static void loadManifest(String text) throws IOException {
        Path manifest = Files.writeString(directory.resolve("release.yaml"), text);
        releases.loadRelease(new LoadRequest(manifest.toString(), LoadOptions.DEFAULT), _ -> {});
    }
}
