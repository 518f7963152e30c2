package org.skyshard.tap;

import static org.skyshard.common.schema.TableSchema.NO_COLUMN;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.skyshard.cluster.membership.NodeInfo;
import org.skyshard.common.DataType;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.common.schema.AttachedTable;
import org.skyshard.common.schema.ColumnSchema;
import org.skyshard.common.schema.ReleaseSchema;
import org.skyshard.common.schema.TableKind;
import org.skyshard.common.schema.TableSchema;
import org.skyshard.coordinator.api.JobService;
import org.skyshard.coordinator.api.QueryRequest;
import org.skyshard.coordinator.api.QueryResult;
import org.skyshard.coordinator.api.QueryService;
import org.skyshard.coordinator.api.RedirectException;
import org.skyshard.tap.backend.PublishedReleases;
import org.skyshard.tap.backend.TapBackend;
import org.skyshard.tap.security.User;

/** Answers the queries in {@link #results}, {@code upload} with the last upload, and {@code block} never. */
final class FakeBackend implements TapBackend, QueryService {
    static final ReleaseSchema RELEASE = new ReleaseSchema(
            "dr1",
            "hash",
            0.01,
            12,
            List.of(
                    new TableSchema(
                            "star",
                            TableKind.PARTITIONED,
                            "Stars <b>& more</b>",
                            List.of(
                                    new ColumnSchema("hip", DataType.BIGINT),
                                    new ColumnSchema("RAJ2000", DataType.DOUBLE, "deg", "", ""),
                                    new ColumnSchema("DEJ2000", DataType.DOUBLE, "deg", "", ""),
                                    new ColumnSchema("B-V", DataType.REAL, "mag", "phot.color", "Colour"),
                                    new ColumnSchema("distance", DataType.REAL)),
                            0,
                            1,
                            2,
                            "",
                            7800,
                            List.of()),
                    new TableSchema(
                            "epoch",
                            TableKind.CHILD,
                            "",
                            List.of(new ColumnSchema("star_id", DataType.BIGINT)),
                            0,
                            NO_COLUMN,
                            NO_COLUMN,
                            "star",
                            10,
                            List.of())));

    final Map<String, QueryResult> results = new ConcurrentHashMap<>();
    /** Answers the next queries, whatever their text. */
    final Queue<QueryResult> queuedResults = new ConcurrentLinkedQueue<>();

    final AtomicInteger blockedCount = new AtomicInteger();
    final CountDownLatch unblockLatch = new CountDownLatch(1);
    volatile boolean overloaded;
    volatile String redirectUrl;
    /** Every job's result on a peer; null unless this coordinator is cut off. */
    volatile QueryResult peerResult;

    volatile List<NodeInfo> nodes = List.of();
    volatile boolean blocksAllQueries;
    volatile QueryRequest lastRequest;
    volatile List<String> readinessProblems = List.of();

    private final FakeJobService jobService = new FakeJobService(this);

    FakeBackend() {
        results.put("one", SampleResults.createSingleColumn(DataType.BIGINT, 9007199254740993L));
    }

    @Override
    public boolean admitQuery(String user) {
        return !overloaded;
    }

    @Override
    public QueryResult executeOrRedirect(QueryRequest request) {
        if (redirectUrl != null) {
            throw new RedirectException(redirectUrl);
        }
        return executeQuery(request);
    }

    @Override
    public QueryResult executeQuery(QueryRequest request) {
        lastRequest = request;
        QueryResult queued = queuedResults.poll();
        if (queued != null) {
            return queued;
        }
        if (blocksAllQueries || request.sql().equals("block")) {
            blockedCount.incrementAndGet();
            try {
                unblockLatch.await();
                return results.get("one");
            } catch (InterruptedException e) {
                throw SkyshardException.classify(e);
            } finally {
                blockedCount.decrementAndGet();
            }
        } else if (request.sql().strip().equals("upload")) {
            AttachedTable table = request.uploads().getLast();
            return new FakeResult(table.schema().columns(), table.batches());
        } else if (request.sql().equals("unavailable")) {
            throw new SkyshardException(ErrorCode.CHUNKS_UNAVAILABLE, "chunks 3, 8 have no reachable replica");
        } else if (!results.containsKey(request.sql())) {
            throw new SkyshardException(ErrorCode.INVALID_QUERY, "cannot parse " + request.sql());
        }
        return results.get(request.sql());
    }

    @Override
    public boolean isForwarding() {
        return peerResult != null;
    }

    @Override
    public Optional<QueryResult> openResultOnPeer(String jobId) {
        return Optional.ofNullable(peerResult);
    }

    @Override
    public Map<String, Map<String, Long>> getNodeCounters() {
        return Map.of("worker-0", Map.of("scan_bytes_read", 42L));
    }

    @Override
    public QueryService getQueryService() {
        return this;
    }

    @Override
    public JobService getJobService() {
        return jobService;
    }

    @Override
    public PublishedReleases getReleases(User user) {
        return new PublishedReleases(List.of(RELEASE), "dr1");
    }

    @Override
    public List<Chunk> listChunks(String release) {
        return IntStream.range(0, 12)
                .mapToObj(cell -> new Chunk(0, cell, 100L * (cell + 1)))
                .toList();
    }

    @Override
    public ReplicaHealth getReplicaHealth(String release) {
        return new ReplicaHealth(3, List.of(new DegradedChunk(3, 0), new DegradedChunk(4, 2)), List.of("worker-2"));
    }

    @Override
    public List<NodeInfo> listNodes() {
        return nodes;
    }

    @Override
    public List<String> findReadinessProblems() {
        return readinessProblems;
    }
}
