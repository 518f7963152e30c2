package org.skyshard.planner.function;

import com.google.common.primitives.Ints;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.skyshard.plan.AggregateFunction;
import org.skyshard.plan.ArrayOrder;
import org.skyshard.plan.FitModel;
import org.skyshard.plan.FitStep;
import org.skyshard.plan.Function;
import org.skyshard.plan.ValueType;
import org.skyshard.planner.logical.Aggregation;
import org.skyshard.planner.scalar.Call;
import org.skyshard.planner.scalar.Column;
import org.skyshard.planner.scalar.Constant;
import org.skyshard.planner.scalar.Scalar;
import org.skyshard.planner.scalar.Scalars;
import org.skyshard.planner.scalar.Simplifier;
import org.skyshard.planner.scalar.Types;
import org.skyshard.planner.typing.Coercions;
import org.skyshard.planner.typing.InvalidCallException;

/**
 * Binds LEAST_SQUARES. The largest parts of the model that have no parameter become arguments of the aggregate, so they may be any SQL
 * and are computed once for each row. The rest becomes a {@link FitModel}, which the executor differentiates.
 */
public final class FitBinder {
    public static final String NAME = "LEAST_SQUARES";

    private static final int MAXIMUM_PARAMETER_COUNT = 32;

    /** Bounds the registers of the derivatives, which no memory budget covers, to a few megabytes. */
    private static final int MAXIMUM_DERIVATIVE_COUNT = 8192;

    private static final Set<Function> FUNCTIONS = Stream.of(
                    ("AND OR NOT IS_NULL IS_NOT_NULL EQUAL NOT_EQUAL LESS LESS_OR_EQUAL GREATER GREATER_OR_EQUAL GREATEST LEAST"
                                    + " ADD SUBTRACT MULTIPLY DIVIDE MOD NEGATE ABS SIGN FLOOR CEILING SQRT EXP LN LOG10 LOG2 POWER"
                                    + " SIN COS TAN COT ASIN ACOS ATAN ATAN2 ASINH ERF DEGREES RADIANS WRAP_LONGITUDE")
                            .split(" "))
            .map(Function::valueOf)
            .collect(Collectors.toUnmodifiableSet());

    private final List<Column> parameters;
    private final List<Scalar> arguments = new ArrayList<>();
    private final FitModel.Builder model = FitModel.newBuilder();
    private final Map<FitStep, Integer> indexesByStep = new HashMap<>();

    private FitBinder(int parameterCount) {
        parameters = Stream.generate(() -> new Column(ValueType.DOUBLE))
                .limit(parameterCount)
                .toList();
    }

    /** @param array stands for the lambda's parameter in {@code body} */
    public static Aggregation bindCall(Scalar value, Scalar error, Column array, Scalar body, Scalar initialArray) {
        Call initial = Scalars.matchCall(initialArray, Function.ARRAY_CONSTRUCT);
        if (initial == null || initial.arguments().size() > MAXIMUM_PARAMETER_COUNT) {
            throw new InvalidCallException(
                    "the last argument of " + NAME + " must be ARRAY[...], with the initial values of 1 to "
                            + MAXIMUM_PARAMETER_COUNT + " parameters");
        }
        FitBinder binder = new FitBinder(initial.arguments().size());
        Scalar expression = Simplifier.simplify(binder.replaceSubscripts(Coercions.toDouble(NAME, body), array));
        for (int index = 0; index < binder.parameters.size(); index++) {
            if (!Scalars.referencesAny(expression, binder.parameters.subList(index, index + 1))) {
                throw new InvalidCallException("the model of " + NAME + " does not depend on parameter " + (index + 1));
            }
        }
        binder.arguments.add(Scalars.createCase(
                binder.testInputs(expression), Coercions.toDouble(NAME, value), Constant.createNull(ValueType.DOUBLE)));
        binder.arguments.add(StatisticBinder.convertError(NAME, error));
        binder.model.setResultStep(binder.addExpression(expression, Constant.TRUE));
        for (Scalar element : initial.arguments()) {
            binder.model.addInitialSteps(binder.addInput(Simplifier.simplify(Coercions.toDouble(NAME, element))));
        }
        return new Aggregation(
                AggregateFunction.LEAST_SQUARES,
                ValueType.DOUBLE_ARRAY,
                List.copyOf(binder.arguments),
                false,
                Constant.TRUE,
                0,
                false,
                ArrayOrder.getDefaultInstance(),
                binder.model.build());
    }

    /** Replaces each element of {@code array} by a parameter, or by a CASE over all if its subscript varies by row. */
    private Scalar replaceSubscripts(Scalar scalar, Column array) {
        if (scalar == array) {
            throw new InvalidCallException(
                    "the model of " + NAME + " can read its parameters only by a subscript, as in p[1]");
        }
        if (!(scalar instanceof Call call)) {
            return scalar;
        }
        if (call.function() != Function.ARRAY_ELEMENT || call.getArgument(0) != array) {
            return call.mapArguments(argument -> replaceSubscripts(argument, array));
        }
        Scalar subscript = Simplifier.simplify(replaceSubscripts(call.getArgument(1), array));
        if (subscript instanceof Constant constant) {
            if (!(constant.value() instanceof Long position && position >= 1 && position <= parameters.size())) {
                throw new InvalidCallException("the model of " + NAME + " reads parameter " + constant.value()
                        + ", but has " + parameters.size() + " initial value(s)");
            }
            return parameters.get(position.intValue() - 1);
        }
        List<Scalar> branches = new ArrayList<>();
        for (int index = 0; index < parameters.size(); index++) {
            branches.add(Scalars.createPredicate(Function.EQUAL, subscript, Constant.of(index + 1L)));
            branches.add(parameters.get(index));
        }
        branches.add(Constant.createNull(ValueType.DOUBLE));
        return new Call(Function.CASE, ValueType.DOUBLE, branches);
    }

