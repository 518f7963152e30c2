package org.skyshard.executor.expression.graph;

import java.util.Arrays;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.DataType;
import org.skyshard.common.chunk.CodeMasks;
import org.skyshard.common.chunk.DictionaryCodes;
import org.skyshard.common.vector.BooleanColumn;
import org.skyshard.common.vector.BytesColumn;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.executor.kernel.BufferPool;
import org.skyshard.executor.kernel.VectorBuffer;
import org.skyshard.executor.operator.RowSelection;
import org.skyshard.executor.operator.Selection;

/**
 * One expression of a graph, with its result for the graph's current batch.
 *
 * <p>Each request names the rows it needs, and the result is defined at the union of the requests. A node that cannot
 * fail computes all rows at once when the requests in this batch or the previous one make that cheaper. A node that
 * can fail never requests more rows of its arguments than were requested of it, so errors arise only at rows that
 * reach it. An error leaves the node without a result, and so affects no other query.
 */
public abstract class Node {
    /** The time to move one row of one vector into or out of a compact copy. */
    private static final double MOVE_NANOS = 0.5;

    public final ExpressionGraph graph;
    /** What the node computes from its arguments. Equal signatures with the same arguments give equal values. */
    public final Object signature;

    public final DataType type;
    public final Node[] arguments;
    public final VectorBuffer buffer;
    public final boolean canFail;
    public final boolean computesArrays;
    /** An estimate for this node without its arguments. */
    public final double ownNanosPerRow;

    /** An estimate for the whole expression. */
    public final double nanosPerRow;
    /** The total length of the string literals that a VARCHAR expression may contain in each row. */
    public final int literalLength;

    /** The fraction of rows from which computing all rows of the whole expression is cheaper than compacting. */
    private final double denseFraction;
    /** The nodes that {@link #compute} evaluates: the arguments, unless {@code ArithmeticFusion} has absorbed some. */
    public Node[] inputs;

    /** The number of references from live nodes and views; see {@code ReleaseSchedule}. */
    public int referenceCount;

    /** This node's bit in {@link ExpressionGraph#computedNodes}, or -1 if no schedule releases it. */
    public int releaseIndex = -1;

    public @Nullable SiblingTests siblingTests;

    private long batchNumber = -1;
    private @Nullable ColumnVector result;
    private boolean complete;
    private @Nullable RowSelection definedRows;

    private long requestedRowCount;
    private int availableRowCount;
    private boolean expectsDenseRequests;
    private long compactRowCount;
    private boolean expectsManyCompactRows;

    Node(ExpressionGraph graph, Object signature, DataType type, Node[] arguments, double nanos, boolean canFail) {
        this.graph = graph;
        this.signature = signature;
        this.type = type;
        this.arguments = arguments;
        inputs = arguments;
        computesArrays = type.isArray() && arguments.length > 0;
        buffer = new VectorBuffer(graph.pool);
        boolean anyCanFail = canFail;
        double totalNanos = nanos;
        double fraction = getDenseFraction(nanos, arguments.length);
        long length = 0;
        for (Node argument : arguments) {
            length += argument instanceof ConstantNode constant && constant.value instanceof String text
                    ? text.length()
                    : argument.literalLength;
            if (argument.graph == graph) {
                anyCanFail |= argument.canFail;
                totalNanos += argument.nanosPerRow;
                fraction = Math.max(fraction, argument.denseFraction);
            }
        }
        this.canFail = anyCanFail;
        literalLength = type == DataType.VARCHAR ? Math.clamp(length, 0, Integer.MAX_VALUE) : 0;
        ownNanosPerRow = nanos;
        nanosPerRow = totalNanos;
        denseFraction = fraction;
    }

    public final DataType getType() {
        return type;
    }

    /**
     * Computes the result at {@code rows}, which is not empty, and may call {@link #markComplete}.
     *
     * @param previous the result so far, defined at {@link #getDefinedRows}, which is a subset of {@code rows}
     */
    public abstract ColumnVector compute(Selection rows, @Nullable ColumnVector previous);

