package org.skyshard.tap;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.net.http.HttpResponse;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.client.JobSummary;
import org.skyshard.common.client.TapQuery;

class AsyncQueryTest extends ServerFixture {
    private static final String JOB = "/tap/async/job1";

    @BeforeEach
    void startServer() throws Exception {
        startServer(null);
    }

    @Test
    void followsTheJobLifeCycle() throws Exception {
        assertRedirect(sendPost("/tap/async", "LANG=ADQL&RUNID=%3Crun%3E"), JOB);
        assertThat(sendGet(JOB + "/phase").body()).isEqualTo("PENDING");
        assertThat(sendGet(JOB + "/results/result").statusCode()).isEqualTo(404);
        assertRedirect(sendPost(JOB + "/parameters", "query=one&FORMAT=csv"), JOB);
        assertRedirect(sendPost(JOB + "/executionduration", "EXECUTIONDURATION=0.25"), JOB);
        assertThat(sendGet(JOB + "/executionduration").body()).isEqualTo("1");
        assertRedirect(sendPost(JOB + "/executionduration", "EXECUTIONDURATION=60.0"), JOB);
        assertRedirect(sendPost(JOB + "/destruction", "DESTRUCTION=2030-01-03T01:00:00%2B01:00"), JOB);
        assertThat(sendGet(JOB + "/executionduration").body()).isEqualTo("60");
        assertThat(sendGet(JOB + "/destruction").body()).isEqualTo("2030-01-03T00:00:00.000Z");
        assertRedirect(sendPost(JOB + "/phase", "PHASE=RUN"), JOB);

        JobSummary job = client.waitForJob("job1").checkCompleted();
        assertThat(List.of(job.runId(), job.query(), job.release(), job.rowCount()))
                .containsExactly("<run>", "one", "dr1", 1L);
        assertThat(sendGet(JOB + "/results").body()).contains(server.getUrl() + JOB + "/results/result");
        assertThat(client.openResult("job1").readCsvRows()).containsExactly(List.of("9007199254740993"));
        assertThat(sendPost(JOB + "/parameters", "QUERY=two").statusCode()).isEqualTo(403);
        assertThat(sendPost(JOB + "/phase", "PHASE=RUN").statusCode()).isEqualTo(403);
        assertRedirect(sendPost(JOB, "ACTION=DELETE"), "/tap/async");
        assertThat(sendGet(JOB).statusCode()).isEqualTo(404);
    }

    @Test
    void reportsErrorsInTheJobAndItsErrorDocument() throws Exception {
        JobSummary job = client.waitForJob(client.submitJob(new TapQuery("unavailable", "csv")));
        assertThat(job.error().getCode()).isEqualTo(ErrorCode.CHUNKS_UNAVAILABLE);
        assertThatThrownBy(job::checkCompleted).hasMessageContaining("chunks 3, 8");
        HttpResponse<String> error = sendGet(JOB + "/error");
        assertThat(error.statusCode()).isEqualTo(200);
        assertThat(error.body()).contains("chunks 3, 8");
        assertThat(client.waitForJob(client.submitJob(new TapQuery("one", "pdf")))
                        .error())
                .hasMessageContaining("RESPONSEFORMAT");
    }

    @Test
    void createsNoJobForAnInvalidLimit() throws Exception {
        assertThat(sendPost("/tap/async", "QUERY=one&DESTRUCTION=tomorrow").statusCode())
                .isEqualTo(400);
        assertThat(client.listJobs(10)).isEmpty();
    }

    @Test
    void showsProgressAndBlocksUntilThePhaseChanges() throws Exception {
        String jobId = client.submitJob(new TapQuery("hold", "csv"));
        JobSummary job = client.getJob(jobId);
        assertThat(List.of(job.phase(), job.queuePosition(), job.plannedUnitCount(), job.estimatedCompletion()))
                .containsExactly("QUEUED", 3L, 12L, "2030-01-01T01:00:00.000Z");
        assertThat(client.getText(JOB + "/progress")).contains("\"completed_chunks\":[4,5]", "\"rerun_chunks\":1");
        assertThat(sendGet(JOB + "?WAIT=-1&PHASE=EXECUTING").body()).contains("QUEUED");
        CompletableFuture<JobSummary> waiter =
                CompletableFuture.supplyAsync(() -> client.waitForPhaseChange(jobId, Duration.ofSeconds(60)));
        client.getJob(jobId);
        client.abortJob(jobId);
        assertThat(waiter.get().phase()).isEqualTo("ABORTED");
    }

    @Test
    void endsAnUnlimitedWaitBeforeAProxyTimesOut() throws Exception {
        client.submitJob(new TapQuery("one", "csv"));
        assertThat(sendGet(JOB + "?WAIT=-1").body()).contains("COMPLETED");
        assertThat(((FakeJobService) backend.getJobService()).lastWaitTimeout)
                .isBetween(Duration.ofSeconds(1), Duration.ofSeconds(29));
    }

    @Test
    void filtersTheJobList() throws Exception {
        for (String sql : List.of("one", "hold", "bad", "one")) {
            client.submitJob(new TapQuery(sql, "csv"));
        }
        assertThat(client.listJobs(2)).extracting(JobSummary::id).containsExactly("job4", "job3");
        assertThat(sendGet("/tap/async?PHASE=QUEUED&PHASE=ERROR&LAST=5").body())
                .contains("job2", "job3")
                .doesNotContain("job1", "job4");
        assertThat(sendGet("/tap/async?AFTER=2030-01-01T00:00:03").body())
                .contains("job4")
                .doesNotContain("job3");
        assertThat(sendGet("/tap/async?PHASE=FAST").statusCode()).isEqualTo(400);
    }

