package org.skyshard.storage;

import java.io.IOException;
import java.io.OutputStream;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.skyshard.common.DataType;
import org.skyshard.common.chunk.ColumnReader;
import org.skyshard.common.chunk.TableData;
import org.skyshard.common.schema.ColumnSchema;
import org.skyshard.common.schema.TableKind;
import org.skyshard.common.schema.TableSchema;
import org.skyshard.common.sky.Healpix;
import org.skyshard.common.sky.SkyPosition;
import org.skyshard.common.vector.Batch;
import org.skyshard.common.vector.BatchSource;
import org.skyshard.common.vector.ColumnBuilder;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.storage.file.LookupBudget;
import org.skyshard.storage.file.StorageOptions;
import org.skyshard.storage.file.StorageOptions.ScanMode;
import org.skyshard.storage.parquet.ParquetWriter;
import org.skyshard.storage.release.ChunkRead;
import org.skyshard.storage.release.ChunkWriter;
import org.skyshard.storage.release.IdKeys;
import org.skyshard.storage.release.ManifestBuilder;
import org.skyshard.storage.release.ReleaseFiles;
import org.skyshard.storage.release.ReleaseManifest;
import org.skyshard.storage.scan.ChunkScan;
import org.skyshard.storage.scan.ScanSizes;
import org.skyshard.storage.scan.ScanStoreTest;

/** Prints one thread's CPU time for writing, scanning and lookups. The argument is a directory for 1.1 GB of files. */
final class StorageBenchmark {
    private static final int CHUNK_COUNT = 16;
    private static final int PARENT_COUNT = 20_000;
    private static final int CHILD_COUNT = 50 * PARENT_COUNT;
    private static final int BATCH_ROW_COUNT = 4050;
    private static final int REPETITION_COUNT = 5;

    private final Random random = new Random(1);
    private final List<ColumnSchema> schemas = new ArrayList<>();
    private final List<ColumnVector> vectors = new ArrayList<>();

    private interface Task {
        void run() throws IOException;
    }

    public static void main(String[] arguments) throws IOException {
        Path root = Path.of(arguments[0]);
        ReleaseManifest manifest = writeRelease(root);
        TableSchema child = manifest.getSchema().getTable("child");
        int[] allColumns = IntStream.range(0, child.columns().size()).toArray();
        long rowCount = (long) CHUNK_COUNT * CHILD_COUNT;
        for (ScanMode mode : ScanMode.values()) {
            try (ChunkStore store = new ChunkStore(root, StorageOptions.DEFAULTS.withScanMode(mode))) {
                measure(mode + ", ns per row", rowCount, () -> scanColumns(store, manifest, allColumns));
            }
        }
        try (ChunkStore store = new ChunkStore(root, StorageOptions.DEFAULTS)) {
            for (int column : allColumns) {
                double bytes = (double) child.statistics().get(column).byteCount() / rowCount;
                String name = "%s, %.2f bytes, ns per value"
                        .formatted(child.columns().get(column).name(), bytes);
                measure(name, rowCount, () -> scanColumns(store, manifest, new int[] {column}));
            }
            measure("parent row of 45 columns, us", 5_000_000, () -> lookUpRows(store, manifest, "parent", 45, 1));
            measure("50 child rows of 6 columns, us", 5_000_000, () -> lookUpRows(store, manifest, "child", 6, 50));
            Random keys = new Random(2);
            measure("ID index search, us", 5_000_000, () -> {
                for (int count = 0; count < 5000; count++) {
                    store.findRows(manifest, "parent", new long[] {IdKeys.getKey(keys.nextInt(1 << 20))});
                }
            });
        }
    }

    private static void measure(String name, long divisor, Task task) throws IOException {
        double[] results = new double[REPETITION_COUNT];
        for (int index = -2; index < REPETITION_COUNT; index++) {
            long start = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
            task.run();
            results[Math.max(index, 0)] =
                    (double) (ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - start) / divisor;
        }
        Arrays.sort(results);
        System.out.printf(
                "%-52s %7.2f (%.2f to %.2f)%n",
                name, results[REPETITION_COUNT / 2], results[0], results[REPETITION_COUNT - 1]);
    }

    private static void scanColumns(ChunkStore store, ReleaseManifest manifest, int[] columns) {
        for (int chunk = 0; chunk < CHUNK_COUNT; chunk++) {
            ChunkScan scan = store.getScanStore()
                    .openScan(
                            manifest,
                            chunk,
                            "parent",
                            List.of(ScanStoreTest.createDemand("child", columns)),
                            new ScanSizes(1 << 30, 1));
            ScanStoreTest.executeScan(scan, (data, slice) -> {
                List<ColumnReader> readers = Arrays.stream(columns)
                        .mapToObj(data.getTable("child")::openColumn)
                        .toList();
                int[] offsets = data.getChildOffsets("child");
                int endRow = offsets[slice.slice().endRow()];
                for (int row = offsets[slice.slice().firstRow()]; row < endRow; row += BATCH_ROW_COUNT) {
                    for (ColumnReader reader : readers) {
                        reader.read(row, Math.min(BATCH_ROW_COUNT, endRow - row));
                    }
                }
            });
        }
    }

