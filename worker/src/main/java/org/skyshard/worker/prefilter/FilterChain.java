package org.skyshard.worker.prefilter;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.skyshard.plan.Expression;
import org.skyshard.plan.PlanNode;
import org.skyshard.plan.Project;
import org.skyshard.plan.Scan;
import org.skyshard.plan.SortKey;
import org.skyshard.plan.ValueType;

/**
 * The operators above one scan of a slice that treat each row by itself: filters, projections and the left inputs of joins, or
 * a folding top-N over only filters and projections. It derives weaker plans, which read fewer columns and keep at least the same rows.
 */
final class FilterChain {
    final Scan scan;
    /** Whether an operator above the chain has a condition, so that the stage's constraints may not hold for each of its rows. */
    final boolean precedesCondition;
    /** Whether the stage also needs the parents for which the chain has no row, as on the right of an outer or anti join. */
    final boolean optional;

    /** From the scan upward. Each is the first input of the next. */
    private final List<PlanNode> nodes = new ArrayList<>();
    /** For each node and output column, the stored columns that determine it; null if a derived plan cannot compute it. */
    private final List<List<@Nullable BitSet>> sources = new ArrayList<>();
    /** The indexes of the joins whose right inputs a derived plan may read. */
    private final BitSet repeatableJoins = new BitSet();

    /** @param isRepeatable tests the right input of a join */
    FilterChain(PlanNode top, boolean precedesCondition, boolean optional, Predicate<PlanNode> isRepeatable) {
        this.optional = optional;
        this.precedesCondition = precedesCondition;
        for (PlanNode node = top; ; node = node.getInputs(0)) {
            nodes.addFirst(node);
            if (node.hasScan()) {
                break;
            }
        }
        scan = nodes.getFirst().getScan();
        for (int level = 0; level < nodes.size(); level++) {
            PlanNode node = nodes.get(level);
            repeatableJoins.set(level, Joins.isJoin(node) && isRepeatable.test(node.getInputs(1)));
            sources.add(computeSources(level));
        }
    }

    /** Returns the stored columns of each condition that may reject a row. A top-N has only one, of all its conditions and keys. */
    List<BitSet> listConditionColumns() {
        List<@Nullable BitSet> conditions = new ArrayList<>();
        for (int level = 1; level < nodes.size(); level++) {
            PlanNode node = nodes.get(level);
            if (node.hasFilter()) {
                for (Expression conjunct :
                        Expressions.listConjuncts(node.getFilter().getCondition())) {
                    conditions.add(findInputSources(level, Expressions.collectColumns(conjunct)));
                }
            } else if (node.hasSort()) {
                conditions.add(findInputSources(level, listSortColumns(node)));
                conditions = Collections.singletonList(uniteSources(conditions.stream()));
            } else if (isRestrictingJoin(level)) {
                for (int key : node.getJoin().getLeftKeysList()) {
                    conditions.add(sources.get(level - 1).get(key));
                }
                conditions.add(findInputSources(level, Joins.collectLeftColumns(node)));
            }
        }
        return conditions.stream()
                .filter(Objects::nonNull)
                .filter(columns -> !columns.isEmpty())
                .distinct()
                .toList();
    }

    boolean isTopN() {
        return nodes.getLast().hasSort();
    }

    /** Returns a plan that applies the conditions on {@code storedColumns}, and outputs the row ID of each remaining row at least once. */
    PlanNode derivePlan(BitSet storedColumns) {
        return pruneNode(nodes.size() - 1, new TreeSet<>(), storedColumns);
    }

    private List<@Nullable BitSet> computeSources(int level) {
        PlanNode node = nodes.get(level);
        List<@Nullable BitSet> columns = new ArrayList<>();
        if (node.hasScan()) {
            for (int column : scan.getColumnsList()) {
                BitSet source = new BitSet();
                source.set(column);
                columns.add(source);
            }
        } else if (node.hasProject()) {
            for (Expression expression : node.getProject().getExpressionsList()) {
                columns.add(findInputSources(level, Expressions.collectColumns(expression)));
            }
        } else {
            columns.addAll(sources.get(level - 1));
        }
        // The remaining columns are a scan's row ID, or those of a join's right input.
        BitSet joinSources =
                repeatableJoins.get(level) ? findInputSources(level, Joins.collectLeftColumns(node)) : null;
        columns.addAll(Collections.nCopies(node.getOutputTypesCount() - columns.size(), joinSources));
        return columns;
    }

    private @Nullable BitSet findInputSources(int level, SortedSet<Integer> inputColumns) {
        return uniteSources(inputColumns.stream().map(sources.get(level - 1)::get));
    }

    private static @Nullable BitSet uniteSources(Stream<@Nullable BitSet> parts) {
        BitSet union = new BitSet();
        for (BitSet part : parts.toList()) {
            if (part == null) {
                return null;
            }
            union.or(part);
        }
        return union;
    }

    private boolean isComputable(int level, SortedSet<Integer> inputColumns, BitSet storedColumns) {
        BitSet needed = findInputSources(level, inputColumns);
        return needed != null && needed.stream().allMatch(storedColumns::get);
    }