    @ParameterizedTest
    @ValueSource(strings = {"votable", "csv", "fits", "parquet"})
    void servesByteRanges(String format) throws Exception {
        backend.results.put("large", SampleResults.createRandom(50_000, 3));
        client.submitJob(new TapQuery("large", format));
        String path = JOB + "/results/result";
        HttpResponse<byte[]> suffix = fetchBytes(path, "Range", "bytes=700001-");
        HttpResponse<byte[]> whole = fetchBytes(path);
        byte[] bytes = whole.body();
        assertThat(suffix.statusCode()).isEqualTo(206);
        assertThat(suffix.headers().firstValue("Content-Range"))
                .hasValue("bytes 700001-" + (bytes.length - 1) + "/" + bytes.length);
        assertThat(suffix.body()).isEqualTo(Arrays.copyOfRange(bytes, 700001, bytes.length));
        String entityTag = whole.headers().firstValue("ETag").orElseThrow();
        assertThat(fetchBytes(path, "Range", "bytes=5-9", "If-Range", entityTag).body())
                .isEqualTo(Arrays.copyOfRange(bytes, 5, 10));
        assertThat(fetchBytes(path, "Range", "bytes=5-9", "If-Range", "\"other\"")
                        .body())
                .isEqualTo(bytes);
        assertThat(fetchBytes(path, "Range", "bytes=" + bytes.length + "-").statusCode())
                .isEqualTo(416);
    }

    @Test
    void restartsADownloadIfItsJobHasRunAgain() throws Exception {
        FakeJobService jobs = (FakeJobService) backend.getJobService();
        client.submitJob(new TapQuery("one", "csv"));
        String path = JOB + "/results/result";
        jobs.endTime = FakeJobService.START_TIME;
        String entityTag = fetchBytes(path).headers().firstValue("ETag").orElseThrow();
        assertThat(fetchBytes(path, "Range", "bytes=1-", "If-Range", entityTag).statusCode())
                .isEqualTo(206);
        jobs.endTime = FakeJobService.START_TIME.plusMillis(1);
        assertThat(fetchBytes(path, "Range", "bytes=1-", "If-Range", entityTag).statusCode())
                .isEqualTo(200);
    }

    @Test
    void refusesToResumeAnUnidentifiedResultAfterARecovery() throws Exception {
        FakeJobService jobs = (FakeJobService) backend.getJobService();
        client.submitJob(new TapQuery("one", "csv"));
        jobs.endTime = Instant.ofEpochMilli(7);
        jobs.spansRecovery = true;
        String path = JOB + "/results/result";
        assertThat(List.of(
                        fetchBytes(path, "Range", "bytes=1-"),
                        fetchBytes(path + "?RESULT_ID=6"),
                        fetchBytes(path + "?RESULT_ID=7", "Range", "bytes=1-"),
                        fetchBytes(path, "Range", "bytes=1-2"),
                        fetchBytes(path, "Range", "bytes=0-2"),
                        fetchBytes(JOB + "/results/parts/part-00001-of-00002.csv"),
                        fetchBytes(JOB + "/results/parts/part-00001-of-00002.csv?RESULT_ID=7"),
                        fetchBytes(path)))
                .extracting(HttpResponse::statusCode)
                .containsExactly(409, 409, 206, 409, 409, 409, 200, 200);
    }

    @Test
    void evaluatesIfMatch() throws Exception {
        client.submitJob(new TapQuery("one", "csv"));
        ((FakeJobService) backend.getJobService()).spansRecovery = true;
        String path = JOB + "/results/result";
        String entityTag = fetchBytes(path).headers().firstValue("ETag").orElseThrow();
        assertThat(List.of(
                        fetchBytes(path, "Range", "bytes=1-", "If-Match", "\"other\", " + entityTag),
                        fetchBytes(path, "Range", "bytes=1-", "If-Match", "\"other\""),
                        fetchBytes(path, "Range", "bytes=1-", "If-Match", "*"),
                        fetchBytes(path, "If-Match", "W/" + entityTag),
                        fetchBytes(path, "If-Match", "*")))
                .extracting(HttpResponse::statusCode)
                .containsExactly(206, 412, 409, 412, 200);
        assertThat(fetchBytes(path, "If-Match", "\"other\"", "If-Match", entityTag)
                        .statusCode())
                .isEqualTo(200);
    }

    private void assertRedirect(HttpResponse<String> response, String expectedPath) {
        assertThat(response.statusCode()).as(response.body()).isEqualTo(303);
        assertThat(response.headers().firstValue("Location")).hasValue(server.getUrl() + expectedPath);
    }

    @Test
    void refusesTheResultOfAJobThatAnotherCoordinatorDeleted() throws Exception {
        String jobId = client.submitJob(new TapQuery("one", "csv"));
        String path = "/tap/async/" + jobId + "/results/result";
        assertThat(sendGet(path).statusCode()).isEqualTo(200);
        ((FakeJobService) backend.getJobService()).deleteJobRemotely(jobId);
        assertThat(sendGet(path).statusCode()).isEqualTo(404);
    }
}
