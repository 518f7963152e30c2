package org.skyshard.planner.scalar;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.skyshard.executor.ConstantFolder;
import org.skyshard.plan.Expression;
import org.skyshard.plan.Function;
import org.skyshard.plan.ValueType;

/**
 * Brings expressions into a canonical form, so that rules recognize them and the executor shares them between queries:
 * constants are folded and on the right, NOT is pushed inward, and AND and OR are flat. Every rule holds in
 * three-valued logic. Floating-point arithmetic is never reassociated.
 */
public final class Simplifier {
    private Simplifier() {}

    public static Scalar simplify(Scalar scalar) {
        return scalar instanceof Call call ? simplifyRoot(call.mapArguments(Simplifier::simplify)) : scalar;
    }

    /** Simplifies a call whose arguments are already simplified. */
    private static Scalar simplifyRoot(Call call) {
        Function function = call.function();
        if (function == Function.AND || function == Function.OR) {
            return simplifyConnective(function, call.arguments());
        }
        boolean allConstant = true;
        for (Scalar argument : call.arguments()) {
            if (argument instanceof Constant constant && constant.isNull() && Scalars.isStrict(function)) {
                return Constant.createNull(call.type());
            }
            allConstant &= argument instanceof Constant;
        }
        if (allConstant) {
            return ParameterTrace.deriveConstant(call, Simplifier::foldCall);
        }
        return switch (function) {
            case NOT -> simplifyNegation(call.getArgument(0));
            case EQUAL, NOT_EQUAL, LESS, LESS_OR_EQUAL, GREATER, GREATER_OR_EQUAL -> simplifyComparison(call);
            case ADD, MULTIPLY, BIT_AND, BIT_OR, BIT_XOR, IS_NOT_DISTINCT_FROM ->
                call.getArgument(0) instanceof Constant
                        ? new Call(function, call.type(), call.arguments().reversed())
                        : call;
            case CASE -> simplifyCase(call);
            case DIVIDE -> {
                Call unchecked = call.mapArguments(ExactDoubles::removeFactorChecks);
                yield unchecked == call ? call : simplify(unchecked);
            }
            case CAST -> {
                // SIGN is an integer, and usually an operand of floating-point arithmetic again.
                Call inner = Scalars.matchCall(call.getArgument(0), Function.CAST);
                Call sign = inner == null || inner.type() != ValueType.BIGINT
                        ? null
                        : Scalars.matchCall(inner.getArgument(0), Function.SIGN);
                yield sign != null && sign.type() == call.type() ? sign : call;
            }
            default -> call;
        };
    }

    private static Scalar foldCall(Scalar call) {
        Expression folded = ConstantFolder.fold(ExpressionCodec.encode(call, List.of()));
        return folded.hasLiteral() ? ExpressionCodec.decodeLiteral(folded.getLiteral(), call.type()) : call;
    }

    private static Scalar simplifyNegation(Scalar operand) {
        if (operand instanceof Constant(var _, Boolean value)) {
            return Constant.of(!value);
        }
        if (!(operand instanceof Call call)) {
            return operand instanceof Constant ? operand : Scalars.negate(operand);
        }
        return switch (call.function()) {
            case NOT -> call.getArgument(0);
            case IS_NULL -> Scalars.createPredicate(Function.IS_NOT_NULL, call.getArgument(0));
            case IS_NOT_NULL -> Scalars.createPredicate(Function.IS_NULL, call.getArgument(0));
            case AND, OR ->
                simplifyConnective(
                        call.function() == Function.AND ? Function.OR : Function.AND,
                        call.arguments().stream()
                                .map(Simplifier::simplifyNegation)
                                .toList());
            default ->
                Comparisons.isComparison(call.function())
                        ? new Call(Comparisons.negate(call.function()), ValueType.BOOLEAN, call.arguments())
                        : Scalars.negate(operand);
        };
    }

    private static Scalar simplifyComparison(Call call) {
        Scalar left = call.getArgument(0);
        Scalar right = call.getArgument(1);
        if (left instanceof Constant) {
            return simplifyComparison(Call.of(Comparisons.reverse(call.function()), ValueType.BOOLEAN, right, left));
        }
        // CONTAINS(...) = 1 and its variants: a BOOLEAN, or its conversion to a number, compared with a constant.
        Call cast = Scalars.matchCall(Scalars.removeWideningCasts(left), Function.CAST);
        Scalar condition = cast != null && Types.isNumeric(cast.type()) ? cast.getArgument(0) : left;
        if (condition.type() == ValueType.BOOLEAN && right instanceof Constant constant) {
            double number = constant.value() instanceof Boolean value ? (value ? 1 : 0) : Constant.getNumber(constant);
            boolean ifTrue = evaluateComparison(call.function(), 1, number);
            if (ifTrue != evaluateComparison(call.function(), 0, number)) {
                return ifTrue ? condition : simplifyNegation(condition);
            }
        }
        return call;
    }

