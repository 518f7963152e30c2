package org.skyshard.executor.expression.graph;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.DataType;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.common.vector.IntColumn;
import org.skyshard.common.vector.Prefetch;
import org.skyshard.executor.kernel.Kernel;
import org.skyshard.executor.kernel.Operation;
import org.skyshard.executor.kernel.PredicateKernels;
import org.skyshard.executor.kernel.VectorBuffer;

/**
 * Tests whether a looked-up row of a replicated table is in a query's set of rows. The sets of up to 8 queries are
 * transposed into one byte for each row, so that one random access serves them all.
 */
public final class RowTests implements Kernel {
    /** The bytes of a larger table would miss the cache, where its bitmaps do not. */
    private static final int MAXIMUM_PACKED_WORD_COUNT = (1 << 19) / Long.SIZE;

    private static final long LOWEST_BIT_OF_EACH_BYTE = 0x0101010101010101L;
    private static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    private final List<long[]> rowSets = new ArrayList<>();
    private byte @Nullable [] packedSets;

    private RowTests() {}

    /**
     * Returns the condition that bit {@code row + 1} of {@code rowSet} is set.
     *
     * @param row an INTEGER from -1 that is never NULL; all its sets have the same length
     */
    public static Node createCondition(Node row, long[] rowSet) {
        ExpressionGraph graph = row.graph;
        if (row instanceof ConstantNode || rowSet.length > MAXIMUM_PACKED_WORD_COUNT) {
            return graph.applyOperation(rowSet, PredicateKernels.createBitLookup(rowSet), row);
        }
        RowTests tests = graph.rowTests.compute(
                row, (_, last) -> last == null || last.rowSets.size() == Byte.SIZE ? new RowTests() : last);
        int bit = 1 << tests.rowSets.size();
        tests.rowSets.add(rowSet);
        tests.packedSets = null;
        graph.clearDictionaryResults();
        Node bits =
                graph.applyOperation(tests, new Operation(tests, DataType.INTEGER, Operation.SCALAR_NANOS / 2), row);
        return graph.applyOperation(rowSet, PredicateKernels.createIntegerRange(bit, bit, bit), bits);
    }

    @Override
    public ColumnVector apply(ColumnVector[] arguments, int rowCount, VectorBuffer output) {
        if (packedSets == null) {
            packedSets = transposeSets();
        }
        byte[] table = packedSets;
        Prefetch.loadArray(table, rowCount);
        int[] rows = ((IntColumn) arguments[0]).values();
        int[] results = output.getInts(rowCount);
        for (int index = 0; index < rowCount; index++) {
            results[index] = table[rows[index] + 1];
        }
        return new IntColumn(results, null);
    }

    private byte[] transposeSets() {
        byte[] table = new byte[rowSets.getFirst().length * Long.SIZE];
        for (int set = 0; set < rowSets.size(); set++) {
            long[] words = rowSets.get(set);
            for (int row = 0; row < table.length; row += Long.BYTES) {
                long bits = Long.expand(words[row >>> 6] >>> row, LOWEST_BIT_OF_EACH_BYTE) << set;
                LONGS.set(table, row, (long) LONGS.get(table, row) | bits);
            }
        }
        return table;
    }
}
