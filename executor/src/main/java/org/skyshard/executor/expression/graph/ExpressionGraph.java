package org.skyshard.executor.expression.graph;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.DataType;
import org.skyshard.common.SkyshardException;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.common.vector.Vectors;
import org.skyshard.executor.kernel.BufferPool;
import org.skyshard.executor.kernel.DictionaryKernel;
import org.skyshard.executor.kernel.DistinctRowKernel;
import org.skyshard.executor.kernel.Operation;
import org.skyshard.executor.kernel.VectorBuffer;
import org.skyshard.executor.operator.RowBatch;
import org.skyshard.executor.operator.RowSelection;
import org.skyshard.executor.operator.Selection;

/**
 * The expressions over one stream of input batches, for one thread. Nodes are hash-consed: asking for a node that
 * exists returns it, so every query that uses it shares its result.
 */
public final class ExpressionGraph {

    public final BufferPool pool;

    /** Has the {@link Node#releaseIndex} of each node that may hold arrays, so that releasing loads no other node into the cache. */
    public final BitSet computedNodes = new BitSet();

    /** Whether a node that is defined only at some rows also releases its private arguments, which a later request computes again. */
    public boolean releasesPartialArguments;

    /** For one node's use between evaluating its arguments and returning. */
    final RowSelection scratchRows = new RowSelection();

    /** By the node that looks the rows up. */
    final Map<Node, RowTests> rowTests = new HashMap<>();

    final LongArrayResults longArrays = new LongArrayResults();

    private final List<DictionaryResults> dictionaryResults = new ArrayList<>();
    private final long maximumDictionaryBytes;
    private long dictionaryBytes;

    private final Map<NodeKey, Node> nodes = new HashMap<>();
    private final Map<Object, Object> sharedValues = new HashMap<>();
    private final List<VectorBuffer> scratchBuffers = new ArrayList<>();
    private @Nullable RowSelection viewRows;
    private @Nullable RowBatch input;
    private Selection availableRows = scratchRows;
    private int rowCount;
    private long batchNumber;

    private record NodeKey(Object signature, DataType type, List<Node> arguments) {}

    /** Creates a graph without {@link DictionaryResults}. */
    public ExpressionGraph(BufferPool pool) {
        this(pool, 0);
    }

    /** @param maximumDictionaryBytes bounds all {@link DictionaryResults}, which are retained until {@link #detachInput} */
    public ExpressionGraph(BufferPool pool, long maximumDictionaryBytes) {
        this.pool = pool;
        this.maximumDictionaryBytes = maximumDictionaryBytes;
    }

    /** Invalidates all results. The batch's selected rows are the available ones. */
    public void beginBatch(RowBatch batch) {
        input = batch;
        rowCount = batch.getRowCount();
        availableRows = batch.getSelection();
        batchNumber++;
        pool.resetTextBytes();
        sharedValues.clear();
    }

    /** Frees the results of a wide row. Call it after a batch. */
    public void discardLongArrays() {
        longArrays.finishBatch();
    }

    /** Drops the references to the last batch, and so to its chunk. */
    public void detachInput() {
        input = null;
        clearDictionaryResults();
        sharedValues.clear();
    }

    /** Returns every node's arrays to the pool, before the graph is discarded. */
    public void releaseVectors() {
        nodes.values().forEach(Node::release);
        releaseScratch();
    }

    /** Returns the selection and the scratch arrays to the pool, which invalidates the selections of the views. */
    public void releaseScratch() {
        for (int index = 0; index < scratchBuffers.size(); index++) {
            scratchBuffers.get(index).release();
        }
        if (viewRows != null) {
            pool.releaseSelection(viewRows);
            viewRows = null;
        }
    }

    /** Returns the selection of the view that is being consumed. */
    public RowSelection getViewRows() {
        if (viewRows == null) {
            viewRows = pool.acquireSelection();
        }
        return viewRows;
    }

    public Node getInputNode(int columnIndex, DataType type) {
        return intern(columnIndex, type, new Node[0], () -> new InputNode(this, columnIndex, type));
    }

    /** {@code value} has the class that {@link ColumnVector#getObject} returns for the type. */
    public Node getConstant(DataType type, @Nullable Object value) {
        return intern(Optional.ofNullable(value), type, new Node[0], () -> new ConstantNode(this, type, value));
    }

