package org.skyshard.tap.protocol;

import static org.skyshard.coordinator.tapschema.PublishedSchema.formatColumnName;

import com.google.common.base.Stopwatch;
import java.io.IOException;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Random;
import java.util.Set;
import java.util.StringJoiner;
import java.util.concurrent.atomic.AtomicInteger;
import org.skyshard.cluster.concurrent.Concurrency;
import org.skyshard.cluster.membership.NodeInfo;
import org.skyshard.cluster.node.NodeRole;
import org.skyshard.common.SkyshardException;
import org.skyshard.common.schema.ReleaseSchema;
import org.skyshard.common.schema.TableSchema;
import org.skyshard.common.sky.Healpix;
import org.skyshard.common.sky.SkyPosition;
import org.skyshard.common.vector.Batch;
import org.skyshard.common.vector.BatchSource;
import org.skyshard.coordinator.api.QueryRequest;
import org.skyshard.coordinator.api.QueryResult;
import org.skyshard.coordinator.api.UserRole;
import org.skyshard.coordinator.tapschema.AdqlIdentifiers;
import org.skyshard.tap.backend.PublishedReleases;
import org.skyshard.tap.backend.TapBackend;
import org.skyshard.tap.format.ResultFormat;
import org.skyshard.tap.format.ResultStreamer;
import org.skyshard.tap.security.User;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs lookups of a few rows, a few at a time, once a release is published. They make the JIT compiler compile the interactive priority class here and on
 * the workers, and open its connections. See journal/cold-start.md.
 */
