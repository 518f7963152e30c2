package org.skyshard.executor.expression;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.DataType;
import org.skyshard.executor.expression.graph.CaseNode;
import org.skyshard.executor.expression.graph.ConstantNode;
import org.skyshard.executor.expression.graph.ExpressionGraph;
import org.skyshard.executor.expression.graph.LogicalNode;
import org.skyshard.executor.expression.graph.Node;
import org.skyshard.executor.expression.graph.ParentNode;
import org.skyshard.executor.kernel.Comparison;
import org.skyshard.executor.kernel.ConstantChoice;
import org.skyshard.executor.kernel.PredicateKernels;
import org.skyshard.plan.Function;

/**
 * Builds conditions. A condition is a BOOLEAN node of which only the TRUE rows matter. Three-valued logic needs no NULL
 * bitmaps, because "is TRUE" and "is FALSE" of an expression are compiled as two separate conditions.
 */
public final class Conditions {
    private Conditions() {}

    private enum Signature {
        IS_FALSE,
        IS_NOT_TRUE,
        TRUTH_VALUE
    }

    public static Node createAnd(ExpressionGraph graph, List<Node> operands) {
        return combine(graph, Function.AND, operands);
    }

    static Node createOr(ExpressionGraph graph, List<Node> operands) {
        return combine(graph, Function.OR, operands);
    }

    /** Returns the condition that holds wherever the given one does not. */
    public static Node createComplement(Node condition) {
        return condition.graph.applyOperation(Signature.IS_NOT_TRUE, PredicateKernels.createIsNotTrue(), condition);
    }

    public static Node createIsNonNegative(Node integer) {
        return Comparisons.create(Comparison.GREATER_OR_EQUAL, integer, integer.graph.getConstant(DataType.INTEGER, 0));
    }

    public static Node createIsNotNull(Node value) {
        Node source = Conversions.removeWidening(value);
        return value.graph.applyOperation(Function.IS_NOT_NULL, PredicateKernels.createIsNotNull(), source);
    }

    /** Returns the condition that two values of one type are equal, or both NULL if {@code nullsEqual}. */
    public static Node createEquality(Node left, Node right, boolean nullsEqual) {
        Node equal = Comparisons.create(Comparison.EQUAL, left, right);
        if (!nullsEqual) {
            return equal;
        }
        Node anyPresent = createOr(left.graph, List.of(createIsNotNull(left), createIsNotNull(right)));
        return createOr(left.graph, List.of(equal, createComplement(anyPresent)));
    }

    /** Returns CASE over (condition, result, ..., default), whose results have one type. */
    public static Node createCase(List<Node> arguments) {
        List<Node> reachable = new ArrayList<>();
        Node defaultResult = arguments.getLast();
        for (int index = 0; index + 1 < arguments.size(); index += 2) {
            if (!(arguments.get(index) instanceof ConstantNode condition)) {
                reachable.addAll(arguments.subList(index, index + 2));
            } else if (isTrue(condition)) {
                defaultResult = arguments.get(index + 1);
                break;
            }
        }
        if (reachable.isEmpty()) {
            return defaultResult;
        }
        reachable.add(defaultResult);
        Node[] nodes = reachable.toArray(Node[]::new);
        ExpressionGraph graph = defaultResult.graph;
        if (nodes.length == 3
                && defaultResult.type == DataType.INTEGER
                && nodes[1] instanceof ConstantNode first
                && first.value instanceof Integer trueValue
                && nodes[2] instanceof ConstantNode second
                && second.value instanceof Integer falseValue) {
            ConstantChoice kernel = new ConstantChoice(trueValue, falseValue);
            return graph.applyOperation(kernel, kernel.toOperation(), nodes[0]);
        }
        return graph.intern(Function.CASE, defaultResult.type, nodes, () -> new CaseNode(graph, nodes));
    }

    /** Returns the condition that a BOOLEAN value equals {@code expected}. */
    static Node createTruthTest(Node value, boolean expected) {
        if (value.signature == Signature.TRUTH_VALUE) {
            return value.arguments[expected ? 0 : 1];
        }
        return expected
                ? value
                : value.graph.applyOperation(Signature.IS_FALSE, PredicateKernels.createIsFalse(), value);
    }

    /** Returns the BOOLEAN value that is NULL where neither condition holds. */
    static Node createTruthValue(Node isTrue, Node isFalse) {
        return isTrue.graph.applyOperation(Signature.TRUTH_VALUE, PredicateKernels.createTruthValue(), isTrue, isFalse);
    }

    /** Returns the conditions whose AND is the given one: none for the constant TRUE. */
    static Node[] getConjuncts(Node condition) {
        if (condition instanceof ConstantNode constant && isTrue(constant)) {
            return new Node[0];
        }
        return condition.signature == Function.AND ? condition.arguments : new Node[] {condition};
    }

    /** Returns the condition of {@code CASE WHEN condition THEN 1 ELSE 0 END}, and null for any other number. */
    static @Nullable Node findIndicatedCondition(Node number) {
        Node source = Conversions.removeWidening(number);
        boolean isIndicator = source.signature instanceof ConstantChoice(int trueValue, int falseValue)
                ? trueValue == 1 && falseValue == 0
                : source instanceof CaseNode
                        && source.arguments.length == 3
                        && isNumber(source.arguments[1], 1)
                        && isNumber(source.arguments[2], 0);
        return isIndicator ? source.arguments[0] : null;
    }

    private static boolean isNumber(Node node, int expected) {
        return node instanceof ConstantNode constant
                && constant.value instanceof Number number
                && number.doubleValue() == expected;
    }

    private static boolean isTrue(ConstantNode condition) {
        return condition.value instanceof Boolean value && value;
    }

    /** Combines the operands of the parent table on its own rows, so that only one bitmap is expanded to the children. */
    private static Node[] mergeParentOperands(Function function, Collection<Node> operands) {
        List<Node> merged = new ArrayList<>();
        List<Node> sources = new ArrayList<>();
        ParentNode lastParent = null;
        for (Node operand : operands) {
            if (operand instanceof ParentNode parent) {
                lastParent = parent;
                sources.add(parent.arguments[0]);
            } else {
                merged.add(operand);
            }
        }
        if (lastParent != null) {
            merged.add(lastParent.graph.getParentNode(
                    lastParent.mapping, combine(lastParent.mapping.parentGraph, function, sources)));
        }
        return merged.toArray(Node[]::new);
    }

    /** Operands that cannot fail come first, cheapest first. The others keep their order, in which they guard each other. */
    private static Node combine(ExpressionGraph graph, Function function, List<Node> operands) {
        boolean identity = function == Function.AND;
        Set<Node> distinct = new LinkedHashSet<>();
        for (Node operand : operands) {
            if (operand instanceof ConstantNode constant) {
                if (isTrue(constant) != identity) {
                    return graph.getConstant(DataType.BOOLEAN, !identity);
                }
            } else if (operand.signature == function) {
                distinct.addAll(Arrays.asList(operand.arguments));
            } else {
                distinct.add(operand);
            }
        }
        Node[] nodes = mergeParentOperands(function, identity ? Comparisons.mergeRanges(distinct) : distinct);
        if (nodes.length <= 1) {
            return nodes.length == 0 ? graph.getConstant(DataType.BOOLEAN, identity) : nodes[0];
        }
        Arrays.sort(
                nodes, Comparator.comparingDouble(node -> node.canFail ? Double.POSITIVE_INFINITY : node.nanosPerRow));
        return graph.intern(function, DataType.BOOLEAN, nodes, () -> new LogicalNode(graph, function, nodes));
    }
}
