package org.skyshard.benchmark;

import com.fasterxml.jackson.core.type.TypeReference;
import com.google.common.base.Joiner;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.IntConsumer;
import org.skyshard.common.SkyshardException;
import org.skyshard.common.client.JobSummary;
import org.skyshard.common.client.ResultPartList;
import org.skyshard.common.client.TapClient;
import org.skyshard.common.client.TapQuery;
import org.skyshard.common.client.TapResult;

/** Runs a list of scans as asynchronous jobs in a closed loop, and downloads each result as Parquet: a large one in parts, through all coordinators. */
record ScanRunner(Coordinators coordinators, Problems problems) {
    /** Long enough for another coordinator to take over a crashed one's jobs. */
    private static final Duration RETRY_TIMEOUT = Duration.ofSeconds(60);

    private static final long MAXIMUM_SINGLE_FILE_ROW_COUNT = 250_000;
    private static final int PART_CONNECTION_COUNT = 6;

    /** Shared by all scans: more streams only lengthen the queue of the client's link, which the lookups use too. */
    private static final Semaphore PART_CONNECTIONS = new Semaphore(PART_CONNECTION_COUNT, true);

    /** {@code seconds} runs from submission to the last byte of the result, and is infinite for a failed scan. */
    record Completion(Scan scan, double seconds, long rowCount, long endNanos, ScanTimeline timeline) {
        boolean hasSucceeded() {
            return Double.isFinite(seconds);
        }
    }

    /** Returns the path of the result's file, or of the directory of its parts. */
    static Path getResultPath(Path directory, Scan scan) {
        return directory.resolve(scan.index() + ".parquet");
    }

    /** Returns the completions in list order. {@code progress} receives the number of scans that have ended. */
    List<Completion> runScans(List<Scan> scans, int concurrency, Path resultDirectory, IntConsumer progress)
            throws InterruptedException {
        AtomicInteger endedCount = new AtomicInteger();
        List<Callable<Completion>> tasks = new ArrayList<>();
        for (Scan scan : scans) {
            tasks.add(() -> {
                Completion completion = runScan(scan, resultDirectory);
                progress.accept(endedCount.incrementAndGet());
                return completion;
            });
        }
        // Platform threads, so that writing large results does not delay the interactive queries' virtual threads.
        try (ExecutorService threads = Executors.newFixedThreadPool(
                concurrency, Thread.ofPlatform().name("scan-", 0).daemon().factory())) {
            return threads.invokeAll(tasks).stream().map(Future::resultNow).toList();
        }
    }

    Completion runScan(Scan scan, Path resultDirectory) {
        Path resultPath = getResultPath(resultDirectory, scan);
        long startNanos = System.nanoTime();
        try {
            String jobId = submitJob(scan);
            JobSummary job = coordinators.sendRequest(RETRY_TIMEOUT, client -> client.waitForJob(jobId));
            job.checkCompleted();
            long rowCount = job.rowCount() > MAXIMUM_SINGLE_FILE_ROW_COUNT
                    ? downloadParts(jobId, resultPath)
                    : downloadFile(client -> client.openResult(jobId), resultPath);
            long endNanos = System.nanoTime();
            ScanTimeline timeline = fetchTimeline(jobId);
            deleteJob(jobId);
            return new Completion(scan, (endNanos - startNanos) / 1e9, rowCount, endNanos, timeline);
        } catch (RuntimeException e) {
            problems.recordFailure(e, scan.sql());
            return new Completion(scan, Double.POSITIVE_INFINITY, 0, System.nanoTime(), ScanTimeline.UNKNOWN);
        }
    }

    private String submitJob(Scan scan) {
        TapQuery query = new TapQuery(scan.sql(), "parquet");
        if (scan.uploadedIds().isEmpty()) {
            return submitJob(query);
        }
        try {
            Path file = Files.createTempFile("skyshard-ids-", ".csv");
            try {
                Files.writeString(file, "id\n" + Joiner.on('\n').join(scan.uploadedIds()) + "\n");
                return submitJob(query.withUpload("ids", file));
            } finally {
                Files.delete(file);
            }
        } catch (IOException e) {
            throw SkyshardException.classify(e);
        }
    }

    private String submitJob(TapQuery query) {
        String idempotencyKey = UUID.randomUUID().toString();
        return coordinators.sendRequest(RETRY_TIMEOUT, client -> client.submitJob(query, idempotencyKey));
    }

    private ScanTimeline fetchTimeline(String jobId) {
        try {
            String json = coordinators.sendRequest(
                    Duration.ZERO, client -> client.getText("/tap/async/" + jobId + "/progress"));
            return ScanTimeline.readCounters(RunFiles.MAPPER.treeToValue(
                    RunFiles.MAPPER.readTree(json).required("counters"), new TypeReference<>() {}));
        } catch (SkyshardException | IOException _) {
            // The scan has already succeeded.
            return ScanTimeline.UNKNOWN;
        }
    }

    private long downloadParts(String jobId, Path directory) {
        String json = coordinators.sendRequest(RETRY_TIMEOUT, client -> client.getPartListJson(jobId, "parquet"));
        try (ExecutorService threads = Executors.newFixedThreadPool(
                PART_CONNECTION_COUNT,
                Thread.ofPlatform().name("download-", 0).daemon().factory())) {
            List<Callable<Long>> downloads = new ArrayList<>();
            for (ResultPartList.Part part :
                    RunFiles.MAPPER.readValue(json, ResultPartList.class).parts()) {
                downloads.add(() -> downloadPart(jobId, part.name(), directory));
            }
            long rowCount = 0;
            for (Future<Long> download : threads.invokeAll(downloads)) {
                rowCount += download.get();
            }
            return rowCount;
        } catch (IOException | InterruptedException | ExecutionException e) {
            throw SkyshardException.classify(e);
        }
    }

    private long downloadPart(String jobId, String name, Path directory) throws InterruptedException {
        PART_CONNECTIONS.acquire();
        try {
            return downloadFile(
                    client -> client.openResultPart(jobId, name, "parquet", Duration.ZERO), directory.resolve(name));
        } finally {
            PART_CONNECTIONS.release();
        }
    }

    private long downloadFile(Function<TapClient, TapResult> openResult, Path file) {
        return coordinators.sendRequest(RETRY_TIMEOUT, client -> saveResult(openResult.apply(client), file));
    }

    private static long saveResult(TapResult result, Path file) {
        try (result) {
            Files.createDirectories(file.getParent());
            Files.copy(result.body(), file, StandardCopyOption.REPLACE_EXISTING);
            return result.rowCount();
        } catch (IOException e) {
            throw SkyshardException.classify(e);
        }
    }

    private void deleteJob(String jobId) {
        try {
            coordinators.sendRequest(Duration.ZERO, client -> {
                client.deleteJob(jobId);
                return jobId;
            });
        } catch (SkyshardException _) {
            // The scan has already succeeded, and its job expires by itself.
        }
    }
}