public final class LookupWarmUp implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(LookupWarmUp.class);
    private static final int ROUND_COUNT = 1000;
    private static final Duration TIME_LIMIT = Duration.ofSeconds(30);
    private static final int THREAD_COUNT = 3;
    private static final int ROWS_PER_CONE = 4;
    private static final int ROW_LIMIT = 20;
    private static final List<ResultFormat> FORMATS =
            List.of(ResultFormat.CSV, ResultFormat.VOTABLE, ResultFormat.VOTABLE_TABLEDATA);

    /** Sends a request to this coordinator's HTTP server. */
    public interface HttpRequester {
        void sendRequest() throws IOException;
    }

    private final TapBackend backend;
    private final ResultStreamer streamer;
    private final HttpRequester requester;
    private final Random random = new Random();
    private final Thread thread = Thread.ofVirtual().name("lookup-warm-up").unstarted(this::runWarmUp);

    public LookupWarmUp(TapBackend backend, ResultStreamer streamer, HttpRequester requester) {
        this.backend = backend;
        this.streamer = streamer;
        this.requester = requester;
    }

    /** The coordinators that were running when the warm-up began; empty once it has ended. */
    private volatile List<NodeInfo> earlierCoordinators = List.of();

    private final Stopwatch sinceStart = Stopwatch.createStarted();

    /** Call this before the node registers. */
    public void start() {
        earlierCoordinators = backend.listNodes().stream()
                .filter(node -> node.role() == NodeRole.COORDINATOR)
                .toList();
        thread.start();
    }

    /** Returns true while the warm-up runs, and a coordinator that started earlier can take the clients' lookups instead. */
    public boolean defersToPeer() {
        return !earlierCoordinators.isEmpty()
                && sinceStart.elapsed().compareTo(TIME_LIMIT) < 0
                && !Collections.disjoint(earlierCoordinators, backend.listNodes());
    }

    private void runWarmUp() {
        try {
            PublishedReleases releases = backend.getReleases();
            for (; releases.currentName() == null; releases = backend.getReleases()) {
                earlierCoordinators = List.of();
                Concurrency.sleepFor(Duration.ofSeconds(1));
            }
            ReleaseSchema release = releases.findRelease(releases.currentName()).orElseThrow();
            Optional<TableSchema> table = ExampleGenerator.findLargestTable(release);
            List<TapBackend.Chunk> chunks = backend.listChunks(release.name());
            Stopwatch stopwatch = Stopwatch.createStarted();
            AtomicInteger roundCount = new AtomicInteger();
            var _ = Concurrency.mapInParallel(Collections.nCopies(THREAD_COUNT, release), _ -> {
                while (table.isPresent()
                        && roundCount.get() < ROUND_COUNT
                        && stopwatch.elapsed().compareTo(TIME_LIMIT) < 0) {
                    try {
                        requester.sendRequest();
                        runRound(release, table.get(), chunks.get(random.nextInt(chunks.size())));
                    } catch (IOException e) {
                        throw SkyshardException.classify(e);
                    }
                    roundCount.incrementAndGet();
                }
                return true;
            });
            LOG.info("the warm-up ran {} rounds of lookups in {}", roundCount, stopwatch);
        } catch (SkyshardException failure) {
            LOG.warn("the warm-up stopped, so the first lookups will be slower: {}", failure.getMessage());
        } finally {
            earlierCoordinators = List.of();
        }
    }

    private void runRound(ReleaseSchema release, TableSchema table, TapBackend.Chunk chunk) throws IOException {
        SkyPosition center = Healpix.getCenter(chunk.order(), chunk.cell());
        String cone = String.format(
                Locale.ROOT,
                " WHERE 1 = CONTAINS(POINT(t.%s, t.%s), CIRCLE(%f, %f, %f))",
                formatColumnName(table, table.raColumn()),
                formatColumnName(table, table.decColumn()),
                center.ra(),
                center.dec(),
                Math.min(1, Math.sqrt(ROWS_PER_CONE / ExampleGenerator.getDensity(chunk) / Math.PI)));
        String from = " FROM " + AdqlIdentifiers.formatTableName(release.name(), table.name()) + " AS t";
        String id = "t." + formatColumnName(table, table.idColumn());
        runQuery("SELECT " + id + from + cone + " ORDER BY 1");
        String ids = fetchLiterals("SELECT " + id + from + cone);
        if (ids.isEmpty()) {
            return;
        }
        runQuery("SELECT *" + from + " WHERE " + id + " IN (" + ids + ")");
        for (TableSchema child : release.tables()) {
            List<String> columns =
                    child.parent().equals(table.name()) ? ExampleGenerator.findMeasurementColumns(child) : List.of();
            if (!columns.isEmpty()) {
                String childName = AdqlIdentifiers.formatTableName(release.name(), child.name()) + " AS c";
                String parentId = "c." + formatColumnName(child, child.idColumn());
                String column = "c." + columns.get(random.nextInt(columns.size()));
                runQuery("SELECT " + column + " FROM " + childName + " WHERE " + parentId + " IN (" + ids
                        + ") ORDER BY 1");
                runQuery("SELECT " + id + ", COUNT(*), AVG(" + column + ")" + from + " JOIN " + childName + " ON "
                        + parentId + " = " + id + cone + " GROUP BY 1");
            }
        }
    }

    private void runQuery(String sql) throws IOException {
        try (QueryResult result = executeQuery(sql)) {
            var _ = streamer.streamResult(
                    User.ANONYMOUS_NAME, result, FORMATS.get(random.nextInt(FORMATS.size())), (_, _) -> {});
        }
    }

    /** Returns the values of the first column as a list of SQL literals. */
    private String fetchLiterals(String sql) {
        StringJoiner literals = new StringJoiner(", ");
        try (QueryResult result = executeQuery(sql);
                BatchSource rows = result.openRows()) {
            for (Batch batch = rows.readBatch(); batch != null; batch = rows.readBatch()) {
                for (int row = 0; row < batch.rowCount(); row++) {
                    Object value = batch.getColumn(0).getObject(row);
                    literals.add(
                            value instanceof String text ? "'" + text.replace("'", "''") + "'" : String.valueOf(value));
                }
            }
        }
        return literals.toString();
    }

    private QueryResult executeQuery(String sql) {
        return backend.getQueryService()
                .executeQuery(new QueryRequest(
                        "(warm-up)", UserRole.OPERATOR, Set.of(), sql, OptionalLong.of(ROW_LIMIT), List.of(), ""));
    }

    @Override
    public void close() {
        thread.interrupt();
    }
}
