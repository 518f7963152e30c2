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
import org.skyshard.cluster.membership.NodeInfo;
import org.skyshard.cluster.node.NodeRole;
import org.skyshard.cluster.placement.Placement;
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

/** Runs the coordinator's side of a load of production-width rows against workers of 32 cores that answer at once. */
final class LoadSimulation {
    /** {@code detectionBytes} is the stored size of one detection, and {@code fileBytes} that of one input file. */
    record Survey(
            long objectCount,
            int detectionsPerObject,
            int detectionBytes,
            boolean indexesDetections,
            long fileBytes,
            int workerCount) {
        long getFileRowCount(int table) {
            return fileBytes / getRowBytes(table);
        }

        int getRowBytes(int table) {
            return table == 0 ? 4000 : detectionBytes;
        }

        long getFileCount(int table) {
            return objectCount * (table == 0 ? 1 : detectionsPerObject) / getFileRowCount(table);
        }

        long getRowCount(int table) {
            return getFileCount(table) * getFileRowCount(table);
        }
    }

    record Outcome(
            ReleaseManifest manifest, Placement placement, Map<Phase, Integer> unitCounts, long largestMessageBytes) {}

    static final int CORES_PER_WORKER = 32;
    private static final int DENSITY_ORDER = 6;
    private static final int GENERATOR_DETECTION_COUNT = 50;
    private static final int INDEX_ENTRY_BYTES = 14;

    private final Survey survey;
    private final List<TableSchema> schemas;
    private final long[] bytesBeforeCell;
    private final Map<Phase, Integer> unitCounts = new ConcurrentSkipListMap<>();
    private final AtomicLong largestMessageBytes = new AtomicLong();
    private volatile PhaseContext context;
    private volatile LoadSource.WritePlan plan;

    LoadSimulation(Survey survey) {
        this.survey = survey;
        CatalogGenerator generator = new CatalogGenerator(GeneratorOptions.newBuilder()
                .setObjectCount(survey.objectCount())
                .setMeanDetectionCount(GENERATOR_DETECTION_COUNT)
                .setVisitCount(1000)
                .setWide(true)
                .build());
        schemas = generator.getTables();
        bytesBeforeCell = LongStream.rangeClosed(0, Healpix.getCellCount(DENSITY_ORDER))
                .map(cell -> (long) generator.estimateBytes(0, Healpix.getFirstIndex(DENSITY_ORDER, cell)))
                .toArray();
    }

    Outcome runLoad() {
        List<NodeInfo> workers = IntStream.range(0, survey.workerCount())
                .mapToObj(index -> new NodeInfo(
                        "w" + index, NodeRole.WORKER, 1, "127.0.0.1", 0, "d" + index, CORES_PER_WORKER, 0, ""))
                .toList();
        LoadSettings settings = LoadSettings.newBuilder()
                .addAllWorkers(Lists.transform(workers, Peers::toPeer))
                .setCoreCount(CORES_PER_WORKER * workers.size())
                .setSegmentBytes(64 << 20)
                .build();
        FileSource source = new FileSource(
                new LoadManifest("dr2", 1.0 / 60, List.of(createTable(0), createTable(1)), false),
                null,
                null,
                LoadOptions.DEFAULT,
                (table, file) -> InputSplit.newBuilder()
                        .setTable(table)
                        .setPath(file.path().toString())
                        .setName(file.name())
                        .setFileSize(survey.fileBytes())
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
        plan = source.prepareRows(runner, settings);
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
                        plan.rowCounts(),
                        null,
                        new FileDigests(),
                        null));
        ReleaseManifest manifest = writer.writeRelease();

