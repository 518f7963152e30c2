package org.skyshard.executor.expression;

import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.DataType;
import org.skyshard.executor.expression.graph.ConstantNode;
import org.skyshard.executor.expression.graph.ExpressionGraph;
import org.skyshard.executor.expression.graph.Node;
import org.skyshard.executor.expression.graph.ParentMapping;
import org.skyshard.executor.expression.graph.ParentNode;
import org.skyshard.executor.kernel.Comparison;
import org.skyshard.executor.kernel.ControlKernels;
import org.skyshard.plan.Call;
import org.skyshard.plan.Expression;
import org.skyshard.plan.Function;
import org.skyshard.plan.PlanTypes;

/**
 * Compiles the expressions of one plan node into a graph. A subexpression that reads only columns of the parent table
 * and cannot fail is computed on the parent's rows, which are fewer, and then expanded.
 */
public final class ExpressionCompiler {
    private final ExpressionGraph graph;
    private final ColumnResolver columns;
    /** Conditions compile an operand once for TRUE and once for FALSE, which nesting would make exponential. */
    private final IdentityHashMap<Expression, Node> compiledCalls = new IdentityHashMap<>(4);

    private @Nullable PrecomputedColumns precomputedColumns;
    private @Nullable ParentMapping parentMapping;
    private @Nullable ExpressionCompiler parentCompiler;

    @FunctionalInterface
    private interface ColumnResolver {
        Node getColumn(int index, DataType type);
    }

    /** Resolves column references to the columns of the graph's input. */
    public ExpressionCompiler(ExpressionGraph graph) {
        this(graph, graph::getInputNode);
    }

    /** Resolves column references to the given nodes of the graph, and precomputes functions if given a cache for them. */
    public ExpressionCompiler(
            ExpressionGraph graph, List<Node> columns, @Nullable PrecomputedColumns precomputedColumns) {
        this(graph, (index, _) -> columns.get(index));
        this.precomputedColumns = precomputedColumns;
        for (Node column : columns) {
            if (column instanceof ParentNode parent) {
                parentMapping = parent.mapping;
                parentCompiler = new ExpressionCompiler(
                        parent.mapping.parentGraph, (index, _) -> columns.get(index).arguments[0]);
                break;
            }
        }
    }

    private ExpressionCompiler(ExpressionGraph graph, ColumnResolver columns) {
        this.graph = graph;
        this.columns = columns;
    }

    public Node compileValue(Expression expression) {
        DataType type = PlanTypes.toDataType(expression.getType());
        return switch (expression.getKindCase()) {
            case COLUMN -> columns.getColumn(expression.getColumn(), type);
            case LITERAL -> graph.getConstant(type, Literals.toObject(expression.getLiteral(), type));
            case CALL -> {
                Node node = compiledCalls.get(expression);
                if (node == null) {
                    node = compileOnParent(expression, ExpressionCompiler::compileValue);
                    node = node != null ? node : Conversions.createCast(compileCall(expression, type), type);
                    node = precomputedColumns == null ? node : precomputedColumns.replaceFunction(node);
                    compiledCalls.put(expression, node);
                }
                yield node;
            }
            case KIND_NOT_SET -> throw new IllegalArgumentException("an expression of type " + type + " has no kind");
        };
    }

    /** Returns the condition (see {@link Conditions}) that a BOOLEAN expression is TRUE. */
    public Node compileCondition(Expression expression) {
        return compileCondition(expression, true);
    }

    private Node compileCondition(Expression expression, boolean expected) {
        Call call = expression.getCall();
        Function function = call.getFunction();
        if (!isPredicate(function)) {
            return Conditions.createTruthTest(compileValue(expression), expected);
        }
        Node expanded =
                compileOnParent(expression, (compiler, operand) -> compiler.compileCondition(operand, expected));
        if (expanded != null) {
            return expanded;
        }
        Comparison comparison = Comparison.findByFunction(function);
        if (comparison != null) {
            return Comparisons.create(
                    expected ? comparison : comparison.getNegation(),
                    compileArgument(call, 0),
                    compileArgument(call, 1));
        }
        return switch (function) {
            case AND, OR -> {
                List<Node> operands = new ArrayList<>();
                for (Expression argument : call.getArgumentsList()) {
                    operands.add(compileCondition(argument, expected));
                }
                yield (function == Function.AND) == expected
                        ? Conditions.createAnd(graph, operands)
                        : Conditions.createOr(graph, operands);
            }
            case NOT -> compileCondition(call.getArguments(0), !expected);
            case IN -> InLists.create(compileArgument(call, 0), call, expected);
            case IS_NOT_DISTINCT_FROM ->
                applyExpectation(
                        Conditions.createEquality(compileArgument(call, 0), compileArgument(call, 1), true), expected);
            default ->
                applyExpectation(
                        Conditions.createIsNotNull(compileArgument(call, 0)),
                        (function == Function.IS_NOT_NULL) == expected);
        };
    }

    private Node compileCall(Expression expression, DataType type) {
        Call call = expression.getCall();
        Function function = call.getFunction();
        if (isPredicate(function)) {
            return Conditions.createTruthValue(compileCondition(expression, true), compileCondition(expression, false));
        }
        if (function == Function.FAIL_IF) {
            Node failure = graph.applyOperation(function, ControlKernels.createFailure(type), compileArgument(call, 1));
            return Conditions.createCase(
                    List.of(compileCondition(call.getArguments(0)), failure, compileArgument(call, 2)));
        }
        Node[] arguments = new Node[call.getArgumentsCount()];
        for (int index = 0; index < arguments.length; index++) {
            boolean isCondition = function == Function.CASE && index % 2 == 0 && index + 1 < arguments.length;
            arguments[index] = isCondition ? compileCondition(call.getArguments(index)) : compileArgument(call, index);
        }
        return function == Function.CASE
                ? Conditions.createCase(List.of(arguments))
                : ScalarCalls.create(function, type, arguments);
    }

    private Node compileArgument(Call call, int index) {
        return compileValue(call.getArguments(index));
    }

    /** Returns null unless the expression can be computed on the parent's rows. */
    private @Nullable Node compileOnParent(
            Expression expression, BiFunction<ExpressionCompiler, Expression, Node> step) {
        if (parentMapping == null || parentCompiler == null || !readsOnlyParent(expression)) {
            return null;
        }
        Node source = step.apply(parentCompiler, expression);
        if (source instanceof ConstantNode constant) {
            return graph.getConstant(constant.type, constant.value);
        }
        return source.canFail ? null : graph.getParentNode(parentMapping, source);
    }

    private boolean readsOnlyParent(Expression expression) {
        if (expression.hasColumn()) {
            return compileValue(expression) instanceof ParentNode;
        }
        return expression.getCall().getArgumentsList().stream().allMatch(this::readsOnlyParent);
    }

    private static Node applyExpectation(Node condition, boolean expected) {
        return expected ? condition : Conditions.createComplement(condition);
    }

    private static boolean isPredicate(Function function) {
        return switch (function) {
            case AND, OR, NOT, IN, IS_NULL, IS_NOT_NULL, IS_NOT_DISTINCT_FROM -> true;
            default -> Comparison.findByFunction(function) != null;
        };
    }
}
