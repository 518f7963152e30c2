package org.skyshard.planner.rewrite;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.skyshard.plan.JoinType;
import org.skyshard.planner.api.PlannerOptions;
import org.skyshard.planner.logical.ChunkLocality;
import org.skyshard.planner.logical.ChunkMaps;
import org.skyshard.planner.logical.Determinism;
import org.skyshard.planner.logical.DistanceCondition;
import org.skyshard.planner.logical.Estimator;
import org.skyshard.planner.logical.JoinCondition;
import org.skyshard.planner.logical.Relation;
import org.skyshard.planner.logical.Relations;
import org.skyshard.planner.scalar.Call;
import org.skyshard.planner.scalar.Column;
import org.skyshard.planner.scalar.Scalar;
import org.skyshard.planner.scalar.Scalars;

/**
 * Avoids shuffling a large table for an outer, semi or anti join that preserves the rows of a small one. The small
 * input cannot simply be broadcast, because every chunk would report its own unmatched rows.
 */
final class JoinReduction {
    /** The largest fraction of the rows that a reduction may keep to be worth its cost. */
    private static final double MAXIMUM_FRACTION = 0.25;

    /** A reduction copies its inputs, so nested ones would exceed the limit on the plan's size. */
    private static final int MAXIMUM_OPERATOR_COUNT = 400;

    private final Estimator estimator;
    private final PlannerOptions options;
    private final ChunkMaps chunkMaps;

    JoinReduction(Estimator estimator, PlannerOptions options, ChunkMaps chunkMaps) {
        this.estimator = estimator;
        this.options = options;
        this.chunkMaps = chunkMaps;
    }

    Relation rewrite(Relation.Join join) {
        if (join.type() == JoinType.INNER || Relations.countOperators(join) > MAXIMUM_OPERATOR_COUNT) {
            return join;
        }
        JoinCondition condition = JoinCondition.analyze(join);
        if (ChunkLocality.isParentKeyJoin(join, condition)) {
            return join;
        }
        if (join.type() == JoinType.FULL) {
            return rewriteFullJoin(join, condition);
        }
        if (!ChunkLocality.scansChunks(join.right()) || ChunkLocality.isOverlapJoin(join, condition, chunkMaps)) {
            return join;
        }

        if (isRoutable(join, condition)) {
            Relation matched = new Relation.Join(JoinType.SEMI, join.right(), join.left(), join.condition());
            return new Relation.Join(join.type(), join.left(), matched, join.condition());
        }
        Relation right = join.right();
        if (join.type() != JoinType.LEFT
                && !right.getColumns().isEmpty()
                && estimator.estimateGroups(right, right.getColumns())
                        <= MAXIMUM_FRACTION * estimator.estimateRows(right)) {
            // Only the distinct values of the right columns matter.
            right = Relations.removeDuplicates(right, right.getColumns());
        }
        boolean isSelective =
                estimator.estimateRows(join.left()) * estimator.estimateSelectivity(join, join.condition())
                        <= MAXIMUM_FRACTION;
        // Exchanging inputs of similar size costs less than the single-threaded steps of a reduction.
        boolean hasSimilarSizes = !condition.keys().isEmpty()
                && ChunkLocality.scansChunks(join.left())
                && estimator.estimateRows(join.left())
                        > Math.max(
                                PlannerOptions.DEFAULT.getSingleThreadRows(),
                                MAXIMUM_FRACTION * estimator.estimateRows(right));
        if (hasSimilarSizes || !isSmall(join.left()) || (isSmall(right) && !isSelective)) {
            return right == join.right() ? join : new Relation.Join(join.type(), join.left(), right, join.condition());
        }
        Relation left = evaluateOnce(join.left());
        if (join.type() != JoinType.LEFT) {
            return joinMatchedValues(join.type(), left, right, join.condition());
        }
        if (isSelective) {
            // The broadcast semi join can also prune chunks.
            Relation matched = new Relation.Join(JoinType.SEMI, right, left, join.condition());
            return new Relation.Join(JoinType.LEFT, left, matched, join.condition());
        }
        return addUnmatchedRows(JoinType.INNER, Determinism.makeRepeatable(right), left, join.condition());
    }

