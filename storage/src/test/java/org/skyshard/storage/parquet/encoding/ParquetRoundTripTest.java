package org.skyshard.storage.parquet.encoding;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.math.BigInteger;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.skyshard.common.DataType;
import org.skyshard.common.chunk.ColumnReader;
import org.skyshard.common.chunk.DictionaryCodes;
import org.skyshard.common.chunk.TableData;
import org.skyshard.common.schema.ColumnSchema;
import org.skyshard.common.vector.ArrayEncoder;
import org.skyshard.common.vector.ArrayView;
import org.skyshard.common.vector.Batch;
import org.skyshard.common.vector.Batches;
import org.skyshard.common.vector.ColumnBuilder;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.common.vector.LongColumn;
import org.skyshard.storage.parquet.IntSequence;
import org.skyshard.storage.parquet.PageSource;
import org.skyshard.storage.parquet.ParquetTable;
import org.skyshard.storage.parquet.ParquetWriter;
import org.skyshard.storage.parquet.ParquetWriter.Layout;
import org.skyshard.storage.parquet.directory.BlockCache;
import org.skyshard.storage.parquet.directory.DirectoryRoot;
import org.skyshard.storage.parquet.directory.PageDirectory;
import org.skyshard.storage.parquet.directory.RangeReader;
import org.skyshard.storage.proto.FileEntry;

class ParquetRoundTripTest {
    private enum Pattern {
        NOISE,
        FEW_VALUES,
        RUNS,
        ASCENDING,
        EXTREMES
    }

    private record Table(List<ColumnSchema> columns, Batch rows) {}

