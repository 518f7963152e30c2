package org.skyshard.exchange.partial;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.ImmutableList;
import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.math.BigInteger;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.concurrent.ForkJoinPool;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.skyshard.cluster.file.FileInfo;
import org.skyshard.common.DataType;
import org.skyshard.common.vector.ArrayEncoder;
import org.skyshard.common.vector.Batch;
import org.skyshard.common.vector.BatchCodec;
import org.skyshard.common.vector.Batches;
import org.skyshard.common.vector.BytesColumn;
import org.skyshard.common.vector.BytesDictionary;
import org.skyshard.common.vector.ColumnBuilder;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.common.vector.DoubleColumn;
import org.skyshard.exchange.protocol.FrameBlock;
import org.skyshard.exchange.protocol.FrameIndex;
import org.skyshard.exchange.protocol.Partial;
import org.skyshard.exchange.protocol.QueryKey;
import org.skyshard.exchange.protocol.RowGroupList;
import org.skyshard.exchange.protocol.StoredRowGroup;
import org.skyshard.executor.api.FrameCodec;
import org.skyshard.executor.api.MemoryBudget;

class RowGroupBufferTest {
    private static final QueryKey JOB =
            QueryKey.newBuilder().setId("job").setEpoch(1).build();
    private static final List<DataType> TYPES = List.of(DataType.values());

    private QueryScopes scopes;
    private QueryScope scope;

    @BeforeEach
    void openScope(@TempDir Path directory) {
        scopes = PartialDirectoriesTest.openScopes(List.of(directory), 1);
        scope = scopes.addTask(JOB, false, () -> {});
    }

    @AfterEach
    void checkMemory() {
        assertThat(scope.getOutputMemory().getReservedBytes()).isZero();
    }

    @ParameterizedTest
    @CsvSource({"3, 1000000", "300, 5", "5000, 1000000"})
    void returnsEveryTypeInOrder(int maximumBatchRowCount, int distinctCount) {
        List<Batch> batches = createBatches(40_000, maximumBatchRowCount, distinctCount);
        PartialFile file = writeFile(batches.stream());

        assertThat(listRowGroups(file)).hasSizeGreaterThan(1);
        assertRowsInOrder(file, batches);
        assertThat(file.index().getPartial().getDecodedByteCount())
                .isEqualTo(batches.stream()
                        .mapToLong(batch -> BatchCodec.encode(Batches.copy(batch)).length)
                        .sum());
    }

    @Test
    void listsTheRowGroupsOfConcurrentWriters() {
        List<Batch> batches = createBatches(100_000, 2000, 1_000_000);
        PartialFile file;
        try (ForkJoinPool threads = new ForkJoinPool(2)) {
            file = threads.submit(() -> writeFile(batches.parallelStream())).join();
        }

        assertThat(HashMultiset.create(readRows(file)).equals(HashMultiset.create(toRows(batches))))
                .isTrue();
        ByteString bytes = readBytes(file);
        long rowCount = 0;
        for (StoredRowGroup rowGroup : listRowGroups(file)) {
            assertThat(rowGroup.getFirstRow()).isEqualTo(rowCount);
            int offset = (int) rowGroup.getOffset();
            assertThat(FrameCodec.computeChecksum(bytes.substring(
                            offset, offset + (int) rowGroup.getContents().getByteCount())))
                    .isEqualTo(rowGroup.getContents().getChecksum());
            rowCount += rowGroup.getContents().getRowCount();
        }
        assertThat(rowCount).isEqualTo(100_000);
        byte[] contents = bytes.toByteArray();
        assertThat(file.indexFrames(FileInfo.describeBytes("part", contents))).isEqualTo(file.indexFrames());
        contents[0] ^= 1;
        assertThatThrownBy(() -> file.indexFrames(FileInfo.describeBytes("part", contents)))
                .hasMessageContaining("part");
        assertThat(file.indexFrames().getBlocksList().stream()
                        .mapToLong(FrameBlock::getRowCount)
                        .sum())
                .isEqualTo(100_000);
    }

    /** Parquet has no dictionary for arrays. */
    @Test
    void keepsARepeatedArrayInPlainFrames() {
        int rowCount = 100;
        ArrayEncoder array = new ArrayEncoder(DataType.DOUBLE_ARRAY);
        array.appendElements(new DoubleColumn(new double[1024]), 0, 1024);
        array.finishArray();
        Batch batch = new Batch(
                rowCount,
                List.of(new BytesColumn(new int[rowCount], array.getVector().dictionary())));
        try (PartialWriter writer = new PartialWriter(scope, List.of(DataType.DOUBLE_ARRAY))) {
            Collections.nCopies(40, batch).forEach(rows -> writer.write(0, rows));
            Partial.Builder partial = writer.seal(Partial.newBuilder(), 0);
            assertThat(partial.getRowCount()).isEqualTo(40L * rowCount);
            assertThat(listRowGroups(scopes.getFile(JOB.getId(), partial.getName())))
                    .isEmpty();
            assertThat(partial.getByteCount()).isLessThan(1 << 20);
        }
    }

    @Test
    void keepsASmallPayloadInline() {
        try (PartialWriter writer = new PartialWriter(scope, TYPES)) {
            createBatches(100, 3, 10).forEach(batch -> writer.write(0, batch));
            Partial.Builder partial = writer.seal(Partial.newBuilder(), 1 << 20);
            assertThat(partial.getRowCount()).isEqualTo(100);
            assertThat(partial.getInlinePartitionsCount()).isOne();
            assertThat(partial.getDecodedByteCount()).isZero();
        }
    }

