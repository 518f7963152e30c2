package org.skyshard.executor.expression.graph;

import org.jspecify.annotations.Nullable;
import org.skyshard.common.SkyshardException;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.executor.kernel.Kernel;
import org.skyshard.executor.kernel.Operation;
import org.skyshard.executor.operator.Selection;

/**
 * Applies a kernel, either to whole vectors or to a compact copy of the required rows. On whole vectors the kernel also
 * sees rows that nobody requested; if it fails there, the compact copy decides whether the failure is real.
 */
public class KernelNode extends Node {
    /** After a failure on whole vectors, this many computations use the compact copy. */
    private static final int COMPACT_ONLY_COUNT = 64;

    public final Operation operation;
    private final double kernelDenseFraction;
    private @Nullable VectorAssembler assembler;
    private int compactOnlyCount;
    private Kernel kernel;

    public KernelNode(ExpressionGraph graph, Object signature, Operation operation, Node[] arguments) {
        super(graph, signature, operation.type(), arguments, operation.nanosPerRow(), operation.canFail());
        this.operation = operation;
        kernelDenseFraction = getDenseFraction(operation.nanosPerRow(), arguments.length);
        kernel = operation.kernel();
    }

    /** The new kernel computes the same values from other nodes. */
    public final void replaceKernel(Kernel newKernel, Node[] newInputs) {
        kernel = newKernel;
        inputs = newInputs;
    }

    @Override
    public ColumnVector compute(Selection rows, @Nullable ColumnVector previous) {
        ColumnVector[] values = new ColumnVector[inputs.length];
        boolean argumentsComplete = true;
        for (int index = 0; index < inputs.length; index++) {
            values[index] = inputs[index].evaluate(rows);
            argumentsComplete &= inputs[index].isComplete();
        }
        int rowCount = graph.getRowCount();
        if (rows.getCount() == rowCount) {
            return kernel.apply(values, rowCount, buffer);
        }
        if (compactOnlyCount > 0) {
            compactOnlyCount--;
        } else if (rows.getCount() >= kernelDenseFraction * rowCount) {
            try {
                ColumnVector result = kernel.apply(values, rowCount, buffer);
                if (argumentsComplete) {
                    markComplete();
                }
                return result;
            } catch (SkyshardException _) {
                compactOnlyCount = COMPACT_ONLY_COUNT;
                return computeCompact(values, rows, null, previous == null);
            }
        }
        return computeCompact(values, rows, previous, previous == null);
    }

    private ColumnVector computeCompact(
            ColumnVector[] values, Selection rows, @Nullable ColumnVector previous, boolean isFirst) {
        int rowCount = graph.getRowCount();
        Selection missing = previous == null
                ? rows
                : graph.scratchRows.setDifference(rows, getDefinedRows().getBitmap(), rowCount);
        int count = missing.getCount();
        for (int index = 0; index < inputs.length; index++) {
            if (!(inputs[index] instanceof ConstantNode)) {
                values[index] = graph.getScratchBuffer(index + 1).gatherRows(values[index], missing.getRows(), count);
            }
        }
        ColumnVector compact = kernel.apply(values, count, graph.getScratchBuffer(0));
        if (assembler == null) {
            assembler = new VectorAssembler(type, buffer, 1);
        }
        assembler.begin(rowCount, isFirst);
        if (previous != null) {
            assembler.copyRows(previous, getDefinedRows());
        }
        assembler.scatterRows(compact, missing);
        return assembler.finish();
    }
}