    private boolean hasParameter(Scalar scalar) {
        return Scalars.referencesAny(scalar, parameters);
    }

    /** Returns a condition that is not TRUE for a row in which an input that {@code scalar} needs is NULL. */
    private Scalar testInputs(Scalar scalar) {
        if (!hasParameter(scalar)) {
            return Scalars.createPredicate(Function.IS_NOT_NULL, scalar);
        }
        if (!(scalar instanceof Call call)) {
            return Constant.TRUE;
        }
        List<Scalar> tests =
                new ArrayList<>(call.arguments().stream().map(this::testInputs).toList());
        return switch (call.function()) {
            case IS_NULL, IS_NOT_NULL -> Constant.TRUE;
            case COALESCE, GREATEST, LEAST, AND, OR -> Scalars.combine(Function.OR, tests);
            case CASE -> {
                Scalar rest = tests.getLast();
                for (int index = tests.size() - 3; index >= 0; index -= 2) {
                    rest = hasParameter(call.getArgument(index))
                            ? Scalars.conjoin(tests.get(index), Scalars.disjoin(tests.get(index + 1), rest))
                            : Scalars.createCase(call.getArgument(index), tests.get(index + 1), rest);
                }
                yield rest;
            }
            default -> Scalars.conjoin(tests);
        };
    }

    /** Returns the step of {@code scalar}. An input that can fail is computed only where {@code guard} is TRUE. */
    private int addExpression(Scalar scalar, Scalar guard) {
        if (!hasParameter(scalar)) {
            Scalar number = Scalars.cast(
                    scalar.type() == ValueType.BOOLEAN
                            ? Scalars.cast(scalar, ValueType.INTEGER)
                            : Coercions.requireNumber(NAME, scalar),
                    ValueType.DOUBLE);
            return addInput(Simplifier.simplify(
                    Scalars.canOverflow(number)
                            ? Scalars.createCase(guard, number, Constant.createNull(ValueType.DOUBLE))
                            : number));
        }
        if (!(scalar instanceof Call call)) {
            return addStep(FitStep.newBuilder().setParameter(parameters.indexOf(scalar)));
        }
        Function function = call.function();
        if (function == Function.CASE) {
            return addCase(call.arguments(), guard);
        }
        boolean isExactCast = function == Function.CAST
                && (call.type() == ValueType.DOUBLE
                        || (Types.isInteger(call.type())
                                && (call.getArgument(0).type() == ValueType.BOOLEAN
                                        || Types.isInteger(call.getArgument(0).type())
                                        || Scalars.matchCall(call.getArgument(0), Function.SIGN) != null)));
        boolean isSupported =
                FUNCTIONS.contains(function) && (call.type() == ValueType.BOOLEAN || call.type() == ValueType.DOUBLE);
        if (!isExactCast && !isSupported && function != Function.COALESCE) {
            throw new InvalidCallException(NAME + " cannot differentiate " + function + " to "
                    + Types.getName(call.type()) + "; only its arguments without a parameter may use that");
        }
        int result = addExpression(call.getArgument(0), guard);
        if (function == Function.DEGREES || function == Function.RADIANS) {
            return addCall(
                    Function.MULTIPLY,
                    result,
                    addInput(Constant.of(function == Function.DEGREES ? Math.toDegrees(1) : Math.toRadians(1))));
        } else if (call.arguments().size() == 1) {
            return isExactCast ? result : addCall(function, result);
        }
        for (Scalar argument : call.arguments().subList(1, call.arguments().size())) {
            int next = addExpression(argument, guard);
            result = function == Function.COALESCE
                    ? addCall(Function.CASE, addCall(Function.IS_NULL, result), next, result)
                    : addCall(function, result, next);
        }
        return result;
    }

    private int addCase(List<Scalar> branches, Scalar guard) {
        Scalar condition = branches.getFirst();
        if (branches.size() == 1) {
            return addExpression(condition, guard);
        }
        boolean isGuarded = !hasParameter(condition) && branches.stream().anyMatch(Scalars::canOverflow);
        Scalar isNotTrue = Scalars.createCase(condition, Constant.FALSE, Constant.TRUE);
        return addCall(
                Function.CASE,
                addExpression(condition, guard),
                addExpression(branches.get(1), isGuarded ? Scalars.conjoin(guard, condition) : guard),
                addCase(branches.subList(2, branches.size()), isGuarded ? Scalars.conjoin(guard, isNotTrue) : guard));
    }

    private int addInput(Scalar number) {
        if (number instanceof Constant) {
            return addStep(FitStep.newBuilder().setConstant(Constant.getNumber(number)));
        }
        if (!arguments.contains(number)) {
            arguments.add(number);
        }
        return addStep(FitStep.newBuilder().setArgument(arguments.indexOf(number)));
    }

    private int addCall(Function function, int... operands) {
        return addStep(FitStep.newBuilder().setFunction(function).addAllOperands(Ints.asList(operands)));
    }

    private int addStep(FitStep.Builder builder) {
        if (model.getStepsCount() * parameters.size() > MAXIMUM_DERIVATIVE_COUNT) {
            throw new InvalidCallException(
                    "the model of " + NAME + " exceeds the limit of " + MAXIMUM_DERIVATIVE_COUNT / parameters.size()
                            + " terms for " + parameters.size() + " parameter(s)");
        }
        return indexesByStep.computeIfAbsent(
                builder.build(), step -> model.addSteps(step).getStepsCount() - 1);
    }
}
