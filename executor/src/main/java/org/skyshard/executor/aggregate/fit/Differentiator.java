package org.skyshard.executor.aggregate.fit;

import com.google.common.primitives.Ints;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.skyshard.plan.FitModel;
import org.skyshard.plan.FitStep;
import org.skyshard.plan.Function;

/**
 * Builds the steps of a model and of its partial derivatives, in forward mode, with each distinct step once. Reverse mode would
 * multiply the derivative of an unselected CASE branch, which may be NaN, by zero.
 */
final class Differentiator {
    /** Stands for a derivative that is zero everywhere. */
    static final int ZERO = -1;

    private final List<FitStep> steps = new ArrayList<>();
    private final Map<FitStep, Integer> indexesByStep = new HashMap<>();
    private final int one = addConstant(1);

    /** For each step of the model, the index of its value, and those of its derivatives by each parameter. */
    private final int[] values;

    private final int[][] derivatives;

    Differentiator(FitModel model) {
        values = new int[model.getStepsCount()];
        derivatives = new int[model.getInitialStepsCount()][model.getStepsCount()];
        for (int index = 0; index < values.length; index++) {
            FitStep step = model.getSteps(index);
            int[] operands = step.getOperandsList().stream()
                    .mapToInt(operand -> values[operand])
                    .toArray();
            values[index] = step.hasFunction() ? addCall(step.getFunction(), operands) : addStep(step);
            for (int parameter = 0; parameter < derivatives.length; parameter++) {
                int[] known = derivatives[parameter];
                int[] slopes = step.getOperandsList().stream()
                        .mapToInt(operand -> known[operand])
                        .toArray();
                known[index] = step.hasParameter() && step.getParameter() == parameter
                        ? one
                        : Arrays.stream(slopes).allMatch(slope -> slope == ZERO)
                                ? ZERO
                                : differentiateCall(step.getFunction(), values[index], operands, slopes);
            }
        }
    }

    /** Returns all steps, each after its operands. Some are unused. */
    List<FitStep> getSteps() {
        return steps;
    }

    int getValue(int modelStep) {
        return values[modelStep];
    }

    int addDerivative(int modelStep, int parameter) {
        return materialize(derivatives[parameter][modelStep]);
    }

    private int differentiateCall(Function function, int result, int[] operands, int[] slopes) {
        int first = operands[0];
        int last = operands[operands.length - 1];
        int firstSlope = slopes[0];
        int lastSlope = slopes[slopes.length - 1];
        return switch (function) {
            case ADD -> add(firstSlope, lastSlope);
            case SUBTRACT -> subtract(firstSlope, lastSlope);
            case NEGATE -> subtract(ZERO, firstSlope);
            case MULTIPLY -> add(multiply(firstSlope, last), multiply(lastSlope, first));
            case DIVIDE -> multiply(subtract(firstSlope, multiply(lastSlope, result)), invert(last));
            case MOD -> subtract(firstSlope, multiply(lastSlope, multiply(subtract(first, result), invert(last))));
            case POWER ->
                add(
                        multiply(firstSlope, multiply(last, addCall(Function.POWER, first, subtract(last, one)))),
                        multiply(lastSlope, multiply(result, addCall(Function.LN, first))));
            case ATAN2 ->
                multiply(
                        subtract(multiply(firstSlope, last), multiply(lastSlope, first)),
                        invert(add(multiply(first, first), multiply(last, last))));
            case CASE -> select(first, slopes[1], lastSlope);
            case GREATEST, LEAST -> select(addCall(Function.EQUAL, result, first), firstSlope, lastSlope);
            default -> multiply(firstSlope, differentiateUnary(function, result, first));
        };
    }

    private int differentiateUnary(Function function, int result, int argument) {
        int square = multiply(argument, argument);
        return switch (function) {
            case ABS -> addCall(Function.SIGN, argument);
            case SQRT -> multiply(addConstant(0.5), invert(result));
            case EXP -> result;
            case LN -> invert(argument);
            case LOG10 -> multiply(addConstant(1 / StrictMath.log(10)), invert(argument));
            case LOG2 -> multiply(addConstant(1 / StrictMath.log(2)), invert(argument));
            case SIN -> addCall(Function.COS, argument);
            case COS -> subtract(ZERO, addCall(Function.SIN, argument));
            case TAN -> add(one, multiply(result, result));
            case COT -> subtract(addConstant(-1), multiply(result, result));
            case ASIN -> invert(addCall(Function.SQRT, subtract(one, square)));
            case ACOS -> subtract(ZERO, invert(addCall(Function.SQRT, subtract(one, square))));
            case ATAN -> invert(add(one, square));
            case ASINH -> invert(addCall(Function.SQRT, add(one, square)));
            case ERF -> multiply(addConstant(2 / Math.sqrt(Math.PI)), addCall(Function.EXP, subtract(ZERO, square)));
            case WRAP_LONGITUDE -> one;
            // Conditions and rounding are piecewise constant.
            default -> ZERO;
        };
    }

    private int add(int left, int right) {
        return left == ZERO ? right : right == ZERO ? left : addCall(Function.ADD, left, right);
    }

    private int subtract(int left, int right) {
        return right == ZERO ? left : addCall(Function.SUBTRACT, materialize(left), right);
    }

    private int multiply(int left, int right) {
        if (left == ZERO || right == ZERO) {
            return ZERO;
        }
        return left == one
                ? right
                : right == one ? left : addCall(Function.MULTIPLY, Math.min(left, right), Math.max(left, right));
    }

    private int invert(int value) {
        return addCall(Function.DIVIDE, one, value);
    }

    private int select(int condition, int first, int second) {
        return first == second ? first : addCall(Function.CASE, condition, materialize(first), materialize(second));
    }

    private int materialize(int slope) {
        return slope == ZERO ? addConstant(0) : slope;
    }

    private int addCall(Function function, int... operands) {
        FitStep last = steps.get(operands[operands.length - 1]);
        if (function == Function.SUBTRACT
                && last.hasConstant()
                && steps.get(operands[0]).hasConstant()) {
            return addConstant(steps.get(operands[0]).getConstant() - last.getConstant());
        } else if (function == Function.POWER
                && last.hasConstant()
                && (last.getConstant() == 1 || last.getConstant() == 2)) {
            return last.getConstant() == 1 ? operands[0] : multiply(operands[0], operands[0]);
        }
        return addStep(FitStep.newBuilder()
                .setFunction(function)
                .addAllOperands(Ints.asList(operands))
                .build());
    }

    private int addConstant(double value) {
        return addStep(FitStep.newBuilder().setConstant(value).build());
    }

    private int addStep(FitStep step) {
        return indexesByStep.computeIfAbsent(step, _ -> {
            steps.add(step);
            return steps.size() - 1;
        });
    }
}