    @TempDir
    Path directory;

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 63, 64, 129, 1000, 9001})
    void readsAnyRangeOfAnyColumn(int rowCount) throws IOException {
        Random random = new Random(rowCount);
        Table table = generateTable(random, rowCount);
        ByteArrayOutputStream output = new ByteArrayOutputStream();
        FileEntry.Builder entry = writeIndexed(table, output, random);
        ParquetTable stored = openTable(output.toByteArray(), entry);
        assertThat(stored.getRowCount()).isEqualTo(rowCount);
        assertThat(entry.getSize()).isEqualTo(output.size());
        ColumnReader reader = stored.openColumn(0);
        for (int column = 0; column < table.columns.size(); column++) {
            ColumnVector expected = table.rows.getColumn(column);
            reader.detach();
            reader = stored.reopenColumn(column, reader);
            for (int attempt = 0; attempt < 12; attempt++) {
                int first = attempt == 5 ? 0 : random.nextInt(rowCount + 1);
                int count = attempt == 5 ? rowCount : random.nextInt(Math.min(rowCount - first, 700) + 1);
                assertThat(toList(reader.read(first, count), 0, count))
                        .as(table.columns.get(column).name())
                        .isEqualTo(toList(expected, first, count));
                DictionaryCodes coded = reader.readCodes(first, count);
                if (coded != null) {
                    assertThat(Arrays.stream(coded.codes(), 0, count)
                                    .mapToObj(coded.entries()::getObject)
                                    .toList())
                            .isEqualTo(toList(expected, first, count));
                }
                int sparseFirst = random.nextInt(rowCount - count + 1);
                int gap = 1 << random.nextInt(10);
                int[] rows = IntStream.range(0, count)
                        .filter(_ -> random.nextInt(gap) == 0)
                        .toArray();
                ColumnVector sparse = reader.readRows(sparseFirst, count, rows, rows.length);
                assertThat(Arrays.stream(rows).mapToObj(sparse::getObject).toList())
                        .as(table.columns.get(column).name())
                        .isEqualTo(Arrays.stream(rows)
                                .mapToObj(row -> expected.getObject(sparseFirst + row))
                                .toList());
            }
            List<Object> values = toList(expected, 0, rowCount);
            assertThat(entry.getColumns(column).getNullCount())
                    .isEqualTo(values.stream().filter(Objects::isNull).count());
            checkPageRanges(stored.getDirectory(), column, values);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void duckDbReadsTheSameValuesAndTrustsTheStatistics(boolean indexed) throws Exception {
        Random random = new Random(5);
        Table table = generateTable(random, 5003);
        Path file = directory.resolve("rows.parquet");
        try (OutputStream output = Files.newOutputStream(file)) {
            if (indexed) {
                writeIndexed(table, output, random);
            } else {
                ParquetWriter writer = new ParquetWriter(output, table.columns, Map.of("release", "dr1"));
                writer.write(table.rows);
                writer.finish();
            }
        }
        try (Connection connection = DriverManager.getConnection("jdbc:duckdb:");
                Statement statement = connection.createStatement()) {
            String selectList = table.columns.stream().map(this::toSql).collect(Collectors.joining(", "));
            try (ResultSet result = statement.executeQuery("SELECT " + selectList + " FROM '" + file + "'")) {
                for (int row = 0; row < table.rows.rowCount(); row++) {
                    assertThat(result.next()).isTrue();
                    for (int column = 0; column < table.columns.size(); column++) {
                        Object expected = table.rows.getColumn(column).getObject(row);
                        if (!String.valueOf(expected).equals(String.valueOf(result.getObject(column + 1)))) {
                            assertThat(result.getObject(column + 1))
                                    .as("%s row %d", table.columns.get(column).name(), row)
                                    .isEqualTo(expected);
                        }
                    }
                }
                assertThat(result.next()).isFalse();
            }
            checkStatistics(statement, file, table);
        }
    }

    @ParameterizedTest
    @EnumSource(names = ".*_ARRAY", mode = EnumSource.Mode.MATCH_ALL)
    void storesArraysAsLists(DataType type) throws Exception {
        Random random = new Random(type.ordinal());
        int rowCount = 1500;
        List<List<Object>> expected = new ArrayList<>();
        ArrayEncoder encoder = new ArrayEncoder(type);
        for (int row = 0; row < rowCount; row++) {
            if (row / 320 == 2 || random.nextInt(9) == 0) {
                expected.add(null);
                encoder.appendNullArray();
                continue;
            }
            ColumnBuilder elements = ColumnBuilder.create(type.getElementType());
            for (int remaining = random.nextInt(1 << random.nextInt(9)); remaining > 0; remaining--) {
                elements.appendObject(
                        random.nextInt(1 + row % 20) == 0 ? null : toValue(type.getElementType(), random.nextLong()));
            }
            expected.add(toList(elements.getVector(), 0, elements.getRowCount()));
            encoder.appendElements(elements.getVector(), 0, elements.getRowCount());
            encoder.finishArray();
        }
        Table table =
                new Table(List.of(new ColumnSchema("a", type)), new Batch(rowCount, List.of(encoder.getVector())));
        ByteArrayOutputStream output = new ByteArrayOutputStream();
        FileEntry.Builder entry = writeIndexed(table, output, random);
        assertThat(entry.getColumns(0).getNullCount()).isEqualTo(Collections.frequency(expected, null));
        ParquetTable stored = openTable(output.toByteArray(), entry);
        ArrayView view = new ArrayView(type);
        for (ColumnReader reader :
                List.of(stored.openColumn(0), stored.openRowCopy().openColumn(0))) {
            for (int attempt = 0; attempt < 12; attempt++) {
                int first = random.nextInt(rowCount);
                int count = random.nextInt(Math.min(rowCount - first, 700) + 1);
                ColumnVector arrays = reader.read(first, count);
                for (int row = 0; row < count; row++) {
                    assertThat(view.selectRow(arrays, row) ? view.toList() : null)
                            .isEqualTo(expected.get(first + row));
                }
            }
        }
        Path file = Files.write(directory.resolve("arrays.parquet"), output.toByteArray());
        String column = type == DataType.TIMESTAMP_ARRAY ? "[epoch_us(x) FOR x IN a]" : "a";
        try (Connection connection = DriverManager.getConnection("jdbc:duckdb:");
                Statement statement = connection.createStatement();
                ResultSet result = statement.executeQuery("SELECT " + column + " FROM '" + file + "'")) {
            for (List<Object> array : expected) {
                assertThat(result.next()).isTrue();
                assertThat(
                                result.getArray(1) == null
                                        ? "null"
                                        : Arrays.toString(
                                                (Object[]) result.getArray(1).getArray()))
                        .isEqualTo(String.valueOf(array));
            }
        }
    }

    /** DuckDB skips row groups by their statistics, so it finds the extreme values only if those are right. */
    private static void checkStatistics(Statement statement, Path file, Table table) throws Exception {
        statement.execute("CREATE TABLE loaded AS FROM '" + file + "'");
        for (int column = 0; column < table.columns.size(); column += 6) {
            for (String function : List.of("min", "max")) {
                String name = table.columns.get(column).name();
                statement.execute("SET VARIABLE bound = (SELECT %s(%s) FROM loaded)".formatted(function, name));
                String filter = " WHERE " + name + " = getvariable('bound'))";
                try (ResultSet result = statement.executeQuery("SELECT (SELECT count(*) FROM '" + file + "'" + filter
                        + ", (SELECT count(*) FROM loaded" + filter)) {
                    result.next();
                    assertThat(result.getLong(1)).as(name).isEqualTo(result.getLong(2));
                }
            }
        }
    }

    @Test
    void predictsTheBytesThatARangeReads() throws IOException {
        Random random = new Random(4);
        Table table = generateTable(random, 4000);
        ByteArrayOutputStream output = new ByteArrayOutputStream();
        FileEntry.Builder entry = writeIndexed(table, output, random);
        byte[] file = output.toByteArray();
        PageDirectory pages = openTable(file, entry).getDirectory();
        assertThat(pages.getRowGroupCount()).isGreaterThan(1);
        byte[] predictedFile = file.clone();
        Arrays.fill(
                predictedFile,
                0,
                (int) pages.findExtents(pages.getColumnCount() - 1, 3999, 4000)
                        .getLast()
                        .getEnd(),
                (byte) 0);
        // The columns without NULL: a consecutive dictionary is read only for a page with NULL rows.
        for (int column = 0; column < table.columns.size(); column += 5) {
            int first = random.nextInt(3000);
            int count = random.nextInt(1, 1000);
            long byteCount = 0;
            for (PageDirectory.Extent extent : pages.findExtents(column, first, first + count)) {
                System.arraycopy(
                        file, (int) extent.offset(), predictedFile, (int) extent.offset(), (int) extent.length());
                byteCount += extent.length();
            }
            assertThat(toList(openTable(predictedFile, entry).openColumn(column).read(first, count), 0, count))
                    .isEqualTo(toList(table.rows.getColumn(column), first, count));
            if (table.columns.get(column).name().startsWith("DOUBLE_NOISE")) {
                assertThat(byteCount).isLessThan((count + 2 * 320) * 9L);
            }
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 64, 321, 3001})
    void rowCopyHoldsTheSameRows(int rowCount) throws IOException {
        Random random = new Random(rowCount);
        Table table = generateTable(random, rowCount);
        ByteArrayOutputStream output = new ByteArrayOutputStream();
        FileEntry.Builder entry = writeIndexed(table, output, random);
        TableData rowCopy = openTable(output.toByteArray(), entry).openRowCopy();
        List<ColumnReader> readers = IntStream.range(0, table.columns.size())
                .mapToObj(rowCopy::openColumn)
                .toList();
        for (int attempt = 0; attempt < 6; attempt++) {
            int first = attempt == 0 ? 0 : random.nextInt(rowCount);
            int count = attempt == 0 ? rowCount : random.nextInt(Math.min(rowCount - first, 700) + 1);
            int[] rows = IntStream.range(0, count)
                    .filter(_ -> random.nextInt(30) == 0)
                    .toArray();
            for (int column = 0; column < readers.size(); column++) {
                ColumnVector expected = table.rows.getColumn(column);
                ColumnVector sparse = readers.get(column).readRows(first, count, rows, rows.length);
                assertThat(Arrays.stream(rows).mapToObj(sparse::getObject).toList())
                        .isEqualTo(Arrays.stream(rows)
                                .mapToObj(row -> expected.getObject(first + row))
                                .toList());
            }
            for (int column = 0; column < readers.size(); column++) {
                assertThat(toList(readers.get(column).read(first, count), 0, count))
                        .as(table.columns.get(column).name())
                        .isEqualTo(toList(table.rows.getColumn(column), first, count));
            }
        }
    }

    @Test
    void detectsDamageInEveryByteOfTheRowCopy() throws IOException {
        ByteArrayOutputStream output = new ByteArrayOutputStream();
        FileEntry.Builder entry = writeIndexed(generateTable(new Random(3), 2), output, new Random(3));
        byte[] file = output.toByteArray();
        PageDirectory.Extent records = openTable(file, entry).getDirectory().findRowExtent(0, 2);
        int indexBytes = 4 * Integer.BYTES;
        for (int offset = (int) records.offset(); offset < records.getEnd() + indexBytes; offset++) {
            file[offset] ^= 1;
            assertThatThrownBy(() ->
                            openTable(file, entry).openRowCopy().openColumn(0).read(0, 2))
                    .hasMessageContaining("checksum mismatch");
            file[offset] ^= 1;
        }
    }

    @Test
    void detectsAnIntactRecordOfAnotherFileOrRow() throws IOException {
        Table table = new Table(
                List.of(new ColumnSchema("id", DataType.BIGINT)),
                new Batch(2, List.of(new LongColumn(new long[] {7, 8}, null))));
        ByteArrayOutputStream output = new ByteArrayOutputStream();
        FileEntry.Builder entry = writeIndexed(table, output, new Random(3));
        byte[] file = output.toByteArray();
        ByteArrayOutputStream staleOutput = new ByteArrayOutputStream();
        var _ = writeIndexed(
                new Table(table.columns, new Batch(2, List.of(new LongColumn(new long[] {6, 8}, null)))),
                staleOutput,
                new Random(3));
        byte[] staleFile = file.clone();
        System.arraycopy(staleOutput.toByteArray(), 0, staleFile, 0, (int)
                openTable(file, entry).getDirectory().findRowExtent(0, 2).getEnd());
        assertThatThrownBy(() ->
                        openTable(staleFile, entry).openRowCopy().openColumn(0).read(0, 1))
                .hasMessageContaining("checksum mismatch");

        PageDirectory.Extent second = openTable(file, entry).getDirectory().findRowExtent(1, 2);
        System.arraycopy(
                file, (int) second.offset(), file, (int) (second.offset() - second.length()), (int) second.length());

        assertThat(openTable(file, entry)
                        .openRowCopy(new int[] {1})
                        .openColumn(0)
                        .read(0, 1)
                        .getObject(0))
                .isEqualTo(8L);
        assertThatThrownBy(
                        () -> openTable(file, entry).openRowCopy().openColumn(0).read(0, 1))
                .hasMessageContaining("checksum mismatch");
    }

    @Test
    void readsAnyRangeOfChildOffsets() throws IOException {
        Random random = new Random(1);
        int[] offsets = IntStream.concat(IntStream.of(0), random.ints(12_288, 0, 9000))
                .sorted()
                .toArray();
        ByteArrayOutputStream output = new ByteArrayOutputStream();
        ParquetWriter writer = new ParquetWriter(
                output, List.of(new ColumnSchema("id", DataType.BIGINT)), Map.of(), new Layout(64, 0, true));
        ColumnVector ids = new LongColumn(random.longs(60_000).toArray(), null);
        writer.setChildOffsets(IntSequence.wrapArray(offsets));
        writer.write(new Batch(60_000, List.of(ids)));
        FileEntry.Builder entry = writer.finishIndexed();
        byte[] file = output.toByteArray();
        assertThat(toList(openTable(file, entry).openColumn(0).read(0, 60_000), 0, 60_000))
                .isEqualTo(toList(ids, 0, 60_000));
        assertThat(openTable(file, entry).getDirectory().getChildOffsets(0, offsets.length - 1))
                .isEqualTo(offsets);
        for (int attempt = 0; attempt < 200; attempt++) {
            PageDirectory pages = openTable(file, entry).getDirectory();
            int first = random.nextInt(offsets.length);
            int end = random.nextInt(first, offsets.length);
            assertThat(pages.getChildOffsets(first, end)).isEqualTo(Arrays.copyOfRange(offsets, first, end + 1));

            assertThat(pages.hasRowCopy()).isFalse();
        }
    }

    @Test
    void refusesAnUnknownDirectoryVersion() {
        byte[] root = {6, 0, 0, 0};
        FileEntry.Builder entry =
                FileEntry.newBuilder().setDirectoryChecksum(Checksums.computeCrc32(root, root.length));
        assertThatThrownBy(() -> new DirectoryRoot(root, entry)).hasMessageContaining("page directory version 6");
    }

    @Test
    void duckDbReadsAnEmptyResult() throws Exception {
        Path file = directory.resolve("empty.parquet");
        try (OutputStream output = Files.newOutputStream(file)) {
            new ParquetWriter(output, List.of(new ColumnSchema("ra", DataType.DOUBLE)), Map.of()).finish();
        }
        try (Connection connection = DriverManager.getConnection("jdbc:duckdb:");
                Statement statement = connection.createStatement();
                ResultSet result = statement.executeQuery("SELECT ra FROM '" + file + "'")) {
            assertThat(result.next()).isFalse();
        }
    }

    @Test
    void writesTheSameBytesForAnyBatchBoundaries() throws IOException {
        Table table = generateTable(new Random(1), 3000);
        ByteArrayOutputStream first = new ByteArrayOutputStream();
        ByteArrayOutputStream second = new ByteArrayOutputStream();
        writeIndexed(table, first, new Random(2));
        writeIndexed(table, second, new Random(3));
        assertThat(Arrays.mismatch(first.toByteArray(), second.toByteArray())).isEqualTo(-1);
    }

    @Test
    void vectorKernelsEqualTheScalarOnes() {
        Random random = new Random(1);
        byte[] source = new byte[9000];
        random.nextBytes(source);
        for (int width = 1; width <= 24; width++) {
            int[] actual = new int[1200];
            int[] expected = new int[1200];
            DecodeKernels.unpackCodes(source, 3, width, -9, actual, 5, 1000);
            DecodeKernels.unpackCodesScalar(source, 3, width, -9, expected, 5, 1000);
            assertThat(Arrays.copyOf(actual, 1005)).isEqualTo(Arrays.copyOf(expected, 1005));
        }
        long[] validity = random.longs(16).toArray();
        float[] actualFloats = new float[1100];
        float[] expectedFloats = new float[1100];
        DecodeKernels.expandFloats(source, 7, validity, actualFloats, 3, 999);
        DecodeKernels.expandFloatsScalar(source, 7, validity, expectedFloats, 3, 999);
        assertThat(Arrays.equals(actualFloats, 0, 1002, expectedFloats, 0, 1002))
                .isTrue();
        for (int width : new int[] {4, 8}) {
            byte[] actual = new byte[9000];
            byte[] expected = new byte[9000];
            DecodeKernels.expandValues(source, 7, width, validity, 999, actual);
            DecodeKernels.expandValuesScalar(source, 7, width, validity, 999, expected);
            assertThat(Arrays.copyOf(actual, 999 * width)).isEqualTo(Arrays.copyOf(expected, 999 * width));
        }
    }

    private String toSql(ColumnSchema column) {
        return switch (column.type()) {
            case TIMESTAMP -> "epoch_us(" + column.name() + ")";
            case BINARY -> "decode(" + column.name() + ")";
            default -> column.name();
        };
    }

    private static void checkPageRanges(PageDirectory pages, int column, List<Object> values) {
        for (int page = 0; page < pages.getPageCount(); page++) {
            double[] numbers = values.subList(pages.getFirstRow(page), pages.getFirstRow(page + 1)).stream()
                    .filter(Number.class::isInstance)
                    .mapToDouble(value -> ((Number) value).doubleValue() + 0.0)
                    .sorted()
                    .toArray();
            if (numbers.length > 0) {
                assertThat(pages.getMinimum(column, page) + 0.0).isEqualTo(numbers[0]);
                assertThat(pages.getMaximum(column, page) + 0.0).isEqualTo(numbers[numbers.length - 1]);
            }
        }
    }

    /** The buffer holds 3 pages, and a row group 3 buffers. An odd row count selects a child table. */
    private FileEntry.Builder writeIndexed(Table table, OutputStream output, Random random) throws IOException {
        ParquetWriter writer =
                new ParquetWriter(output, table.columns, Map.of(), new Layout(320, 2 << 20, true, true, true));
        try (FileChannel spill = FileChannel.open(
                Files.createTempFile(directory, "spill", ""), StandardOpenOption.READ, StandardOpenOption.WRITE)) {
            if (table.rows.rowCount() % 2 == 1) {
                writer.setChildOffsets(IntSequence.wrapArray(
                        IntStream.iterate(0, row -> row <= table.rows.rowCount(), row -> row + 1 + row % 211)
                                .toArray()));
            }
            writer.setTemporaryFile(spill, 2500);
            for (int row = 0; row < table.rows.rowCount(); ) {
                int count = Math.min(table.rows.rowCount() - row, random.nextInt(900));
                writer.write(Batches.slice(table.rows, row, count));
                row += count;
            }
            return writer.finishIndexed();
        }
    }

    static ParquetTable openTable(byte[] file, FileEntry.Builder entry) throws IOException {
        int start = (int) entry.getDirectoryOffset();
        DirectoryRoot root =
                new DirectoryRoot(Arrays.copyOfRange(file, start, start + entry.getDirectoryLength()), entry);
        PageDirectory pages = new PageDirectory("file", root, new BlockCache(0), new RangeReader() {
            @Override
            public void readRange(long offset, int length, byte[] target) {
                System.arraycopy(file, (int) offset, target, 0, length);
            }

            @Override
            public RuntimeException reportCorruption(IOException cause) {
                return new UncheckedIOException(cause);
            }
        });
        return new ParquetTable(pages, new PageSource() {
            @Override
            public void readPage(int column, int rowGroup, long offset, int length, byte[] target) {
                int firstPage = pages.getFirstPage(rowGroup);
                assertThat(offset == pages.getDictionaryPage(column, rowGroup).offset()
                                || IntStream.range(firstPage, pages.getFirstPage(rowGroup + 1))
                                        .anyMatch(page ->
                                                pages.getPage(column, page).offset() == offset))
                        .isTrue();
                System.arraycopy(file, (int) offset, target, 0, length);
            }

            @Override
            public RuntimeException reportCorruption(IOException cause) {
                return new UncheckedIOException(cause);
            }
        });
    }

    private static List<Object> toList(ColumnVector vector, int first, int count) {
        List<Object> values = new ArrayList<>();
        for (int row = first; row < first + count; row++) {
            values.add(vector.getObject(row));
        }
        return values;
    }

    private static Table generateTable(Random random, int rowCount) {
        List<ColumnSchema> columns = new ArrayList<>();
        List<ColumnVector> vectors = new ArrayList<>();
        for (DataType type : EnumSet.range(DataType.BOOLEAN, DataType.BINARY)) {
            for (Pattern pattern : Pattern.values()) {
                for (int nullPercent : new int[] {0, 2, 60, 100, -1}) {
                    ColumnBuilder builder = ColumnBuilder.create(type);
                    long state = 0;
                    for (int row = 0; row < rowCount; row++) {
                        state = nextState(pattern, state, random);
                        boolean isNull = nullPercent < 0 ? row / 700 % 2 == 1 : random.nextInt(100) < nullPercent;
                        builder.appendObject(isNull ? null : toValue(type, state));
                    }
                    columns.add(new ColumnSchema(type + "_" + pattern + "_" + (nullPercent + 1), type));
                    vectors.add(builder.build());
                }
            }
        }
        return new Table(columns, new Batch(rowCount, vectors));
    }

    private static long nextState(Pattern pattern, long state, Random random) {
        return switch (pattern) {
            case NOISE -> random.nextLong();
            case FEW_VALUES -> random.nextInt(70) - 30;
            case RUNS -> random.nextInt(60) == 0 ? random.nextLong() : state;
            case ASCENDING -> state + (random.nextInt(200) == 0 ? random.nextInt() : 1);
            case EXTREMES -> (random.nextBoolean() ? Long.MAX_VALUE : 0) + random.nextInt(2);
        };
    }

    private static Object toValue(DataType type, long state) {
        double number = state == Long.MAX_VALUE
                ? Double.POSITIVE_INFINITY
                : state == Long.MIN_VALUE ? Double.NEGATIVE_INFINITY : state == 1 ? -0.0 : state / 7.0;
        return switch (type) {
            case BOOLEAN -> (state & 1) == 0;
            case SMALLINT -> (int) (short) state;
            case INTEGER -> (int) state;
            case BIGINT -> state;
            case TIMESTAMP -> state >> 8;
            case REAL -> (float) number;
            case DOUBLE -> number;
            case DECIMAL -> BigInteger.valueOf(state).multiply(BigInteger.valueOf(1_000_000_007L));
            case VARCHAR, BINARY -> state == 0 ? "" : (state % 97 == 5 ? "é".repeat(200) : "α") + state;
            default -> throw new IllegalArgumentException("unsupported type " + type);
        };
    }
}
