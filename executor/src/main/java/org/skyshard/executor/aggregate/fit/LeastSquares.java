package org.skyshard.executor.aggregate.fit;

import java.util.Arrays;
import java.util.function.IntConsumer;
import org.skyshard.plan.FitStep;

/**
 * Minimizes chi-square by the trust-region method of Moré (1978), with MINPACK's rules for the radius, so that it usually ends in the
 * same local minimum as SciPy. It reads the rows once for each iteration, a block at a time. For one thread.
 */
public final class LeastSquares {
    /** The registers of a typical model then fit the first-level cache. The result's last bits depend on this value. */
    private static final int BLOCK_ROW_COUNT = 256;

    private static final double CHI_SQUARE_TOLERANCE = 1e-8;
    private static final double PARAMETER_TOLERANCE = 1e-12;
    private static final double INITIAL_RADIUS_FACTOR = 100;
    private static final int ITERATIONS_PER_PARAMETER = 100;

    /** A column whose part outside the span of the others is a smaller share of it depends on them. */
    private static final double SINGULARITY_TOLERANCE = 1e-13;

    private static final int CHECKED_INSTRUCTION_COUNT = 4096;

    private final FitProgram program;
    private final int parameterCount;
    private final ModelEvaluator evaluator;
    private final TrustRegion region;
    private final double[] weights = new double[BLOCK_ROW_COUNT];
    private final double[][] columns;
    private final double[] slope = new double[1];
    private Linearization current;
    private Linearization trial;
    private int uncheckedInstructionCount;

    /** The rows of a group, in a fixed order: the values, their errors, and the model's other arguments. */
    public interface Rows {
        long getRowCount();

        /** Copies successive blocks of up to {@code blockRowCount} rows to the first arrays of {@code target}, and passes on each one's row count. */
        void readBlocks(double[][] target, int blockRowCount, IntConsumer consumer);
    }

    public LeastSquares(FitProgram program) {
        this.program = program;
        parameterCount = program.getParameterCount();
        evaluator = new ModelEvaluator(program, BLOCK_ROW_COUNT);
        region = new TrustRegion(parameterCount);
        columns = new double[parameterCount + 1][BLOCK_ROW_COUNT];
        current = new Linearization(parameterCount);
        trial = new Linearization(parameterCount);
    }

    /** Returns the parameters, their errors and chi-square; an empty array for too few rows, or if the fit does not converge. */
    public double[] fitRows(Rows rows, Runnable cancellationCheck) {
        if (rows.getRowCount() < parameterCount) {
            return new double[0];
        }
        rows.readBlocks(evaluator.registers, BLOCK_ROW_COUNT, rowCount -> {
            for (int parameter = 0; parameter < parameterCount; parameter++) {
                FitStep initial = program.initialSteps.get(parameter);
                current.parameters[parameter] = initial.hasArgument()
                        ? evaluator.registers[initial.getArgument()][rowCount - 1]
                        : initial.getConstant();
            }
            prepareBlock(rowCount);
        });
        linearizeModel(current, rows, cancellationCheck);
        return current.isFinite() && minimizeChiSquare(rows, cancellationCheck) ? describeMinimum() : new double[0];
    }

    private boolean minimizeChiSquare(Rows rows, Runnable cancellationCheck) {
        for (int parameter = 0; parameter < parameterCount; parameter++) {
            double norm = current.computeColumnNorm(parameter);
            region.scales[parameter] = norm == 0 ? 1 : norm;
        }
        region.damping = 0;
        double initialNorm = region.computeScaledNorm(current.parameters);
        double radius =
                INITIAL_RADIUS_FACTOR * (initialNorm == 0 ? Math.max(1, Math.sqrt(current.chiSquare)) : initialNorm);
        for (int iteration = 0; iteration < ITERATIONS_PER_PARAMETER * (parameterCount + 1); iteration++) {
            double stepNorm = region.findStep(current, radius);
            if (stepNorm == 0 || !Double.isFinite(stepNorm)) {
                return stepNorm == 0;
            }
            double predicted = current.predictDecrease(region.step, slope);
            // An undamped step that promises almost nothing is not worth an evaluation.
            if (region.damping == 0 && Math.abs(predicted) <= CHI_SQUARE_TOLERANCE / 10 * current.chiSquare) {
                return true;
            }
            for (int parameter = 0; parameter < parameterCount; parameter++) {
                trial.parameters[parameter] = current.parameters[parameter] + region.step[parameter];
            }
            linearizeModel(trial, rows, cancellationCheck);

            boolean hasDiverged = !trial.isFinite() || trial.chiSquare >= 100 * current.chiSquare;
            double actual = hasDiverged ? -current.chiSquare : current.chiSquare - trial.chiSquare;
            double ratio = predicted > 0 ? actual / predicted : 0;
            radius = iteration == 0 ? Math.min(radius, stepNorm) : radius;
            if (ratio <= 0.25) {
                // The minimum of the parabola along the step.
                double factor = hasDiverged
                        ? 0.1
                        : actual >= 0 || slope[0] <= 0 ? 0.5 : Math.max(0.1, slope[0] / (2 * slope[0] - actual));
                radius = factor * Math.min(radius, 10 * stepNorm);
                region.damping /= factor;
            } else if (region.damping == 0 || ratio >= 0.75) {
                radius = 2 * stepNorm;
                region.damping /= 2;
            }
            boolean hasConverged =
                    Math.max(Math.abs(actual), predicted) <= CHI_SQUARE_TOLERANCE * current.chiSquare && ratio <= 2;
            if (ratio >= 1e-4) {
                acceptTrial();
            }
            if (hasConverged || radius <= PARAMETER_TOLERANCE * region.computeScaledNorm(current.parameters)) {
                return true;
            }
        }
        return false;
    }

