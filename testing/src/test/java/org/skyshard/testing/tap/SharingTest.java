package org.skyshard.testing.tap;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Maps;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.skyshard.common.client.TapClient;
import org.skyshard.common.client.TapQuery;

/** GRANT and REVOKE on real processes. The owner uses one coordinator, and the readers the other. */
class SharingTest {
    private static final List<List<String>> SEVEN = List.of(List.of("7"));

    @TempDir
    static Path directory;

    private static UserCluster cluster;
    private static TapClient alice;

    @BeforeAll
    static void startCluster() throws IOException {
        cluster = new UserCluster(directory);
        alice = cluster.connect("alice", 0);
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "WITH (id_column = secret_id)", "WITH (parent = object, parent_id_column = secret_id)"})
    void showsATableOnlyToItsGranteesFromTheMomentOfEachStatement(String layout) {
        String query = "SELECT secret_id FROM user_alice.secret_table";
        Map<String, TapClient> readers =
                Maps.toMap(List.of("bob", "carol", "admin", ""), user -> cluster.connect(user, 1));
        Map<String, String> errors = Maps.toMap(
                readers.keySet(),
                user -> catchThrowable(() -> readers.get(user).fetchRows(query)).getMessage());
        alice.fetchRows("CREATE TABLE mydb.secret_table " + layout + " AS SELECT 7 AS secret_id");
        Map<String, Set<String>> readersByGrantee = ImmutableMap.of(
                "nobody",
                Set.of(),
                "bob",
                Set.of("bob"),
                "GROUP team, bob",
                Set.of("bob", "carol"),
                "PUBLIC",
                readers.keySet(),
                "anonymous, GROUP bob",
                Set.of());
        readersByGrantee.forEach((grantees, expected) -> {
            alice.fetchRows("GRANT SELECT ON mydb.secret_table TO " + grantees);
            readers.forEach((user, client) -> {
                if (expected.contains(user)) {
                    assertThat(client.fetchRows(query)).isEqualTo(SEVEN);
                    assertThat(client.fetchRows(query.toUpperCase(Locale.ROOT))).isEqualTo(SEVEN);
                    assertThat(describeCatalog(client))
                            .allMatch(text -> text.contains("user_alice.secret_table") && !text.contains("GROUP team"));
                } else {
                    checkHidden(client, query, errors.get(user));
                }
            });
            alice.fetchRows("REVOKE SELECT ON mydb.secret_table FROM " + grantees);
            readers.forEach((user, client) -> checkHidden(client, query, errors.get(user)));
        });
        assertThat(readers.get("admin").getText("/metrics")).doesNotContain("secret_");
        assertThat(readers.get("admin").getText("/admin/releases")).doesNotContain("secret_", "mydb");

        alice.fetchRows("GRANT SELECT ON mydb.secret_table TO bob");
        alice.fetchRows("CREATE OR REPLACE TABLE mydb.secret_table " + layout + " AS SELECT 7 AS secret_id");
        assertThat(readers.get("bob").fetchRows(query)).isEqualTo(SEVEN);
        assertThat(
                        alice.fetchRows(
                                "SELECT secret_id FROM mydb.secret_table JOIN user_alice.secret_table AS a USING (secret_id) JOIN user_ALICE.secret_table AS b USING (secret_id)"))
                .isEqualTo(SEVEN);
        alice.fetchRows("DROP TABLE mydb.secret_table");
        alice.fetchRows("CREATE TABLE mydb.secret_table AS SELECT 7 AS secret_id");
        checkHidden(readers.get("bob"), query, errors.get("bob"));
        alice.fetchRows("DROP TABLE mydb.secret_table");
    }

    /** {@code error} is that of {@code query} before its table existed. */
    private static void checkHidden(TapClient client, String query, String error) {
        assertThatThrownBy(() -> client.fetchRows(query)).hasMessage(error);
        assertThatThrownBy(() -> client.fetchRows("EXPLAIN " + query)).hasMessage(error);
        assertThat(describeCatalog(client)).noneMatch(text -> text.contains("secret_"));
    }

    private static List<String> describeCatalog(TapClient client) {
        return List.of(
                client.fetchRows("SELECT * FROM TAP_SCHEMA.tables").toString(),
                client.fetchRows("SELECT * FROM TAP_SCHEMA.columns").toString(),
                client.getText("/tap/tables"),
                client.getText("/api/catalog"));
    }

    @Test
    void letsOnlyTheOwnerChangeASharedTable() {
        TapClient dave = cluster.connect("Dave", 0);
        TapClient bob = cluster.connect("bob", 1);
        dave.fetchRows("CREATE TABLE mydb.t AS SELECT 3 AS x");
        bob.fetchRows("CREATE TABLE mydb.t AS SELECT 4 AS x");
        dave.fetchRows("GRANT SELECT ON mydb.t TO bob");

        for (String statement : List.of(
                "INSERT INTO user_Dave.t VALUES (1)",
                "DROP TABLE user_Dave.t",
                "GRANT SELECT ON user_Dave.t TO PUBLIC",
                "CREATE OR REPLACE TABLE user_Dave.t AS SELECT 1",
                "REVOKE SELECT ON user_Dave.t FROM bob")) {
            assertThatThrownBy(() -> bob.fetchRows(statement)).hasMessageContaining("mydb.NAME");
        }
        for (int round = 0; round < 2; round++) {
            assertThat(bob.fetchRows("SELECT a.x + b.x FROM user_dave.t AS a, mydb.t AS b"))
                    .isEqualTo(SEVEN);
        }
        assertThat(dave.fetchRows("SELECT description FROM TAP_SCHEMA.tables WHERE table_name = 'mydb.t'")
                        .toString())
                .contains("shared with USER bob");
        dave.fetchRows("REVOKE SELECT ON mydb.t FROM BOB");
        assertThatThrownBy(() -> bob.fetchRows("SELECT * FROM user_Dave.t")).hasMessageContaining("available: none");
    }

    @Test
    void resolvesTheBodyOfASharedFunctionInItsOwnersSchemaWithTheCallersGrants() {
        TapClient carol = cluster.connect("carol", 0);
        TapClient bob = cluster.connect("bob", 1);
        carol.executeQuery(new TapQuery("CREATE MODEL mydb.private_model FROM TAP_UPLOAD.file", "csv")
                        .withUpload(
                                "file",
                                Programs.MODULE_DIRECTORY.resolve(
                                        "src/test/resources/testing/models/residual_script.onnx")))
                .readCsvRows();
        carol.fetchRows("CREATE FUNCTION mydb.private_step(x DOUBLE) AS PREDICT(mydb.private_model, x, 0, 0, 1, 2)");
        carol.fetchRows("CREATE FUNCTION mydb.f(x DOUBLE) AS mydb.private_step(x) + 1");
        bob.fetchRows("CREATE FUNCTION mydb.private_step(x DOUBLE) AS x / 100");
        bob.fetchRows("CREATE FUNCTION mydb.f(x DOUBLE) AS mydb.private_step(x)");
        String query = "SELECT SUM(user_carol.f(mydb.f(ra))) FROM object";

        assertThatThrownBy(() -> bob.fetchRows(query))
                .hasMessageContaining("unknown function user_carol.f; available: none");
        carol.fetchRows("GRANT SELECT ON mydb.f TO bob");
        assertThatThrownBy(() -> bob.fetchRows(query))
                .hasMessageContaining("not shared with you")
                .hasMessageNotContaining("private");
        carol.fetchRows("GRANT SELECT ON mydb.private_step TO bob");
        assertThatThrownBy(() -> bob.fetchRows(query))
                .hasMessageContaining("not shared with you")
                .hasMessageNotContaining("private_model");
        carol.fetchRows("GRANT SELECT ON mydb.private_model TO bob");

        List<List<String>> expected = carol.fetchRows("SELECT SUM(mydb.f(ra / 100)) FROM object");
        assertThat(bob.fetchRows(query)).isEqualTo(expected);
        assertThat(bob.fetchRows("SELECT SUM(PREDICT(user_carol.private_model, ra / 100, 0, 0, 1, 2) + 1) FROM object"))
                .isEqualTo(expected);
    }

    @Test
    void sharesATableWithoutItsProprietaryParent() throws IOException {
        cluster.generateRelease("embargoed", 500);
        cluster.releases.setReaders("embargoed", List.of("team"));
        cluster.releases.publishRelease("embargoed");
        cluster.releases.publishRelease("dr1");
        TapClient carol = cluster.connect("carol", 0);
        TapClient bob = cluster.connect("bob", 1);
        String creation = "CREATE TABLE mydb.scores WITH (parent = embargoed.object, parent_id_column = object_id) AS ";
        assertThatThrownBy(() -> bob.fetchRows(creation + "SELECT 1 AS object_id"))
                .hasMessageEndingWith("available: dr1");
        carol.fetchRows(creation + "SELECT TOP 7 object_id FROM embargoed.object");
        carol.fetchRows("GRANT SELECT ON mydb.scores TO bob");

        assertThat(bob.fetchRows("SELECT COUNT(*) FROM user_carol.scores")).isEqualTo(SEVEN);
        for (String other : List.of("embargoed.object", "object", "detection")) {
            for (String tables : List.of("user_carol.scores, " + other, other + ", user_carol.scores")) {
                assertThatThrownBy(() -> bob.fetchRows("SELECT COUNT(*) FROM " + tables))
                        .hasMessageFindingMatch("unknown release|cannot mix");
            }
        }
        assertThatThrownBy(() -> bob.executeQuery(new TapQuery("SELECT COUNT(*) FROM user_carol.scores, object", "csv")
                        .withParameter("RELEASE", "embargoed")))
                .hasMessageContaining("no published release named embargoed");
        assertThat(describeCatalog(bob)).noneMatch(text -> text.contains("embargoed"));
        assertThat(new String(
                        bob.executeQuery(new TapQuery("SELECT * FROM user_carol.scores", "votable"))
                                .body()
                                .readAllBytes(),
                        StandardCharsets.UTF_8))
                .doesNotContain("embargoed");
    }

    @Test
    void runsTheModelTutorial() throws Exception {
        Programs programs = new Programs(
                directory,
                Map.of("SKYSHARD_URL", cluster.processes.getUrl(0), "ALICE_TOKEN", "alice", "BOB_TOKEN", "bob"));
        Programs.Outcome imports =
                programs.runPython(Files.writeString(directory.resolve("imports.py"), "import skl2onnx"));
        assumeTrue(
                imports.exitStatus() == 0,
                "SKYSHARD_TEST_PYTHON lacks skl2onnx; unset it, so that bin/test installs an environment");

        assertThat(programs.runPythonTests("test_model_tutorial.py").getSuccessfulOutput())
                .contains("\nOK");
    }
}
