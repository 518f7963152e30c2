package org.skyshard.executor.fragment;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.DataType;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.executor.expression.Conditions;
import org.skyshard.executor.expression.Conversions;
import org.skyshard.executor.expression.ExpressionCompiler;
import org.skyshard.executor.expression.LookupColumn;
import org.skyshard.executor.expression.RowView;
import org.skyshard.executor.expression.graph.ExpressionGraph;
import org.skyshard.executor.expression.graph.Node;
import org.skyshard.executor.expression.graph.ParentMapping;
import org.skyshard.executor.expression.graph.RowTests;
import org.skyshard.executor.kernel.Operation;
import org.skyshard.plan.Expression;
import org.skyshard.plan.Join;
import org.skyshard.plan.JoinType;
import org.skyshard.plan.PlanNode;
import org.skyshard.plan.PlanTypes;
import org.skyshard.plan.Scan;

/** Compiles a view (see {@link ViewPlan}) into one condition and a list of columns over the rows of its source. */
final class ViewCompiler {
    private final ViewPlan plan;
    private final ExpressionGraph graph;
    private final @Nullable ParentMapping parentMapping;

    /** @param parentMapping present if the graph's rows are a child table's */
    ViewCompiler(ViewPlan plan, ExpressionGraph graph, @Nullable ParentMapping parentMapping) {
        this.plan = plan;
        this.graph = graph;
        this.parentMapping = parentMapping;
    }

    /** The graph's input has the table's columns if the source is a scan, and otherwise the source's output. */
    RowView compileView(PlanNode view) {
        List<Node> conjuncts = new ArrayList<>();
        List<Node> columns = compileNode(view, getInputNodes(plan.findSource(view), graph), conjuncts);
        return new RowView(Conditions.createAnd(graph, conjuncts), columns);
    }

    /** Compiles one Filter or Project. The graph's input has the output of the node's input. */
    RowView compileSingleNode(PlanNode node) {
        List<Node> inputs = new ArrayList<>();
        for (DataType type : PlanTypes.getOutputTypes(node.getInputs(0))) {
            inputs.add(graph.getInputNode(inputs.size(), type));
        }
        List<Node> conjuncts = new ArrayList<>();
        List<Node> columns = compileStep(node, inputs, conjuncts);
        return new RowView(Conditions.createAnd(graph, conjuncts), columns);
    }

    private static List<Node> getInputNodes(PlanNode source, ExpressionGraph inputGraph) {
        List<Node> columns = new ArrayList<>(source.getOutputTypesCount());
        for (int column = 0; column < source.getOutputTypesCount(); column++) {
            columns.add(inputGraph.getInputNode(
                    source.hasScan() ? getTableColumn(source.getScan(), column) : column,
                    PlanTypes.toDataType(source.getOutputTypes(column))));
        }
        return columns;
    }

    private static int getTableColumn(Scan scan, int outputIndex) {
        return outputIndex < scan.getColumnsCount() ? scan.getColumns(outputIndex) : TableRowBatch.ROW_ID_COLUMN;
    }

    /** Returns the node's columns, and adds the conditions for its rows to {@code conjuncts}. */
    private List<Node> compileNode(PlanNode node, List<Node> sourceColumns, List<Node> conjuncts) {
        return plan.isInView(node)
                ? compileStep(node, compileNode(node.getInputs(0), sourceColumns, conjuncts), conjuncts)
                : sourceColumns;
    }

    /** As {@link #compileNode}, given the columns of the node's first input. */
    private List<Node> compileStep(PlanNode node, List<Node> inputs, List<Node> conjuncts) {
        ViewJoin join = plan.findJoin(node);
        if (join != null) {
            return compileJoin(node, join, inputs, conjuncts);
        }
        ExpressionCompiler compiler = new ExpressionCompiler(graph, inputs, plan.getPrecomputedColumns());
        if (node.hasFilter()) {
            conjuncts.add(compiler.compileCondition(node.getFilter().getCondition()));
            return inputs;
        }
        List<Node> columns = new ArrayList<>(node.getOutputTypesCount());
        for (Expression expression : node.getProject().getExpressionsList()) {
            columns.add(compiler.compileValue(expression));
        }
        return columns;
    }

