package org.skyshard.executor.aggregate.fit;

import java.util.Arrays;

/** Finds the Levenberg-Marquardt step whose scaled norm is about a given radius, by Moré's iteration on the damping. For one thread. */
final class TrustRegion {
    private static final int MAXIMUM_ITERATION_COUNT = 10;
    private static final double RADIUS_TOLERANCE = 0.1;

    /** The greatest norm that each column of the Jacobian has had, which makes steps independent of the parameters' units. */
    final double[] scales;

    final double[] step;

    /** 0 after a Gauss-Newton step. The next search starts from it. */
    double damping;

    private final int count;
    private final double[][] damped;
    private final double[] work;

    TrustRegion(int parameterCount) {
        count = parameterCount;
        scales = new double[count];
        step = new double[count];
        damped = new double[count][count + 1];
        work = new double[count + 1];
    }

    /** Sets {@link #step}, and returns its scaled norm. */
    double findStep(Linearization point, double radius) {
        double norm = solveTriangle(point.triangle);
        if (norm <= (1 + RADIUS_TOLERANCE) * radius) {
            damping = 0;
            return norm;
        }
        double gradientNorm = computeGradientNorm(point.triangle);
        double correction = computeCorrection(point.triangle, norm, radius);
        double lower = Double.isFinite(correction) ? correction : 0;
        double upper = gradientNorm / radius;
        damping = Math.min(Math.max(damping, lower), upper);
        damping = damping == 0 && Double.isFinite(norm) ? gradientNorm / norm : damping;
        for (int iteration = 1; ; iteration++) {
            damping = damping > 0 ? damping : Math.max(Double.MIN_NORMAL, 0.001 * upper);
            double previousNorm = norm;
            dampTriangle(point.triangle);
            norm = solveTriangle(damped);
            if (Math.abs(norm - radius) <= RADIUS_TOLERANCE * radius
                    || (lower == 0 && norm <= previousNorm && previousNorm < radius)
                    || iteration == MAXIMUM_ITERATION_COUNT) {
                return norm;
            }
            lower = norm > radius ? Math.max(lower, damping) : lower;
            upper = norm < radius ? Math.min(upper, damping) : upper;
            damping = Math.max(lower, damping + computeCorrection(damped, norm, radius));
        }
    }

    double computeScaledNorm(double[] vector) {
        double sum = 0;
        for (int index = 0; index < count; index++) {
            sum += (scales[index] * vector[index]) * (scales[index] * vector[index]);
        }
        return Math.sqrt(sum);
    }

    /** A parameter without influence does not change. */
    private double solveTriangle(double[][] triangle) {
        for (int row = count - 1; row >= 0; row--) {
            double sum = triangle[row][count];
            for (int column = row + 1; column < count; column++) {
                sum -= triangle[row][column] * step[column];
            }
            step[row] = triangle[row][row] == 0 ? 0 : sum / triangle[row][row];
        }
        return computeScaledNorm(step);
    }

    private double computeGradientNorm(double[][] triangle) {
        double sum = 0;
        for (int column = 0; column < count; column++) {
            double slope = 0;
            for (int row = 0; row <= column; row++) {
                slope += triangle[row][column] * triangle[row][count];
            }
            sum += (slope / scales[column]) * (slope / scales[column]);
        }
        return Math.sqrt(sum);
    }

    /** Returns the Newton correction of the damping for the equation {@code 1 / norm = 1 / radius}; NaN if the triangle is singular. */
    private double computeCorrection(double[][] triangle, double norm, double radius) {
        double square = 0;
        for (int column = 0; column < count; column++) {
            double sum = scales[column] * (scales[column] * step[column] / norm);
            for (int row = 0; row < column; row++) {
                sum -= triangle[row][column] * work[row];
            }
            work[column] = sum / triangle[column][column];
            square += work[column] * work[column];
        }
        return (norm - radius) / radius / square;
    }

    /** Adds a row {@code sqrt(damping) * scale} for each parameter to a copy of the triangle, by Givens rotations. */
    private void dampTriangle(double[][] triangle) {
        for (int row = 0; row < count; row++) {
            System.arraycopy(triangle[row], 0, damped[row], 0, count + 1);
        }
        double root = Math.sqrt(damping);
        for (int parameter = 0; parameter < count; parameter++) {
            Arrays.fill(work, 0);
            work[parameter] = root * scales[parameter];
            for (int pivot = parameter; pivot < count; pivot++) {
                double[] row = damped[pivot];
                double square = row[pivot] * row[pivot] + work[pivot] * work[pivot];
                if (work[pivot] == 0 || square == 0) {
                    continue;
                }
                double inverseLength = 1 / Math.sqrt(square);
                double cosine = row[pivot] * inverseLength;
                double sine = work[pivot] * inverseLength;
                for (int column = pivot; column <= count; column++) {
                    double rotated = cosine * row[column] + sine * work[column];
                    work[column] = cosine * work[column] - sine * row[column];
                    row[column] = rotated;
                }
            }
        }
    }
}
