package org.skyshard.storage.parquet.encoding;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.skyshard.common.DataType;
import org.skyshard.common.chunk.CodeMasks;
import org.skyshard.common.chunk.ColumnReader;
import org.skyshard.common.schema.ColumnSchema;
import org.skyshard.common.vector.Batch;
import org.skyshard.common.vector.BatchBuilder;
import org.skyshard.common.vector.Batches;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.storage.parquet.IntSequence;
import org.skyshard.storage.parquet.ParquetTable;
import org.skyshard.storage.parquet.ParquetWriter;
import org.skyshard.storage.parquet.directory.PageDirectory;
import org.skyshard.storage.proto.FileEntry;

class ChildEncodingTest {
    private static final int ROW_COUNT = 30_000;
    private static final List<ColumnSchema> COLUMNS = List.of(
            new ColumnSchema("visit_id", DataType.INTEGER),
            new ColumnSchema("mjd", DataType.DOUBLE),
            new ColumnSchema("mjd_with_outlier", DataType.DOUBLE),
            new ColumnSchema("exposure_id", DataType.INTEGER),
            new ColumnSchema("ra", DataType.DOUBLE),
            new ColumnSchema("nullable_ra", DataType.DOUBLE),
            new ColumnSchema("flux", DataType.REAL),
            new ColumnSchema("flags", DataType.INTEGER));

    @ParameterizedTest
    @CsvSource({
        "2000, 16, true, 4.9",
        "2000, 1, true, 4.9",
        "2000, 1, false, 4.9",
        "100, 1, false, 5.3",
        "3, 16, false, 7.6"
    })
    void storesLightCurvesExactlyAndCompactly(
            int maximumChildCount,
            int visitStride,
            boolean isOrdered,
            double maximumPositionBytes,
            @TempDir Path directory)
            throws Exception {
        Random random = new Random(visitStride);
        int[] offsets = IntStream.iterate(
                        0, row -> row < ROW_COUNT - 50, row -> row + random.nextInt(maximumChildCount))
                .toArray();
        Batch rows = generateRows(offsets, visitStride, isOrdered, random);
        ByteArrayOutputStream output = new ByteArrayOutputStream();
        ParquetWriter writer =
                new ParquetWriter(output, COLUMNS, Map.of(), new ParquetWriter.Layout(4096, 800_000, true));
        writer.setChildOffsets(IntSequence.wrapArray(offsets));
        writer.write(rows);
        FileEntry.Builder entry = writer.finishIndexed();
        ParquetTable table = ParquetRoundTripTest.openTable(output.toByteArray(), entry);

        List<ColumnVector> vectors = IntStream.range(0, COLUMNS.size())
                .mapToObj(column -> table.openColumn(column).read(0, ROW_COUNT))
                .toList();
        assertThat(Batches.toRows(new Batch(ROW_COUNT, vectors))).isEqualTo(Batches.toRows(rows));
        assertThat(readWithDuckDb(Files.write(directory.resolve("rows.parquet"), output.toByteArray())))
                .isEqualTo(Batches.toRows(rows));
        for (int column = 0; column < COLUMNS.size(); column++) {
            // Row 4,096 starts the second page, and decoding the first page must not overwrite it.
            ColumnReader reader = table.openColumn(column);
            reader.readRows(4001, 200, new int[] {95}, 1);
            assertThat(reader.readRows(4001, 200, new int[] {0}, 1).getObject(95))
                    .isEqualTo(rows.getColumn(column).getObject(4096));
        }

        PageDirectory pages = table.getDirectory();
        assertThat(pages.getRowGroupCount()).isEqualTo(2);
        ColumnReader times = table.openColumn(1);
        assertThat(times.readCodes(0, 5000).entries())
                .isSameAs(times.readCodes(9000, 1).entries());
        assertThat(times.readCodes(0, ROW_COUNT)).isNull();
        assertThat(times.readCodeMasks(0, isOrdered ? ROW_COUNT : 5000)).isNull();
        for (int attempt = 0; isOrdered && attempt < 200; attempt++) {
            int firstRow = random.nextInt(4500);
            int rowCount = random.nextInt(1, attempt % 2 == 0 ? 4500 : 70);
            assertThat(lookUpMasks(times.readCodeMasks(firstRow, rowCount)))
                    .isEqualTo(IntStream.range(firstRow, firstRow + rowCount)
                            .mapToObj(rows.getColumn(1)::getObject)
                            .toList());
        }
        for (int page = 0; page < pages.getPageCount(); page++) {
            assertThat(pages.getPage(0, page).encoding() == PageEntry.CODE_BITMAPS)
                    .isEqualTo(isOrdered);
            long visitOffset = pages.getPage(0, page).offset();
            assertThat(pages.getPage(1, page).offset()).isEqualTo(visitOffset);
            assertThat(pages.getPage(2, page).offset() == visitOffset).isEqualTo(pages.findRowGroup(page) == 0);
            assertThat(pages.getPage(3, page).offset()).isEqualTo(visitOffset);
        }
        assertThat((double) entry.getColumns(4).getByteCount() / ROW_COUNT).isLessThan(maximumPositionBytes);
        assertThat((double) entry.getColumns(7).getByteCount() / ROW_COUNT).isLessThan(0.5);
    }