        ManagementFactory.getMemoryMXBean().gc();
        System.out.printf(
                "%s: %d MB of live heap, largest message %d kB, units %s%n",
                survey,
                ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed() >> 20,
                largestMessageBytes.get() >> 10,
                unitCounts);
        assertThat(manifest.getName()).isEqualTo(source.getRelease());
        return new Outcome(manifest, writer.getPlacement(manifest), unitCounts, largestMessageBytes.get());
    }

    private LoadManifest.Table createTable(int table) {
        TableSchema schema = schemas.get(table);
        List<TableFile> files = LongStream.range(0, survey.getFileCount(table))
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
                table == 1 && survey.indexesDetections() ? new ManifestValue("detection_id", "") : null,
                false,
                List.of(),
                List.of(),
                LoadManifest.Mode.NEW,
                "",
                null);
    }

    private UnitResult simulateUnit(UnitRequest unit) {
        unitCounts.merge(context.getKey().getPhase(), 1, Integer::sum);
        UnitResult.Builder result = UnitResult.newBuilder();
        switch (context.getKey().getPhase()) {
            case INSPECT -> {
                for (int file = 0; file < unit.getSplitsCount(); file++) {
                    result.addFilesBuilder().addSplitsBuilder().setRowCount(survey.getFileRowCount(unit.getTable()));
                }
                result.getFilesBuilder(0)
                        .getColumnsBuilder()
                        .setSchema(
                                InputSplits.toEntry(schemas.get(unit.getTable()).columns()));
            }
            case CHECK_IDS -> {
                SplittableRandom random = new SplittableRandom(unit.getUnit());
                long totalBytes = bytesBeforeCell[bytesBeforeCell.length - 1];
                double estimatedBytes = totalBytes
                        * (estimateObjectBytes(survey.detectionsPerObject())
                                / estimateObjectBytes(GENERATOR_DETECTION_COUNT));
                random.longs(
                                (long) (estimatedBytes / context.getSampleBytes() / context.getIdPartitionCount()),
                                1,
                                totalBytes)
                        .map(offset -> Healpix.getFirstIndex(
                                DENSITY_ORDER, SortedLongs.countBefore(bytesBeforeCell, offset) - 1))
                        .forEach(index -> result.addPositionSamples(
                                index + random.nextLong(Healpix.getFirstIndex(DENSITY_ORDER, 1))));
            }
            case WRITE_CHUNKS -> result.setChunk(simulateChunk(unit.getUnit()));
            case WRITE_INDEX ->
                result.setFile(simulateFile(
                        schemas.get(unit.getTable()).name() + "/index/" + unit.getPartition(),
                        3,
                        survey.getRowCount(unit.getTable())
                                / context.getTables(unit.getTable()).getIndexShardCount(),
                        INDEX_ENTRY_BYTES));
            default -> {}
        }
        return result.build();
    }

    private double estimateObjectBytes(int detectionCount) {
        return context.getTables(0).getRowBytes()
                + (double) detectionCount * context.getTables(1).getRowBytes();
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
        for (int table = 0; table < context.getTablesCount(); table++) {
            TableSchema schema = schemas.get(table);
            entry.addTablesBuilder()
                    .setTable(table)
                    .setRows(simulateFile(
                            schema.name() + "/rows/" + chunk,
                            schema.columns().size(),
                            countRowsBefore(table, plan.chunks().getEnd(chunk)) - countRowsBefore(table, start),
                            survey.getRowBytes(table)));
        }
        entry.getTablesBuilder(0)
                .setOverlap(entry.getTables(0).getRows().toBuilder().clearColumns());
        return entry;
    }

    private long countRowsBefore(int table, long healpixIndex) {
        return Math.round(plan.distribution().estimateBytes(0, healpixIndex)
                / plan.distribution().estimateBytes(0, ChunkMap.INDEX_COUNT)
                * survey.getRowCount(table));
    }

    private static FileEntry simulateFile(String name, int columnCount, long rowCount, int rowBytes) {
        ColumnSummary summary = ColumnSummary.newBuilder()
                .setMinimum(-1)
                .setMaximum(1)
                .setNullCount(1000)
                .setByteCount(4 * rowCount)
                .build();
        return FileEntry.newBuilder()
                .setName(name + ".parquet")
                .setRowCount(Math.toIntExact(rowCount))
                .setSize(rowCount * rowBytes)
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