    private static void lookUpRows(
            ChunkStore store, ReleaseManifest manifest, String name, int columnCount, int rowCount) {
        Random random = new Random(3);
        for (int count = 0; count < 5000; count++) {
            try (ChunkRead chunkRead = store.openLookup(manifest, random.nextInt(CHUNK_COUNT), new LookupBudget())) {
                TableData table = chunkRead.getTable(name);
                int row = random.nextInt(table.getRowCount() - rowCount);
                for (int column = 0; column < columnCount; column++) {
                    table.openColumn(column).read(row, rowCount);
                }
            }
        }
    }

    private static ReleaseManifest writeRelease(Path root) throws IOException {
        long[] ids = new Random(4).longs(PARENT_COUNT).toArray();
        StorageBenchmark child = generateChildren(ids);
        Batch children = new Batch(CHILD_COUNT, child.vectors);
        measure("result writer, ns per row", CHILD_COUNT, () -> {
            ParquetWriter writer = new ParquetWriter(OutputStream.nullOutputStream(), child.schemas, Map.of());
            writer.write(children);
            writer.finish();
        });
        List<TableSchema> tables = List.of(
                new TableSchema(
                        "parent",
                        TableKind.PARTITIONED,
                        "",
                        generateParents(ids, 0).schemas,
                        0,
                        1,
                        2,
                        "",
                        0,
                        List.of()),
                new TableSchema("child", TableKind.CHILD, "", child.schemas, 0, -1, -1, "parent", 0, List.of()));
        ManifestBuilder builder = new ManifestBuilder("benchmark", "release", 0, 1, tables);
        int[] offsets =
                IntStream.rangeClosed(0, PARENT_COUNT).map(row -> 50 * row).toArray();
        for (int chunk = 0; chunk < CHUNK_COUNT; chunk++) {
            ChunkWriter writer = new ChunkWriter(root, "release", tables, chunk, 1, chunk);
            writer.writeTable(
                    "parent", BatchSource.of(List.of(new Batch(PARENT_COUNT, generateParents(ids, chunk).vectors))));
            writer.writeChildren("child", offsets, BatchSource.of(List.of(children)));
            builder.addChunk(writer.finish());
        }
        long[] keys = LongStream.range(0, 1 << 20).map(IdKeys::getKey).sorted().toArray();
        int[] chunks = new Random(5).ints(keys.length, 0, 5000).toArray();
        int[] rows = new Random(6).ints(keys.length, 0, PARENT_COUNT).toArray();
        builder.addIndexShard(
                "parent",
                0,
                ReleaseFiles.writeIndexShard(root, "release", "parent", 0, keys, chunks, rows, keys.length));
        return builder.build();
    }

    private static StorageBenchmark generateParents(long[] ids, int chunk) {
        StorageBenchmark table = new StorageBenchmark();
        Random random = table.random;
        SkyPosition center = Healpix.getCenter(1, chunk);
        table.addColumn("id", DataType.BIGINT, PARENT_COUNT, row -> ids[row]);
        table.addColumn("ra", DataType.DOUBLE, PARENT_COUNT, _ -> center.ra() + random.nextDouble());
        table.addColumn("dec", DataType.DOUBLE, PARENT_COUNT, _ -> center.dec() + random.nextDouble());
        for (int column = 3; column < 45; column++) {
            table.addColumn(
                    "flux" + column,
                    DataType.REAL,
                    PARENT_COUNT,
                    _ -> random.nextInt(20) == 0 ? null : random.nextFloat());
        }
        return table;
    }

    private static StorageBenchmark generateChildren(long[] ids) {
        StorageBenchmark table = new StorageBenchmark();
        Random random = table.random;
        table.addColumn("parent_id", DataType.BIGINT, CHILD_COUNT, row -> ids[row / 50]);
        table.addColumn("serial_id", DataType.BIGINT, CHILD_COUNT, row -> (ids[row / 50] >>> 35) + row % 50);
        table.addColumn("double_20000_values", DataType.DOUBLE, CHILD_COUNT, _ -> random.nextInt(20_000) / 7.0);
        table.addColumn("string_6_values", DataType.VARCHAR, CHILD_COUNT, _ -> "b" + random.nextInt(6));
        for (int index = 0; index < 4; index++) {
            table.addColumn(
                    "nullable_real_" + index,
                    DataType.REAL,
                    CHILD_COUNT,
                    _ -> random.nextInt(100) == 0 ? null : random.nextFloat());
        }
        for (int index = 0; index < 4; index++) {
            table.addColumn("real_" + index, DataType.REAL, CHILD_COUNT, _ -> random.nextFloat());
        }
        table.addColumn("double_0", DataType.DOUBLE, CHILD_COUNT, _ -> random.nextDouble());
        table.addColumn("double_1", DataType.DOUBLE, CHILD_COUNT, _ -> random.nextDouble());
        table.addColumn("integer_20000_values", DataType.INTEGER, CHILD_COUNT, _ -> random.nextInt(20_000));
        table.addColumn("integer_189_values", DataType.SMALLINT, CHILD_COUNT, _ -> random.nextInt(189));
        table.addColumn(
                "sparse_flags", DataType.INTEGER, CHILD_COUNT, _ -> random.nextInt(10) == 0 ? random.nextInt(256) : 0);
        return table;
    }

    private void addColumn(String name, DataType type, int rowCount, IntFunction<Object> values) {
        ColumnBuilder builder = ColumnBuilder.create(type);
        IntStream.range(0, rowCount).mapToObj(values).forEach(builder::appendObject);
        schemas.add(new ColumnSchema(name, type));
        vectors.add(builder.build());
    }
}