    @Test
    void buildsDictionaryForVisitsOfDeepField() {
        long[] words = new long[200_000];
        Arrays.setAll(words, row -> row % 20_000 * 7L);
        WordDictionary dictionary = new WordDictionary();
        assertThat(dictionary.tryBuild(words, words.length)).isTrue();
        assertThat(dictionary.getSize()).isEqualTo(20_000);
        assertThat(dictionary.tryBuild(new Random(1).longs(words.length).toArray(), words.length))
                .isFalse();
    }

    @Test
    void decodesRunsOfAnyLength() {
        Random random = new Random(1);
        for (int attempt = 0; attempt < 2000; attempt++) {
            int codeCount = 2 << random.nextInt(12);
            int commonCode = random.nextInt(codeCount);
            int meanRunLength = 1 << random.nextInt(8);
            long[] codes = new long[random.nextInt(1, 2000)];
            for (int index = 1; index < codes.length; index++) {
                long nextCode = random.nextInt(meanRunLength) == 0 ? random.nextInt(codeCount) : commonCode;
                codes[index] = random.nextInt(3) == 0 ? codes[index - 1] : nextCode;
            }
            ByteSink page = new ByteSink();
            HybridEncoding.encode(codes, 0, codes.length, page);
            int[] decoded = new int[5 + codes.length + 32];
            HybridEncoding.decode(page.getArray(), 0, codes.length, -7, decoded, 5);
            long[] actual = Arrays.stream(decoded, 5, 5 + codes.length)
                    .mapToLong(code -> code + 7L)
                    .toArray();
            assertThat(Arrays.mismatch(actual, codes)).isEqualTo(-1);
        }
    }

    @Test
    void decodesSparseNullsBeforeArbitraryBytes() {
        Random random = new Random(1);
        for (int attempt = 0; attempt < 2000; attempt++) {
            int rowCount = random.nextInt(1, attempt % 10 == 0 ? 40_000 : 600);
            BitSet expected = new BitSet();
            expected.set(0, rowCount);
            for (int run = random.nextInt(6); run >= 0; run--) {
                int row = Math.clamp(random.nextInt(-20, rowCount + 20), 0, rowCount - 1);
                expected.clear(row, row + 1 + random.nextInt(4) / 3);
            }
            long[] words = Arrays.copyOf(expected.toLongArray(), rowCount / Long.SIZE + 1);
            ByteSink page = new ByteSink();
            DefinitionLevels.encode(words, 0, rowCount, expected.cardinality(), page);
            page.writeBytes(attempt % 3 == 0 ? new byte[] {2, 0} : new byte[] {2, 1, 2, 0});
            long[] actual = new long[words.length];
            DefinitionLevels.decode(page.getArray(), 0, rowCount, actual);
            assertThat(BitSet.valueOf(actual).get(0, rowCount)).isEqualTo(expected);
        }
    }

    private static List<Object> lookUpMasks(CodeMasks codes) {
        List<Object> values = new ArrayList<>();
        for (int index = 0; index < codes.maskCount(); index++) {
            assertThat(codes.masks()[index]).isNotZero();
            for (long bits = codes.masks()[index]; bits != 0; bits &= bits - 1) {
                values.add(codes.entries()
                        .getObject(Long.SIZE * codes.wordIndexes()[index] + Long.numberOfTrailingZeros(bits)));
            }
        }
        return values;
    }

    private static Batch generateRows(int[] offsets, int visitStride, boolean isOrdered, Random random) {
        BatchBuilder rows =
                new BatchBuilder(COLUMNS.stream().map(ColumnSchema::type).toList());
        for (int parent = 0; parent < offsets.length; parent++) {
            double ra = random.nextDouble(200, 201);
            double flux = Math.exp(random.nextDouble(12));
            int epoch = 0;
            while (rows.getRowCount() < (parent + 1 < offsets.length ? offsets[parent + 1] : ROW_COUNT)) {
                // The order is not that of the IDs, and a few rows violate it. A third of the IDs never occur.
                epoch += 1 + random.nextInt(5) / 4;
                int visit = (isOrdered && random.nextInt(2000) > 0 ? epoch * 7 % 2500 : random.nextInt(600))
                        * 3
                        / 2
                        * visitStride;
                rows.appendObjects(
                        visit,
                        60_000 + visit / 7.0,
                        rows.getRowCount() == ROW_COUNT - 1 ? 60_000 : 60_000 + visit / 7.0,
                        -visit,
                        random.nextGaussian(ra, 5e-5),
                        random.nextInt(20) == 0 ? null : random.nextGaussian(ra, 5e-5),
                        parent % 7 == 3 || random.nextInt(20) == 0 ? null : (float) random.nextGaussian(flux, 60),
                        random.nextInt(10) == 0 ? random.nextInt(256) : 0);
            }
        }
        return rows.build();
    }

    private static List<List<Object>> readWithDuckDb(Path file) throws Exception {
        List<List<Object>> rows = new ArrayList<>();
        try (Connection connection = DriverManager.getConnection("jdbc:duckdb:");
                Statement statement = connection.createStatement();
                ResultSet result = statement.executeQuery("FROM '" + file + "'")) {
            while (result.next()) {
                rows.add(new ArrayList<>());
                for (int column = 1; column <= COLUMNS.size(); column++) {
                    rows.getLast().add(result.getObject(column));
                }
            }
        }
        return rows;
    }
}
