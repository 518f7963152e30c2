package org.skyshard.planner.binding;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNodeList;
import org.skyshard.planner.logical.Relations;
import org.skyshard.planner.syntax.QueryLimits;

/** A GROUP BY with ROLLUP, CUBE and GROUPING SETS expanded. Each of {@code sets} holds indexes into {@code nodes}. */
record GroupByClause(List<SqlNode> nodes, List<Set<Integer>> sets, boolean distinct) {
    static GroupByClause parse(List<SqlNode> items) {
        List<SqlNode> nodes = new ArrayList<>();
        List<Set<Integer>> sets = List.of(Set.of());
        boolean distinct = items.size() == 1 && items.getFirst().getKind() == SqlKind.GROUP_BY_DISTINCT;
        for (SqlNode item : distinct ? ((SqlCall) items.getFirst()).getOperandList() : items) {
            sets = multiplySets(sets, expandItem(item, nodes));
        }
        return new GroupByClause(nodes, sets, distinct);
    }

    /** Returns the grouping sets of {@code item}, and appends its expressions to {@code nodes}. */
    private static List<Set<Integer>> expandItem(SqlNode item, List<SqlNode> nodes) {
        List<Set<Integer>> sets = new ArrayList<>();
        switch (item.getKind()) {
            case GROUPING_SETS ->
                ((SqlCall) item).getOperandList().forEach(operand -> sets.addAll(expandItem(operand, nodes)));
            case ROLLUP, CUBE -> {
                sets.add(Set.of());
                for (SqlNode operand : ((SqlCall) item).getOperandList()) {
                    sets.addAll(multiplySets(
                            item.getKind() == SqlKind.CUBE ? sets : List.of(sets.getLast()),
                            expandItem(operand, nodes)));
                }
            }
            default -> {
                List<SqlNode> members = item instanceof SqlNodeList list
                        ? list
                        : item.getKind() == SqlKind.ROW ? ((SqlCall) item).getOperandList() : List.of(item);
                Set<Integer> indexes = new LinkedHashSet<>();
                for (SqlNode member : members) {
                    indexes.add(nodes.size());
                    nodes.add(member);
                }
                sets.add(indexes);
            }
        }
        return sets;
    }

    private static List<Set<Integer>> multiplySets(List<Set<Integer>> first, List<Set<Integer>> second) {
        QueryLimits.GROUPING_SETS.check((long) first.size() * second.size());
        List<Set<Integer>> product = new ArrayList<>();
        for (Set<Integer> left : first) {
            second.forEach(right -> product.add(new LinkedHashSet<>(Relations.concatenate(left, right))));
        }
        return product;
    }
}
