package org.skyshard.storage.scan;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.roaringbitmap.RoaringBitmap;
import org.skyshard.common.DataType;
import org.skyshard.common.chunk.ChunkData;
import org.skyshard.common.chunk.Slice;
import org.skyshard.common.chunk.TableData;
import org.skyshard.common.schema.ColumnSchema;
import org.skyshard.common.schema.TableKind;
import org.skyshard.common.schema.TableSchema;
import org.skyshard.common.sky.Healpix;
import org.skyshard.common.vector.BatchBuilder;
import org.skyshard.common.vector.BatchSource;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.storage.ChunkStore;
import org.skyshard.storage.file.StorageOptions;
import org.skyshard.storage.file.StorageOptions.ScanMode;
import org.skyshard.storage.proto.BaseEntry;
import org.skyshard.storage.pruning.RowConstraint;
import org.skyshard.storage.release.ChunkWriter;
import org.skyshard.storage.release.ManifestBuilder;
import org.skyshard.storage.release.ReleaseFiles;
import org.skyshard.storage.release.ReleaseManifest;
import org.skyshard.storage.scan.ChunkScan.ScanSegment;
import org.skyshard.storage.scan.ChunkScan.ScanSlice;

/** Scans of a chunk that is many times larger than the buffers. Every parent has two children, and orphans follow. */
public class ScanStoreTest {
    private static final int PARENT_COUNT = 30_000;
    private static final int CHILD_COUNT = 2 * PARENT_COUNT + 5000;
    private static final int COLUMN_COUNT = 40;
    private static final ScanSizes SIZES = new ScanSizes(3 << 20, 2);

    @TempDir
    static Path root;

    private static ReleaseManifest manifest;

    @BeforeAll
    static void writeRelease() {
        List<ColumnSchema> columns = IntStream.range(0, COLUMN_COUNT)
                .mapToObj(column -> new ColumnSchema("c" + column, column == 0 ? DataType.BIGINT : DataType.DOUBLE))
                .toList();
        List<TableSchema> tables = List.of(
                new TableSchema("parent", TableKind.PARTITIONED, "", columns, 0, 1, 2, "", 0, List.of()),
                new TableSchema("child", TableKind.CHILD, "", columns, 0, 1, 2, "parent", 0, List.of()));
        ManifestBuilder builder = new ManifestBuilder("dr1", "release", 0.01, 3, tables);
        for (int chunk = 0; chunk < Healpix.getCellCount(0); chunk++) {
            ChunkWriter writer = new ChunkWriter(root, "release", tables, chunk, 0, chunk);
            if (chunk == 0) {
                writer.writeTable("parent", createRows(columns, "parent", PARENT_COUNT));
                writer.writeOverlap("parent", createRows(columns, "parent", 100));
                writer.writeChildren(
                        "child",
                        IntStream.rangeClosed(0, PARENT_COUNT)
                                .map(row -> 2 * row)
                                .toArray(),
                        createRows(columns, "child", CHILD_COUNT));
            }
            builder.addChunk(writer.finish());
        }
        builder.addIndexShard(
                "parent",
                0,
                ReleaseFiles.writeIndexShard(root, "release", "parent", 0, new long[1], new int[1], new int[1], 1));
        manifest = builder.build();
    }

    /** Loads and releases one segment after another, and closes the scan. Returns the largest segment's buffer bytes. */
    public static long executeScan(ChunkScan scan, BiConsumer<ChunkData, ScanSlice> consumer) {
        long peakBytes = 0;
        try (scan) {
            for (int index = 0; index < scan.getSegmentBytes().length; index++) {
                ScanSegment segment = scan.planSegment(index, _ -> true);
                try (SegmentReads reads = segment.reads()) {
                    IntStream.range(0, reads.getReadCount()).forEach(reads::executeRead);
                    segment.slices().forEach(slice -> consumer.accept(slice.data(), slice));
                    peakBytes = Math.max(peakBytes, reads.getBufferBytes());
                }
            }
        }
        return peakBytes;
    }

