package org.skyshard.coordinator.release;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import com.google.protobuf.Message;
import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientCall;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.skyshard.cluster.membership.NodeInfo;
import org.skyshard.cluster.node.NodeRole;
import org.skyshard.cluster.setting.Settings;
import org.skyshard.common.schema.TableSchema;
import org.skyshard.common.sky.Healpix;
import org.skyshard.ingest.generator.CatalogGenerator;
import org.skyshard.ingest.manifest.LoadManifest;
import org.skyshard.ingest.manifest.ManifestValue;
import org.skyshard.ingest.partition.ChunkMap;
import org.skyshard.ingest.partition.SortedLongs;
import org.skyshard.ingest.proto.Acknowledgment;
import org.skyshard.ingest.proto.GeneratorOptions;
import org.skyshard.ingest.proto.IngestGrpc;
import org.skyshard.ingest.proto.InputSplit;
import org.skyshard.ingest.proto.LoadSettings;
import org.skyshard.ingest.proto.Phase;
import org.skyshard.ingest.proto.PhaseContext;
import org.skyshard.ingest.proto.UnitRequest;
import org.skyshard.ingest.proto.UnitResult;
import org.skyshard.ingest.proto.UnitSet;
import org.skyshard.ingest.reader.input.TableFile;
import org.skyshard.ingest.shuffle.Peers;
import org.skyshard.ingest.unit.InputSplits;
import org.skyshard.storage.proto.ChunkEntry;
import org.skyshard.storage.proto.ColumnSummary;
import org.skyshard.storage.proto.FileEntry;
import org.skyshard.storage.release.ReleaseManifest;

/**
 * Runs the coordinator's side of a load of production-width rows against workers that answer at once. There is one worker of
 * 32 cores for every 2 TB, and one file for every 600 MB. {@code -Dskyshard.terabytes=600} simulates a whole release.
 */
class LoadSimulationTest {
    private static final int TERABYTES = Integer.getInteger("skyshard.terabytes", 6);
    private static final long FILE_BYTES = 600_000_000;
    private static final long OBJECT_COUNT = 40_000_000_000L * TERABYTES / 600;
    private static final long[] ROW_COUNTS = {OBJECT_COUNT, 50 * OBJECT_COUNT};
    private static final long[] ROW_BYTES = {4000, 220};
    private static final int DENSITY_ORDER = 6;

    private final CatalogGenerator generator = new CatalogGenerator(GeneratorOptions.newBuilder()
            .setObjectCount(OBJECT_COUNT)
            .setMeanDetectionCount(50)
            .setVisitCount(1000)
            .setWide(true)
            .build());
    private final List<TableSchema> schemas = generator.getTables();
    private final long[] bytesBeforeCell = LongStream.rangeClosed(0, Healpix.getCellCount(DENSITY_ORDER))
            .map(cell -> (long) generator.estimateBytes(0, Healpix.getFirstIndex(DENSITY_ORDER, cell)))
            .toArray();
    private final Map<Phase, Integer> unitCounts = new ConcurrentSkipListMap<>();
    private final AtomicLong largestMessageBytes = new AtomicLong();
    private volatile PhaseContext context;

    @Test
    void boundsUnitsByCoresAndGivesChunksOfAboutThreeGigabytes() {
        List<NodeInfo> workers = IntStream.range(0, TERABYTES / 2)
                .mapToObj(
                        index -> new NodeInfo("w" + index, NodeRole.WORKER, 1, "127.0.0.1", 0, "d" + index, 32, 0, ""))
                .toList();
        LoadSettings settings = LoadSettings.newBuilder()
                .addAllWorkers(Lists.transform(workers, Peers::toPeer))
                .setCoreCount(32 * workers.size())
                .setSegmentBytes(64 << 20)
                .build();
        FileSource source = new FileSource(
                new LoadManifest("dr2", 1.0 / 60, List.of(createTable(0), createTable(1)), false),
                null,
                LoadOptions.DEFAULT,
                (table, file) -> InputSplit.newBuilder()
                        .setTable(table)
                        .setPath(file.path().toString())
                        .setName(file.name())
                        .setFileSize(FILE_BYTES)
                        .build(),
                InputWatchdog.fromSettings(Settings.EMPTY));
        PhaseRunner runner = new PhaseRunner(
                _ -> IngestGrpc.newBlockingStub(new WorkerChannel()),
                () -> workers,
                "releases/dr2",
                new LoadProgress("dr2"),
                () -> {},
                false);
        runner.selectWorkers(workers);
        LoadSource.WritePlan plan = source.prepareRows(runner, settings);
        ReleaseWriter writer = new ReleaseWriter(
                source,
                "releases/dr2",
                settings,
                runner,
                new LoadSource.WritePlan(
                        plan.context(),
                        plan.chunks(),
                        plan.distribution(),
                        List.of(),
                        Map.of(
                                "object",
                                OBJECT_COUNT - OBJECT_COUNT % plan.chunks().getChunkCount()),
                        null));
        ReleaseManifest manifest = writer.writeRelease();

        ManagementFactory.getMemoryMXBean().gc();
        System.out.printf(
                "%d TB: %d MB of live heap, largest message %d kB, units %s%n",
                TERABYTES,
                ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed() >> 20,
                largestMessageBytes.get() >> 10,
                unitCounts);
        assertThat(manifest.getName()).isEqualTo(source.getRelease());
        assertThat(writer.getPlacement().getUnitCount()).isEqualTo(manifest.getUnitCount());
        assertThat(1000.0 * TERABYTES / manifest.getChunkCount()).isBetween(1.5, 6.0);
        for (Phase phase :
                List.of(Phase.INSPECT, Phase.READ_KEYS, Phase.ASSIGN_CHUNKS, Phase.ROUTE_ROWS, Phase.GROUP_INDEX)) {
            assertThat(unitCounts.get(phase)).isBetween(workers.size(), 3 * settings.getCoreCount() + 1);
        }
    }

