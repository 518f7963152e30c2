package org.skyshard.testing.tap;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.openqa.selenium.Alert;
import org.openqa.selenium.Keys;
import org.openqa.selenium.WebElement;
import org.skyshard.common.client.Credentials;
import org.skyshard.common.client.TapClient;
import org.skyshard.common.client.TapQuery;
import org.skyshard.testing.ProcessCluster;

/** Drives the console in Chromium as the anonymous user of a cluster that has accounts. */
class ConsoleTest {
    @TempDir
    static Path directory;

    private static ProcessCluster cluster;
    private static String operatorToken;
    private static String userToken;
    private static String url;

    private final Browser browser = new Browser(url, directory);
    private final TapClient operator = new TapClient(url, Credentials.createBearer(operatorToken));

    @BeforeAll
    static void startCluster() throws Exception {
        ProcessCluster.CommandResult account = ProcessCluster.runCommand("user", "admin", "--operator");
        operatorToken = account.errorOutput().strip().replaceFirst("(?s).*token: ", "");
        ProcessCluster.CommandResult user = ProcessCluster.runCommand("user", "alice");
        userToken = user.errorOutput().strip().replaceFirst("(?s).*token: ", "");
        Path file = Files.writeString(
                directory.resolve("http.yaml"),
                "allow_anonymous: true\nusers:\n" + account.getSuccessfulOutput() + user.getSuccessfulOutput());
        cluster = ProcessCluster.startCluster(
                directory.resolve("cluster"), 1, 2, 2, Map.of("http.configuration", file.toString()));
        url = cluster.getUrl(0);
        try (TapClient client = new TapClient(url, Credentials.createBearer(operatorToken))) {
            SampleReleases.publishSurvey(client);
        }
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
    }

    @BeforeEach
    void waitForCatalog() {
        browser.waitForText("#cluster-summary", "workers");
    }

    @AfterEach
    void closeClients() {
        browser.close();
        operator.close();
    }

    @Test
    void submitsAbortsAndDeletesOneJob() {
        runQuery("SELECT absent");
        browser.waitForText("#result-status", "failed");
        browser.typeText("#sql", SampleReleases.SLOW_QUERY);
        browser.doubleClickElement("#submit");
        browser.waitForText("#result-status", "Submitted job");
        assertThat(browser.findElement("#error").isDisplayed()).isFalse();

        browser.openTab(url);
        browser.waitForText(".job", "EXECUTING");
        assertThat(browser.countElements(".job")).isOne();
        browser.findElement(".job .query").sendKeys(Keys.TAB);
        await().during(Duration.ofSeconds(2))
                .atMost(Browser.TIMEOUT)
                .until(() -> browser.countElements(".abort:focus") == 1);
        browser.pressKey(Keys.ENTER);
        browser.waitForText(".job", "ABORTED");
        browser.findElement(".job .delete").click();
        browser.getConfirmation().dismiss();
        browser.openTab(url);
        browser.clickElement(".job .delete");
        browser.getConfirmation().accept();
        browser.waitForText("#jobs", "No jobs yet");
    }

    @Test
    void showsThePreviewOfARunningJobAsPartial() {
        browser.typeText(
                "#sql",
                "SELECT SUM(SIN(o.ra * a.seeing * b.seeing * c.seeing)) AS total FROM dr1.object o, dr1.visit a, dr1.visit b, dr1.visit c");
        browser.clickElement("#submit");
        browser.waitForText(".job", "EXECUTING");
        browser.clickElement(".job .preview");
        browser.waitForText("#result-status", "partial: over 0% of the rows");
        browser.waitForText("#table thead", "total");
        browser.clickElement(".job .abort");
        browser.clickElement(".job .delete");
        browser.getConfirmation().accept();
        browser.waitForText("#jobs", "No jobs yet");
    }

    @Test
    void keepsDraftsAndShowsEveryType() {
        String draft =
                "SELECT CAST(NULL AS VARCHAR), '', 'é', TRUE, FALSE, 1::SMALLINT, -2::INTEGER, 0.1::REAL, 0.1 + 0.2,"
                        + " CAST(NULL AS BIGINT), DATE '2024-01-31', POINT(1, 2.5), POLYGON(0, 0, 0, 1, 1, 1), 'end'";
        runQuery(draft);
        browser.waitForText("#table tbody", "é true false 1 -2 0.1 0.30000000000000004 NULL 2024-01-31");
        browser.waitForText("#table tbody", " 1 2.5 0 0 0 1 1 1 end");
        assertThat(browser.findElement("td:nth-child(1)").getText()).isEqualTo("NULL");
        assertThat(browser.findElement("td:nth-child(2)").getText()).isEmpty();

        WebElement editor = browser.findElement("#sql");
        browser.findElement("#examples").sendKeys(Keys.DOWN);
        assertThat(editor.getDomProperty("value")).isEqualTo(draft);
        browser.clickElement("#load-example");
        assertThat(editor.getDomProperty("value")).contains("FROM");
        browser.clickElement("#restore-draft");
        assertThat(editor.getDomProperty("value")).isEqualTo(draft);
    }

