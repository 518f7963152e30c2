package org.skyshard.worker.prefilter;

import com.google.common.collect.Lists;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;
import org.skyshard.plan.IntervalOverlap;
import org.skyshard.plan.Join;
import org.skyshard.plan.JoinType;
import org.skyshard.plan.NeighborJoin;
import org.skyshard.plan.PlanNode;
import org.skyshard.plan.Stages;

/** Inspects and rewrites Join and NeighborJoin nodes alike. */
final class Joins {
    private Joins() {}

    static boolean isJoin(PlanNode node) {
        return node.hasJoin() || node.hasNeighborJoin();
    }

    static JoinType getType(PlanNode join) {
        return join.hasJoin()
                ? join.getJoin().getType()
                : join.getNeighborJoin().getType();
    }

    static boolean dropsUnmatchedRows(PlanNode join) {
        return getType(join) == JoinType.INNER || getType(join) == JoinType.SEMI;
    }

    /** Returns false for a join on keys with a whole replicated table, which is expected to have all of them. */
    static boolean mayRejectRows(PlanNode join) {
        return dropsUnmatchedRows(join)
                && (join.hasNeighborJoin()
                        || join.getJoin().hasCondition()
                        || !Stages.streamNodes(join.getInputs(1)).allMatch(node -> switch (node.getKindCase()) {
                            case SCAN, PROJECT, WINDOW -> true;
                            default -> false;
                        }));
    }

    /** Returns a new set of the left input's columns that decide the matches. */
    static SortedSet<Integer> collectLeftColumns(PlanNode node) {
        Join join = node.getJoin();
        NeighborJoin neighborJoin = node.getNeighborJoin();
        SortedSet<Integer> columns = new TreeSet<>(join.getLeftKeysList());
        if (join.hasOverlap()) {
            columns.addAll(List.of(
                    join.getOverlap().getLeftMinimum(), join.getOverlap().getLeftMaximum()));
        }
        if (node.hasNeighborJoin()) {
            columns.addAll(List.of(neighborJoin.getLeftRa(), neighborJoin.getLeftDec()));
        }
        List.of(
                        join.getCondition(),
                        neighborJoin.getCondition(),
                        neighborJoin.getRadius(),
                        neighborJoin.getLeftRadius())
                .forEach(expression -> columns.addAll(Expressions.collectColumns(expression)));
        return new TreeSet<>(columns.headSet(node.getInputs(0).getOutputTypesCount()));
    }

    static PlanNode convertToSemiJoin(PlanNode join) {
        PlanNode.Builder copy = join.toBuilder()
                .clearOutputTypes()
                .addAllOutputTypes(join.getInputs(0).getOutputTypesList());
        if (join.hasJoin()) {
            copy.getJoinBuilder().setType(JoinType.SEMI);
        } else {
            copy.getNeighborJoinBuilder().setType(JoinType.SEMI);
        }
        return copy.build();
    }

    /** Returns a semi join on only those of a Join's keys that have the indexes {@code keys}. */
    static PlanNode createSemiJoin(PlanNode node, List<Integer> keys) {
        Join join = node.getJoin();
        return convertToSemiJoin(node.toBuilder()
                .setJoin(Join.newBuilder()
                        .addAllLeftKeys(Lists.transform(keys, join::getLeftKeys))
                        .addAllRightKeys(Lists.transform(keys, join::getRightKeys))
                        .addAllNullsEqual(Lists.transform(
                                keys, key -> key < join.getNullsEqualCount() && join.getNullsEqual(key))))
                .build());
    }

    static void mapColumns(PlanNode.Builder node, ColumnMapping mapping) {
        if (node.hasJoin()) {
            mapColumns(node.getJoinBuilder(), mapping);
            return;
        }
        NeighborJoin.Builder join = node.getNeighborJoinBuilder();
        join.setLeftRa(mapping.mapColumn(join.getLeftRa()))
                .setLeftDec(mapping.mapColumn(join.getLeftDec()))
                .setRadius(mapping.mapExpression(join.getRadius()));
        if (join.hasLeftRadius()) {
            join.setLeftRadius(mapping.mapExpression(join.getLeftRadius()));
        }
        if (join.hasCondition()) {
            join.setCondition(mapping.mapExpression(join.getCondition()));
        }
    }

    private static void mapColumns(Join.Builder join, ColumnMapping mapping) {
        for (int key = 0; key < join.getLeftKeysCount(); key++) {
            join.setLeftKeys(key, mapping.mapColumn(join.getLeftKeys(key)));
        }
        if (join.hasCondition()) {
            join.setCondition(mapping.mapExpression(join.getCondition()));
        }
        if (join.hasOverlap()) {
            IntervalOverlap.Builder overlap = join.getOverlapBuilder();
            overlap.setLeftMinimum(mapping.mapColumn(overlap.getLeftMinimum()))
                    .setLeftMaximum(mapping.mapColumn(overlap.getLeftMaximum()));
        }
    }
}
