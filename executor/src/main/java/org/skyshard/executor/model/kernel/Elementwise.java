package org.skyshard.executor.model.kernel;

import com.google.errorprone.annotations.Immutable;
import org.apache.commons.math3.special.Erf;
import org.jspecify.annotations.Nullable;

/** The functions of one or two elements. A function of one ignores its second operand. */
public enum Elementwise {
    ADD(Double::sum, FloatKernels::addArrays),
    SUBTRACT((x, y) -> x - y, FloatKernels::subtractArrays),
    MULTIPLY((x, y) -> x * y, FloatKernels::multiplyArrays),
    DIVIDE((x, y) -> x / y, FloatKernels::divideArrays),
    MAXIMUM(Math::max, FloatKernels::selectMaxima),
    MINIMUM(Math::min, FloatKernels::selectMinima),
    /** The first operand, times the second where it is negative. */
    LEAKY_RELU((x, y) -> x < 0 ? x * y : x, FloatKernels::scaleNegatives),
    SIGMOID((x, _) -> 1 / (1 + StrictMath.exp(-x)), FloatKernels::computeSigmoids),
    TANH((x, _) -> StrictMath.tanh(x), FloatKernels::computeTangents),
    ERF((x, _) -> Erf.erf(x), FloatKernels::computeErrorFunctions),
    SOFTPLUS((x, _) -> Math.max(x, 0) + StrictMath.log1p(StrictMath.exp(-Math.abs(x))), FloatKernels::computeSoftplus),
    /** For an operand that is not positive. */
    DECAY((x, _) -> StrictMath.exp(x), FloatKernels::computeDecays),
    SQRT((x, _) -> Math.sqrt(x), FloatKernels::computeRoots),
    EXP((x, _) -> StrictMath.exp(x), null),
    LOG((x, _) -> StrictMath.log(x), null),
    POWER(StrictMath::pow, null),
    ABS((x, _) -> Math.abs(x), null),
    IDENTITY((x, _) -> x, null),
    TRUNCATE((x, _) -> x < 0 ? Math.ceil(x) : Math.floor(x), null),
    DIVIDE_UNLESS_ZERO((x, y) -> y == 0 ? x : x / y, null),
    IS_NAN((x, _) -> Double.isNaN(x) ? 1 : 0, null),
    EQUAL((x, y) -> x == y ? 1 : 0, null),
    GREATER((x, y) -> x > y ? 1 : 0, null);

    @Immutable
    private interface ScalarFunction {
        double apply(double first, double second);
    }

    @Immutable
    private interface FloatLoop {
        void apply(float[] first, float[] second, float[] results);
    }

    private final ScalarFunction function;
    private final @Nullable FloatLoop floatLoop;

    Elementwise(ScalarFunction function, @Nullable FloatLoop floatLoop) {
        this.function = function;
        this.floatLoop = floatLoop;
    }

    /** The three tensors have the same width. */
    public Step createStep(Tensor first, Tensor second, Tensor result) {
        FloatLoop loop = floatLoop;
        if (loop != null && first.isFloat() && second.isFloat() && result.isFloat()) {
            return workspace ->
                    loop.apply(workspace.getFloats(first), workspace.getFloats(second), workspace.getFloats(result));
        }
        return workspace -> {
            for (int start = 0; start < result.width() * workspace.stride; start += workspace.stride) {
                for (int index = start; index < start + workspace.rowCount; index++) {
                    workspace.setValue(
                            result,
                            index,
                            function.apply(workspace.getValue(first, index), workspace.getValue(second, index)));
                }
            }
        };
    }
}
