package org.skyshard.executor.fused;

import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.skyshard.common.vector.Bitmaps;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.common.vector.DoubleColumn;
import org.skyshard.common.vector.FloatColumn;
import org.skyshard.common.vector.IntColumn;
import org.skyshard.executor.expression.graph.Node;
import org.skyshard.executor.expression.graph.ParentNode;
import org.skyshard.executor.loop.LoopCache;
import org.skyshard.executor.loop.VectorBlocks;
import org.skyshard.executor.operator.Selection;

/** A generated loop with one scan's parameters and the columns of the current batch. */
final class BoundLoop {
    final LoopCache.Entry entry;
    final double[] parameters;
    final int[] accumulatorIds;
    final int[] bufferIds;

    private final LoopBuilder.Input[] sources;
    private final Object[] inputs;
    private final ParentNode[] parentValues;
    private final int[] parentParameters;
    private final ColumnVector[] parentColumns;

    BoundLoop(LoopBuilder builder, LoopCache cache) {
        entry = cache.getEntry(builder.buildProgram());
        parameters = builder.parameters.toDoubleArray();
        accumulatorIds = builder.accumulatorIds.toIntArray();
        bufferIds = builder.bufferIds.toIntArray();
        sources = builder.inputs.toArray(LoopBuilder.Input[]::new);
        inputs = new Object[sources.length];
        parentValues = builder.parentValues.toArray(ParentNode[]::new);
        parentParameters = builder.parentParameters.toIntArray();
        parentColumns = new ColumnVector[parentValues.length];
    }

    static boolean areCompiled(List<BoundLoop> loops) {
        for (BoundLoop loop : loops) {
            if (loop.entry.findLoop() == null) {
                return false;
            }
        }
        return true;
    }

    /**
     * Evaluates the loops' inputs at {@code rows}. They are valid until another node is evaluated.
     *
     * @param unsupportedRows receives the rows, selected or not, at which an integer input is NULL
     */
    static void bindInputs(List<BoundLoop> loops, Selection rows, long[] unsupportedRows) {
        // A node would otherwise release an argument to which no other node refers, although a loop reads it.
        addReferences(loops, 2);
        try {
            for (BoundLoop loop : loops) {
                loop.evaluateInputs(rows);
            }
            // One input may have evaluated another at more rows, and so into other arrays.
            for (BoundLoop loop : loops) {
                loop.bindArrays(unsupportedRows);
            }
        } finally {
            addReferences(loops, -2);
        }
    }

    /** Sets the parameters that are values of a row of the parent's batch. */
    void bindParent(int parent) {
        for (int index = 0; index < parentColumns.length; index++) {
            parameters[parentParameters[index]] = Numbers.getValue(parentColumns[index], parent);
        }
    }

    /** Requires a compiled loop. */
    void executeBlocks(VectorBlocks blocks, double[] lanes, long[][] buffers, int position) {
        Objects.requireNonNull(entry.findLoop(), "loop")
                .executeBlocks(blocks.getBlocks(), blocks.getCount(), parameters, inputs, lanes, buffers, position);
    }

    private static void addReferences(List<BoundLoop> loops, int count) {
        for (BoundLoop loop : loops) {
            for (LoopBuilder.Input source : loop.sources) {
                source.node().referenceCount += count;
            }
        }
    }

    private void evaluateInputs(Selection rows) {
        for (LoopBuilder.Input source : sources) {
            if (!source.readsCodes()) {
                source.node().evaluate(rows);
            }
        }
        for (int index = 0; index < parentValues.length; index++) {
            parentColumns[index] = ChildBatches.evaluateParent(parentValues[index]);
        }
    }

    private void bindArrays(long[] unsupportedRows) {
        for (int index = 0; index < sources.length; index++) {
            Node node = sources[index].node();
            int rowCount = node.graph.getRowCount();
            int length = Long.SIZE * Bitmaps.getWordCount(rowCount);
            ColumnVector column = sources[index].readsCodes()
                    ? new IntColumn(
                            Objects.requireNonNull(ChildBatches.findCodes(node), "codes")
                                    .codes(),
                            null)
                    : node.getResult();
            inputs[index] = switch (column) {
                case FloatColumn(float[] values) -> values.length < length ? Arrays.copyOf(values, length) : values;
                case DoubleColumn(double[] values) -> values.length < length ? Arrays.copyOf(values, length) : values;
                case IntColumn(int[] values, long[] nulls) -> {
                    if (nulls != null) {
                        Bitmaps.orRange(nulls, 0, unsupportedRows, 0, rowCount);
                    }
                    yield values.length < length ? Arrays.copyOf(values, length) : values;
                }
                default -> throw new IllegalStateException("a loop cannot read a column of type " + node.type);
            };
        }
    }
}