    private static boolean evaluateComparison(Function comparison, double left, double right) {
        return switch (comparison) {
            case EQUAL -> left == right;
            case LESS -> left < right;
            case GREATER -> left > right;
            default -> !evaluateComparison(Comparisons.negate(comparison), left, right);
        };
    }

    private static Scalar simplifyCase(Call call) {
        List<Scalar> arguments = new ArrayList<>();
        Scalar defaultValue = call.arguments().getLast();
        for (int index = 0; index + 1 < call.arguments().size(); index += 2) {
            Scalar condition = simplifyTruthTest(call.getArgument(index));
            if (condition.equals(Constant.TRUE)) {
                defaultValue = call.getArgument(index + 1);
                break;
            }
            if (!(condition instanceof Constant)) {
                arguments.addAll(call.arguments().subList(index, index + 2));
            }
        }
        arguments.add(defaultValue);
        return arguments.size() == 1 ? defaultValue : new Call(Function.CASE, call.type(), arguments);
    }

    /** Where NULL counts as FALSE, a CASE that is TRUE only in its first branch, as for IN, is that branch's condition. */
    private static Scalar simplifyTruthTest(Scalar condition) {
        Call choice = Scalars.matchCall(condition, Function.CASE);
        return choice != null
                        && choice.arguments().size() == 5
                        && choice.getArgument(1).equals(Constant.TRUE)
                        && choice.getArgument(3).equals(Constant.UNKNOWN)
                        && choice.getArgument(4).equals(Constant.FALSE)
                ? choice.getArgument(0)
                : condition;
    }

    private static Scalar simplifyConnective(Function connective, List<Scalar> arguments) {
        Constant absorbing = Constant.of(connective == Function.OR);
        Set<Scalar> terms = new LinkedHashSet<>();
        for (Scalar argument : arguments) {
            Call nested = Scalars.matchCall(argument, connective);
            terms.addAll(nested == null ? List.of(argument) : nested.arguments());
        }
        if (terms.contains(absorbing)) {
            return absorbing;
        }
        terms.remove(Constant.of(connective == Function.AND));
        return connective == Function.OR && terms.size() > 1
                ? factorDisjunction(mergeEqualities(terms))
                : Scalars.combine(connective, terms);
    }

    /** Rewrites {@code x = 1 OR x = 2} as {@code x IN (1, 2)}. */
    private static List<Scalar> mergeEqualities(Set<Scalar> disjuncts) {
        Map<Scalar, List<Scalar>> inLists = new LinkedHashMap<>();
        List<Scalar> merged = new ArrayList<>();
        for (Scalar disjunct : disjuncts) {
            if (disjunct instanceof Call call
                    && (call.function() == Function.EQUAL || call.function() == Function.IN)
                    && call.getArgument(1) instanceof Constant) {
                inLists.computeIfAbsent(call.getArgument(0), value -> new ArrayList<>(List.of(value)))
                        .addAll(call.arguments().subList(1, call.arguments().size()));
            } else {
                merged.add(disjunct);
            }
        }
        List<Scalar> result = new ArrayList<>();
        for (List<Scalar> arguments : inLists.values()) {
            result.add(new Call(arguments.size() == 2 ? Function.EQUAL : Function.IN, ValueType.BOOLEAN, arguments));
        }
        result.addAll(merged);
        return result;
    }

    /** Rewrites {@code (a AND b) OR (a AND c)} as {@code a AND (b OR c)}, which exposes join conditions. */
    private static Scalar factorDisjunction(List<Scalar> disjuncts) {
        Set<Scalar> common = new LinkedHashSet<>(Scalars.getConjuncts(disjuncts.getFirst()));
        for (Scalar disjunct : disjuncts) {
            common.retainAll(Scalars.getConjuncts(disjunct));
        }
        if (common.isEmpty() || disjuncts.size() == 1) {
            return Scalars.combine(Function.OR, disjuncts);
        }
        List<Scalar> remainders = new ArrayList<>();
        for (Scalar disjunct : disjuncts) {
            List<Scalar> conjuncts = new ArrayList<>(Scalars.getConjuncts(disjunct));
            conjuncts.removeAll(common);
            remainders.add(Scalars.conjoin(conjuncts));
        }
        List<Scalar> factors = new ArrayList<>(common);
        factors.add(simplifyConnective(Function.OR, remainders));
        return simplifyConnective(Function.AND, factors);
    }
}
