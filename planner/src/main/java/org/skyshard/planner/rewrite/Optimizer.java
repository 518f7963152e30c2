package org.skyshard.planner.rewrite;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.skyshard.planner.api.PlannerOptions;
import org.skyshard.planner.api.PlanningContext;
import org.skyshard.planner.logical.ChunkMaps;
import org.skyshard.planner.logical.Determinism;
import org.skyshard.planner.logical.Estimator;
import org.skyshard.planner.logical.Relation;
import org.skyshard.planner.logical.Relations;
import org.skyshard.planner.scalar.Column;

/** Applies the rewrites in a fixed order. */
public final class Optimizer {
    private final Estimator estimator;
    private final PlannerOptions options;
    private final ChunkMaps chunkMaps;
    private final PlanningContext context;
    private boolean addedOperators;

    public Optimizer(Estimator estimator, PlannerOptions options, ChunkMaps chunkMaps, PlanningContext context) {
        this.context = context;
        this.estimator = estimator;
        this.options = options;
        this.chunkMaps = chunkMaps;
    }

    /** Applies the rewrites that depend on no size. */
    public static Relation pushPredicates(Relation root) {
        return PredicatePushdown.rewrite(ProjectionPullUp.rewrite(Determinism.inlineUnshared(root)));
    }

    /** Continues from {@link #pushPredicates}, and returns an equivalent relation with exactly these columns, in order. */
    public Relation optimize(Relation root, List<Column> columns) {
        Set<Column> required = new HashSet<>(columns);
        Relation relation = new JoinOrdering(estimator, options, chunkMaps).rewrite(SemiJoinPushdown.rewrite(root));
        relation = new DisjunctiveJoins(estimator, options).rewrite(relation);
        relation = ColumnPruning.prune(NullKeySplitting.rewrite(LimitPushdown.rewrite(relation)), required);
        Relation reduced = reduceExchanges(relation);
        relation = addedOperators ? ColumnPruning.prune(reduced, required) : relation;
        Relation numbered = JoinKeyProjection.rewrite(JoinKeyGuards.rewrite(
                new DimensionGrouping(estimator, options, context.getWorkerCount()).rewrite(relation)));
        return Relations.select(numbered == relation ? relation : ColumnPruning.prune(numbered, required), columns);
    }

    /** Applies the rewrites that depend on the sizes after column pruning, bottom-up. */
    private Relation reduceExchanges(Relation original) {
        Relation relation = Relations.mapInputs(original, this::reduceExchanges);
        Relation rewritten = switch (relation) {
            case Relation.Filter filter -> new NearestMatch(estimator, options).rewrite(filter);
            case Relation.Aggregate aggregate -> rewriteAggregate(aggregate);
            case Relation.Window window -> WindowAggregation.rewrite(window, estimator, options, context);
            case Relation.Join join -> new JoinReduction(estimator, options, chunkMaps).rewrite(join);
            default -> relation;
        };
        if (rewritten != relation) {
            addedOperators = true;
            Relations.checkSize(rewritten);
        }
        return rewritten;
    }

    private Relation rewriteAggregate(Relation.Aggregate aggregate) {
        Relation counts = new InequalityCounts(estimator, options).rewrite(aggregate);
        return counts != aggregate
                ? counts
                : new AggregateRewriting(estimator, options, context)
                        .rewrite((Relation.Aggregate) new NearestMatch(estimator, options).rewrite(aggregate));
    }
}
