package org.skyshard.storage.merge;

import org.jspecify.annotations.Nullable;
import org.skyshard.common.DataType;
import org.skyshard.common.vector.ColumnBuilder;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.common.vector.Vectors;

/** Interleaves vectors of one type, in arrays that the next call reuses. For one thread. */
final class VectorMerger {
    private final ColumnBuilder builder;
    private @Nullable ColumnVector gathered;

    VectorMerger(DataType type) {
        builder = ColumnBuilder.create(type);
    }

    /** {@code sources} has one vector for each range of the plan. */
    ColumnVector mergeVectors(MergePlan plan, ColumnVector[] sources) {
        if (sources.length == 1) {
            return sources[0];
        }
        builder.clear();
        builder.reserve(plan.rowCount + MergePlan.SPARE_ROW_COUNT);
        if (plan.hasLongRuns()) {
            plan.copyRuns(sources, builder);
            return builder.getVector();
        }
        for (int index = 0; index < sources.length; index++) {
            builder.appendRange(sources[index], 0, plan.ranges.get(index).getRowCount());
        }
        gathered = Vectors.gather(
                builder.getVector(), plan.getSourceIndexes(), 0, plan.rowCount + MergePlan.SPARE_ROW_COUNT, gathered);
        return gathered;
    }
}
