package org.skyshard.planner.rewrite;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.skyshard.plan.JoinType;
import org.skyshard.planner.api.PlannerOptions;
import org.skyshard.planner.logical.ChunkLocality;
import org.skyshard.planner.logical.ChunkMaps;
import org.skyshard.planner.logical.Estimator;
import org.skyshard.planner.logical.Failures;
import org.skyshard.planner.logical.JoinCondition;
import org.skyshard.planner.logical.Relation;
import org.skyshard.planner.logical.Relations;
import org.skyshard.planner.scalar.Call;
import org.skyshard.planner.scalar.Column;
import org.skyshard.planner.scalar.Constant;
import org.skyshard.planner.scalar.Scalar;
import org.skyshard.planner.scalar.Scalars;

/**
 * Orders each tree of three or more inner-joined relations greedily: it repeatedly joins the pair that moves the least
 * data between nodes and, among those, has the smallest result. The stage planner chooses each join's build side.
 */
final class JoinOrdering {
    /** Above this number of relations, the written order is kept. */
    private static final int MAXIMUM_RELATIONS = 16;

    /** How a pair is joined, best first. */
    private enum Locality {
        /** Must precede other joins, because only an unjoined table can be read with its overlap. */
        OVERLAP,
        NO_SHUFFLE,
        SHUFFLE,
        PRODUCT
    }

    private record Candidate(Relation.Join join, Locality locality, double rowCount) {}

    /** A conjunct that can fail, and is therefore evaluated only after the tables with {@code columns} are joined. */
    private record DeferredConjunct(Scalar conjunct, List<Column> columns) {}

    private final Estimator estimator;
    private final PlannerOptions options;
    private final ChunkMaps chunkMaps;

    JoinOrdering(Estimator estimator, PlannerOptions options, ChunkMaps chunkMaps) {
        this.chunkMaps = chunkMaps;
        this.estimator = estimator;
        this.options = options;
    }

    Relation rewrite(Relation relation) {
        List<Relation> components = new ArrayList<>();
        List<Scalar> conjuncts = new ArrayList<>();
        List<DeferredConjunct> deferred = new ArrayList<>();
        flatten(relation, false, components, conjuncts, deferred);
        if (components.size() < 3 || components.size() > MAXIMUM_RELATIONS) {
            return Relations.mapInputs(relation, this::rewrite);
        }
        components.replaceAll(this::rewrite);
        while (components.size() > 1) {
            Relation.Join join = chooseJoin(components, conjuncts);
            conjuncts.removeAll(Scalars.getConjuncts(join.condition()));
            Relation filtered = applyDeferred(join, deferred);
            components.replaceAll(component -> component == join.left() ? filtered : component);
            components.removeIf(component -> component == join.right());
        }
        return components.getFirst();
    }

    /** Filters {@code join} by the conjuncts whose tables it has, and removes those from {@code deferred}. */
    private static Relation applyDeferred(Relation.Join join, List<DeferredConjunct> deferred) {
        if (deferred.isEmpty()) {
            return join;
        }
        Set<Column> columns = new HashSet<>(join.getColumns());
        List<Scalar> ready = new ArrayList<>();
        deferred.removeIf(entry -> columns.containsAll(entry.columns()) && ready.add(entry.conjunct()));
        return ready.isEmpty() ? join : new Relation.Filter(join, Scalars.conjoin(ready));
    }

    /**
     * @param guardsFailure true if the key of an enclosing join can fail for the rows of {@code relation}. Its joins then stay
     *     together, since they may drop those rows, unless that would force a product
     */
    private static void flatten(
            Relation relation,
            boolean guardsFailure,
            List<Relation> components,
            List<Scalar> conjuncts,
            List<DeferredConjunct> deferred) {
        if (!(relation instanceof Relation.Join join && join.type() == JoinType.INNER)
                || (guardsFailure && !containsProduct(join))) {
            components.add(relation);
            return;
        }
        List<Scalar> kept = new ArrayList<>();
        List<Scalar> residuals = new ArrayList<>();
        for (Scalar conjunct : Scalars.getConjuncts(join.condition())) {
            (isFallibleResidual(join, conjunct) ? residuals : kept).add(conjunct);
        }
        for (Relation input : join.getInputs()) {
            boolean canFail = kept.stream().anyMatch(conjunct -> canFailForInput(join, conjunct, input));
            flatten(input, guardsFailure || canFail, components, conjuncts, deferred);
        }
        conjuncts.addAll(kept);
        residuals.forEach(conjunct -> deferred.add(new DeferredConjunct(conjunct, join.getColumns())));
    }