    /** Returns the values at {@code rows}, a non-empty subset of the rows of the graph's batch. */
    public final ColumnVector evaluate(Selection rows) {
        if (batchNumber != graph.getBatchNumber()) {
            beginBatch();
        }
        requestedRowCount += rows.getCount();
        ColumnVector previous = result;
        if (previous != null && complete) {
            return previous;
        }
        RowSelection unitedRows = null;
        Selection required = rows;
        if (!canFail && (expectsDenseRequests || requestedRowCount >= denseFraction * availableRowCount)) {
            required = graph.getAvailableRows();
        } else if (previous != null) {
            unitedRows = graph.pool.acquireSelection();
            required = unitedRows.setUnion(rows, getDefinedRows().getBitmap(), graph.getRowCount());
            if (required.getCount() == getDefinedRows().getCount()) {
                graph.pool.releaseSelection(unitedRows);
                return previous;
            }
        }
        if (previous instanceof BytesColumn) {
            // A caller may still hold the previous result, and the new codes may refer to another dictionary.
            buffer.detachInts();
        }
        if (releaseIndex >= 0) {
            graph.computedNodes.set(releaseIndex);
        }
        result = null;
        complete = required.getCount() == availableRowCount;
        if (computesArrays) {
            graph.longArrays.removeResult(this);
        }
        ColumnVector values = compute(required, previous);
        result = values;
        if (computesArrays) {
            graph.longArrays.addResult(this, values);
        }
        if (complete) {
            releasePrivateArguments();
            if (siblingTests != null) {
                siblingTests.evaluateTests(batchNumber);
            }
        } else {
            getDefinedRows().setBitmap(required.getBitmap(), graph.getRowCount());
            if (graph.releasesPartialArguments) {
                releasePrivateArguments();
            }
        }
        if (unitedRows != null) {
            graph.pool.releaseSelection(unitedRows);
        }
        return values;
    }

    /**
     * Returns the values at all available rows if they exist or other requests will need them, and otherwise null. A
     * {@code CompactGraph} calls it before computing {@code rowCount} rows by itself.
     */
    public final @Nullable ColumnVector evaluateIfShared(int rowCount) {
        if (batchNumber != graph.getBatchNumber()) {
            beginBatch();
        }
        compactRowCount += rowCount;
        if (!isComplete() && (canFail || !(expectsDenseRequests || expectsManyCompactRows))) {
            return null;
        }
        // Counting this as a request for all rows would make the expectation permanent.
        requestedRowCount -= availableRowCount;
        return evaluate(graph.getAvailableRows());
    }

    /** Returns the numeric input column if the node is one, or applies only kernels to that one and to constants. */
    public @Nullable Node findSoleInput() {
        return null;
    }

    /** Returns the codes of an input column in the current batch, if it has a dictionary that some expression uses. */
    public @Nullable DictionaryCodes findCodes() {
        return null;
    }

    /** As {@link #findCodes}, for an operator. The column keeps its dictionary from now on, also in the buffers of its rows. */
    public @Nullable DictionaryCodes requestCodes() {
        return null;
    }

    /** Returns the codes of an input column in the current batch, if they are stored as masks. */
    public @Nullable CodeMasks findCodeMasks() {
        return null;
    }

    /** As {@link #nanosPerRow}, for the encoding of the current batch. */
    public double estimateBatchNanosPerRow() {
        return nanosPerRow;
    }

    /**
     * Computes a tree of kernels and constants outside any batch, in new arrays.
     *
     * @param leafValues returns the {@code rowCount} values of a leaf, and null for any other node
     */
    public final ColumnVector computeFromLeaves(Function<Node, @Nullable ColumnVector> leafValues, int rowCount) {
        ColumnVector leaf = leafValues.apply(this);
        if (leaf != null) {
            return leaf;
        }
        if (this instanceof ConstantNode constant) {
            return new ConstantNode(graph, type, constant.value).getVector(rowCount);
        }
        ColumnVector[] values = new ColumnVector[arguments.length];
        Arrays.setAll(values, index -> arguments[index].computeFromLeaves(leafValues, rowCount));
        return ((KernelNode) this).operation.kernel().apply(values, rowCount, new VectorBuffer(new BufferPool()));
    }

    /** Returns the TRUE rows of a BOOLEAN node; bits outside {@code rows} are arbitrary. */
    public final long[] evaluateBitmap(Selection rows) {
        return ((BooleanColumn) evaluate(rows)).values();
    }

    /** Returns true if the result is defined at every available row of the current batch. */
    public final boolean isComplete() {
        return complete && result != null && batchNumber == graph.getBatchNumber();
    }

    public final void markComplete() {
        complete = true;
    }

    final RowSelection getDefinedRows() {
        if (definedRows == null) {
            definedRows = new RowSelection();
        }
        return definedRows;
    }

    /** Discards the result, and lets other nodes reuse its arrays. */
    public void release() {
        result = null;
        buffer.release();
    }

    /** Drops all references to a result of arrays. Unlike after {@link #release}, it stays valid for callers that hold it. */
    void discardResult() {
        result = null;
        buffer.detachInts();
    }

    /** Returns the fraction of rows from which a kernel is faster on all rows than on a compact copy. */
    static double getDenseFraction(double nanos, int argumentCount) {
        return nanos / (nanos + MOVE_NANOS * (argumentCount + 1));
    }

    private void beginBatch() {
        expectsDenseRequests = requestedRowCount > denseFraction * availableRowCount;
        expectsManyCompactRows = compactRowCount > availableRowCount;
        compactRowCount = 0;
        batchNumber = graph.getBatchNumber();
        availableRowCount = graph.getAvailableRows().getCount();
        requestedRowCount = 0;
        result = null;
    }

    private void releasePrivateArguments() {
        for (Node argument : inputs) {
            if (argument.referenceCount == 1) {
                argument.release();
            }
        }
    }
}
