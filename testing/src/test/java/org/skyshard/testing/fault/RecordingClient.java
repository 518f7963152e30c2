package org.skyshard.testing.fault;

import java.io.BufferedWriter;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;
import org.skyshard.cluster.concurrent.Concurrency;
import org.skyshard.common.SkyshardException;
import org.skyshard.common.client.Credentials;
import org.skyshard.common.client.JobSummary;
import org.skyshard.common.client.TapClient;
import org.skyshard.common.client.TapQuery;
import org.skyshard.common.client.TapResult;

/** Sends requests to the coordinators, and appends each with its reply to the event file. Thread-safe; never retries. */
final class RecordingClient implements AutoCloseable {
    private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(150);
    /** A smaller result has no stored row groups, and so no links. */
    private static final long MINIMUM_PARQUET_ROW_COUNT = 20_000;

    private static final String TABLE_JOIN =
            " AS t LEFT JOIN object AS o ON t.object_id = o.object_id WHERE o.ra IS NULL OR o.ra >= 0";

    private final List<String> urls;
    private final Accounts accounts;
    private final Map<Credentials, List<TapClient>> clientsByCredentials = new ConcurrentHashMap<>();
    private final List<Query> queries;
    private final Generations generations;
    private final Path uploadFile;
    private final Duration requestTimeout;
    private final int resultPartCount;
    private final boolean omitsKeys;
    private final Random keyRandom;
    private final BufferedWriter writer;
    private final ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
    private final Set<String> completedJobIds = ConcurrentHashMap.newKeySet();
    private final Map<String, String> jobIdsByTableName = new ConcurrentHashMap<>();
    private final Instant startTime = Instant.now();
    private final long startNanos = System.nanoTime();

    RecordingClient(
            List<String> urls,
            Accounts accounts,
            List<Query> queries,
            Generations generations,
            Path uploadFile,
            Path eventFile,
            LoadSettings settings)
            throws IOException {
        this.requestTimeout = REQUEST_TIMEOUT.multipliedBy(settings.timeoutFactor);
        this.resultPartCount = settings.resultPartCount;
        this.omitsKeys = settings.omitsKeys;
        this.keyRandom = new Random(settings.seed);
        this.urls = urls;
        this.accounts = accounts;
        this.queries = queries;
        this.generations = generations;
        this.uploadFile = uploadFile;
        this.writer = Files.newBufferedWriter(eventFile);
    }

    Instant getStartTime() {
        return startTime;
    }

    /** Whether a client saw the job complete, and has sent no DROP for its table. */
    boolean isResultRetained(String jobId) {
        return completedJobIds.contains(jobId) || jobIdsByTableName.containsValue(jobId);
    }

    long getMicros() {
        return (System.nanoTime() - startNanos) / 1000;
    }

    int chooseCoordinator(Random random) {
        return random.nextInt(urls.size());
    }

    /** Sends a query or a job operation. */
    Reply sendRequest(Request request, long startMicros) {
        return recordCall(request, startMicros, client -> callService(client, request));
    }

