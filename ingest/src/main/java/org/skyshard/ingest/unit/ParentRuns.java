package org.skyshard.ingest.unit;

import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.schema.TableSchema;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.common.vector.LongColumn;

/** Finds runs of consecutive child rows with one parent ID, whatever the batch boundaries are. For one thread. */
final class ParentRuns {
    interface RunVisitor {
        /** The rows are {@code [start, end)} of the batch. {@code isContinued} if the run began in an earlier batch. */
        void visitRun(int start, int end, boolean isContinued);
    }

    private final IdTable sentinelIds;
    private @Nullable Object lastId;

    ParentRuns(TableSchema table) {
        sentinelIds = IdTable.collectSentinelIds(table);
    }

    /** Returns true if the row's parent ID is NULL or a sentinel, so that its own position determines its chunk. */
    boolean isUnattached(ColumnVector ids, int row) {
        return ids.isNull(row) || sentinelIds.containsId(ids, row);
    }

    /** Visits the runs of a batch of {@link InputReader}. No run continues into another chunk of the base, so runs do not depend on the units. */
    void visitRuns(long firstSource, ColumnVector ids, int rowCount, RunVisitor visitor) {
        if (InputSplits.getSourceRow(firstSource) == 0) {
            lastId = null;
        }
        visitRuns(ids, rowCount, visitor);
    }

    /** Visits the runs of the next batch. An unattached row is a run by itself. */
    void visitRuns(ColumnVector ids, int rowCount, RunVisitor visitor) {
        for (int start = 0, end; start < rowCount; start = end) {
            end = start + 1;
            boolean isAttached = !isUnattached(ids, start);
            while (isAttached && end < rowCount && hasEqualValues(ids, start, end) && !ids.isNull(end)) {
                end++;
            }
            visitor.visitRun(start, end, start == 0 && lastId != null && lastId.equals(ids.getObject(0)));
        }
        lastId = rowCount == 0 ? lastId : ids.getObject(rowCount - 1);
    }

    private static boolean hasEqualValues(ColumnVector ids, int left, int right) {
        return ids instanceof LongColumn longs
                ? longs.values()[left] == longs.values()[right]
                : Objects.equals(ids.getObject(left), ids.getObject(right));
    }
}
