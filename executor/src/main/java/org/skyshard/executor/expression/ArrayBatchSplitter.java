package org.skyshard.executor.expression;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.DataType;
import org.skyshard.common.vector.BytesColumn;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.executor.kernel.DistinctRowKernel;
import org.skyshard.executor.operator.RowBatch;
import org.skyshard.executor.operator.RowSelection;
import org.skyshard.executor.operator.SubsetRowBatch;
import org.skyshard.plan.Expression;
import org.skyshard.plan.Function;
import org.skyshard.plan.PlanTypes;

/**
 * Bounds the memory of the functions that copy arrays. A batch refers to a repeated array by its code, so its size does not limit
 * their results. Immutable once created.
 */
public final class ArrayBatchSplitter {
    /** The bytes that the calls may copy for one part. A cast multiplies them by at most eight. */
    private static final int MAXIMUM_PART_BYTES = 1 << 20;

    /** An output row is copied about this many times on its way, and an intermediate array is not. */
    private static final int OUTPUT_COPY_COUNT = 4;

    /** The input columns in the calls' arguments. */
    private final BitSet columnIndexes = new BitSet();

    private final List<ColumnReference> references = new ArrayList<>();
    private long literalBytes;
    private boolean copiesArrays;

    /** An occurrence of a text or array column in the arguments of nested {@code calls}, the innermost first. */
    private record ColumnReference(int columnIndex, List<CopyingCall> calls) {}

    /** Its result has at most {@code maximumBytes}, and counts as an output row of a {@code divisor}-th of its size. */
    private record CopyingCall(long maximumBytes, int divisor) {}

    @FunctionalInterface
    public interface PartVisitor {
        /**
         * Returns false to skip the remaining parts.
         *
         * @param rowBytes the size of the largest output row that needs as much memory as the calls for a row of the batch
         */
        boolean visitPart(RowBatch part, long rowBytes);
    }

    private ArrayBatchSplitter() {}

    /** Returns null if no expression copies an array. */
    public static @Nullable ArrayBatchSplitter createSplitter(List<Expression> expressions) {
        ArrayBatchSplitter splitter = new ArrayBatchSplitter();
        expressions.forEach(expression -> splitter.addExpression(expression, List.of(), true));
        return splitter.copiesArrays ? splitter : null;
    }

    /** Passes the selected rows to {@code visitor} in order. */
    public void visitParts(RowBatch batch, PartVisitor visitor) {
        int count = batch.getSelection().getCount();
        int[] rows = Arrays.copyOf(batch.getSelection().getRows(), count);
        long[] rowBytes = count == 0 ? new long[0] : computeRowBytes(batch, rows);
        long maximumRowBytes = Arrays.stream(rows)
                .mapToLong(row -> estimateResultBytes(batch, row))
                .max()
                .orElse(0);
        List<Integer> ends = count <= 1 ? List.of(count) : findPartEnds(batch, rows, rowBytes);
        if (ends.size() == 1) {
            var _ = visitor.visitPart(batch, maximumRowBytes);
            return;
        }
        RowSelection selection = new RowSelection();
        int start = 0;
        for (int end : ends) {
            selection.setRows(Arrays.copyOfRange(rows, start, end), end - start, batch.getRowCount());
            if (!visitor.visitPart(new SubsetRowBatch(batch, selection, false), maximumRowBytes)) {
                return;
            }
            start = end;
        }
    }

    private long[] computeRowBytes(RowBatch batch, int[] rows) {
        long[] rowBytes = new long[rows.length];
        Arrays.fill(rowBytes, literalBytes);
        for (ColumnReference reference : references) {
            BytesColumn column = (BytesColumn) batch.getColumn(reference.columnIndex());
            for (int index = 0; index < rows.length; index++) {
                rowBytes[index] += (long) reference.calls().size() * column.getLength(rows[index]);
            }
        }
        return rowBytes;
    }

    private long estimateResultBytes(RowBatch batch, int row) {
        long totalBytes = literalBytes;
        for (ColumnReference reference : references) {
            long bytes = ((BytesColumn) batch.getColumn(reference.columnIndex())).getLength(row);
            for (CopyingCall call : reference.calls()) {
                bytes = Math.min(bytes, call.maximumBytes());
                totalBytes += bytes / call.divisor();
            }
        }
        return totalBytes;
    }

    /** Returns indexes into {@code rows}. Rows with equal arguments count once, as {@link DistinctRowKernel} shares their result. */
    private List<Integer> findPartEnds(RowBatch batch, int[] rows, long[] rowBytes) {
        if (Arrays.stream(rowBytes).sum() <= MAXIMUM_PART_BYTES) {
            return List.of(rows.length);
        }
        ColumnVector[] columns =
                columnIndexes.stream().mapToObj(batch::getColumn).toArray(ColumnVector[]::new);
        List<Integer> ends = new ArrayList<>();
        Set<List<@Nullable Object>> keys = new HashSet<>();
        long partBytes = 0;
        for (int index = 0; index < rows.length; index++) {
            List<@Nullable Object> key = DistinctRowKernel.createKey(columns, rows[index]);
            if (rowBytes[index] > DistinctRowKernel.MINIMUM_MEAN_VALUE_BYTES && keys.contains(key)) {
                continue;
            }
            if (partBytes > 0 && partBytes + rowBytes[index] > MAXIMUM_PART_BYTES) {
                ends.add(index);
                keys.clear();
                partBytes = 0;
            }
            keys.add(key);
            partBytes += rowBytes[index];
        }
        ends.add(rows.length);
        return ends;
    }

    /** {@code calls} enclose the expression. {@code isOutput} is false below a call that returns no text or array. */
    private void addExpression(Expression expression, List<CopyingCall> calls, boolean isOutput) {
        int callCount = calls.size();
        if (expression.hasCall()) {
            List<CopyingCall> argumentCalls = calls;
            if (copiesArray(expression)) {
                copiesArrays = true;
                // The result of a cast can be several times the size of its argument.
                boolean isCast = expression.getCall().getFunction() == Function.CAST;
                CopyingCall call = new CopyingCall(
                        SliceBounds.computeMaximumBytes(expression), isOutput || isCast ? 1 : OUTPUT_COPY_COUNT);
                argumentCalls = Stream.concat(Stream.of(call), calls.stream()).toList();
            }
            for (Expression argument : expression.getCall().getArgumentsList()) {
                addExpression(
                        argument, argumentCalls, isOutput && getType(expression).isBytes());
            }
        } else if (!expression.hasColumn()) {
            literalBytes += callCount == 0 ? 0 : (long) callCount * expression.getSerializedSize();
        } else if (callCount > 0) {
            columnIndexes.set(expression.getColumn());
            if (getType(expression).isBytes()) {
                references.add(new ColumnReference(expression.getColumn(), calls));
            }
        }
    }

    private static boolean copiesArray(Expression call) {
        DataType type = getType(call);
        return type.isBytes()
                && call.getCall().getArgumentsList().stream()
                        .map(ArrayBatchSplitter::getType)
                        .anyMatch(argument -> argument.isArray() || (type.isArray() && argument.isBytes()));
    }

    private static DataType getType(Expression expression) {
        return PlanTypes.toDataType(expression.getType());
    }
}
