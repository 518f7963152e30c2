package org.skyshard.common.vector;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.DataType;

/** Copies and conversions of batches. */
public final class Batches {
    private Batches() {}

    /** Returns a batch of Java rows, whose values {@link ColumnBuilder#appendObject} accepts. */
    public static Batch fromRows(List<DataType> types, List<? extends List<? extends @Nullable Object>> rows) {
        BatchBuilder builder = new BatchBuilder(types);
        for (List<? extends @Nullable Object> row : rows) {
            builder.appendObjects(row.toArray());
        }
        return builder.build();
    }

    /** Returns the rows as {@link ColumnVector#getObject} gives them. Not for inner loops. */
    public static List<List<@Nullable Object>> toRows(Batch batch) {
        List<List<@Nullable Object>> rows = new ArrayList<>(batch.rowCount());
        for (int row = 0; row < batch.rowCount(); row++) {
            List<@Nullable Object> values = new ArrayList<>(batch.columns().size());
            for (ColumnVector column : batch.columns()) {
                values.add(column.getObject(row));
            }
            rows.add(values);
        }
        return rows;
    }

    /** Returns a copy that shares nothing with the source. */
    public static Batch copy(Batch source) {
        return transform(source, source.rowCount(), column -> Vectors.copyRange(column, 0, source.rowCount()));
    }

    /** See {@link Vectors#slice}. */
    public static Batch slice(Batch source, int firstRow, int count) {
        return transform(source, count, column -> Vectors.slice(column, firstRow, count));
    }

    /** See {@link Vectors#gather}. */
    public static Batch gather(Batch source, int[] rows, int offset, int count) {
        return transform(source, count, column -> Vectors.gather(column, rows, offset, count, null));
    }

    public static Batch concatenate(List<DataType> types, List<Batch> batches) {
        BatchBuilder builder = new BatchBuilder(types);
        builder.reserve(
                Math.toIntExact(batches.stream().mapToLong(Batch::rowCount).sum()));
        batches.forEach(builder::append);
        return builder.build();
    }

    /** Reads the source to its end, without closing it. */
    public static List<Batch> readAll(BatchSource source) {
        List<Batch> batches = new ArrayList<>();
        for (Batch batch = source.readBatch(); batch != null; batch = source.readBatch()) {
            batches.add(batch);
        }
        return batches;
    }

    /** See {@link Vectors#getByteSize}. */
    public static long getByteSize(Batch batch) {
        long bytes = 0;
        for (ColumnVector column : batch.columns()) {
            bytes += Vectors.getByteSize(column, batch.rowCount());
        }
        return bytes;
    }

    /** Returns how many of the rows {@code [firstRow, firstRow + count)} it takes for their arrays to reach {@code byteLimit}, or {@code count}. */
    public static int limitRowCount(Batch batch, List<DataType> types, int firstRow, int count, long byteLimit) {
        return limitRowCount(batch, types, DataType::isArray, firstRow, count, byteLimit);
    }

    /** Counts the columns whose types pass {@code isCounted}, which accepts only texts or arrays. */
    public static int limitRowCount(
            Batch batch, List<DataType> types, Predicate<DataType> isCounted, int firstRow, int count, long byteLimit) {
        List<BytesColumn> arrays = new ArrayList<>();
        for (int column = 0; column < types.size(); column++) {
            if (isCounted.test(types.get(column))) {
                arrays.add((BytesColumn) batch.getColumn(column));
            }
        }
        long byteCount = 0;
        for (int index = 0; index < count && !arrays.isEmpty(); index++) {
            for (BytesColumn column : arrays) {
                int code = column.codes()[firstRow + index];
                byteCount +=
                        code == BytesColumn.NULL_CODE ? 0 : column.dictionary().getLength(code);
            }
            if (byteCount >= byteLimit) {
                return index + 1;
            }
        }
        return count;
    }

    private static Batch transform(Batch source, int rowCount, UnaryOperator<ColumnVector> function) {
        ColumnVector[] columns = new ColumnVector[source.columns().size()];
        Arrays.setAll(columns, index -> function.apply(source.getColumn(index)));
        return new Batch(rowCount, Arrays.asList(columns));
    }
}