    public static ScanDemand createDemand(String table, int... columns) {
        return new ScanDemand(Map.of(table, toBitSet(Arrays.stream(columns))), Map.of(), List.of());
    }

    @ParameterizedTest
    @EnumSource(ScanMode.class)
    void loadsAllThatRandomDemandsNeedInAnyOrderOfReads(ScanMode mode) {
        Random random = new Random(mode.name().hashCode());
        try (ChunkStore store = new ChunkStore(root, StorageOptions.DEFAULTS.withScanMode(mode))) {
            ScanStore scans = store.getScanStore();
            for (int trial = 0; trial < 8; trial++) {
                List<BitSet> missingRows = new ArrayList<>();
                List<ScanDemand> demands = new ArrayList<>();
                for (int count = 1 + random.nextInt(3); count > 0; count--) {
                    int first = random.nextInt(PARENT_COUNT);
                    int last = Math.min(PARENT_COUNT - 1, first + random.nextInt(PARENT_COUNT));
                    boolean constrained = random.nextInt(4) > 0;
                    missingRows.add(toBitSet(
                            constrained ? IntStream.rangeClosed(first, last) : IntStream.rangeClosed(0, PARENT_COUNT)));
                    demands.add(new ScanDemand(
                            Map.of(
                                    "parent",
                                    toBitSet(random.ints(3, 0, COLUMN_COUNT)),
                                    "child",
                                    toBitSet(random.ints(4, 0, COLUMN_COUNT))),
                            Map.of("parent", toBitSet(random.ints(random.nextInt(2), 0, COLUMN_COUNT))),
                            constrained ? List.of(new RowConstraint.Range("parent", 0, first, last)) : List.of()));
                }
                try (ChunkScan scan = scans.openScan(manifest, 0, "parent", demands, SIZES)) {
                    List<ScanSegment> segments = loadSegments(scan, random);
                    long loadedBytes = scans.getBytesRead();
                    for (ScanSegment segment : segments) {
                        segment.slices()
                                .forEach(part -> part.demandIndexes().stream().forEach(index -> {
                                    Slice slice = part.slice();
                                    verifySlice(part.data(), slice, demands.get(index));
                                    missingRows
                                            .get(index)
                                            .clear(
                                                    slice.firstRow(),
                                                    slice.endRow() + (slice.includesOrphans() ? 1 : 0));
                                }));
                        segment.reads().close();
                    }
                    assertThat(missingRows).allMatch(BitSet::isEmpty);
                    assertThat(scans.getBytesRead()).isEqualTo(loadedBytes);
                }
            }
        }
    }

    @Test
    void readsEachByteOnceInBoundedBuffersAndThenFreesThem() {
        try (ChunkStore store = new ChunkStore(root, StorageOptions.DEFAULTS.withScanMode(ScanMode.DIRECT))) {
            ScanStore scans = store.getScanStore();
            ScanDemand demand = createWideDemand();
            long peakBytes = executeScan(
                    scans.openScan(manifest, 0, "parent", List.of(demand), SIZES),
                    (data, slice) -> verifySlice(data, slice.slice(), demand));
            assertThat(peakBytes).isBetween(1L, SIZES.bufferBytes() / 2);
            assertThat(scans.getBytesRead()).isBetween(getParentBytes() * 9 / 10, getParentBytes());
            scans.freeIdleBuffers();
            assertThat(scans.getBufferBytes()).isPositive();
            scans.freeIdleBuffers();
            assertThat(scans.getBufferBytes()).isZero();
        }
    }