    @Test
    void followsThePublishedAndTheChosenRelease() throws Exception {
        SampleReleases.publishLabels(operator, directory);
        browser.waitForText("#schema summary", "labels");
        browser.clickElement("#release [value=dr1]");
        browser.waitForText("#schema summary", "dr1");
        browser.reloadPage();
        browser.waitForText("#schema summary", "dr1");
        runQuery("SELECT TOP 1 ra FROM object");
        browser.waitForText("#result-status", "release dr1");
        browser.typeText("#sql", "SELECT ra FROM object UNION ALL SELECT dec FROM object");
        browser.clickElement("#submit");
        browser.waitForText(".job .details", "dr1");
        browser.clickElement(".job .view");
        browser.waitForText("#result-status", "the start of 40,000 rows");
    }

    @Test
    void listsOlderJobsAfterAMistypedToken() {
        signIn("wrong");
        browser.waitForText("#sign-in-error", "invalid bearer token");
        browser.clickElement("#cancel-sign-in");
        runQuery("SELECT 6 * 7");
        browser.waitForText("#table tbody", "42");

        for (int index = 0; index < 21; index++) {
            operator.submitJob(new TapQuery("SELECT " + index, "csv"));
        }
        signIn(operatorToken);
        browser.clickElement("#older-jobs");
        browser.waitForText("#jobs .job:nth-child(21)", "SELECT 0");
    }

    @Test
    void cancelsTheJobOfAnotherUser() {
        browser.typeText("#sql", SampleReleases.SLOW_QUERY);
        browser.clickElement("#submit");
        browser.waitForText(".job", "EXECUTING");
        assertThat(browser.findElement("#show-running").isDisplayed()).isFalse();
        signIn(operatorToken);
        browser.clickElement("#show-running");
        browser.waitForText("#running-rows", "job anonymous EXECUTING");
        browser.clickElement("#running-rows button");
        browser.getConfirmation().accept();
        browser.waitForText("#running-message", "No query is running");
    }

    @ParameterizedTest
    @CsvSource({"coordinator-0, does not answer", "metadata-0, metadata"})
    void warnsWhileANodeIsPaused(String nodeId, String expectedText) throws Exception {
        WebElement warning = browser.findElement("#cluster-warning");
        cluster.pauseNode(nodeId);
        try {
            await().during(Duration.ofSeconds(1))
                    .atMost(Browser.TIMEOUT)
                    .until(warning::getText, text -> text.contains(expectedText));
        } finally {
            cluster.resumeNode(nodeId);
        }
        await().atMost(Browser.TIMEOUT).until(() -> !warning.isDisplayed());
    }

    @Test
    void keepsThePageOnlyForTheSameUserAfterRefusedCredentials() {
        signIn(userToken);
        browser.waitForText("#account", "Sign out alice");
        runQuery("SELECT 'private' AS note");
        browser.waitForText("#table", "private");
        signInAfterRefusal(userToken);
        browser.waitForText("#account", "Sign out alice");
        assertThat(browser.findElement("#table").getText()).contains("private");

        signInAfterRefusal(operatorToken);
        browser.waitForText("#account", "Sign out admin");
        await().atMost(Browser.TIMEOUT)
                .ignoreExceptions()
                .untilAsserted(() -> assertThat(
                                (String)
                                        browser.runScript(
                                                "return document.body.textContent + document.querySelector('#sql').value + JSON.stringify(sessionStorage)"))
                        .doesNotContain("private"));
    }

