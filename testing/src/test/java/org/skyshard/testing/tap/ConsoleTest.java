package org.skyshard.testing.tap;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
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
    private static String url;

    private final Browser browser = new Browser(url, directory);
    private final TapClient operator = new TapClient(url, Credentials.createBearer(operatorToken));

    @BeforeAll
    static void startCluster() throws Exception {
        ProcessCluster.CommandResult account = ProcessCluster.runCommand("user", "admin", "--operator");
        operatorToken = account.errorOutput().strip().replaceFirst("(?s).*token: ", "");
        Path file = Files.writeString(
                directory.resolve("http.yaml"), "allow_anonymous: true\nusers:\n" + account.getSuccessfulOutput());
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
