package org.skyshard.testing.tap;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.skyshard.testing.ProcessCluster.runCommand;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;
import org.skyshard.cli.release.ReleaseClient;
import org.skyshard.common.client.Credentials;
import org.skyshard.common.client.ResultPartList;
import org.skyshard.common.client.TapClient;
import org.skyshard.common.client.TapQuery;
import org.skyshard.common.client.TapResult;
import org.skyshard.coordinator.release.LoadOptions;
import org.skyshard.coordinator.release.LoadRequest;
import org.skyshard.tap.http.Json;
import org.skyshard.testing.ProcessCluster;

/** Drives pyvo, astroquery, STILTS, the command line and the console against a cluster without credentials. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class TapClientsTest {
    private static final String COUNT_QUERY = "SELECT COUNT(ra + dec) AS n FROM object";

    @TempDir
    static Path directory;

    private static ProcessCluster cluster;
    private static TapClient client;
    private static Programs programs;
    private static String url;

    @BeforeAll
    static void startCluster() throws Exception {
        cluster = ProcessCluster.startCluster(
                directory.resolve("cluster"), 1, 1, 2, Map.of("query.unavailable_grace", "3s"));
        url = cluster.getUrl(0);
        client = new TapClient(url, Credentials.NONE);
        SampleReleases.publishLabels(client, directory);
        SampleReleases.publishSurvey(client);
        programs = new Programs(directory, Map.of("SKYSHARD_URL", url, "MPLBACKEND", "Agg"));
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
        client.close();
    }

    @Test
    void passesTaplint() throws Exception {
        // taplint exits with status 0 whatever it finds. Stage LOC fails on any service without an observing plan.
        assertThat(programs.runStilts("taplint", "tapurl=" + url + "/tap", "report=EWF", "stages=-LOC")
                        .getSuccessfulOutput())
                .contains("Totals: Errors: 0; Warnings: 0; Failures: 0");
    }

    @Test
    void servesPyvoAndAstroquery() throws Exception {
        assertThat(programs.runPythonTests("test_clients.py").getSuccessfulOutput())
                .contains("\nOK");
    }

    @Test
    void servesArrays() throws Exception {
        assertThat(programs.runPythonTests("test_arrays.py").getSuccessfulOutput())
                .contains("\nOK");
    }

    @Test
    void servesStilts() throws Exception {
        Files.writeString(directory.resolve("ids.csv"), "id,note\n2,match\n7,none\n");
        for (String sync : new String[] {"sync=true", "sync=false"}) {
            String query =
                    "adql=SELECT u.note, l.RAJ2000 FROM TAP_UPLOAD.ids AS u JOIN labels.label AS l ON l.id = u.id";
            assertThat(programs.runStilts(
                                    "tapquery",
                                    "tapurl=" + url + "/tap",
                                    sync,
                                    query,
                                    "nupload=1",
                                    "upload1=ids.csv",
                                    "ufmt1=csv",
                                    "upname1=ids",
                                    "ofmt=csv")
                            .getSuccessfulOutput())
                    .contains("note,RAJ2000\nmatch,10.6\n");
        }
    }

    @Test
    void runsEveryExample() throws Exception {
        JsonNode examples = Json.MAPPER.readTree(client.getText("/api/catalog")).get("examples");
        assertThat(examples).hasSizeGreaterThan(5);
        for (JsonNode example : examples) {
            assertThat(client.fetchRows(example.get("query").asText()))
                    .as(example.toString())
                    .isNotEmpty();
        }
    }

    @Test
    void runsTheTutorial() throws Exception {
        String tutorial = Files.readString(Programs.MODULE_DIRECTORY.resolve("../docs/tutorial.md"));
        String script = Pattern.compile("```python\n(.*?)```", Pattern.DOTALL)
                .matcher(tutorial)
                .results()
                .map(block -> block.group(1))
                .collect(Collectors.joining("\n"));
        Matcher generation =
                Pattern.compile("bin/skyshard (release generate .* --url) ").matcher(tutorial);
        assertThat(generation.find()).isTrue();
        runCommand((generation.group(1) + " " + url).split(" ", -1)).getSuccessfulOutput();
        programs.runPython(Files.writeString(directory.resolve("tutorial.py"), script))
                .getSuccessfulOutput();
        assertThat(directory.resolve("colour_magnitude.png")).isNotEmptyFile();
        assertThat(directory.resolve("folded_light_curve.png")).isNotEmptyFile();
    }

    @Test
    void servesTheCommandLine() throws Exception {
        assertThat(runCommand("query", "--url", url, COUNT_QUERY).getSuccessfulOutput())
                .isEqualTo("n\n20000\n");
        assertThat(runCommand("query", "--url", url, "--async", "--format", "table", COUNT_QUERY)
                        .getSuccessfulOutput())
                .isEqualTo("n\n20000\n");
        String jobId = runCommand("query", "--url", url, "--detach", COUNT_QUERY)
                .getSuccessfulOutput()
                .strip();
        Path file = directory.resolve("count.vot");
        runCommand("job", "result", "--url", url, "--output", file.toString(), jobId)
                .getSuccessfulOutput();
        assertThat(file).content().contains("<VOTABLE", "dr1");
        assertThat(runCommand("job", "list", "--url", url).getSuccessfulOutput())
                .containsPattern(jobId + " +COMPLETED");
        assertThat(runCommand("job", "status", "--url", url, url + "/tap/async/" + jobId)
                        .getSuccessfulOutput())
                .contains("dr1", COUNT_QUERY);
        ProcessCluster.CommandResult failure = runCommand("query", "--url", url, "SELECT absent FROM object");
        assertThat(failure.exitStatus()).isNotZero();
        assertThat(failure.errorOutput()).containsIgnoringCase("absent").hasLineCount(1);
    }

    @Test
    void listsThePartsOfAStatementWithMaxrecZero() throws Exception {
        String jobId = client.submitJob(
                new TapQuery("CREATE TABLE mydb.unlisted AS SELECT 1 AS x", "csv").withParameter("MAXREC", "0"));
        client.waitForJob(jobId).checkCompleted();
        ResultPartList list = Json.MAPPER.readValue(client.getPartListJson(jobId, "csv"), ResultPartList.class);
        client.fetchRows("DROP TABLE mydb.unlisted");
        assertThat(list.parts().stream()
                        .mapToLong(ResultPartList.Part::rowCount)
                        .sum())
                .as("the sum of the parts' row_count")
                .isEqualTo(list.rowCount());
    }

    /** taplint reports a difference as E-MDQ-CTYP. */
    @Test
    void declaresTheResultTypeOfAPersonalTableFromAnUpload() throws Exception {
        Path file = Files.writeString(directory.resolve("targets.csv"), "label,x\nVega,1\n");
        client.executeQuery(new TapQuery("CREATE TABLE mydb.uploaded AS SELECT * FROM TAP_UPLOAD.t", "csv")
                        .withUpload("t", file))
                .readCsvRows();
        String declaredType;
        String document;
        try (TapResult result = client.executeQuery(new TapQuery("SELECT label FROM mydb.uploaded", "votable/td"))) {
            document = new String(result.body().readAllBytes(), StandardCharsets.UTF_8);
            declaredType = client.fetchRows("SELECT datatype FROM TAP_SCHEMA.columns"
                            + " WHERE table_name = 'mydb.uploaded' AND column_name = 'label'")
                    .getFirst()
                    .getFirst();
        } finally {
            client.fetchRows("DROP TABLE mydb.uploaded");
        }
        assertThat(document).contains("datatype=\"" + declaredType + "\"");
    }

    @Test
    void logsThePhasesAndTheLastTaskOfALookup() throws Exception {
        runCommand("query", "--url", url, "SELECT TOP 139 ra FROM object").getSuccessfulOutput();
        await().untilAsserted(
                        () -> assertThat(directory.resolve("cluster/data/coordinator-0/http/queries.log"))
                                .content()
                                .containsPattern(
                                        "\"planning\":[1-9].*\"execution\":[1-9].*\"worker\":\"worker-.*\"read_micros\":[1-9].*TOP 139"));
    }

    @Test
    void logsTheOutcomesOfJobs() throws Exception {
        runCommand("query", "--url", url, "--async", "SELECT TOP 137 ra FROM object")
                .getSuccessfulOutput();
        runCommand("query", "--url", url, "--async", "SELECT unlogged FROM object");
        Path log = directory.resolve("cluster/data/coordinator-0/http/queries.log");
        await().untilAsserted(() -> assertThat(log)
                .content()
                .containsPattern("job_end.*\"OK\".*\"row_count\":137,.*dr1")
                .containsPattern("job_end.*unknown column unlogged"));
    }

    @Test
    void writesACommentedQueryThroughASymbolicLink() throws Exception {
        Path target = Files.writeString(directory.resolve("target.csv"), "old");
        Path link = Files.createSymbolicLink(directory.resolve("link.csv"), target);
        runCommand("query", "--url", url, "--output", link.toString(), "-- comment\n" + COUNT_QUERY)
                .getSuccessfulOutput();
        assertThat(link).isSymbolicLink();
        assertThat(target).hasContent("n\n20000\n");
    }

    /** Without the options, the file has the header {@code id;ra;dec} and two rows. */
    @Test
    void appliesReadOptionsInManifestsTheCommandAndTheConsole() throws Exception {
        Path file = Files.writeString(directory.resolve("options.txt"), "id;ra;dec\n1;2;3\n40;50;60\n");
        Path manifest = Files.writeString(directory.resolve("options.yaml"), """
                catalog: declared
                tables:
                  - {name: star, kind: partitioned, files: [options.txt], id_column: n, ra_column: x, dec_column: y,
                     format: csv, delimiter: ";", header: false, skip_lines: 2, column_names: [n, x, y]}
                """);
        ReleaseClient releases = new ReleaseClient(client);
        releases.loadRelease(new LoadRequest(manifest.toString(), LoadOptions.DEFAULT), _ -> {});
        releases.publishRelease("declared");
        assertThat(client.executeQuery(new TapQuery("SELECT n + x + y FROM declared.star", "csv"))
                        .readCsvRows())
                .containsExactly(List.of("150.0"));
        var _ = releases.dropRelease("declared");

        String sql = "SELECT * FROM TAP_UPLOAD.upload";
        assertThat(runCommand(
                                "query",
                                "--url",
                                url,
                                "--async",
                                "--upload=upload=" + file,
                                "--upload-option=upload,header=false",
                                "--upload-option=skip_lines=2",
                                "--upload-option=column_names=n,x,y",
                                sql)
                        .getSuccessfulOutput()
                        .lines())
                .containsExactly("n,x,y", "40,50,60");

        try (Browser browser = new Browser(url, directory)) {
            browser.waitForText("#cluster-summary", "workers");
            browser.findElement("#upload-file").sendKeys(file.toString());
            browser.findElement("[name=header]").sendKeys("false");
            browser.typeText("[name=skip_lines]", "2");
            browser.typeText("[name=column_names]", "n, x, y");
            browser.typeText("#sql", sql);
            browser.clickElement("#run");
            browser.waitForText("#result-status", "1 row");
            assertThat(browser.findElement("#table").getText()).isEqualToNormalizingWhitespace("n x y 40 50 60");
        }
    }

    /** Without the option, white space gives a second reading of three columns. */
    @Test
    void appliesTheFixedWidthFormatInTheCommandAndTheConsole() throws Exception {
        Path file = Files.writeString(
                directory.resolve("aligned.txt"), "name       g mag\nLeo Dwarf  12.5\nUMa Dwarf  9.5\n");
        String sql = "SELECT * FROM TAP_UPLOAD.upload WHERE name = 'Leo Dwarf'";
        assertThat(runCommand(
                                "query",
                                "--url",
                                url,
                                "--upload=upload=" + file,
                                "--upload-option=format=fixed_width",
                                sql)
                        .getSuccessfulOutput()
                        .lines())
                .containsExactly("name,g mag", "Leo Dwarf,12.5");
        try (Browser browser = new Browser(url, directory)) {
            browser.waitForText("#cluster-summary", "workers");
            browser.findElement("#upload-file").sendKeys(file.toString());
            browser.typeText("#upload-options [name=format]", "fixed_width");
            browser.typeText("#sql", sql);
            browser.clickElement("#run");
            browser.waitForText("#result-status", "1 row");
            assertThat(browser.findElement("#table").getText())
                    .isEqualToNormalizingWhitespace("name g mag Leo Dwarf 12.5");
        }
    }

    @Test
    void servesTheConsole() throws Exception {
        try (Browser browser = new Browser(url, directory)) {
            browser.waitForText("#cluster-summary", "2 workers · 48 chunks");
            browser.waitForText("#schema", "r_psf_flux");
            assertThat(browser.countColors("#sky")).isGreaterThan(20);
            browser.clickElement("#run");
            browser.waitForText("#result-status", "release dr1");
            browser.clickElement("#result-tabs [value=plot]");
            await().atMost(Browser.TIMEOUT).until(() -> browser.countColors("#plot-canvas") > 10);
            browser.clickElement("#result-tabs [value=table]");

            browser.typeText("#sql", "SELECT text AS \"<img>\", 9007199254740993 FROM labels.label WHERE id = 1");
            browser.clickElement("#submit");
            browser.waitForText(".job", "<img>");
            browser.waitForText(".job", "COMPLETED");
            browser.clickElement(".job .toolbar:last-child button");
            browser.waitForText("#table tbody", SampleReleases.MARKUP + " 9007199254740993");
            assertThat(browser.countElements("img")).as("only the logo").isOne();
            browser.clickElement(".job option[value=parquet]");
            browser.clickElement(".job .download");
            Path download = directory.resolve(client.listJobs(1).getFirst().id() + ".parquet");
            await().atMost(Browser.TIMEOUT).until(() -> Files.exists(download) && Files.size(download) > 0);

            browser.findElement("#upload-file")
                    .sendKeys(Files.writeString(directory.resolve("upload.csv"), "x\n20\n22\n")
                            .toString());
            browser.typeText("#sql", "SELECT SUM(x) FROM TAP_UPLOAD.upload");
            browser.clickElement("#run");
            browser.waitForText("#table tbody", "42");
            browser.typeText(
                    "#sql",
                    "SELECT ARRAY_AGG(x), ARRAY[1, NULL], ARRAY[TRUE, NULL], ARRAY[0.5, NULL] FROM TAP_UPLOAD.upload");
            browser.clickElement("#run");
            browser.waitForText("#table tbody", "[20, 22] [1, null] [true, null] [0.5, null]");
            assertThat(browser.readErrors()).isEmpty();

            browser.typeText("#sql", "SELECT absent FROM object");
            browser.clickElement("#run");
            browser.waitForText("#error", "absent");
        }
    }

    @Test
    @Order(Integer.MAX_VALUE)
    void namesUnavailableChunksInEveryClient() throws Exception {
        cluster.killNodes("worker-1");
        assertThat(programs.runPythonTests("test_unavailable_chunks.py").getSuccessfulOutput())
                .contains("\nOK");
        Programs.Outcome stilts =
                programs.runStilts("tapquery", "tapurl=" + url + "/tap", "adql=" + COUNT_QUERY, "sync=true");
        assertThat(stilts.exitStatus()).isNotZero();
        assertThat(stilts.output()).contains("chunk");
        try (Browser browser = new Browser(url, directory)) {
            browser.waitForText("#cluster-summary", "with missing replicas");
            browser.waitForText("#cluster-warning", "Unavailable workers: worker-1 · Chunks without a replica: ");
            browser.clickElement("#map-tabs [value=replicas]");
            assertThat(browser.findElement("#legend").getText()).containsPattern("[1-9]\\d* unavailable");
        }
    }
}