    Reply recordCall(Request request, long startMicros, Function<TapClient, Reply> call) {
        List<TapClient> clients = clientsByCredentials.computeIfAbsent(
                accounts.selectCredentials(request.operation()),
                credentials -> urls.stream()
                        .map(url -> new TapClient(url, credentials))
                        .toList());
        Future<Reply> future = executor.submit(() -> call.apply(clients.get(request.coordinatorIndex())));
        Reply reply;
        try {
            reply = future.get(requestTimeout.toSeconds(), TimeUnit.SECONDS);
        } catch (ExecutionException failure) {
            reply = convertFailure(SkyshardException.classify(failure.getCause()));
        } catch (TimeoutException _) {
            future.cancel(true);
            reply = Reply.createError(Reply.TIMEOUT, "no reply within " + requestTimeout);
        } catch (InterruptedException interruption) {
            throw Concurrency.restoreInterrupt(interruption);
        }
        if (reply.phase().equals("COMPLETED")) {
            completedJobIds.add(reply.jobId());
        }
        try {
            writer.write(RunRecord.JSON.writeValueAsString(new Event(startMicros, getMicros(), request, reply)) + "\n");
            writer.flush();
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
        return reply;
    }

    @Override
    public void close() throws IOException {
        executor.shutdownNow();
        clientsByCredentials.values().forEach(clients -> clients.forEach(TapClient::close));
        writer.close();
    }

    private Reply callService(TapClient client, Request request) {
        Query query = queries.get(request.queryIndex());
        String table = "mydb." + request.tableName();
        TapQuery tapQuery = new TapQuery(
                (request.operation().createsTable() ? "CREATE TABLE " + table + " AS " : "")
                        + query.formatSql(request.generation() < 0 ? "" : generations.getName(request.generation())),
                "csv");
        if (query.hasUpload()) {
            tapQuery = tapQuery.withUpload(Query.UPLOAD_TABLE, uploadFile);
        }
        return switch (request.operation()) {
            case QUERY -> readAnswer(query, client.executeQuery(tapQuery));
            case SUBMIT -> Reply.createJob(client.submitJob(tapQuery, createKey()), "");
            case RESULT ->
                resultPartCount > 0
                        ? readParts(client, query, request.jobId())
                        : readResult(client, query, request.jobId());
            case STATUS -> {
                JobSummary job = client.waitForPhaseChange(request.jobId(), Duration.ofSeconds(5));
                yield job.error() == null
                        ? Reply.createJob(job.id(), job.phase())
                        : new Reply(
                                job.id(),
                                job.phase(),
                                "",
                                null,
                                job.error().getCode().name(),
                                job.error().getMessage());
            }
            case ABORT -> {
                client.abortJob(request.jobId());
                yield Reply.SUCCESS;
            }
            case CREATE_TABLE -> readCreation(client.executeQuery(tapQuery, createKey()));
            case CREATE_TABLE_BY_JOB -> createTableByJob(client, tapQuery, request.tableName());
            case READ_TABLE -> readAnswer(query, client.executeQuery(new TapQuery("SELECT * FROM " + table, "csv")));
            case JOIN_TABLE ->
                readAnswer(query, client.executeQuery(new TapQuery("SELECT t.* FROM " + table + TABLE_JOIN, "csv")));
            case DROP_TABLE -> {
                jobIdsByTableName.remove(request.tableName());
                client.executeQuery(new TapQuery("DROP TABLE " + table, "csv"), createKey())
                        .forEachCsvRow(_ -> {});
                yield Reply.SUCCESS;
            }
            case REPEATED_SUBMIT ->
                Reply.createJob(client.submitJob(createRepeatedQuery("", query), request.idempotencyKey()), "");
            case REPEATED_CREATE -> {
                TapResult result = client.executeQuery(
                        createRepeatedQuery("CREATE TABLE " + table + " AS ", query), request.idempotencyKey());
                yield new Reply(
                        "", "", result.release(), null, "", result.readCsvRows().toString());
            }
            case REPEATED_DROP -> {
                client.executeQuery(new TapQuery("DROP TABLE " + table, "csv"), request.idempotencyKey())
                        .forEachCsvRow(_ -> {});
                yield Reply.SUCCESS;
            }
            case LOAD, PUBLISH, DROP -> throw new IllegalArgumentException("not a TAP request: " + request);
        };
    }

    /** TapClient sends a request only once if the caller supplies its key, or null for none. */
    private String createKey() {
        return omitsKeys && keyRandom.nextBoolean() ? null : UUID.randomUUID().toString();
    }

    /** Returns a short statement, which has an upload if {@code query} has one. */
    private TapQuery createRepeatedQuery(String prefix, Query query) {
        return query.hasUpload()
                ? new TapQuery(prefix + "SELECT * FROM TAP_UPLOAD." + Query.UPLOAD_TABLE, "csv")
                        .withUpload(Query.UPLOAD_TABLE, uploadFile)
                : new TapQuery(prefix + "SELECT MAX(SIN(ra)) AS x FROM object", "csv");
    }

    private Reply createTableByJob(TapClient client, TapQuery statement, String tableName) {
        String jobId = client.submitJob(statement, createKey());
        client.waitForJob(jobId).checkCompleted();
        Reply reply = readCreation(client.openResult(jobId));
        jobIdsByTableName.put(tableName, jobId);
        client.deleteJob(jobId);
        return reply;
    }

    private static Reply readCreation(TapResult result) {
        List<Long> rowCounts = new ArrayList<>();
        result.forEachCsvRow(row -> rowCounts.add(Long.valueOf(row.get(1))));
        return Reply.createAnswer(result.release(), new Answer(rowCounts.getFirst(), 0));
    }

    /** A large result that is correct in CSV is downloaded again as Parquet, which follows links to the workers. */
    private static Reply readResult(TapClient client, Query query, String jobId) {
        Reply reply = readAnswer(query, client.openResult(jobId));
        if (reply.answer().rowCount() < MINIMUM_PARQUET_ROW_COUNT
                || !query.answers().contains(reply.answer())) {
            return reply;
        }
        try (TapResult result = client.openResult(jobId, "parquet")) {
            Answer answer = QueryPool.readParquetAnswer(query, result.body());
            return answer.equals(reply.answer())
                    ? reply
                    : Reply.createError(
                            Reply.TRUNCATED, "the Parquet file has " + answer + ", and the CSV file " + reply.answer());
        } catch (IOException failure) {
            return Reply.createError(Reply.BROKEN_TRANSFER, failure.toString());
        } catch (SQLException failure) {
            return Reply.createError(Reply.TRUNCATED, "the Parquet file is malformed: " + failure.getMessage());
        }
    }

    private Reply readParts(TapClient client, Query query, String jobId) {
        Answer.Builder answer = new Answer.Builder(Query.hasRowOrder(query.sql()));
        String release = "";
        for (int partNumber = 1; partNumber <= resultPartCount; partNumber++) {
            TapResult part = client.openResultPart(
                    jobId, "part-%05d-of-%05d.csv".formatted(partNumber, resultPartCount), "csv", requestTimeout);
            part.forEachCsvRow(answer::addRow);
            release = part.release();
        }
        return Reply.createAnswer(release, answer.build());
    }

    private static Reply readAnswer(Query query, TapResult result) {
        Answer.Builder answer = new Answer.Builder(Query.hasRowOrder(query.sql()));
        result.forEachCsvRow(answer::addRow);
        return Reply.createAnswer(result.release(), answer.build());
    }

    private static Reply convertFailure(SkyshardException failure) {
        String message = failure.getMessage();
        String code = failure.getCode().name();
        if (message.startsWith("incomplete result")) {
            code = Reply.TRUNCATED;
        } else if (message.startsWith("the result transfer was interrupted")) {
            code = Reply.BROKEN_TRANSFER;
        } else if (message.startsWith("request to http")) {
            code = Reply.NO_CONNECTION;
        }
        return Reply.createError(code, message);
    }
}