    @Test
    void writesPlainFramesWhileMemoryIsExhausted() {
        MemoryBudget memory = scope.getOutputMemory();
        long limitBytes = memory.getLimitBytes();
        memory.forceReserve(limitBytes);
        List<Batch> batches = createBatches(30_000, 300, 1_000_000);
        PartialFile file = writeFile(batches.stream());
        memory.release(limitBytes);

        assertThat(listRowGroups(file)).isEmpty();
        assertRowsInOrder(file, batches);
    }

    private static void assertRowsInOrder(PartialFile file, List<Batch> batches) {
        List<List<Object>> actual = readRows(file);
        List<List<Object>> expected = toRows(batches);
        assertThat(actual.size()).isEqualTo(expected.size());
        for (int row = 0; row < expected.size(); row++) {
            assertThat(actual.get(row)).as("row %s", row).isEqualTo(expected.get(row));
        }
    }

    private PartialFile writeFile(Stream<Batch> batches) {
        try (PartialWriter writer = new PartialWriter(scope, TYPES)) {
            batches.forEach(batch -> writer.write(0, batch));
            return scopes.getFile(
                    JOB.getId(), writer.seal(Partial.newBuilder(), 1 << 20).getName());
        }
    }

    private static ByteString readBytes(PartialFile file) {
        return ByteString.copyFrom(ImmutableList.copyOf(file.readPartition(0)));
    }

    private static List<StoredRowGroup> listRowGroups(PartialFile file) {
        byte[] bytes = readBytes(file).toByteArray();
        RowGroupList.Builder list = RowGroupList.newBuilder();
        for (FrameIndex.ListLocation location : file.indexFrames().getRowGroupListsList()) {
            try {
                list.mergeFrom(bytes, (int) location.getOffset(), location.getByteCount());
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
        return ImmutableList.sortedCopyOf(
                Comparator.comparingLong(StoredRowGroup::getFirstRow), list.getRowGroupsList());
    }

    private static List<List<Object>> readRows(PartialFile file) {
        ResultFrameReader reader = new ResultFrameReader();
        InputStream input = readBytes(file).newInput();
        return toRows(Batches.readAll(() -> reader.readFrame(input)));
    }

    private static List<List<Object>> toRows(List<Batch> batches) {
        return batches.stream()
                .flatMap(batch -> IntStream.range(0, batch.rowCount())
                        .mapToObj(row -> batch.columns().stream()
                                .map(column -> getValue(column, row))
                                .toList()))
                .toList();
    }

    private static Object getValue(ColumnVector column, int row) {
        return column instanceof BytesColumn(int[] codes, BytesDictionary dictionary)
                        && codes[row] != BytesColumn.NULL_CODE
                ? HexFormat.of()
                        .formatHex(
                                dictionary.data(),
                                dictionary.offsets()[codes[row]],
                                dictionary.offsets()[codes[row] + 1])
                : column.getObject(row);
    }

    private static List<Batch> createBatches(int totalRowCount, int maximumRowCount, int distinctCount) {
        Random random = new Random(maximumRowCount);
        List<Batch> batches = new ArrayList<>();
        for (int remainingCount = totalRowCount;
                remainingCount > 0;
                remainingCount -= batches.getLast().rowCount()) {
            int rowCount = Math.min(remainingCount, 1 + random.nextInt(maximumRowCount));
            batches.add(new Batch(
                    rowCount,
                    TYPES.stream()
                            .map(type -> createVector(type, rowCount, distinctCount, random))
                            .toList()));
        }
        return batches;
    }

    private static ColumnVector createVector(DataType type, int rowCount, int distinctCount, Random random) {
        if (type.isArray()) {
            ColumnVector elements = createVector(type.getElementType(), rowCount, distinctCount, random);
            ArrayEncoder arrays = new ArrayEncoder(type);
            for (int row = 0; row < rowCount; row++) {
                arrays.appendElements(elements, row, Math.min(rowCount, row + random.nextInt(4)));
                arrays.finishArray();
            }
            return arrays.getVector();
        }
        ColumnBuilder builder = ColumnBuilder.create(type);
        for (int row = 0; row < rowCount; row++) {
            long bits = new SplittableRandom(random.nextInt(distinctCount)).nextLong();
            builder.appendObject(
                    random.nextInt(10) == 0
                            ? null
                            : switch (type) {
                                case BOOLEAN -> bits < 0;
                                case SMALLINT -> (int) (short) bits;
                                case INTEGER -> (int) bits;
                                case REAL -> bits % 7 == 0 ? -0.0f : Math.scalb((float) bits, (int) (bits % 200));
                                case DOUBLE ->
                                    bits % 7 == 0
                                            ? Double.NEGATIVE_INFINITY
                                            : Math.scalb((double) bits, (int) (bits % 1200));
                                case DECIMAL -> BigInteger.valueOf(bits).shiftLeft(40);
                                case VARCHAR -> Long.toHexString(bits).repeat((int) (bits & 3));
                                case BINARY -> Longs.toByteArray(bits);
                                default -> bits;
                            });
        }
        return builder.getVector();
    }
}
