package org.skyshard.planner.physical;

import java.util.List;
import org.skyshard.plan.Function;
import org.skyshard.plan.PlanNode;
import org.skyshard.plan.ValueType;
import org.skyshard.plan.Values;
import org.skyshard.planner.logical.Estimator;
import org.skyshard.planner.logical.Ordering;
import org.skyshard.planner.logical.Relation;
import org.skyshard.planner.logical.Relations;
import org.skyshard.planner.scalar.Column;
import org.skyshard.planner.scalar.Scalars;

/**
 * The input of a window, exchanged by ranges of its partition and order keys. Peers are in one range.
 *
 * @param keys the distinct partition keys
 * @param order the order of the ranges
 */
record WindowRanges(Fragment rows, List<Column> keys, List<Ordering> order) {
    /** Sizes ranges at about 100,000 rows, which are sorted within the cache and evaluated without a spill file. */
    private static final double BYTES_PER_ROW = 640;

    static WindowRanges exchangeRows(
            Relation.Window window,
            List<Fragment> branches,
            int maximumRangeCount,
            Estimator estimator,
            StageGraph stages) {
        List<Column> keys = window.partition().stream().distinct().toList();
        List<Ordering> order = Relations.concatenate(
                keys.stream().map(Ordering::createAscending).toList(), window.order());
        int rangeCount = Math.min(
                maximumRangeCount, stages.choosePartitionCount(BYTES_PER_ROW * estimator.estimateRows(window.input())));
        return new WindowRanges(
                new SortPlanner(estimator, stages).partitionByRange(window.input(), order, branches, rangeCount),
                keys,
                order);
    }

    /** Returns those rows of a gathered fragment whose {@code sourceIndex} compares so with the index of the current range. */
    Fragment selectFromOtherRanges(Fragment gathered, Column sourceIndex, Function comparison) {
        Column currentIndex = new Column(ValueType.BIGINT);
        return gathered.withDistribution(rows.distribution())
                .joinOnColumns(createIndex(currentIndex), List.of())
                .filter(Scalars.createPredicate(comparison, sourceIndex, currentIndex));
    }

    /** Returns one row for each range, with its index. */
    Fragment createIndex(Column index) {
        return Fragment.create(
                PlanNode.newBuilder()
                        .setValues(Values.newBuilder()
                                .addRows(Values.Row.getDefaultInstance())
                                .setUnitIndex(true)),
                List.of(index),
                rows.distribution());
    }
}