    private boolean isRestrictingJoin(int level) {
        return repeatableJoins.get(level) && Joins.mayRejectRows(nodes.get(level));
    }

    /** Returns a node whose columns are the listed ones, which {@code storedColumns} determine, and then the row ID. */
    private PlanNode pruneNode(int level, SortedSet<Integer> columns, BitSet storedColumns) {
        PlanNode node = nodes.get(level);
        if (node.hasScan()) {
            PlanNode.Builder pruned = PlanNode.newBuilder();
            pruned.getScanBuilder().setTable(scan.getTable()).setRowId(true);
            for (int column : columns) {
                pruned.addOutputTypes(node.getOutputTypes(column))
                        .getScanBuilder()
                        .addColumns(scan.getColumns(column));
            }
            return pruned.addOutputTypes(ValueType.BIGINT).build();
        }
        List<Expression> outputs = columns.stream()
                .map(column -> node.hasProject()
                        ? node.getProject().getExpressions(column)
                        : Expressions.createReference(node, column))
                .toList();
        PlanNode operator = weakenOperator(level, columns, storedColumns);
        int inputWidth = node.getInputs(0).getOutputTypesCount();
        SortedSet<Integer> inputColumns = operator == null ? new TreeSet<>() : collectInputColumns(operator);
        outputs.forEach(
                output -> inputColumns.addAll(Expressions.collectColumns(output).headSet(inputWidth)));
        ColumnMapping mapping = new ColumnMapping(List.copyOf(inputColumns), inputWidth);
        PlanNode input = pruneNode(level - 1, inputColumns, storedColumns);
        if (operator != null) {
            input = replaceInput(operator, input, mapping);
        }
        Project.Builder project = Project.newBuilder();
        outputs.forEach(output -> project.addExpressions(mapping.mapExpression(output)));
        project.addExpressions(Expressions.createReference(input, inputColumns.size()));
        return PlanNode.newBuilder()
                .addInputs(input)
                .addAllOutputTypes(project.getExpressionsList().stream()
                        .map(Expression::getType)
                        .toList())
                .setProject(project)
                .build();
    }

    /** Returns the node with only the conditions that {@code storedColumns} determine, or null if it would have no effect. */
    private @Nullable PlanNode weakenOperator(int level, SortedSet<Integer> columns, BitSet storedColumns) {
        PlanNode node = nodes.get(level);
        if (node.hasFilter()) {
            List<Expression> conjuncts = Expressions.listConjuncts(
                            node.getFilter().getCondition())
                    .stream()
                    .filter(conjunct -> isComputable(level, Expressions.collectColumns(conjunct), storedColumns))
                    .toList();
            PlanNode.Builder filter = node.toBuilder();
            return conjuncts.isEmpty()
                    ? null
                    : filter.setFilter(filter.getFilterBuilder().setCondition(Expressions.joinConjuncts(conjuncts)))
                            .build();
        }
        if (!Joins.isJoin(node)) {
            return node.hasSort() ? node : null;
        }
        boolean needsRightColumns =
                !columns.tailSet(node.getInputs(0).getOutputTypesCount()).isEmpty();
        if (!needsRightColumns && !isRestrictingJoin(level)) {
            return null;
        }
        if (isComputable(level, Joins.collectLeftColumns(node), storedColumns)) {
            return needsRightColumns ? node : Joins.convertToSemiJoin(node);
        }
        List<Integer> keys = IntStream.range(0, node.getJoin().getLeftKeysCount())
                .filter(key ->
                        isComputable(level, new TreeSet<>(List.of(node.getJoin().getLeftKeys(key))), storedColumns))
                .boxed()
                .toList();
        return keys.isEmpty() ? null : Joins.createSemiJoin(node, keys);
    }

    private static SortedSet<Integer> collectInputColumns(PlanNode operator) {
        if (operator.hasFilter()) {
            return Expressions.collectColumns(operator.getFilter().getCondition());
        }
        return operator.hasSort() ? listSortColumns(operator) : Joins.collectLeftColumns(operator);
    }

    private static SortedSet<Integer> listSortColumns(PlanNode sort) {
        return new TreeSet<>(
                sort.getSort().getKeysList().stream().map(SortKey::getColumn).toList());
    }

    private static PlanNode replaceInput(PlanNode operator, PlanNode input, ColumnMapping mapping) {
        PlanNode.Builder copy = operator.toBuilder()
                .setInputs(0, input)
                .clearOutputTypes()
                .addAllOutputTypes(input.getOutputTypesList())
                .addAllOutputTypes(
                        operator.getOutputTypesList().subList(mapping.leftWidth(), operator.getOutputTypesCount()));
        if (operator.hasFilter()) {
            copy.getFilterBuilder()
                    .setCondition(mapping.mapExpression(operator.getFilter().getCondition()));
        } else if (operator.hasSort()) {
            copy.getSortBuilder()
                    .getKeysBuilderList()
                    .forEach(key -> key.setColumn(mapping.mapColumn(key.getColumn())));
        } else {
            Joins.mapColumns(copy, mapping);
        }
        return copy.build();
    }
}
