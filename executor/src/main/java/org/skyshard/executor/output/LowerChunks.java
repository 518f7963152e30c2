package org.skyshard.executor.output;

import com.google.common.primitives.Ints;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.function.IntPredicate;
import org.skyshard.common.DataType;
import org.skyshard.common.vector.BytesColumn;
import org.skyshard.common.vector.BytesDictionary;
import org.skyshard.common.vector.ColumnBuilder;
import org.skyshard.common.vector.ColumnVector;

/** For each copy of a routed row, the lower IDs among the row's other chunks: NULL, or a sequence of 32-bit integers. */
final class LowerChunks {
    private static final int NO_ROUTE = -1;

    private final LongArrayList routes;

    /** The routes of each row are a linked list of indexes into {@link #routes}, by ascending chunk. */
    private final int[] firstIndexes;

    private final int[] nextIndexes;

    /** {@code routes} are sorted, and encoded as in {@link RoutingOperator}. */
    LowerChunks(int rowCount, LongArrayList routes) {
        this.routes = routes;
        firstIndexes = new int[rowCount];
        nextIndexes = new int[routes.size()];
        Arrays.fill(firstIndexes, NO_ROUTE);
        for (int index = routes.size() - 1; index >= 0; index--) {
            int row = (int) routes.getLong(index);
            nextIndexes[index] = firstIndexes[row];
            firstIndexes[row] = index;
        }
    }

    ColumnVector createColumn(long[] selectedRoutes) {
        ColumnBuilder column = ColumnBuilder.create(DataType.BINARY);
        ByteArrayOutputStream chunks = new ByteArrayOutputStream();
        for (long route : selectedRoutes) {
            for (int index = firstIndexes[(int) route]; routes.getLong(index) != route; index = nextIndexes[index]) {
                chunks.writeBytes(Ints.toByteArray(RoutingOperator.getChunk(routes.getLong(index))));
            }
            if (chunks.size() == 0) {
                column.appendNull();
            } else {
                column.appendBytes(chunks.toByteArray(), 0, chunks.size());
                chunks.reset();
            }
        }
        return column.getVector();
    }

    static boolean containsAny(BytesColumn column, int row, IntPredicate chunks) {
        if (column.isNull(row)) {
            return false;
        }
        int code = column.codes()[row];
        BytesDictionary dictionary = column.dictionary();
        ByteBuffer lowerChunks =
                ByteBuffer.wrap(dictionary.data(), dictionary.offsets()[code], dictionary.getLength(code));
        while (lowerChunks.hasRemaining()) {
            if (chunks.test(lowerChunks.getInt())) {
                return true;
            }
        }
        return false;
    }
}