    private List<Node> compileJoin(PlanNode node, ViewJoin view, List<Node> left, List<Node> conjuncts) {
        Join join = node.getJoin();

        List<Node> matchConjuncts = new ArrayList<>();
        List<Node> right = new ArrayList<>(
                switch (view) {
                    case ViewJoin.Parent _ -> lookUpParent(node.getInputs(1), matchConjuncts);
                    case ViewJoin.Dimension dimension ->
                        lookUpDimension(
                                dimension,
                                node.getInputs(1),
                                left.get(join.getLeftKeys(view.keyIndex())),
                                matchConjuncts);
                    case ViewJoin.Broadcast broadcast ->
                        lookUpBroadcast(broadcast, node, left.get(join.getLeftKeys(0)), matchConjuncts);
                    case ViewJoin.SingleRow row -> getConstants(row, node.getInputs(1));
                });
        if (view.keyIndex() != ViewJoin.NO_KEY) {
            // The keys are equal in a match, and the left one needs no lookup and has known runs.
            right.set(join.getRightKeys(view.keyIndex()), left.get(join.getLeftKeys(view.keyIndex())));
        }
        for (int key = 0; key < join.getLeftKeysCount(); key++) {
            if (key != view.keyIndex()) {
                matchConjuncts.add(Conditions.createEquality(
                        left.get(join.getLeftKeys(key)),
                        right.get(join.getRightKeys(key)),
                        ViewPlan.hasEqualNulls(join, key)));
            }
        }
        List<Node> columns = new ArrayList<>(left);
        columns.addAll(right);
        if (join.hasCondition()) {
            matchConjuncts.add(new ExpressionCompiler(graph, columns, plan.getPrecomputedColumns())
                    .compileCondition(join.getCondition()));
        }
        Node matches = Conditions.createAnd(graph, matchConjuncts);
        if (join.getType() != JoinType.LEFT) {
            conjuncts.add(join.getType() == JoinType.ANTI ? Conditions.createComplement(matches) : matches);
            return join.getType() == JoinType.INNER ? columns : left;
        }
        columns.subList(left.size(), columns.size())
                .replaceAll(column ->
                        Conditions.createCase(List.of(matches, column, graph.getConstant(column.getType(), null))));
        return columns;
    }

    private List<Node> getConstants(ViewJoin.SingleRow row, PlanNode right) {
        List<DataType> types = PlanTypes.getOutputTypes(right);
        return IntStream.range(0, types.size())
                .mapToObj(column ->
                        graph.getConstant(types.get(column), row.values().get(column)))
                .toList();
    }

    private List<Node> lookUpParent(PlanNode right, List<Node> matchConjuncts) {
        ParentMapping mapping = Objects.requireNonNull(parentMapping, "parentMapping");
        ExpressionGraph parentGraph = mapping.getParentGraph();
        matchConjuncts.add(graph.getParentNode(mapping, parentGraph.getConstant(DataType.BOOLEAN, true)));
        List<Node> columns = getInputNodes(plan.findSource(right), parentGraph);
        columns.replaceAll(column -> graph.getParentNode(mapping, column));
        return compileNode(right, columns, matchConjuncts);
    }

    private List<Node> lookUpDimension(
            ViewJoin.Dimension dimension, PlanNode right, Node leftKey, List<Node> matchConjuncts) {
        Operation rowLookup = dimension.rowLookup();
        Node rows = graph.applyOperation(rowLookup, rowLookup, Conversions.removeWidening(leftKey));
        PlanNode scan = plan.findSource(right);
        List<Node> columns = new ArrayList<>();
        for (ColumnVector column : dimension.columns()) {
            DataType type = PlanTypes.toDataType(scan.getOutputTypes(columns.size()));
            columns.add(new LookupColumn(column, dimension.rowCount()).createNode(rows, type));
        }
        long[] selectedRows = dimension.selectedRows();
        matchConjuncts.add(testRowExists(rows, selectedRows));
        return compileNode(right, columns, selectedRows == null ? matchConjuncts : new ArrayList<>());
    }

    private List<Node> lookUpBroadcast(
            ViewJoin.Broadcast broadcast, PlanNode node, Node leftKey, List<Node> matchConjuncts) {
        Node rows = graph.applyOperation(
                broadcast.signature(),
                broadcast.rowLookup(),
                broadcast.presentRows() == null ? leftKey : Conversions.removeWidening(leftKey));
        int markerColumn = broadcast.markerColumn();
        matchConjuncts.add(
                markerColumn < 0
                        ? testRowExists(rows, broadcast.presentRows())
                        : Conditions.createIsNonNegative(new LookupColumn(
                                        broadcast.values().getColumn(markerColumn),
                                        broadcast.values().rowCount())
                                .createNode(rows, DataType.INTEGER)));
        Iterator<ColumnVector> values = broadcast.values().columns().iterator();
        List<Node> columns = new ArrayList<>();
        for (DataType type : PlanTypes.getOutputTypes(node.getInputs(1))) {
            columns.add(
                    columns.size() == node.getJoin().getRightKeys(0)
                            ? leftKey
                            : new LookupColumn(values.next(), broadcast.values().rowCount()).createNode(rows, type));
        }
        return columns;
    }

    private Node testRowExists(Node rows, long @Nullable [] selectedRows) {
        return selectedRows != null
                ? RowTests.createCondition(rows, selectedRows)
                : Conditions.createComplement(Conditions.createEquality(
                        rows, graph.getConstant(DataType.INTEGER, UniqueKeyIndex.NO_ROW), false));
    }
}