    private LoadManifest.Table createTable(int table) {
        TableSchema schema = schemas.get(table);
        List<TableFile> files = LongStream.range(0, ROW_COUNTS[table] * ROW_BYTES[table] / FILE_BYTES)
                .mapToObj(index -> "%s/tract-%05d/part-%07d.parquet".formatted(schema.name(), index / 100, index))
                .map(name -> new TableFile(Path.of("/mnt/survey/releases/dr2", name), name))
                .toList();
        return new LoadManifest.Table(
                new ManifestValue(schema.name(), ""),
                schema.kind(),
                "",
                files,
                new ManifestValue("object_id", ""),
                new ManifestValue("ra", ""),
                new ManifestValue("dec", ""),
                table == 0 ? null : new ManifestValue("object", ""),
                List.of(),
                null,
                false,
                List.of());
    }

    private UnitResult simulateUnit(UnitRequest unit) {
        unitCounts.merge(context.getKey().getPhase(), 1, Integer::sum);
        UnitResult.Builder result = UnitResult.newBuilder();
        switch (context.getKey().getPhase()) {
            case INSPECT -> {
                for (int file = 0; file < unit.getSplitsCount(); file++) {
                    result.addFilesBuilder().addSplitsBuilder().setRowCount(FILE_BYTES / ROW_BYTES[unit.getTable()]);
                }
                result.getFilesBuilder(0)
                        .getColumnsBuilder()
                        .setSchema(
                                InputSplits.toEntry(schemas.get(unit.getTable()).columns()));
            }
            case CHECK_IDS -> {
                SplittableRandom random = new SplittableRandom(unit.getUnit());
                long totalBytes = bytesBeforeCell[bytesBeforeCell.length - 1];
                random.longs(
                                (long) (totalBytes / context.getSampleBytes() / context.getIdPartitionCount()),
                                1,
                                totalBytes)
                        .map(offset -> Healpix.getFirstIndex(
                                DENSITY_ORDER, SortedLongs.countBefore(bytesBeforeCell, offset) - 1))
                        .forEach(index -> result.addPositionSamples(
                                index + random.nextLong(Healpix.getFirstIndex(DENSITY_ORDER, 1))));
            }
            case WRITE_CHUNKS -> result.setChunk(simulateChunk(unit.getUnit()));
            case WRITE_INDEX -> result.setFile(simulateFile("object/index/" + unit.getUnit(), 3, 500_000));
            default -> {}
        }
        return result.build();
    }

    private ChunkEntry.Builder simulateChunk(int chunk) {
        int chunkCount = context.getChunkStartsCount();
        long start = context.getChunkStarts(chunk);
        int shift = Long.numberOfTrailingZeros(
                (chunk + 1 < chunkCount ? context.getChunkStarts(chunk + 1) : ChunkMap.INDEX_COUNT) - start);
        ChunkEntry.Builder entry = ChunkEntry.newBuilder()
                .setId(chunk)
                .setOrder(Healpix.MAX_ORDER - shift / 2)
                .setCell(start >>> shift);
        for (int table = 0; table < ROW_COUNTS.length; table++) {
            TableSchema schema = schemas.get(table);
            entry.addTablesBuilder()
                    .setTable(table)
                    .setRows(simulateFile(
                            schema.name() + "/rows/" + chunk, schema.columns().size(), ROW_COUNTS[table] / chunkCount));
        }
        entry.getTablesBuilder(0)
                .setOverlap(entry.getTables(0).getRows().toBuilder().clearColumns());
        return entry;
    }

    private static FileEntry simulateFile(String name, int columnCount, long rowCount) {
        ColumnSummary summary = ColumnSummary.newBuilder()
                .setMinimum(-1)
                .setMaximum(1)
                .setNullCount(1000)
                .setByteCount(4 * rowCount)
                .build();
        return FileEntry.newBuilder()
                .setName(name + ".parquet")
                .setRowCount((int) rowCount)
                .setSize(4 * rowCount * columnCount)
                .addAllColumns(Collections.nCopies(columnCount, summary))
                .build();
    }

    private Message answerRequest(Message request) {
        largestMessageBytes.accumulateAndGet(request.toByteString().size(), Math::max);
        if (request instanceof PhaseContext opened) {
            context = opened;
            return Acknowledgment.getDefaultInstance();
        }
        return request instanceof UnitRequest unit ? simulateUnit(unit) : UnitSet.getDefaultInstance();
    }

    private final class WorkerChannel extends Channel {
        @Override
        public <Q, R> ClientCall<Q, R> newCall(MethodDescriptor<Q, R> method, CallOptions options) {
            return new ClientCall<>() {
                private Listener<R> listener;

                @Override
                public void start(Listener<R> responseListener, Metadata headers) {
                    listener = responseListener;
                }

                @Override
                public void sendMessage(Q request) {
                    listener.onMessage(method.parseResponse(
                            answerRequest((Message) request).toByteString().newInput()));
                    listener.onClose(Status.OK, new Metadata());
                }

                @Override
                public void request(int messageCount) {}

                @Override
                public void cancel(String message, Throwable cause) {}

                @Override
                public void halfClose() {}
            };
        }

        @Override
        public String authority() {
            return "simulation";
        }
    }
}
