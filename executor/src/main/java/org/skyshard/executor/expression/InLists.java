package org.skyshard.executor.expression;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.WeakHashMap;
import org.skyshard.common.DataType;
import org.skyshard.executor.expression.graph.Node;
import org.skyshard.executor.kernel.Comparison;
import org.skyshard.executor.kernel.MembershipKernels;
import org.skyshard.executor.kernel.Operation;
import org.skyshard.plan.Call;
import org.skyshard.plan.Expression;
import org.skyshard.plan.Literal;

/** Builds IN with a list of literals as a condition. */
final class InLists {
    /** Up to this many numbers, one SIMD comparison for each is faster than a hash set. */
    private static final int MAXIMUM_COMPARISON_COUNT = 8;

    private static final int MINIMUM_CACHED_SIZE = 256;
    /** Every thread of a scan compiles its queries again whenever one attaches, which long lists would slow down. */
    private static final Map<Call, Operation> LONG_LISTS = Collections.synchronizedMap(new WeakHashMap<>());

    private InLists() {}

    /** Returns the condition that {@code value}, the call's first argument, IN the other arguments is {@code expected}. */
    static Node create(Node value, Call call, boolean expected) {
        List<Expression> literals = call.getArgumentsList().subList(1, call.getArgumentsCount());
        Node isMember = createMembership(value, call, literals);
        if (expected) {
            return isMember;
        }
        boolean hasNull = literals.stream()
                .anyMatch(literal -> literal.getLiteral().getValueCase() == Literal.ValueCase.VALUE_NOT_SET);
        return Conditions.createAnd(
                value.graph,
                List.of(
                        value.graph.getConstant(DataType.BOOLEAN, !hasNull),
                        Conditions.createIsNotNull(value),
                        Conditions.createComplement(isMember)));
    }

    private static Node createMembership(Node value, Call call, List<Expression> literals) {
        if (literals.size() <= MAXIMUM_COMPARISON_COUNT && value.type != DataType.VARCHAR) {
            List<Node> tests = new ArrayList<>();
            for (Expression literal : literals) {
                Node constant =
                        value.graph.getConstant(value.type, Literals.toObject(literal.getLiteral(), value.type));
                tests.add(Comparisons.create(Comparison.EQUAL, value, constant));
            }
            return Conditions.createOr(value.graph, tests);
        }
        Node wide = Conversions.widen(value);
        if (literals.size() < MINIMUM_CACHED_SIZE) {
            return value.graph.applyOperation(literals, createOperation(wide.type, literals), wide);
        }
        Operation operation = LONG_LISTS.computeIfAbsent(call, _ -> createOperation(wide.type, literals));
        return value.graph.applyOperation(operation, operation, wide);
    }

    private static Operation createOperation(DataType type, List<Expression> literals) {
        List<Object> values = new ArrayList<>(literals.size());
        for (Expression literal : literals) {
            Object value = Literals.toObject(literal.getLiteral(), type);
            if (value != null) {
                values.add(value);
            }
        }
        return MembershipKernels.create(type, values);
    }
}