    @Test
    void readsTheCommonPagesOfVersionsOnceAndKeepsTheirSlicesApart() {
        ScanDemand demand = createDemand("child", 0, 3, 4, 5, 6, 7);
        List<ChunkDemand> demands = List.of(
                new ChunkDemand(manifest, 0, "parent", demand, true),
                new ChunkDemand(deriveManifest("dr2"), 0, "parent", demand, true),
                new ChunkDemand(deriveManifest("dr3"), 0, "parent", createDemand("child", 3, 4, 5, 6, 7), true));
        try (ChunkStore store = new ChunkStore(root, StorageOptions.DEFAULTS.withScanMode(ScanMode.DIRECT))) {
            ScanStore scans = store.getScanStore();
            executeScan(scans.openScan(demands.subList(0, 1), SIZES), (_, _) -> {});
            long passBytes = scans.getBytesRead();
            int[] parentCounts = new int[demands.size()];
            long peakBytes = executeScan(scans.openScan(demands, SIZES), (data, part) -> {
                assertThat(part.demandIndexes().cardinality()).isOne();
                int index = part.demandIndexes().nextSetBit(0);
                verifySlice(data, part.slice(), demands.get(index).demand());
                parentCounts[index] += part.slice().endRow() - part.slice().firstRow();
            });
            assertThat(parentCounts).containsOnly(PARENT_COUNT);
            assertThat(peakBytes).isLessThan(SIZES.bufferBytes() / 2);
            assertThat(scans.getBytesRead() - passBytes).isBetween(passBytes, passBytes * 3 / 2);
        }
    }

    private static ReleaseManifest deriveManifest(String name) {
        return ReleaseManifest.parse(manifest.getEntry().toBuilder()
                .setName(name)
                .setDirectory(name)
                .setBase(BaseEntry.newBuilder().setLineage(manifest.getLineage()))
                .build()
                .toByteArray());
    }

    @Test
    void readsOnDemandWhatExceedsTheBuffers() {
        try (ChunkStore store = new ChunkStore(root, StorageOptions.DEFAULTS.withScanMode(ScanMode.DIRECT))) {
            ScanDemand demand = new ScanDemand(
                    Map.of("parent", new BitSet()), createWideDemand().sliceColumns(), List.of());
            long peakBytes = executeScan(
                    store.getScanStore().openScan(manifest, 0, "parent", List.of(demand), SIZES),
                    (data, slice) -> verifySlice(data, slice.slice(), demand));
            assertThat(peakBytes).isLessThan(SIZES.bufferBytes());
        }
    }

    @Test
    void readsOnlyThePagesOfAColumnRange() {
        try (ChunkStore store = new ChunkStore(root, StorageOptions.DEFAULTS)) {
            ScanDemand demand = new ScanDemand(
                    createDemand("parent", 3).sliceColumns(),
                    Map.of(),
                    List.of(new RowConstraint.Range("parent", 0, 5000, 5500)));
            executeScan(
                    store.getScanStore().openScan(manifest, 0, "parent", List.of(demand), SIZES),
                    (data, slice) -> verifySlice(data, slice.slice(), demand));
            // Two compressed pages.
            assertThat(store.getScanStore().getBytesRead()).isBetween(2100L, 2350L);
        }
    }

