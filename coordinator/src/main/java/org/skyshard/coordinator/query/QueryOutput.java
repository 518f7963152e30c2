package org.skyshard.coordinator.query;

import java.util.List;
import java.util.function.ToLongFunction;
import org.skyshard.common.schema.ColumnSchema;
import org.skyshard.exchange.partial.Partials;
import org.skyshard.exchange.protocol.Partial;

/** A query's result: the first {@code rowCount} rows of the partials. {@code overflow} tells whether MAXREC cut it. */
public record QueryOutput(List<ColumnSchema> columns, List<Partial> partials, long rowCount, boolean overflow) {
    public static QueryOutput create(PreparedQuery query, List<Partial> partials) {
        return create(
                query.columns(),
                partials,
                query.plan().hasResultLimit() ? query.plan().getResultLimit() : Long.MAX_VALUE,
                query.rowLimit().orElse(Long.MAX_VALUE));
    }

    /** Of a partial that the row limit cuts, counts the share of its decoded bytes that its remaining rows have. */
    public long estimateByteCount() {
        return sumByteCounts(Partials::getDecodedByteCount);
    }

    /** Returns the size of the strings and arrays if each row had its own, as in a downloaded file. */
    public long estimateExpandedByteCount() {
        return sumByteCounts(Partial::getExpandedByteCount);
    }

    private long sumByteCounts(ToLongFunction<Partial> partialBytes) {
        long byteCount = 0;
        long remainingCount = rowCount;
        for (Partial partial : partials) {
            byteCount += partial.getRowCount() <= remainingCount
                    ? partialBytes.applyAsLong(partial)
                    : Math.round((double) partialBytes.applyAsLong(partial)
                            * (double) remainingCount
                            / (double) partial.getRowCount());
            remainingCount -= partial.getRowCount();
        }
        return byteCount;
    }

    static QueryOutput create(List<ColumnSchema> columns, List<Partial> partials, long planLimit, long requestLimit) {
        long availableCount = Math.min(
                planLimit, partials.stream().mapToLong(Partial::getRowCount).sum());
        long rowCount = Math.min(availableCount, requestLimit);
        int partialCount = 0;
        for (long coveredCount = 0; coveredCount < rowCount; partialCount++) {
            coveredCount += partials.get(partialCount).getRowCount();
        }
        return new QueryOutput(columns, partials.subList(0, partialCount), rowCount, availableCount > rowCount);
    }
}
