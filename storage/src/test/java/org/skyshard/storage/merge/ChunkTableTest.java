package org.skyshard.storage.merge;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigInteger;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.skyshard.common.DataType;
import org.skyshard.common.chunk.ColumnReader;
import org.skyshard.common.chunk.DictionaryCodes;
import org.skyshard.common.chunk.TableData;
import org.skyshard.common.schema.ColumnSchema;
import org.skyshard.common.schema.TableKind;
import org.skyshard.common.schema.TableSchema;
import org.skyshard.common.vector.Batch;
import org.skyshard.common.vector.BatchSource;
import org.skyshard.common.vector.Batches;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.common.vector.LongColumn;
import org.skyshard.storage.parquet.IntSequence;
import org.skyshard.storage.proto.FileEntry;
import org.skyshard.storage.release.ChunkColumnReader;
import org.skyshard.storage.release.ChunkWriter;
import org.skyshard.storage.release.ManifestBuilder;
import org.skyshard.storage.release.ReleaseManifest;

/** Compares random files of one child table, read as one table, with a stable sort of all their rows. */
class ChunkTableTest {
    private static final List<DataType> TYPES = List.of(
            DataType.BIGINT,
            DataType.VARCHAR,
            DataType.DOUBLE,
            DataType.INTEGER,
            DataType.REAL,
            DataType.BOOLEAN,
            DataType.DECIMAL,
            DataType.VARCHAR);
    private static final int TIME_COLUMN = 2;

    /** A parent's ID is its row. IDs from this one on are those of orphans. */
    private static final long FIRST_UNKNOWN_ID = 1_000_000;

    private record Row(@Nullable Long id, @Nullable String band, double time, int serial, int file) {
        List<@Nullable Object> toValues() {
            return Arrays.asList(
                    id,
                    band,
                    time,
                    serial % 7 == 0 ? null : serial,
                    serial % 11 == 0 ? null : (float) serial,
                    serial % 5 == 0 ? null : serial % 3 == 0,
                    serial % 13 == 0 ? null : BigInteger.valueOf(serial).shiftLeft(70),
                    serial % 17 == 0 ? null : "name " + serial);
        }
    }

    @TempDir
    Path root;

