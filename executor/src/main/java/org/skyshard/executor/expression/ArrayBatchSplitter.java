package org.skyshard.executor.expression;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.DataType;
import org.skyshard.common.vector.BytesColumn;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.executor.kernel.DistinctRowKernel;
import org.skyshard.executor.operator.RowBatch;
import org.skyshard.executor.operator.RowSelection;
import org.skyshard.executor.operator.SubsetRowBatch;
import org.skyshard.plan.Expression;
import org.skyshard.plan.PlanTypes;

/**
 * Bounds the memory of the functions that copy arrays. A batch refers to a repeated array by its code, so its size does not limit
 * their results. Immutable once created.
 */
public final class ArrayBatchSplitter {
    /** The bytes that the calls may copy for one part. A cast multiplies them by at most eight. */
    private static final int MAXIMUM_PART_BYTES = 1 << 20;

    /** The input columns in the calls' arguments. */
    private final BitSet columnIndexes = new BitSet();

    private final List<ColumnReference> references = new ArrayList<>();
    private long literalBytes;
    private boolean copiesArrays;

    /** An occurrence of a text or array column in the arguments of {@code callCount} nested calls. */
    private record ColumnReference(int columnIndex, int callCount) {}

    @FunctionalInterface
    public interface PartVisitor {
        /**
         * Returns false to skip the remaining parts.
         *
         * @param rowBytes the most bytes that the calls may copy for one row of the batch
         */
        boolean visitPart(RowBatch part, long rowBytes);
    }

    private ArrayBatchSplitter() {}

    /** Returns null if no expression copies an array. */
    public static @Nullable ArrayBatchSplitter createSplitter(List<Expression> expressions) {
        ArrayBatchSplitter splitter = new ArrayBatchSplitter();
        expressions.forEach(expression -> splitter.addExpression(expression, 0));
        return splitter.copiesArrays ? splitter : null;
    }

    /** Passes the selected rows to {@code visitor} in order. */
    public void visitParts(RowBatch batch, PartVisitor visitor) {
        int count = batch.getSelection().getCount();
        int[] rows = Arrays.copyOf(batch.getSelection().getRows(), count);
        long[] rowBytes = count == 0 ? new long[0] : computeRowBytes(batch, rows);
        long maximumRowBytes = Arrays.stream(rowBytes).max().orElse(0);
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
                rowBytes[index] += (long) reference.callCount() * column.getLength(rows[index]);
            }
        }
        return rowBytes;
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

    /** {@code callCount} copying calls enclose the expression. */
    private void addExpression(Expression expression, int callCount) {
        if (expression.hasCall()) {
            boolean copiesArray = copiesArray(expression);
            copiesArrays |= copiesArray;
            for (Expression argument : expression.getCall().getArgumentsList()) {
                addExpression(argument, callCount + (copiesArray ? 1 : 0));
            }
        } else if (!expression.hasColumn()) {
            literalBytes += callCount == 0 ? 0 : (long) callCount * expression.getSerializedSize();
        } else if (callCount > 0) {
            columnIndexes.set(expression.getColumn());
            if (getType(expression).isBytes()) {
                references.add(new ColumnReference(expression.getColumn(), callCount));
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
