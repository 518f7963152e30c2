package org.skyshard.storage.merge;

import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.DataType;
import org.skyshard.common.vector.Bitmaps;
import org.skyshard.common.vector.BooleanColumn;
import org.skyshard.common.vector.BytesColumn;
import org.skyshard.common.vector.ColumnBuilder;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.common.vector.DecimalColumn;
import org.skyshard.common.vector.DoubleColumn;
import org.skyshard.common.vector.FloatColumn;
import org.skyshard.common.vector.IntColumn;
import org.skyshard.common.vector.LongColumn;

/** Interleaves vectors of one type, in arrays that the next call reuses. For one thread. */
final class VectorMerger {
    /** Numbers are stored directly in its arrays. */
    private final ColumnBuilder builder;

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
        if (DepositKernels.VECTORIZED && sources.length <= DepositKernels.MAXIMUM_SOURCE_COUNT) {
            switch (builder.getVector()) {
                case FloatColumn target -> {
                    DepositKernels.depositValues(sources, plan.masks, target.values());
                    return target;
                }
                case DoubleColumn target -> {
                    DepositKernels.depositValues(sources, plan.masks, target.values());
                    return target;
                }
                case IntColumn target -> {
                    DepositKernels.depositValues(sources, plan.masks, target.values());
                    return new IntColumn(
                            target.values(), mergeNulls(plan, index -> ((IntColumn) sources[index]).nulls()));
                }
                case LongColumn target -> {
                    DepositKernels.depositValues(sources, plan.masks, target.values());
                    return new LongColumn(
                            target.values(), mergeNulls(plan, index -> ((LongColumn) sources[index]).nulls()));
                }
                case BooleanColumn _, DecimalColumn _, BytesColumn _ -> {}
            }
        }
        plan.copyRuns(sources, builder);
        return builder.getVector();
    }

    private static long @Nullable [] mergeNulls(MergePlan plan, IntFunction<long @Nullable []> getSourceNulls) {
        long[] nulls = null;
        for (int index = 0; index < plan.masks.length; index++) {
            long[] source = getSourceNulls.apply(index);
            if (source != null) {
                nulls = nulls == null ? new long[plan.masks[index].length] : nulls;
                Bitmaps.depositBits(source, plan.masks[index], plan.rowCount, nulls);
            }
        }
        return nulls;
    }
}