    private void acceptTrial() {
        Linearization accepted = trial;
        trial = current;
        current = accepted;
        for (int parameter = 0; parameter < parameterCount; parameter++) {
            region.scales[parameter] = Math.max(region.scales[parameter], current.computeColumnNorm(parameter));
        }
    }

    private void linearizeModel(Linearization point, Rows rows, Runnable cancellationCheck) {
        point.clearRows();
        if (rows.getRowCount() <= BLOCK_ROW_COUNT) {
            addBlock(point, (int) rows.getRowCount(), cancellationCheck);
            return;
        }
        rows.readBlocks(evaluator.registers, BLOCK_ROW_COUNT, rowCount -> {
            prepareBlock(rowCount);
            addBlock(point, rowCount, cancellationCheck);
        });
    }

    /** Pads the block with copies of its last row that have no weight. */
    private void prepareBlock(int rowCount) {
        double[] errors = evaluator.registers[1];
        for (int row = 0; row < rowCount; row++) {
            weights[row] = 1 / errors[row];
        }
        Arrays.fill(weights, rowCount, padRowCount(rowCount), 0);
        for (int column = 0; column < program.columnCount; column++) {
            double[] values = evaluator.registers[column];
            Arrays.fill(values, rowCount, padRowCount(rowCount), values[rowCount - 1]);
        }
    }

    private void addBlock(Linearization point, int rowCount, Runnable cancellationCheck) {
        uncheckedInstructionCount += program.instructions.length + parameterCount * parameterCount;
        if (uncheckedInstructionCount >= CHECKED_INSTRUCTION_COUNT) {
            uncheckedInstructionCount = 0;
            cancellationCheck.run();
        }
        int paddedCount = padRowCount(rowCount);
        double[][] registers = evaluator.registers;
        evaluator.evaluateBlock(point.parameters, paddedCount);
        double[] residuals = columns[parameterCount];
        BlockKernels.subtractBlocks(
                registers[0], -1, registers[program.value.index()], program.value.getMask(), residuals, paddedCount);
        BlockKernels.multiplyBlocks(residuals, -1, weights, -1, residuals, paddedCount);
        for (int parameter = 0; parameter < parameterCount; parameter++) {
            FitProgram.Register derivative = program.derivatives[parameter];
            BlockKernels.weighDerivatives(
                    registers[derivative.index()], derivative.getMask(), weights, columns[parameter], paddedCount);
        }
        point.addRows(columns, paddedCount);
    }

    private static int padRowCount(int rowCount) {
        return Math.ceilDiv(rowCount, BlockKernels.LANE_COUNT) * BlockKernels.LANE_COUNT;
    }

    /** The variances are the diagonal of the inverse of R'R. A parameter without influence has an infinite error, and all have if some depend on others. */
    private double[] describeMinimum() {
        double[] results = Arrays.copyOf(current.parameters, 2 * parameterCount + 1);
        double[][] triangle = current.triangle;
        boolean isSingular = false;
        for (int parameter = 0; parameter < parameterCount; parameter++) {
            isSingular |= Math.abs(triangle[parameter][parameter])
                    < SINGULARITY_TOLERANCE * current.computeColumnNorm(parameter);
        }
        double[] inverseRow = region.step;
        for (int parameter = 0; parameter < parameterCount; parameter++) {
            double variance = 0;
            for (int column = parameter; column < parameterCount; column++) {
                double sum = column == parameter ? 1 : 0;
                for (int row = parameter; row < column; row++) {
                    sum -= inverseRow[row] * triangle[row][column];
                }
                inverseRow[column] = triangle[column][column] == 0 ? 0 : sum / triangle[column][column];
                variance += inverseRow[column] * inverseRow[column];
            }
            results[parameterCount + parameter] =
                    isSingular || !(variance > 0) ? Double.POSITIVE_INFINITY : Math.sqrt(variance);
        }
        results[2 * parameterCount] = current.chiSquare;
        return results;
    }
}