    /** Returns true if {@code conjunct} can fail, and {@code join} finds its pairs by another one. */
    private static boolean isFallibleResidual(Relation.Join join, Scalar conjunct) {
        return join.getInputs().stream().anyMatch(input -> canFailForInput(join, conjunct, input))
                && JoinCondition.analyze(new Relation.Join(JoinType.INNER, join.left(), join.right(), conjunct))
                        .isProduct()
                && !JoinCondition.analyze(join).isProduct();
    }

    /** Returns true if {@code input} is an inner join, and {@code conjunct} can fail for its columns. */
    private static boolean canFailForInput(Relation.Join join, Scalar conjunct, Relation input) {
        return input instanceof Relation.Join inner
                && inner.type() == JoinType.INNER
                && Scalars.contains(
                        conjunct,
                        term -> term instanceof Call call
                                && Scalars.isFallible(call)
                                && Scalars.referencesAny(call, input.getColumns())
                                && Failures.canFail(join, call));
    }

    private static boolean containsProduct(Relation relation) {
        return relation instanceof Relation.Join join
                && join.type() == JoinType.INNER
                && (JoinCondition.analyze(join).isProduct()
                        || join.getInputs().stream().anyMatch(JoinOrdering::containsProduct));
    }

    private Relation.Join chooseJoin(List<Relation> components, List<Scalar> conjuncts) {
        List<Candidate> candidates = new ArrayList<>();
        for (int first = 0; first < components.size(); first++) {
            for (Relation right : components.subList(first + 1, components.size())) {
                Relation left = components.get(first);
                Set<Column> columns = new HashSet<>(Relations.concatenate(left.getColumns(), right.getColumns()));
                List<Scalar> condition = conjuncts.stream()
                        .filter(conjunct -> Scalars.referencesOnly(conjunct, columns))
                        .toList();
                Relation.Join join = new Relation.Join(JoinType.INNER, left, right, Scalars.conjoin(condition));
                candidates.add(new Candidate(join, classify(join), estimator.estimateRows(join)));
            }
        }
        return Collections.min(
                        candidates, Comparator.comparing(Candidate::locality).thenComparingDouble(Candidate::rowCount))
                .join();
    }

    private Locality classify(Relation.Join join) {
        JoinCondition condition = JoinCondition.analyze(join);
        if (ChunkLocality.isOverlapJoin(join, condition, chunkMaps)) {
            return Locality.OVERLAP;
        }
        if (condition.isProduct() && !isScalarFilter(join)) {
            return Locality.PRODUCT;
        }
        return ChunkLocality.isParentKeyJoin(join, condition)
                        || isBroadcastable(join.left())
                        || isBroadcastable(join.right())
                ? Locality.NO_SHUFFLE
                : Locality.SHUFFLE;
    }

    /** A comparison with a scalar subquery is a filter, which should precede the joins of the table that it restricts. */
    private static boolean isScalarFilter(Relation.Join join) {
        return !join.condition().equals(Constant.TRUE)
                && join.getInputs().stream().anyMatch(JoinOrdering::hasOneRow);
    }

    private static boolean hasOneRow(Relation relation) {
        return switch (relation) {
            case Relation.Project project -> hasOneRow(project.input());
            case Relation.Aggregate aggregate -> aggregate.keys().isEmpty();
            default -> false;
        };
    }

    private boolean isBroadcastable(Relation relation) {
        return !ChunkLocality.scansChunks(relation) || estimator.estimateBytes(relation) <= options.broadcastBytes();
    }
}