    /** Returns a node of the mapping's parent graph, which cannot fail, at this graph's rows. */
    public Node getParentNode(ParentMapping mapping, Node source) {
        return intern(mapping, source.type, new Node[] {source}, () -> new ParentNode(this, mapping, source));
    }

    /**
     * Returns the node that applies the operation, or its value if the arguments are constant and it does not fail.
     *
     * @param signature identifies the operation among those with the same arguments and result type
     */
    public Node applyOperation(Object signature, Operation operation, Node... arguments) {
        return intern(signature, operation.type(), arguments, () -> createKernelNode(signature, operation, arguments));
    }

    public Node intern(Object signature, DataType type, Node[] arguments, Supplier<Node> factory) {
        NodeKey key = new NodeKey(signature, type, Arrays.asList(arguments));
        Node node = nodes.get(key);
        if (node == null) {
            node = factory.get();
            nodes.put(key, node);
        }
        return node;
    }

    public RowBatch getInput() {
        return Objects.requireNonNull(input, "input");
    }

    public int getRowCount() {
        return rowCount;
    }

    public Selection getAvailableRows() {
        return availableRows;
    }

    boolean tryReserveDictionaryBytes(long byteCount) {
        if (dictionaryBytes + byteCount > maximumDictionaryBytes) {
            return false;
        }
        dictionaryBytes += byteCount;
        return true;
    }

    void clearDictionaryResults() {
        dictionaryResults.forEach(DictionaryResults::clearResults);
        dictionaryBytes = 0;
    }

    public long getBatchNumber() {
        return batchNumber;
    }

    VectorBuffer getScratchBuffer(int index) {
        while (scratchBuffers.size() <= index) {
            scratchBuffers.add(new VectorBuffer(pool));
        }
        return scratchBuffers.get(index);
    }

    public <T> T getShared(Object key, Class<T> type, Supplier<T> supplier) {
        Object value = sharedValues.get(key);
        if (value == null) {
            value = supplier.get();
            sharedValues.put(key, value);
        }
        return type.cast(value);
    }

    private Node createKernelNode(Object signature, Operation operation, Node[] arguments) {
        int[] variables = new int[arguments.length];
        int variableCount = 0;
        boolean appliesToEntries = !operation.canFail() && operation.nanosPerRow() > Operation.SCALAR_NANOS;
        for (int index = 0; index < arguments.length; index++) {
            if (!(arguments[index] instanceof ConstantNode)) {
                variables[variableCount++] = index;
                appliesToEntries &= arguments[index].type == DataType.VARCHAR;
            }
        }
        if (variableCount == 0) {
            return foldConstants(signature, operation, arguments);
        }
        boolean copiesValues =
                operation.type().isBytes() && Arrays.stream(arguments).anyMatch(argument -> argument.type.isBytes());
        Operation rowOperation = copiesValues ? DistinctRowKernel.wrap(operation) : operation;
        KernelNode node = new KernelNode(
                this,
                signature,
                appliesToEntries
                        ? DictionaryKernel.wrap(rowOperation, Arrays.copyOf(variables, variableCount))
                        : rowOperation,
                arguments);
        // A cheap test of looked-up values is faster than looking bits up by code, and other nodes may need those
        // values.
        boolean isCostly = node.ownNanosPerRow >= Operation.SCALAR_NANOS / 2
                || (node.type != DataType.BOOLEAN && node.nanosPerRow >= Operation.SCALAR_NANOS);
        if ((isCostly || node.type == DataType.BOOLEAN)
                && maximumDictionaryBytes > 0
                && node.findSoleInput() instanceof InputNode column) {
            if (isCostly) {
                column.keepCodes();
            }
            node.dictionaryResults = new DictionaryResults(node, isCostly);
            dictionaryResults.add(node.dictionaryResults);
        }
        return node;
    }

    private Node foldConstants(Object signature, Operation operation, Node[] arguments) {
        pool.resetTextBytes();
        ColumnVector[] values = new ColumnVector[arguments.length];
        Arrays.setAll(values, index -> ((ConstantNode) arguments[index]).getVector(1));
        try {
            return getConstant(
                    operation.type(),
                    Vectors.getValue(operation.kernel().apply(values, 1, getScratchBuffer(0)), operation.type(), 0));
        } catch (SkyshardException _) {
            return new KernelNode(this, signature, operation, arguments);
        }
    }
}