    @Test
    void clearsAPageThatReturnsFromTheBrowsersCache() {
        runQuery("SELECT 'private' AS note");
        browser.waitForText("#table", "private");
        browser.runScript("dispatchEvent(new PageTransitionEvent('pageshow', {persisted: true}))");
        await().atMost(Browser.TIMEOUT)
                .ignoreExceptions()
                .untilAsserted(() ->
                        assertThat(browser.countElements("#table tbody tr")).isZero());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void reportsAnUnknownOutcomeIfATableChangeGetsNoResponse(boolean cancels) {
        signIn(userToken);
        browser.waitForText("#account", "Sign out alice");
        delayResponses("tap/sync");
        runQuery("/* a */ CREATE TABLE mydb.lost_" + cancels + " AS SELECT 1 AS n");
        waitForDelayedResponse();
        if (cancels) {
            browser.clickElement("#run");
        } else {
            browser.runScript("delayed.reject(new TypeError('connection reset'))");
        }
        browser.waitForText("#result-status", "The outcome is unknown");
        await().atMost(Browser.TIMEOUT)
                .until(() -> browser.findElement("#schema")
                        .getDomProperty("textContent")
                        .contains("lost_" + cancels));
    }

    @Test
    void keepsANewerResultWhenAPreviewArrivesLate() {
        browser.typeText("#sql", "SELECT 'older'");
        browser.clickElement("#submit");
        delayResponses("/results/");
        browser.clickElement(".job .view");
        waitForDelayedResponse();
        runQuery("SELECT 'newer'");
        browser.waitForText("#table tbody", "newer");
        // The page handles a response whose text is available in microtasks, which precede the timer.
        browser.runScript("delayed.resolve(); return new Promise(resolve => setTimeout(resolve))");
        assertThat(browser.findElement("#table tbody").getText()).isEqualTo("newer");
    }

    @Test
    void reportsAFailedAnonymousDownload() {
        browser.typeText("#sql", "SELECT 1");
        browser.clickElement("#submit");
        browser.waitForText(".job", "COMPLETED");
        try (TapClient anonymous = new TapClient(url, Credentials.NONE)) {
            anonymous.deleteJob(browser.findElement(".job .details").getText().split(" ")[0]);
        }
        browser.clickElement(".job .download");
        browser.waitForText("#error", "there is no job");
    }

    @ParameterizedTest
    @CsvSource({"#sql, 1 row", "#run, 1 row", "#submit, Submitted job"})
    void sendsOneRequestWhileEnterIsHeld(String selector, String expectedStatus) {
        browser.typeText("#sql", "SELECT 1");
        recordIdempotencyKeys();
        browser.runScript("document.querySelector(arguments[0]).focus()", selector);
        for (int index = 0; index < 3; index++) {
            browser.pressEnter(selector.equals("#sql"), index > 0, Instant.now().plusSeconds(index));
            browser.waitForText("#result-status", expectedStatus);
        }
        assertThat(browser.runScript("return keys.length")).isEqualTo(1L);
    }

    @Test
    void addsTheRowsOfAWideResultWhileScrolling() {
        String columns =
                IntStream.range(0, 1000).mapToObj(index -> "ra AS c" + index).collect(Collectors.joining(", "));
        browser.runScript(
                "document.querySelector('#sql').value = arguments[0]", "SELECT TOP 60 " + columns + " FROM dr1.object");
        // More rows follow as soon as the last one is in view, so the first ones are counted when they appear.
        browser.runScript(
                "new MutationObserver(() => window.firstRowCount ||= document.querySelectorAll('#table tbody tr').length)"
                        + ".observe(document.body, {childList: true, subtree: true})");
        browser.clickElement("#run");
        browser.waitForText("#result-status", "60 rows");
        assertThat(browser.runScript("return window.firstRowCount")).isEqualTo(25L);
        await().atMost(Browser.TIMEOUT).until(() -> {
            browser.runScript("document.querySelector('#table').scrollTop = 1e6");
            return browser.countElements("#table tbody tr") == 60;
        });
    }

    @Test
    void decodesAResultOfSeveralSlices() {
        String columns =
                IntStream.range(0, 50).mapToObj(index -> "ra AS c" + index).collect(Collectors.joining(", "));
        runQuery("SELECT 1 AS x, CASE WHEN ROW_NUMBER() OVER (ORDER BY ra) <= 19000 THEN 1 END AS y, " + columns
                + " FROM dr1.object");
        browser.clickElement("#result-tabs [value=plot]");
        browser.waitForText("#result-status", "20,000 rows");
        browser.waitForText("#plot", "1,000 rows not plotted");
    }

    @Test
    void countsTheRowsThatThePlotOmits() {
        runQuery("SELECT * FROM (VALUES (1, 1), (2, NULL), (NULL, 3), (4, 0), (-5, 5)) AS t (x, y)");
        browser.clickElement("#result-tabs [value=plot]");
        browser.waitForText("#plot", "2 rows not plotted");
        browser.clickElement("#log-y");
        browser.waitForText("#plot", "3 rows not plotted");
        browser.clickElement("#plot-y [value='']");
        browser.waitForText("#plot", "1 row not plotted");
    }

    @Test
    void plotsALightCurveByBandAndFoldsIt() {
        String expression = "this.fillStyle + ' ' + Math.round(value)";
        List<String> points = recordDrawing(
                "SELECT * FROM (VALUES (1, 5, 'r', -3.5), (2, 6, 'r', 60000.5), (3, 7, 'g', 20001), (4, 8, NULL, 40001.5)) AS t (flux_err, flux, band, mjd)",
                "fillRect",
                expression);
        assertThat(browser.findElement("#plot-y :checked").getText()).isEqualTo("flux");
        assertThat(browser.findElement("#plot-legend").getText()).isEqualToNormalizingWhitespace("g r NULL");
        var legendBounds = browser.findElement("#plot-legend").getRect();
        assertThat(legendBounds.getY() + legendBounds.getHeight())
                .as("the legend's bottom edge in pixels")
                .isLessThanOrEqualTo(
                        browser.findElement("#plot-canvas").getRect().getY() + 1);
        assertThat(points)
                .doesNotHaveDuplicates()
                .map(point -> point.substring(0, 7))
                .containsExactly("#ff7b86", "#ff7b86", "#5fd3a0", "#b79cff");

        browser.typeText("#plot-period", "2" + Keys.ENTER);
        List<String> foldedPoints = recordRedrawing("fillRect", expression);
        assertThat(foldedPoints.get(0)).isEqualTo(foldedPoints.get(1));
        assertThat(recordRedrawing("fillText", "value.trim()")).contains("phase of mjd, period 2", "0.5");

        browser.typeText("#plot-period", "2,5" + Keys.ENTER);
        browser.waitForText("#plot-note", "The period must be a positive number");
        assertThat(recordRedrawing("fillRect", expression)).isEqualTo(points);
    }

    @Test
    void drawsWholeTickLabels() {
        List<String> overflowingLabels = recordDrawing(
                "SELECT * FROM (VALUES (60000.12451, -272.1234567), (60000.12459, -272.1234561)) AS t (x, y)",
                "fillText",
                "this.getTransform().b ? 'title' : x - this.measureText(value).actualBoundingBoxLeft < 24"
                        + " || x + this.measureText(value).actualBoundingBoxRight > this.canvas.clientWidth ? value : 'fits'");
        assertThat(overflowingLabels).hasSizeGreaterThan(8).containsOnly("title", "fits");
    }

    @ParameterizedTest
    @ValueSource(strings = {"1", "0.1"})
    void drawsAFlatHistogramOfEvenlySpacedValues(String step) {
        List<String> barTops = recordDrawing(
                "SELECT MOD(ROW_NUMBER() OVER (ORDER BY ra), 80) * " + step + " AS x FROM dr1.object", "fillRect", "x");
        assertThat(barTops).hasSize(40).containsOnly(barTops.getFirst());
    }

    @ParameterizedTest
    @CsvSource({"1, 40, 40.3", "0.1, 40, 40.3", "1, 80, -0.3"})
    void drawsAFlatHistogramDespiteOneOffGridValue(String step, int rowNumber, String value) {
        List<String> barTops = recordDrawing(
                "SELECT CASE WHEN n = " + rowNumber + " THEN " + value + " ELSE MOD(n, 80) END * " + step
                        + " AS x FROM (SELECT ROW_NUMBER() OVER (ORDER BY ra) AS n FROM dr1.object) AS t",
                "fillRect",
                "x");
        assertThat(barTops).hasSize(40).containsOnly(barTops.getFirst());
    }

    @Test
    void namesNoReleaseForAResultWithoutOne() {
        runQuery("SELECT 1");
        browser.waitForText("#result-status", "1 row");
        assertThat(browser.findElement("#result-status").getText()).doesNotContain("release");
    }

    @ParameterizedTest
    @CsvSource({"5, true", "30000, true", "40000, false"})
    void warnsInThePreviewOfAJobThatMaxrecTruncated(int maxRowCount, boolean isTruncated) {
        String jobId =
                operator.submitJob(new TapQuery("SELECT ra FROM dr1.object UNION ALL SELECT dec FROM dr1.object", "csv")
                        .withParameter("MAXREC", Integer.toString(maxRowCount)));
        try {
            operator.waitForJob(jobId).checkCompleted();
            signIn(operatorToken);
            browser.waitForText(".job .details", jobId);
            browser.clickElement(".job .view");
            browser.waitForText("#result-status", "job " + jobId);
            assertThat(browser.findElement("#result-status").getText().contains("truncated by the job's MAXREC"))
                    .isEqualTo(isTruncated);
        } finally {
            operator.deleteJob(jobId);
        }
    }

    @ParameterizedTest
    @CsvSource({"#sql, 1 row", "#run, 1 row", "#submit, Submitted job"})
    void sendsOneRequestWhenEnterIsPressedTwice(String selector, String expectedStatus) {
        browser.typeText("#sql", "SELECT 1");
        recordIdempotencyKeys();
        browser.runScript("document.querySelector(arguments[0]).focus()", selector);
        Instant startTime = Instant.now();
        for (int offsetMillis : new int[] {0, 200, 2000}) {
            browser.pressEnter(selector.equals("#sql"), false, startTime.plusMillis(offsetMillis));
            browser.waitForText("#result-status", expectedStatus);
        }
        assertThat((List<?>) browser.runScript("return keys"))
                .hasSize(2)
                .doesNotHaveDuplicates()
                .allSatisfy(key -> assertThat((String) key).matches("[0-9a-f]{32}"));
    }

    /** Only the last third of the sorted result has a NULL, so no prefix of 20,000 rows has one. */
    @ParameterizedTest
    @ValueSource(strings = {"#run", "#submit"})
    void plotsAUniformSampleOfALargeResult(String button) {
        browser.typeText(
                "#sql",
                "WITH t (n, y) AS (VALUES (1, 1), (2, 2), (3, NULL))"
                        + " SELECT ';', ra, y + 0, ra FROM dr1.object, t ORDER BY n; -- it's; sorted");
        browser.clickElement(button);
        if (button.equals("#submit")) {
            browser.clickElement(".job .view");
        }
        browser.waitForText("#result-status", "20,000 rows");
        browser.clickElement("#result-tabs [value=plot]");
        browser.waitForText("#plot-note", "A uniform sample of 20,000 rows");
        String omittedCount = browser.findElement("#plot-note").getText().replaceAll(".* · | rows not plotted.*|,", "");
        // The mean is 6,667, and the standard deviation 54.
        assertThat(Integer.parseInt(omittedCount)).isBetween(6200, 7100);
    }

    @Test
    void showsTheProgressOfASynchronousScan() {
        runQuery(SampleReleases.PARTLY_SLOW_QUERY);
        browser.waitForText("#run-progress", "%, about");
        assertThat(browser.findElement("#run-bar").isDisplayed()).isTrue();
        browser.clickElement("#run");
        browser.waitForText("#result-status", "Cancelled");
        assertThat(browser.findElement("#run-progress").isDisplayed()).isFalse();
    }

    @Test
    void reportsAStatementThatAReloadCancelled() {
        signIn(userToken);
        browser.waitForText("#account", "Sign out alice");
        runQuery("CREATE TABLE mydb.slow AS SELECT * FROM (" + SampleReleases.SLOW_QUERY + ") AS t (total)");
        browser.waitForText("#jobs", "EXECUTING");
        browser.reloadPage();
        browser.waitForText("#result-status", "Leaving the page cancelled the statement");
        browser.reloadPage();
        browser.waitForText("#result-status", "Run a query");
    }

    @Test
    void followsThePersonalTablesOfAnotherClient() {
        signIn(userToken);
        browser.waitForText("#account", "Sign out alice");
        browser.typeText("#schema-filter", "mydb");
        try (TapClient user = new TapClient(url, Credentials.createBearer(userToken))) {
            user.executeQuery(new TapQuery("CREATE TABLE mydb.external_table AS SELECT 1 AS mydb_column", "csv"))
                    .readCsvRows();
            browser.waitForText("#schema", "external_table");
            user.executeQuery(new TapQuery("DROP TABLE mydb.external_table", "csv"))
                    .readCsvRows();
        }
        await().atMost(Browser.TIMEOUT)
                .until(() -> !browser.findElement("#schema").getText().contains("external_table"));
    }

    @Test
    void keepsARunningJobAboveAPageOfNewerOnes() {
        signIn(userToken);
        try (TapClient user = new TapClient(url, Credentials.createBearer(userToken))) {
            String jobId = user.submitJob(new TapQuery(SampleReleases.SLOW_QUERY, "csv"));
            for (int index = 0; index < 25; index++) {
                user.waitForJob(user.submitJob(new TapQuery("SELECT " + index, "csv")))
                        .checkCompleted();
            }
            browser.waitForText("#jobs", "SELECT 24");
            browser.waitForText(".job:first-child", jobId);
            browser.clickElement(".job:first-child .abort");
            browser.waitForText(".job:first-child", "ABORTED");
            assertThat(browser.countElements(".job")).isEqualTo(21);
        }
    }

    @Test
    void doesNotPinAJobThatEndedBeforeAPageOfNewerOnes() {
        signIn(userToken);
        try (TapClient user = new TapClient(url, Credentials.createBearer(userToken))) {
            String jobId = user.submitJob(new TapQuery(SampleReleases.SLOW_QUERY, "csv"));
            browser.waitForText(".job:first-child", jobId);
            // An open dialog suspends the page's refreshes.
            browser.runScript("setTimeout(() => alert())");
            Alert dialog = await().ignoreExceptions().until(browser::getConfirmation, Objects::nonNull);
            user.abortJob(jobId);
            for (int index = 100; index < 122; index++) {
                user.waitForJob(user.submitJob(new TapQuery("SELECT " + index, "csv")))
                        .checkCompleted();
            }
            dialog.accept();
            browser.waitForText("#jobs", "SELECT 121");
            assertThat(browser.findElement("#jobs").getText()).doesNotContain(jobId);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"#run", "#submit"})
    void asksForAFileThatChangedAfterItWasAttached(String button) throws Exception {
        Path file = Files.writeString(directory.resolve("edited.csv"), "id\n41\n");
        Files.setLastModifiedTime(file, FileTime.from(Instant.now().minusSeconds(60)));
        browser.findElement("#upload-file").sendKeys(file.toString());
        runQuery("SELECT * FROM TAP_UPLOAD.upload");
        browser.waitForText("#table tbody", "41");
        Files.writeString(file, "id\n42\n");
        browser.clickElement(button);
        browser.waitForText("#error", "edited.csv has changed");
        browser.findElement("#upload-file").sendKeys(file.toString());
        runQuery("SELECT id FROM TAP_UPLOAD.upload");
        browser.waitForText("#table tbody", "42");
    }

    @Test
    void scalesOrLabelsTheHistogramOfASample() {
        runQuery("SELECT 1 AS x FROM dr1.object, (VALUES (1), (2), (3)) AS t (n)");
        browser.waitForText("#result-status", "20,000 rows");
        browser.clickElement("#result-tabs [value=plot]");
        browser.waitForText("#plot-note", "A uniform sample");
        assertThat(recordRedrawing("fillText", "value"))
                .anyMatch(label -> label.equals("60000") || label.contains("sample"));
    }

    @Test
    void clearsThePeriodForAnotherLightCurve() {
        runQuery("SELECT * FROM (VALUES (1, 5), (2, 6)) AS t (mjd, flux)");
        browser.waitForText("#result-status", "2 rows");
        browser.clickElement("#result-tabs [value=plot]");
        browser.typeText("#plot-period", "0.57" + Keys.ENTER);
        runQuery("SELECT * FROM (VALUES (1, 7), (2, 8), (3, 9)) AS t (mjd, flux)");
        browser.waitForText("#result-status", "3 rows");
        assertThat(browser.findElement("#plot-period").getDomProperty("value")).isEmpty();
    }

    @Test
    void clearsTheScalesForOtherColumns() {
        runQuery("SELECT * FROM (VALUES (1, 5), (2, 6)) AS t (mjd, mag)");
        browser.waitForText("#result-status", "2 rows");
        browser.clickElement("#result-tabs [value=plot]");
        browser.clickElement("#log-y");
        browser.clickElement("#flip-y");
        runQuery("SELECT * FROM (VALUES (1, -7), (2, 8), (3, 9)) AS t (ra, dec)");
        browser.waitForText("#result-status", "3 rows");
        assertThat(browser.countElements("#plot input:checked")).isZero();
    }

    /** Only the table that replaces the queried one has a NULL. */
    @Test
    void plotsNoRowsOfATableThatWasReplacedAfterTheQuery() {
        String statement = "CREATE TABLE mydb.replaced AS SELECT x FROM dr1.object, (VALUES (1), (%s)) AS t (x)";
        signIn(userToken);
        browser.waitForText("#account", "Sign out alice");
        try (TapClient user = new TapClient(url, Credentials.createBearer(userToken))) {
            user.fetchRows(statement.formatted("2"));
            runQuery("SELECT x FROM mydb.replaced");
            browser.waitForText("#result-status", "20,000 rows");
            user.fetchRows("DROP TABLE mydb.replaced");
            user.fetchRows(statement.formatted("NULL"));
            browser.clickElement("#result-tabs [value=plot]");
            browser.waitForText("#plot-note", "sample");
            user.fetchRows("DROP TABLE mydb.replaced");
        }
        assertThat(browser.findElement("#plot-note").getText()).doesNotContain("not plotted");
    }

    @Test
    void plotsASampleAfterAnUnrelatedPersonalTableChanged() {
        signIn(userToken);
        browser.waitForText("#account", "Sign out alice");
        try (TapClient user = new TapClient(url, Credentials.createBearer(userToken))) {
            user.fetchRows("CREATE TABLE mydb.unchanged AS SELECT x FROM dr1.object, (VALUES (1), (2)) AS t (x)");
            runQuery("SELECT x FROM MYDB.Unchanged");
            browser.waitForText("#result-status", "20,000 rows");
            user.fetchRows("CREATE TABLE mydb.changed AS SELECT 1 AS x");
            browser.clickElement("#result-tabs [value=plot]");
            browser.waitForText("#plot-note", "sample");
            user.fetchRows("DROP TABLE mydb.changed");
            user.fetchRows("DROP TABLE mydb.unchanged");
        }
        assertThat(browser.findElement("#plot-note").getText()).contains("A uniform sample of 20,000 rows");
    }

    @Test
    void showsTheWholePlotOfASecondRunWithAColorScale() {
        browser.resizeViewport(1280, 720);
        runQuery("SELECT n AS x, n AS y, n / 2.0 AS z FROM generate_series(0, 24000) AS n");
        browser.waitForText("#result-status", "20,000 rows");
        browser.clickElement("#result-tabs [value=plot]");
        browser.clickElement("#plot-color [value='2']");
        browser.waitForText("#plot-legend", "12000");
        browser.waitForText("#plot-note", "the query, which ran again");
        assertThat(browser.countElements("#plot-legend span")).isEqualTo(5);
        assertThat(
                        browser.runScript(
                                "return document.querySelector('#plot-canvas').getBoundingClientRect().bottom <= innerHeight - 10"))
                .isEqualTo(true);
    }

    @Test
    void namesAFailedDownloadAndClearsItsErrorAfterARepeat() {
        browser.typeText("#sql", "SELECT 1");
        browser.clickElement("#submit");
        browser.waitForText(".job", "COMPLETED");
        browser.runScript("""
                const send = fetch;
                window.fetch = (path, options) => {
                  if (!path.includes('results/result')) return send(path, options);
                  window.fetch = send;
                  return Promise.reject(new TypeError('Failed to fetch'));
                };
                """);
        browser.clickElement(".job .download");
        browser.waitForText("#error", "The download of job");
        browser.findElement(".job .download").sendKeys(Keys.ENTER);
        await().atMost(Browser.TIMEOUT)
                .until(() -> !browser.findElement("#error").isDisplayed());
    }

    @Test
    void namesTheValueThatMakesAnUploadedCoordinateText() throws Exception {
        Path file = Files.writeString(directory.resolve("malformed.csv"), "id,ra,dec\n1,10,0.5\n2,abc,1.5\n3,12,2.5\n");
        browser.findElement("#upload-file").sendKeys(file.toString());
        runQuery("SELECT CIRCLE('ICRS', u.ra, u.dec, 1) FROM TAP_UPLOAD.upload AS u");
        browser.waitForText("#error", "the column ra of TAP_UPLOAD.upload is text, since row 2 has 'abc'");
    }

    @Test
    void namesTheColumnOfAFailedCast() {
        runQuery("SELECT CAST(ra AS REAL), CAST(o.dec * 1e9 AS SMALLINT) FROM dr1.object AS o");
        browser.waitForText("#error", "to SMALLINT, in the column dec");
    }

    @Test
    void keepsThePlotReadableInALowWindow() {
        runQuery("SELECT * FROM (VALUES (1, 5), (2, 6)) AS t (x, y)");
        browser.waitForText("#result-status", "2 rows");
        browser.clickElement("#result-tabs [value=plot]");
        browser.resizeViewport(1280, 600);
        await().atMost(Browser.TIMEOUT).until(() -> (Boolean) browser.runScript("return innerHeight === 600"));
        assertThat(browser.findElement("#plot-canvas").getSize().getHeight())
                .as("the canvas height in pixels")
                .isGreaterThanOrEqualTo(200);
    }

    @Test
    void showsOrReportsAResultThatArrivesAfterAPreview() {
        browser.typeText("#sql", "SELECT 'previewed'");
        browser.clickElement("#submit");
        browser.waitForText(".job", "COMPLETED");
        delayResponses("tap/sync");
        runQuery("SELECT 'delayed'");
        waitForDelayedResponse();
        browser.clickElement(".job .view");
        browser.waitForText("#table tbody", "previewed");
        browser.runScript("delayed.resolve()");
        browser.waitForText("#run", "Run");
        assertThat(browser.findElement("[aria-label=Result]").getText())
                .containsAnyOf("delayed", "discarded", "Cancelled");
    }

    /** The browser's clock is 100 years ahead, which exceeds the query's duration on any machine. */
    @Test
    void estimatesTheRemainingTimeIndependentlyOfTheBrowserClock() {
        browser.runScript("const getMillis = Date.now; Date.now = () => getMillis() + 100 * 365 * 86_400_000");
        runQuery(SampleReleases.PARTLY_SLOW_QUERY);
        String progress = await().atMost(Browser.TIMEOUT)
                .until(() -> browser.findElement("#run-progress").getText(), text -> text.contains("%, about"));
        browser.clickElement("#run");
        browser.waitForText("#result-status", "Cancelled");
        assertThat(progress).doesNotContain("about 0 ms left");
    }

    @Test
    void staysSignedInAfterTheRefusalOfAnEarlierPoll() {
        browser.runScript("""
                const send = fetch;
                window.fetch = async (path, options) => {
                  const response = await send(path, options);
                  if (path !== 'api/status' || response.status !== 401) return response;
                  const text = await response.text();
                  window.delayed = Promise.withResolvers();
                  await delayed.promise;
                  return Object.assign(response, {text: async () => text});
                };
                sessionStorage.setItem('skyshard.authorization', 'Bearer revoked');
                """);
        waitForDelayedResponse();
        signIn(userToken);
        await().atMost(Browser.TIMEOUT).until(() -> browser.countElements("#sign-in[open]") == 0);
        // The page handles the refusal in microtasks, which precede the timer.
        browser.runScript("delayed.resolve(); return new Promise(resolve => setTimeout(resolve))");
        assertThat(browser.runScript("return sessionStorage.getItem('skyshard.authorization')"))
                .as("the stored credentials")
                .isNotNull();
    }

    @Test
    void givesAdviceThatWorksForAnUnconfirmedUnit() throws Exception {
        String query = "SELECT COUNT(*) FROM TAP_UPLOAD.upload AS u JOIN dr1.object AS o"
                + " ON DISTANCE(%s, u.dec, o.ra, o.dec) < 0.001";
        Path file = Files.writeString(directory.resolve("hours.csv"), "id,RA (h),dec\n1,2.5,0.5\n");
        browser.findElement("#upload-file").sendKeys(file.toString());
        runQuery(query.formatted("u.\"RA (h)\""));
        browser.waitForText("#error", "column * 15");
        runQuery(query.formatted("u.\"RA (h)\" * 15"));
        browser.waitForText("#run", "Run");
        assertThat(browser.findElement("#error").getText()).isEmpty();
    }

    private void recordIdempotencyKeys() {
        browser.runScript("""
                const send = fetch;
                window.keys = [];
                window.fetch = (path, options) => {
                  if (options.method === 'POST') keys.push(options.headers.get('Idempotency-Key'));
                  return send(path, options);
                };
                """);
    }

    /** Plots a query, and returns an expression's value for each call of a canvas method, whose arguments are {@code value, x}. */
    private List<String> recordDrawing(String sql, String method, String expression) {
        runQuery(sql);
        browser.waitForText("#result-status", "rows");
        browser.clickElement("#result-tabs [value=plot]");
        return recordRedrawing(method, expression);
    }

    private List<String> recordRedrawing(String method, String expression) {
        return ((List<?>) browser.runScript("""
                const calls = [];
                document.querySelector('#plot-canvas').getContext('2d').%s = function (value, x) { calls.push(%s); };
                document.querySelector('#plot').dispatchEvent(new Event('change'));
                return calls;
                """.formatted(method, expression)))
                .stream().map(String::valueOf).toList();
    }

    /** The server handles the request, but the page gets the response only after {@code delayed.resolve()}. */
    private void delayResponses(String pathPart) {
        browser.runScript("""
                const [send, pathPart] = [fetch, arguments[0]];
                window.fetch = async (path, options) => {
                  const response = await send(path, options);
                  if (!path.includes(pathPart)) return response;
                  const text = await response.text();
                  window.delayed = Promise.withResolvers();
                  options.signal?.addEventListener('abort', () => delayed.reject(options.signal.reason));
                  await delayed.promise;
                  return Object.assign(response, {text: async () => text});
                };
                """, pathPart);
    }

    private void waitForDelayedResponse() {
        await().atMost(Browser.TIMEOUT).until(() -> (Boolean) browser.runScript("return 'delayed' in window"));
    }

    private void signInAfterRefusal(String token) {
        browser.runScript("sessionStorage.setItem('skyshard.authorization', 'Bearer revoked')");
        browser.waitForText("#sign-in-error", "invalid bearer token");
        browser.typeText("#secret", token);
        browser.clickElement("#sign-in .primary");
    }

    private void runQuery(String sql) {
        browser.typeText("#sql", sql);
        browser.clickElement("#run");
    }

    private void signIn(String token) {
        browser.clickElement("#account");
        browser.typeText("#secret", token);
        browser.clickElement("#sign-in .primary");
    }
}
