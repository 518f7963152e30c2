package org.skyshard.executor.scan;

import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.skyshard.executor.expression.Literals;
import org.skyshard.plan.Aggregate;
import org.skyshard.plan.AggregateCall;
import org.skyshard.plan.AggregateFunction;
import org.skyshard.plan.Call;
import org.skyshard.plan.Expression;
import org.skyshard.plan.Filter;
import org.skyshard.plan.Join;
import org.skyshard.plan.JoinType;
import org.skyshard.plan.PlanNode;
import org.skyshard.plan.PlanTypes;
import org.skyshard.plan.Project;
import org.skyshard.plan.UnionAll;
import org.skyshard.plan.ValueType;

/** Short constructors for plan nodes. */
final class Plans {
    private Plans() {}

    static String describePlan(PlanNode node) {
        Join join = node.getJoin();
        String detail = switch (node.getKindCase()) {
            case SCAN -> node.getScan().getTable();
            case FILTER -> describeExpression(node.getFilter().getCondition());
            case PROJECT -> describeExpressions(node.getProject().getExpressionsList());
            case JOIN -> join.getType() + " " + join.getLeftKeysList() + describeExpression(join.getCondition());
            default -> "";
        };
        return node.getKindCase() + " " + detail + "\n"
                + node.getInputsList().stream()
                        .map(input -> describePlan(input).indent(2))
                        .collect(Collectors.joining());
    }

    private static String describeExpressions(List<Expression> expressions) {
        return expressions.stream()
                .limit(14)
                .map(Plans::describeExpression)
                .collect(Collectors.joining(", ", "(", ")"));
    }

    private static String describeExpression(Expression expression) {
        Call call = expression.getCall();
        return switch (expression.getKindCase()) {
            case COLUMN -> "$" + expression.getColumn();
            case LITERAL ->
                String.valueOf(Literals.toObject(expression.getLiteral(), PlanTypes.toDataType(expression.getType())));
            case CALL -> call.getFunction() + ":" + expression.getType() + describeExpressions(call.getArgumentsList());
            case KIND_NOT_SET -> "";
        };
    }

    static PlanNode createFilter(PlanNode input, Expression condition) {
        return PlanNode.newBuilder()
                .addInputs(input)
                .addAllOutputTypes(input.getOutputTypesList())
                .setFilter(Filter.newBuilder().setCondition(condition))
                .build();
    }

    static PlanNode createProject(PlanNode input, List<Expression> expressions) {
        return PlanNode.newBuilder()
                .addInputs(input)
                .addAllOutputTypes(expressions.stream().map(Expression::getType).toList())
                .setProject(Project.newBuilder().addAllExpressions(expressions))
                .build();
    }

    static PlanNode createJoin(PlanNode left, PlanNode right, Join.Builder join) {
        PlanNode.Builder node = PlanNode.newBuilder()
                .addInputs(left)
                .addInputs(right)
                .addAllOutputTypes(left.getOutputTypesList())
                .setJoin(join);
        if (join.getType() != JoinType.SEMI && join.getType() != JoinType.ANTI) {
            node.addAllOutputTypes(right.getOutputTypesList());
        }
        return node.build();
    }

    static Join.Builder createKeys(JoinType type, int leftKey, int rightKey) {
        return Join.newBuilder()
                .setType(type)
                .addLeftKeys(leftKey)
                .addRightKeys(rightKey)
                .addNullsEqual(false);
    }

    static PlanNode createUnion(PlanNode first, PlanNode second) {
        return PlanNode.newBuilder()
                .addInputs(first)
                .addInputs(second)
                .addAllOutputTypes(first.getOutputTypesList())
                .setUnionAll(UnionAll.getDefaultInstance())
                .build();
    }

    /** Groups by all columns, of which the first is clustered, and appends COUNT(*). */
    static PlanNode countEqualRowsByCluster(PlanNode input) {
        PlanNode.Builder node = countEqualRows(input).toBuilder();
        node.getAggregateBuilder().setClusteredColumn(0);
        return node.build();
    }

    /** Groups by all columns in a hash table, and appends COUNT(*). */
    static PlanNode countEqualRows(PlanNode input) {
        return PlanNode.newBuilder()
                .addInputs(input)
                .addAllOutputTypes(input.getOutputTypesList())
                .addOutputTypes(ValueType.BIGINT)
                .setAggregate(Aggregate.newBuilder()
                        .setMode(Aggregate.Mode.COMPLETE)
                        .addAllKeyColumns(IntStream.range(0, input.getOutputTypesCount())
                                .boxed()
                                .toList())
                        .addCalls(AggregateCall.newBuilder()
                                .setFunction(AggregateFunction.COUNT)
                                .setResultType(ValueType.BIGINT)))
                .build();
    }
}