    private final List<List<Row>> rowsByFile = new ArrayList<>();
    private final List<FileEntry> files = new ArrayList<>();
    private int parentCount;
    private int nextSerial;

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11})
    void readsFilesAsOneOrderedTable(int seed) {
        RandomGenerator random = new SplittableRandom(seed);
        List<TableSchema> tables = createSchemas(seed % 3 == 0 ? List.of() : List.of(1, TIME_COLUMN));
        Comparator<Row> order = Comparator.comparing(Row::id, Comparator.nullsLast(Comparator.naturalOrder()));
        if (seed % 3 != 0) {
            order = order.thenComparing(Row::band, Comparator.nullsLast(Comparator.naturalOrder()))
                    .thenComparingDouble(Row::time);
        }
        ReleaseManifest manifest = new ManifestBuilder("dr1", "unused", 0, 1, List.of()).build();
        try (ChunkColumnReader reader = new ChunkColumnReader(manifest, root::resolve)) {
            for (int file = 0; file < 2 + seed / 4; file++) {
                parentCount += random.nextInt(seed % 2 == 0 ? 4 : 1500);
                writeFile(
                        tables,
                        generateRows(random, file).stream().sorted(order).toList(),
                        reader);
            }
            parentCount += random.nextInt(3);
            List<Row> expected =
                    rowsByFile.stream().flatMap(List::stream).sorted(order).toList();
            ChunkTable table = reader.openFiles(FileParts.combineFiles(files));
            checkLocations(table, expected);
            for (int column = 0; column < TYPES.size(); column++) {
                checkColumn(table.getRows(), column, expected, random);
            }
            checkCodes(table.getRows(), expected);
        }
    }

    private static List<TableSchema> createSchemas(List<Integer> orderColumns) {
        List<ColumnSchema> columns = IntStream.range(0, TYPES.size())
                .mapToObj(column -> new ColumnSchema("c" + column, TYPES.get(column)))
                .toList();
        int none = TableSchema.NO_COLUMN;
        return List.of(
                new TableSchema(
                        "parent", TableKind.PARTITIONED, "", columns.subList(0, 1), 0, none, none, "", 0, List.of()),
                new TableSchema("child", TableKind.CHILD, "", columns, 0, none, none, "parent", 0, List.of())
                        .withOrderColumns(orderColumns));
    }

    private List<Row> generateRows(RandomGenerator random, int file) {
        List<Row> rows = new ArrayList<>();
        for (int count = file > 0 && random.nextBoolean() ? random.nextInt(1, 30) : random.nextInt(2000, 12_000);
                count > 0;
                count--) {
            boolean isOrphan = parentCount == 0 || random.nextInt(10) == 0;
            long id = isOrphan ? FIRST_UNKNOWN_ID + random.nextInt(20) : random.nextInt(parentCount);
            rows.add(new Row(
                    isOrphan && random.nextBoolean() ? null : id,
                    random.nextInt(20) == 0 ? null : "band " + random.nextInt(3 + file),
                    (double) random.nextInt(50 * file, 50 * file + 100),
                    nextSerial++,
                    file));
        }
        return rows;
    }

    private void writeFile(List<TableSchema> tables, List<Row> rows, ChunkColumnReader reader) {
        ChunkWriter writer = new ChunkWriter(root, "load" + files.size(), tables, 0, 0, 0);
        writer.addStoredRows(
                "parent",
                new Batch(
                        parentCount,
                        List.of(new LongColumn(LongStream.range(0, parentCount).toArray(), null))));
        writer.writeChildren(
                "child",
                IntSequence.wrapArray(computeOffsets(rows)),
                BatchSource.of(List.of(
                        Batches.fromRows(TYPES, rows.stream().map(Row::toValues).toList()))),
                files.isEmpty() ? null : reader.openFiles(FileParts.combineFiles(files)));
        files.add(writer.finish().getTables(0).getRows());
        rowsByFile.add(rows);
    }

    private int[] computeOffsets(List<Row> rows) {
        int[] offsets = new int[parentCount + 1];
        rows.stream()
                .mapToInt(this::getParent)
                .filter(parent -> parent < parentCount)
                .forEach(parent -> offsets[parent + 1]++);
        Arrays.parallelPrefix(offsets, Integer::sum);
        return offsets;
    }

    private int getParent(Row row) {
        return row.id == null ? parentCount : (int) Math.min(row.id, parentCount);
    }

    private void checkLocations(ChunkTable table, List<Row> expected) {
        assertThat(table.getChildOffsets(0, parentCount)).isEqualTo(computeOffsets(expected));
        int[] nextFileRows = new int[files.size()];
        assertThat(expected.stream()
                        .mapToInt(row -> table.locateRow(row.file, nextFileRows[row.file]++))
                        .toArray())
                .isEqualTo(IntStream.range(0, expected.size()).toArray());
        assertThat(IntStream.range(0, expected.size())
                        .map(row -> table.findParent(row, parentCount))
                        .toArray())
                .isEqualTo(expected.stream().mapToInt(this::getParent).toArray());
    }

    private static void checkColumn(TableData table, int column, List<Row> expected, RandomGenerator random) {
        ColumnReader reader = table.openColumn(column);
        for (int trial = 0; trial < 24; trial++) {
            int firstRow = trial == 0 ? 0 : random.nextInt(expected.size() + 1);
            int rowCount = Math.min(
                    expected.size() - firstRow, trial == 0 ? expected.size() : random.nextInt(1 << random.nextInt(13)));
            int stride = trial % 2 == 0 ? 1 : random.nextInt(1, 40);
            int[] rows = IntStream.range(0, rowCount)
                    .filter(row -> row % stride == 0)
                    .toArray();
            ColumnVector values = reader.readRows(firstRow, rowCount, rows, rows.length);
            assertThat(Arrays.stream(rows).mapToObj(values::getObject).toList())
                    .as("column=%s, firstRow=%s, rowCount=%s, stride=%s", column, firstRow, rowCount, stride)
                    .isEqualTo(Arrays.stream(rows)
                            .mapToObj(row ->
                                    expected.get(firstRow + row).toValues().get(column))
                            .toList());
            if (trial % 5 == 0) {
                reader.detach();
                reader = table.reopenColumn(column, reader);
            }
        }
    }

    private static void checkCodes(TableData table, List<Row> expected) {
        ColumnReader reader = table.openColumn(TIME_COLUMN);
        DictionaryCodes codes = requireNonNull(reader.readCodes(0, expected.size()));
        assertThat(Arrays.stream(codes.codes(), 0, expected.size())
                        .mapToObj(codes.entries()::getObject)
                        .toList())
                .isEqualTo(expected.stream().map(Row::time).toList());
        assertThat(requireNonNull(reader.readCodes(0, expected.size() / 2)).entries())
                .isSameAs(codes.entries());
    }
}
