package org.skyshard.executor.expression.graph;

import org.jspecify.annotations.Nullable;
import org.skyshard.common.DataType;
import org.skyshard.common.SkyshardException;
import org.skyshard.common.chunk.CodeMasks;
import org.skyshard.common.chunk.DictionaryCodes;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.executor.kernel.CodeMaskKernels;
import org.skyshard.executor.kernel.Kernel;
import org.skyshard.executor.kernel.LookupKernels;
import org.skyshard.executor.kernel.Operation;
import org.skyshard.executor.operator.Selection;
import org.skyshard.plan.Function;

/**
 * Applies a kernel, either to whole vectors or to a compact copy of the required rows. On whole vectors the kernel also
 * sees rows that nobody requested; if it fails there, the compact copy decides whether the failure is real.
 */
public class KernelNode extends Node {
    /** After a failure on whole vectors, this many computations use the compact copy. */
    private static final int COMPACT_ONLY_COUNT = 64;

    /** A larger tree is not evaluated for dictionary entries, where a repeated subexpression is computed repeatedly. */
    private static final int MAXIMUM_TREE_SIZE = 64;

    /** For a smaller fraction of the rows, computing a compact copy is faster than looking all rows up. */
    private static final double MINIMUM_LOOKUP_FRACTION = 0.1;

    public final Operation operation;
    public @Nullable DictionaryResults dictionaryResults;
    private final int treeSize;
    private final @Nullable Node soleInput;
    private final double kernelDenseFraction;
    private @Nullable VectorAssembler assembler;
    private int compactOnlyCount;
    private Kernel kernel;

    public KernelNode(ExpressionGraph graph, Object signature, Operation operation, Node[] arguments) {
        super(graph, signature, operation.type(), arguments, operation.nanosPerRow(), operation.canFail());
        this.operation = operation;
        kernelDenseFraction = getDenseFraction(operation.nanosPerRow(), arguments.length);
        kernel = operation.kernel();
        int size = 1;
        for (Node argument : arguments) {
            size += argument instanceof KernelNode node ? node.treeSize : 0;
        }
        treeSize = Math.min(size, MAXIMUM_TREE_SIZE);
        // A computed string counts toward its query's limit of text, so no unrequested one may be built.
        soleInput =
                treeSize == MAXIMUM_TREE_SIZE || canFail || (type == DataType.VARCHAR && signature instanceof Function)
                        ? null
                        : findCommonInput(arguments);
    }

    @Override
    public @Nullable Node findSoleInput() {
        return soleInput;
    }

    @Override
    public double estimateBatchNanosPerRow() {
        return isMaskedTest() ? Operation.SIMD_NANOS : nanosPerRow;
    }

    /** The entries are this node's {@link DictionaryResults}, so they may be NULL. */
    @Override
    public @Nullable DictionaryCodes requestCodes() {
        DictionaryCodes codes = dictionaryResults == null || soleInput == null ? null : soleInput.requestCodes();
        if (codes == null || dictionaryResults == null) {
            return null;
        }
        ColumnVector results = dictionaryResults.findResults(codes.entries(), codes.entryCount(), graph.getRowCount());
        return results == null ? null : new DictionaryCodes(codes.codes(), results, codes.entryCount());
    }

    /** The new kernel computes the same values from other nodes. */
    public final void replaceKernel(Kernel newKernel, Node[] newInputs) {
        kernel = newKernel;
        inputs = newInputs;
    }

    @Override
    public ColumnVector compute(Selection rows, @Nullable ColumnVector previous) {
        ColumnVector lookedUp = lookUpResults(rows);
        if (lookedUp != null) {
            markComplete();
            return lookedUp;
        }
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

    @Override
    void discardResult() {
        super.discardResult();
        assembler = null;
    }

    private boolean isMaskedTest() {
        return type == DataType.BOOLEAN
                && dictionaryResults != null
                && soleInput != null
                && soleInput.findCodeMasks() != null;
    }

    private static @Nullable Node findCommonInput(Node[] arguments) {
        Node common = null;
        for (Node argument : arguments) {
            if (!(argument instanceof ConstantNode)) {
                Node input = argument.findSoleInput();
                if (input == null || (common != null && common != input)) {
                    return null;
                }
                common = input;
            }
        }
        return common;
    }

    /** Returns the values at all rows, or null if there are no {@link DictionaryResults} for this batch. */
    private @Nullable ColumnVector lookUpResults(Selection rows) {
        if (dictionaryResults == null
                || soleInput == null
                || (rows.getCount() < MINIMUM_LOOKUP_FRACTION * graph.getRowCount() && !isMaskedTest())) {
            return null;
        }
        CodeMasks masks = soleInput.findCodeMasks();
        if (masks != null) {
            ColumnVector table = dictionaryResults.findResults(masks.entries(), masks.entryCount(), rows.getCount());
            if (table == null) {
                return null;
            }
            ColumnVector values = CodeMaskKernels.lookUpMasks(table, masks, graph.getRowCount(), buffer);
            if (values != null) {
                return values;
            }
        }
        DictionaryCodes codes = dictionaryResults.benefitsFromCodes ? soleInput.findCodes() : null;
        if (codes == null) {
            return null;
        }
        ColumnVector results = dictionaryResults.findResults(codes.entries(), codes.entryCount(), rows.getCount());
        return results == null ? null : LookupKernels.lookUpCodes(results, codes.codes(), graph.getRowCount(), buffer);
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
