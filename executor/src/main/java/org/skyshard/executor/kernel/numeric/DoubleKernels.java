package org.skyshard.executor.kernel.numeric;

import static org.skyshard.executor.kernel.Operation.CALL_NANOS;
import static org.skyshard.executor.kernel.Operation.SCALAR_NANOS;
import static org.skyshard.executor.kernel.Operation.SIMD_NANOS;

import java.util.List;
import java.util.function.DoubleBinaryOperator;
import java.util.function.DoubleUnaryOperator;
import jdk.incubator.vector.DoubleVector;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorSpecies;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.DataType;
import org.skyshard.common.vector.DoubleColumn;
import org.skyshard.executor.kernel.Kernel;
import org.skyshard.executor.kernel.Operation;
import org.skyshard.executor.kernel.numeric.ArithmeticProgram.Apply;
import org.skyshard.executor.kernel.numeric.ArithmeticProgram.Load;
import org.skyshard.executor.kernel.numeric.ArithmeticProgram.Parameter;
import org.skyshard.executor.kernel.numeric.ArithmeticProgram.Step;
import org.skyshard.plan.Function;

/**
 * Functions of DOUBLE values. NaN is NULL, so IEEE arithmetic propagates NULL and reports domain errors by itself.
 * The cheap functions are defined in {@link ArithmeticProgram}.
 */
public final class DoubleKernels {
    private static final VectorSpecies<Double> DOUBLES = DoubleVector.SPECIES_PREFERRED;

    private static final Step FIRST_ARGUMENT = new Load(0, false);
    private static final Step CONSTANT = new Parameter(0);

    private DoubleKernels() {}

    @FunctionalInterface
    private interface UnaryLoop {
        void apply(double[] values, int rowCount, double[] results);
    }

    @FunctionalInterface
    private interface BinaryLoop {
        void apply(double[] left, double[] right, int rowCount, double[] results);
    }

    /** Returns a function of one or two DOUBLE arguments. */
    public static Operation create(Function function) {
        return switch (function) {
            case ADD, SUBTRACT, MULTIPLY, DIVIDE -> createGenerated(function, FIRST_ARGUMENT, new Load(1, false));
            case NEGATE, ABS, FLOOR, CEILING, SQRT -> createGenerated(function, FIRST_ARGUMENT, FIRST_ARGUMENT);
            case SIGN ->
                createUnary(SIMD_NANOS, (values, rowCount, results) -> {
                    for (int row = 0; row < rowCount; row++) {
                        results[row] = Math.signum(values[row]) + 0.0;
                    }
                });

            case LN -> createUnary(SCALAR_NANOS, Logarithm.NATURAL::compute);
            case LOG10 -> createUnary(SCALAR_NANOS, Logarithm.DECIMAL::compute);
            case EXP -> createUnary(SCALAR_NANOS, Exponential::compute);
            case SIN -> createUnary(SCALAR_NANOS, Sine::computeSines);
            case COS -> createUnary(SCALAR_NANOS, Sine::computeCosines);
            case TAN -> createCall(StrictMath::tan);
            case COT -> createCall(value -> value == 0 ? Double.NaN : 1 / StrictMath.tan(value));
            case ASIN -> createCall(StrictMath::asin);
            case ACOS -> createCall(StrictMath::acos);
            case ATAN -> createCall(StrictMath::atan);
            case LOG2 -> createCall(SpecialFunctions::computeLog2);
            case ASINH -> createCall(SpecialFunctions::computeAsinh);
            case ERF -> createCall(SpecialFunctions::computeErf);
            case WRAP_LONGITUDE -> createCall(SpecialFunctions::wrapLongitude);
            case WIDTH_BUCKET -> new Operation(new WidthBucketKernel(), DataType.BIGINT, 4 * SCALAR_NANOS);
            case ATAN2 -> createBinary(2 * SCALAR_NANOS, Arctangent::computeAngles);
            case MOD -> createBinary(2 * SCALAR_NANOS, DoubleKernels::computeRemainders);
            case POWER -> new Operation(Power::computeVectors, DataType.DOUBLE, 4 * SCALAR_NANOS);
            case GREATEST ->
                createBinary(
                        SIMD_NANOS,
                        (left, right, rowCount, results) -> selectExtreme(left, right, 1, rowCount, results));
            case LEAST ->
                createBinary(
                        SIMD_NANOS,
                        (left, right, rowCount, results) -> selectExtreme(left, right, -1, rowCount, results));
            default -> throw new IllegalArgumentException("function " + function + " does not take DOUBLE arguments");
        };
    }

    /** Returns a function of one argument for {@code value OP constant}, or null if there is no such form. */
    public static @Nullable Operation createWithConstant(Function function, double constant) {
        return switch (function) {
            case ADD, MULTIPLY, DIVIDE ->
                function == Function.DIVIDE && constant == 0
                        ? null
                        : createGenerated(function, FIRST_ARGUMENT, CONSTANT, constant);
            case POWER ->
                Power.isMultiplied(constant)
                        ? createUnary(
                                4 * SIMD_NANOS,
                                (values, rowCount, results) ->
                                        Power.computeIntegerPowers(values, (int) constant, rowCount, results))
                        : null;
            default -> null;
        };
    }

