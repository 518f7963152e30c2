package org.skyshard.planner.logical;

import org.skyshard.planner.scalar.Scalar;

/** Estimates the work on replicated tables, uploads and VALUES alone, which no pruning of chunks reduces. */
public final class UnpartitionedWork {
    /** The cost of sorting a row, relative to aggregating it. */
    private static final int SORT_WEIGHT = 5;

    private UnpartitionedWork() {}

    /** Returns the rows that are aggregated or sorted, and the pairs that joins examine. */
    public static double estimateRows(Relation relation, Estimator estimator) {
        double inputWork = relation.getInputs().stream()
                .mapToDouble(input -> estimateRows(input, estimator))
                .sum();
        return inputWork
                + switch (relation) {
                    case Relation.Join join when isUnpartitioned(join) -> estimatePairs(join, estimator);
                    case Relation.Aggregate aggregate
                    when isUnpartitioned(aggregate) -> estimator.estimateRows(aggregate.input());
                    case Relation.Sort _, Relation.Window _
                    when isUnpartitioned(relation) -> SORT_WEIGHT * estimator.estimateRows(relation);
                    default -> 0;
                };
    }

    private static boolean isUnpartitioned(Relation relation) {
        return !ChunkLocality.scansChunks(relation);
    }

    /** Only keys and distances keep a join from examining a pair. */
    private static double estimatePairs(Relation.Join join, Estimator estimator) {
        JoinCondition condition = JoinCondition.analyze(join);
        Scalar distance = condition.distanceConjunct();
        double selectivity = distance == null ? 1 : estimator.estimateSelectivity(join, distance);
        for (JoinCondition.Key key : condition.keys()) {
            selectivity *= estimator.estimateSelectivity(join, key.conjunct());
        }
        return estimator.estimateRows(join.left()) * estimator.estimateRows(join.right()) * selectivity;
    }
}