    /** The cone prunes the other input of a neighbor join only if it is evaluated for each use. */
    private static boolean selectsCone(Relation relation) {
        return switch (relation) {
            case Relation.Project project -> selectsCone(project.input());
            case Relation.Filter(var input, var condition) ->
                Scalars.getConjuncts(condition).stream()
                        .anyMatch(conjunct ->
                                conjunct instanceof Call call && DistanceCondition.match(input, call) != null);
            default -> false;
        };
    }

    /** Returns true if the left input is a cone or too large to broadcast, and can select the chunks of a much larger right one. */
    private boolean isRoutable(Relation.Join join, JoinCondition condition) {
        if ((estimator.estimateBytes(join.left()) <= options.broadcastBytes()
                        && !(condition.distance() != null && selectsCone(join.left())))
                || estimator.estimateRows(join.left()) > MAXIMUM_FRACTION * estimator.estimateRows(join.right())
                || !Determinism.isRepeatable(join.left())) {
            return false;
        }
        Stream<Scalar> ids = condition.keys().stream()
                .map(JoinCondition.Key::right)
                .filter(key -> ChunkLocality.isLocalParentId(join.right(), key)
                        && estimator.estimateRows(join.right())
                                >= estimator.estimateRows(join.left()) * options.getRowsPerRoutedId());
        Stream<Scalar> positions = Stream.ofNullable(condition.distance())
                .map(distance -> distance.second().ra());
        return Stream.concat(ids, positions)
                .map(value -> ChunkLocality.findLocalOrigin(join.right(), value))
                .anyMatch(origin -> origin != null && chunkMaps.scansOtherStorage(join.left(), origin.getTable()));
    }

    /** A FULL join runs in one piece only after a hash exchange or on one node. */
    private Relation rewriteFullJoin(Relation.Join join, JoinCondition condition) {
        boolean isLeftSmall = isSmall(join.left());
        if (condition.distance() == null && isLeftSmall == isSmall(join.right())) {
            return join;
        }
        Relation left = Determinism.makeRepeatable(join.left());
        Relation right = Determinism.makeRepeatable(join.right());
        return addUnmatchedRows(
                JoinType.LEFT, isLeftSmall ? right : left, isLeftSmall ? left : right, join.condition());
    }

    /** Returns the join, plus the right rows that have no match. */
    private Relation addUnmatchedRows(JoinType type, Relation left, Relation right, Scalar condition) {
        Relation joined = new Relation.Join(type, left, right, condition);
        Relation probed = ColumnPruning.prune(left, Scalars.getColumns(condition));
        Relation unmatched = rewrite(new Relation.Join(JoinType.ANTI, right, probed, condition));
        return new Relation.Union(
                List.of(joined, Relations.extendWithNulls(unmatched, left.getColumns())), joined.getColumns());
    }

    /** Finds, chunk by chunk, the values of the condition's left columns that have a match, and joins with those. */
    private static Relation joinMatchedValues(JoinType type, Relation left, Relation right, Scalar condition) {
        List<Column> columns = new ArrayList<>(left.getColumns());
        columns.retainAll(Scalars.getColumns(condition));
        if (columns.isEmpty()) {
            return new Relation.Join(type, left, right, condition);
        }
        Relation values = Relations.removeDuplicates(left, columns);
        Relation matched =
                Relations.removeDuplicates(new Relation.Join(JoinType.INNER, right, values, condition), columns);
        Map<Column, Column> copies = Relations.createCopies(columns);
        return Relations.join(type, left, Relations.rename(matched, copies), Relations.matchCopies(copies));
    }

    private static Relation evaluateOnce(Relation relation) {
        return ChunkLocality.scansChunks(relation)
                ? new Relation.Shared(relation, new Relation.SharedKey())
                : Determinism.makeRepeatable(relation);
    }

    private boolean isSmall(Relation relation) {
        return !ChunkLocality.scansChunks(relation) || estimator.estimateBytes(relation) <= options.broadcastBytes();
    }
}