    @Test
    void readsScatteredRowsFromTheRowCopy() {
        int[] rows = IntStream.range(0, 50).map(index -> 599 * index).toArray();
        try (ChunkStore store = new ChunkStore(root, StorageOptions.DEFAULTS.withScanMode(ScanMode.DIRECT))) {
            List<Object> values = new ArrayList<>();
            executeScan(
                    new SelectiveScans(store.getScanStore(), SIZES, manifest, "parent")
                            .openRows(
                                    0,
                                    createWideDemand(),
                                    new SelectedRows(RoaringBitmap.bitmapOf(rows), Map.of()),
                                    false),
                    (data, slice) -> {
                        ColumnVector column = data.getTable("parent")
                                .openColumn(39)
                                .read(0, slice.slice().endRow());
                        IntStream.range(0, slice.slice().endRow())
                                .mapToObj(column::getObject)
                                .forEach(values::add);
                    });
            assertThat(values)
                    .isEqualTo(Arrays.stream(rows)
                            .mapToObj(row -> computeValue("parent", 39, row))
                            .toList());
            long rowIndexBytes = (long) PARENT_COUNT * Integer.BYTES;
            assertThat(store.getScanStore().getBytesRead() - rowIndexBytes)
                    .isBetween(rows.length * 300L, rows.length * 350L);
        }
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    void unmapsAnEvictedFileWhenItsLastScanCloses() throws IOException {
        Path mappings = Path.of("/proc/self/maps");
        try (ChunkStore store = new ChunkStore(root, StorageOptions.DEFAULTS.withScanMode(ScanMode.MAPPED))) {
            ScanDemand demand = createDemand("parent", 3);
            ChunkScan scan = store.getScanStore().openScan(manifest, 0, "parent", List.of(demand), SIZES);
            store.evictFiles("");
            assertThat(Files.readString(mappings)).contains(root.toString());
            executeScan(scan, (data, slice) -> verifySlice(data, slice.slice(), demand));
            assertThat(Files.readString(mappings)).doesNotContain(root.toString());
        }
    }

    private static List<ScanSegment> loadSegments(ChunkScan scan, Random random) {
        List<ScanSegment> segments = new ArrayList<>();
        List<Runnable> reads = new ArrayList<>();
        for (int index = 0; index < scan.getSegmentBytes().length; index++) {
            ScanSegment segment = scan.planSegment(index, _ -> true);
            segments.add(segment);
            IntStream.range(0, segment.reads().getReadCount())
                    .forEach(read -> reads.add(() -> segment.reads().executeRead(read)));
        }
        Collections.shuffle(reads, random);
        reads.forEach(Runnable::run);
        return segments;
    }

    private static ScanDemand createWideDemand() {
        return createDemand("parent", IntStream.range(0, COLUMN_COUNT).toArray());
    }

    private static long getParentBytes() {
        return manifest.getSchema().getTable("parent").statistics().stream()
                .mapToLong(column -> column.byteCount())
                .sum();
    }

    private static void verifySlice(ChunkData data, Slice slice, ScanDemand demand) {
        demand.sliceColumns()
                .forEach((table, columns) -> columns.stream().forEach(column -> {
                    int factor = table.equals("child") ? 2 : 1;
                    int endRow = factor == 2 && slice.includesOrphans() ? CHILD_COUNT : factor * slice.endRow();
                    verifyRows(data.getTable(table), table, column, factor * slice.firstRow(), endRow);
                }));
        demand.wholeColumns()
                .forEach((table, columns) -> columns.stream().forEach(column -> {
                    verifyRows(data.getTable(table), table, column, 0, PARENT_COUNT);
                    verifyRows(data.getOverlap(table), table, column, 0, 100);
                }));
    }

    private static void verifyRows(TableData data, String table, int column, int firstRow, int endRow) {
        ColumnVector values = data.openColumn(column).read(firstRow, endRow - firstRow);
        assertThat(IntStream.range(firstRow, endRow)
                        .filter(row -> !computeValue(table, column, row).equals(values.getObject(row - firstRow))))
                .isEmpty();
    }

    /** Every fourth column has a dictionary. */
    private static Object computeValue(String table, int column, int row) {
        return switch (column) {
            case 0 -> Long.valueOf(table.equals("child") ? row / 2 : row);
            case 1, 2 -> Double.valueOf(45);
            default -> Double.valueOf((column % 4 == 0 ? row % 1000 : row) + column / 64.0);
        };
    }

    private static BatchSource createRows(List<ColumnSchema> columns, String table, int rowCount) {
        BatchBuilder builder =
                new BatchBuilder(columns.stream().map(ColumnSchema::type).toList());
        for (int column = 0; column < COLUMN_COUNT; column++) {
            for (int row = 0; row < rowCount; row++) {
                builder.getColumn(column).appendObject(computeValue(table, column, row));
            }
        }
        builder.commitRows(rowCount);
        return BatchSource.of(List.of(builder.build()));
    }

    private static BitSet toBitSet(IntStream indexes) {
        return indexes.collect(BitSet::new, BitSet::set, BitSet::or);
    }
}
