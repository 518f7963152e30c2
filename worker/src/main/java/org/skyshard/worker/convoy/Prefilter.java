package org.skyshard.worker.convoy;

import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.skyshard.plan.Expression;
import org.skyshard.plan.JoinType;
import org.skyshard.plan.PlanNode;
import org.skyshard.plan.Project;
import org.skyshard.plan.Scan;
import org.skyshard.plan.Stage;
import org.skyshard.plan.Stages;
import org.skyshard.plan.ValueType;

/**
 * A stage that outputs, in its last column, the IDs of those rows of {@code table} that pass another stage's filter or top-N.
 * It reads only the columns that decide this. A parent row without such a row contributes nothing to the other stage.
 */
record Prefilter(Stage stage, String table) {
    /** Returns nothing for a stage that needs row indexes or whole chunks, since it cannot read the rows by themselves. */
    static Optional<Prefilter> derivePrefilter(Stage stage) {
        if (Stages.streamScans(stage)
                .anyMatch(scan -> scan.getRowId() || scan.getSource() == Scan.Source.CHUNK_WITH_OVERLAP)) {
            return Optional.empty();
        }
        return findSelections(stage.getRoot())
                .map(node -> new Prefilter(
                        stage.toBuilder()
                                .clearOutput()
                                .clearRowLimit()
                                .setRoot(pruneColumns(node, new TreeSet<>()))
                                .build(),
                        Stages.streamNodes(node).toList().getLast().getScan().getTable()))
                .max(Comparator.comparing(prefilter -> prefilter.table.equals(stage.getSliceTable())));
    }

    /** Returns the subtrees that select rows of a slice, and without whose rows the node outputs nothing. */
    private static Stream<PlanNode> findSelections(PlanNode node) {
        if (node.getSort().getPartial() && isScanChain(node.getInputs(0))) {
            return Stream.of(node);
        }
        if (isScanChain(node)) {
            return Stages.streamNodes(node).filter(PlanNode::hasFilter).limit(1);
        }
        List<PlanNode> inputs = node.getInputsList().stream()
                .filter(input -> Stages.streamNodes(input).anyMatch(Prefilter::isSliceScan))
                .toList();
        JoinType type = node.getJoin().getType();
        boolean needsEachInput = inputs.size() == 1
                || node.getJoin().getParentKey() && (type == JoinType.INNER || type == JoinType.SEMI);
        return needsEachInput ? inputs.stream().flatMap(Prefilter::findSelections) : Stream.empty();
    }

    private static boolean isScanChain(PlanNode node) {
        return node.hasFilter() || node.hasProject() ? isScanChain(node.getInputs(0)) : isSliceScan(node);
    }

    private static boolean isSliceScan(PlanNode node) {
        return node.hasScan() && node.getScan().getSource() == Scan.Source.SLICE;
    }

    /** Returns a node with the same rows, whose columns are the listed ones and then the row ID. */
    private static PlanNode pruneColumns(PlanNode node, SortedSet<Integer> columns) {
        PlanNode.Builder pruned = PlanNode.newBuilder();
        columns.forEach(column -> pruned.addOutputTypes(node.getOutputTypes(column)));
        pruned.addOutputTypes(ValueType.BIGINT);
        if (node.hasScan()) {
            Scan.Builder scan = node.getScan().toBuilder().clearColumns().setRowId(true);
            columns.forEach(column -> scan.addColumns(node.getScan().getColumns(column)));
            return pruned.setScan(scan).build();
        }
        List<Expression> outputs = columns.stream()
                .map(column ->
                        node.hasProject() ? node.getProject().getExpressions(column) : createReference(node, column))
                .toList();
        SortedSet<Integer> inputColumns = new TreeSet<>();
        outputs.forEach(output -> collectColumns(output, inputColumns));
        collectColumns(node.getFilter().getCondition(), inputColumns);
        node.getSort().getKeysList().forEach(key -> inputColumns.add(key.getColumn()));
        PlanNode input = pruneColumns(node.getInputs(0), inputColumns);
        if (!node.hasProject()) {
            input = replaceInput(node, input, inputColumns);
        }
        Project.Builder project = Project.newBuilder();
        outputs.forEach(output -> project.addExpressions(renumberColumns(output, inputColumns)));
        project.addExpressions(createReference(input, inputColumns.size()));
        return pruned.addInputs(input).setProject(project).build();
    }

    /** Moves a Filter or Sort node onto an input that has only {@code inputColumns} and the row ID. */
    private static PlanNode replaceInput(PlanNode node, PlanNode input, SortedSet<Integer> inputColumns) {
        PlanNode.Builder copy =
                node.toBuilder().setInputs(0, input).clearOutputTypes().addAllOutputTypes(input.getOutputTypesList());
        if (node.hasFilter()) {
            copy.getFilterBuilder()
                    .setCondition(renumberColumns(node.getFilter().getCondition(), inputColumns));
        } else {
            copy.getSortBuilder()
                    .getKeysBuilderList()
                    .forEach(key ->
                            key.setColumn(inputColumns.headSet(key.getColumn()).size()));
        }
        return copy.build();
    }

    private static Expression createReference(PlanNode input, int column) {
        return Expression.newBuilder()
                .setType(input.getOutputTypes(column))
                .setColumn(column)
                .build();
    }

    private static void collectColumns(Expression expression, SortedSet<Integer> columns) {
        if (expression.hasColumn()) {
            columns.add(expression.getColumn());
        }
        expression.getCall().getArgumentsList().forEach(argument -> collectColumns(argument, columns));
    }

    private static Expression renumberColumns(Expression expression, SortedSet<Integer> columns) {
        Expression.Builder copy = expression.toBuilder();
        if (expression.hasColumn()) {
            copy.setColumn(columns.headSet(expression.getColumn()).size());
        }
        for (int index = 0; index < expression.getCall().getArgumentsCount(); index++) {
            copy.getCallBuilder()
                    .setArguments(index, renumberColumns(expression.getCall().getArguments(index), columns));
        }
        return copy.build();
    }
}