    /** Returns {@code constant - value}. */
    public static Operation createSubtractFrom(double constant) {
        return createGenerated(Function.SUBTRACT, CONSTANT, FIRST_ARGUMENT, constant);
    }

    /** Returns POWER with the exponent 0.5, which differs from SQRT at -0 and at negative infinity. */
    public static Operation createHalfPower() {
        return createUnary(SCALAR_NANOS, (values, rowCount, results) -> {
            for (int row = 0; row < rowCount; row++) {
                results[row] = Math.sqrt(values[row] + 0.0);
            }
            for (int row = 0; row < rowCount; row++) {
                if (values[row] == Double.NEGATIVE_INFINITY) {
                    results[row] = Double.POSITIVE_INFINITY;
                }
            }
        });
    }

    /** Returns POWER of two arguments, of which the first is the same in all rows. */
    public static Operation createPowerOfConstant() {
        return new Operation(Power::computeWithConstantBase, DataType.DOUBLE, 2 * SCALAR_NANOS);
    }

    /** Returns {@code constant / value}. */
    public static Operation createDivisionOf(double constant) {
        return createGenerated(Function.DIVIDE, CONSTANT, FIRST_ARGUMENT, constant);
    }

    private static Operation createGenerated(Function function, Step left, Step right, double... constants) {
        double nanosPerRow = switch (function) {
            case DIVIDE -> 2 * SIMD_NANOS;
            case SQRT -> 4 * SIMD_NANOS;
            default -> SIMD_NANOS;
        };
        return new Operation(
                new ArithmeticProgram(List.of(left, right, new Apply(function, 0, 1))).createKernel(constants),
                DataType.DOUBLE,
                nanosPerRow);
    }

    /** A result in [0, |divisor|) proves that the estimated quotient was right, and the remainder is then exact. */
    private static void computeRemainders(double[] left, double[] right, int rowCount, double[] results) {
        for (int row = 0; row < rowCount; row++) {
            double dividend = Math.abs(left[row]);
            double divisor = Math.abs(right[row]);
            results[row] = Math.fma(-Math.floor(dividend / divisor), divisor, dividend);
        }
        int row = 0;
        for (; row < DOUBLES.loopBound(rowCount); row += DOUBLES.length()) {
            DoubleVector result = DoubleVector.fromArray(DOUBLES, results, row);
            if (!result.compare(VectorOperators.GE, 0.0)
                    .and(result.lt(DoubleVector.fromArray(DOUBLES, right, row).abs()))
                    .and(DoubleVector.fromArray(DOUBLES, left, row).compare(VectorOperators.GT, 0.0))
                    .allTrue()) {
                break;
            }
        }
        for (; row < rowCount; row++) {
            if (!(results[row] >= 0 && results[row] < Math.abs(right[row]))) {
                results[row] = left[row] % right[row];
            } else if (!(left[row] > 0)) {
                results[row] = Math.copySign(results[row], left[row]);
            }
        }
    }

    /** Selects the greater value if {@code sign} is 1, and the lesser if it is -1, ignoring NaN. */
    private static void selectExtreme(double[] left, double[] right, double sign, int rowCount, double[] results) {
        int row = 0;
        for (; row < DOUBLES.loopBound(rowCount); row += DOUBLES.length()) {
            DoubleVector first = DoubleVector.fromArray(DOUBLES, left, row);
            DoubleVector second = DoubleVector.fromArray(DOUBLES, right, row);
            first.blend(second, first.mul(sign).lt(second.mul(sign)).or(first.compare(VectorOperators.NE, first)))
                    .intoArray(results, row);
        }
        for (; row < rowCount; row++) {
            results[row] = left[row] * sign < right[row] * sign || Double.isNaN(left[row]) ? right[row] : left[row];
        }
    }

    private static Operation createCall(DoubleUnaryOperator function) {
        return createUnary(CALL_NANOS, (values, rowCount, results) -> {
            for (int row = 0; row < rowCount; row++) {
                results[row] = function.applyAsDouble(values[row]);
            }
        });
    }

    static Operation createBinaryCall(double nanosPerRow, DoubleBinaryOperator function) {
        return createBinary(nanosPerRow, (left, right, rowCount, results) -> {
            for (int row = 0; row < rowCount; row++) {
                results[row] = function.applyAsDouble(left[row], right[row]);
            }
        });
    }

    private static Operation createUnary(double nanosPerRow, UnaryLoop loop) {
        Kernel kernel = (arguments, rowCount, output) -> {
            double[] results = output.getDoubles(rowCount);
            loop.apply(((DoubleColumn) arguments[0]).values(), rowCount, results);
            return new DoubleColumn(results);
        };
        return new Operation(kernel, DataType.DOUBLE, nanosPerRow);
    }

    private static Operation createBinary(double nanosPerRow, BinaryLoop loop) {
        Kernel kernel = (arguments, rowCount, output) -> {
            double[] results = output.getDoubles(rowCount);
            loop.apply(
                    ((DoubleColumn) arguments[0]).values(), ((DoubleColumn) arguments[1]).values(), rowCount, results);
            return new DoubleColumn(results);
        };
        return new Operation(kernel, DataType.DOUBLE, nanosPerRow);
    }
}
