package org.skyshard.executor.fragment;

import java.util.ArrayList;
import java.util.List;
import java.util.function.IntUnaryOperator;
import org.skyshard.plan.Expression;
import org.skyshard.plan.Join;
import org.skyshard.plan.JoinType;
import org.skyshard.plan.Literal;
import org.skyshard.plan.PlanNode;
import org.skyshard.plan.Project;
import org.skyshard.plan.UnionAll;
import org.skyshard.plan.ValueType;

/**
 * Rewrites the LEFT, SEMI and ANTI joins of a slice's parent rows to their children, which would hash every child row.
 * The matching pairs are {@code child INNER JOIN parent}, a {@link ViewJoin} that shares the scan:
 *
 * <pre>
 * parent SEMI|ANTI JOIN child  =>  parent SEMI|ANTI JOIN (the pairs' parent IDs)
 * parent LEFT JOIN child       =>  pairs UNION ALL (parent ANTI JOIN (the pairs' parent IDs), NULLs)
 * </pre>
 *
 * The unmatched parents then follow all pairs of the slice, but the rows of each parent stay adjacent.
 */
final class ParentJoinRewriter {
    private final ViewPlan views;

    /** @param views a plan that has not been analyzed */
    ParentJoinRewriter(ViewPlan views) {
        this.views = views;
    }

    PlanNode rewriteTree(PlanNode node) {
        Join join = node.getJoin();
        if (node.hasJoin()
                && (join.getType() == JoinType.LEFT
                        || join.getType() == JoinType.SEMI
                        || join.getType() == JoinType.ANTI)
                && join.getLeftKeysCount() > 0
                && views.isChildOfParent(
                        node.getInputs(1), join.getRightKeys(0), node.getInputs(0), join.getLeftKeys(0))) {
            return rewriteJoin(node);
        }
        PlanNode rewritten = node;
        for (int index = 0; index < node.getInputsCount(); index++) {
            PlanNode input = rewriteTree(node.getInputs(index));
            if (!isSame(input, node.getInputs(index))) {
                rewritten = rewritten.toBuilder().setInputs(index, input).build();
            }
        }
        return rewritten;
    }

    @SuppressWarnings("ReferenceEquality")
    private static boolean isSame(PlanNode first, PlanNode second) {
        return first == second;
    }

    private static PlanNode rewriteJoin(PlanNode node) {
        Join join = node.getJoin();
        PlanNode parent = node.getInputs(0);
        int parentWidth = parent.getOutputTypesCount();
        int childWidth = node.getInputs(1).getOutputTypesCount();
        IntUnaryOperator toPairColumn = column -> column < parentWidth ? column + childWidth : column - parentWidth;
        PlanNode pairs = createPairs(node, toPairColumn);
        PlanNode filteredParents = PlanNode.newBuilder()
                .setJoin(Join.newBuilder()
                        .setType(join.getType() == JoinType.SEMI ? JoinType.SEMI : JoinType.ANTI)
                        .addLeftKeys(join.getLeftKeys(0))
                        .addRightKeys(0)
                        .setParentKey(true))
                .addAllOutputTypes(parent.getOutputTypesList())
                .addInputs(parent)
                .addInputs(createProject(pairs, List.of(createColumn(pairs, join.getRightKeys(0)))))
                .build();
        if (join.getType() != JoinType.LEFT) {
            return filteredParents;
        }
        List<Expression> matchedColumns = new ArrayList<>();
        List<Expression> unmatchedColumns = new ArrayList<>();
        for (int column = 0; column < node.getOutputTypesCount(); column++) {
            matchedColumns.add(createColumn(pairs, toPairColumn.applyAsInt(column)));
            unmatchedColumns.add(
                    column < parentWidth ? createColumn(parent, column) : createNull(node.getOutputTypes(column)));
        }
        return PlanNode.newBuilder()
                .setUnionAll(UnionAll.getDefaultInstance())
                .addAllOutputTypes(node.getOutputTypesList())
                .addInputs(createProject(pairs, matchedColumns))
                .addInputs(createProject(filteredParents, unmatchedColumns))
                .build();
    }

    /** Returns the inner join with its inputs swapped. */
    private static PlanNode createPairs(PlanNode node, IntUnaryOperator toPairColumn) {
        Join join = node.getJoin();
        Join.Builder swapped = Join.newBuilder()
                .setType(JoinType.INNER)
                .addAllLeftKeys(join.getRightKeysList())
                .addAllRightKeys(join.getLeftKeysList())
                .addAllNullsEqual(join.getNullsEqualList())
                .setParentKey(true);
        if (join.hasCondition()) {
            swapped.setCondition(renumberColumns(join.getCondition(), toPairColumn));
        }
        PlanNode.Builder pairs = PlanNode.newBuilder().setJoin(swapped);
        for (PlanNode input : node.getInputsList().reversed()) {
            pairs.addInputs(input).addAllOutputTypes(input.getOutputTypesList());
        }
        return pairs.build();
    }

    private static Expression renumberColumns(Expression expression, IntUnaryOperator mapping) {
        Expression.Builder result = expression.toBuilder();
        if (expression.hasColumn()) {
            result.setColumn(mapping.applyAsInt(expression.getColumn()));
        }
        for (int index = 0; index < expression.getCall().getArgumentsCount(); index++) {
            result.getCallBuilder()
                    .setArguments(index, renumberColumns(expression.getCall().getArguments(index), mapping));
        }
        return result.build();
    }

    private static PlanNode createProject(PlanNode input, List<Expression> expressions) {
        return PlanNode.newBuilder()
                .setProject(Project.newBuilder().addAllExpressions(expressions))
                .addAllOutputTypes(expressions.stream().map(Expression::getType).toList())
                .addInputs(input)
                .build();
    }

    private static Expression createColumn(PlanNode input, int column) {
        return Expression.newBuilder()
                .setType(input.getOutputTypes(column))
                .setColumn(column)
                .build();
    }

    private static Expression createNull(ValueType type) {
        return Expression.newBuilder()
                .setType(type)
                .setLiteral(Literal.getDefaultInstance())
                .build();
    }
}
