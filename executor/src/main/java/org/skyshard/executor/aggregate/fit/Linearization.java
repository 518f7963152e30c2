package org.skyshard.executor.aggregate.fit;

import java.util.Arrays;

/**
 * The problem at one point: chi-square, and the triangular factor of the weighted Jacobian J = QR. The normal equations would lose
 * twice as many digits, which a polynomial in MJD does not have.
 */
final class Linearization {
    final double[] parameters;

    /** Row i has row i of R, and then element i of Q'r, where r is the weighted data minus the model. */
    final double[][] triangle;

    double chiSquare;

    private final double[] sums = new double[BlockKernels.LANE_COUNT];

    Linearization(int parameterCount) {
        parameters = new double[parameterCount];
        triangle = new double[parameterCount][parameterCount + 1];
    }

    void clearRows() {
        chiSquare = 0;
        for (double[] row : triangle) {
            Arrays.fill(row, 0);
        }
    }

    /** Adds rows by Householder reflections. {@code columns} has those of J and then r, and is overwritten. */
    void addRows(double[][] columns, int rowCount) {
        int count = parameters.length;
        chiSquare += BlockKernels.sumProducts(columns[count], columns[count], rowCount, sums);
        for (int pivot = 0; pivot < count; pivot++) {
            double[] row = triangle[pivot];
            double square = BlockKernels.sumProducts(columns[pivot], columns[pivot], rowCount, sums);
            if (square < Double.MIN_NORMAL) {
                continue;
            }
            double diagonal = -Math.copySign(Math.sqrt(row[pivot] * row[pivot] + square), row[pivot]);
            double head = row[pivot] - diagonal;
            double scale = 1 / (diagonal * head);
            row[pivot] = diagonal;
            for (int column = pivot + 1; column <= count; column++) {
                double factor = scale
                        * (head * row[column]
                                + BlockKernels.sumProducts(columns[pivot], columns[column], rowCount, sums));
                row[column] += factor * head;
                if (pivot + 1 < count) {
                    BlockKernels.addMultiple(factor, columns[pivot], columns[column], rowCount);
                }
            }
        }
    }

    boolean isFinite() {
        double sum = chiSquare;
        for (double[] row : triangle) {
            for (double element : row) {
                sum += element;
            }
        }
        return Double.isFinite(sum);
    }

    /** Returns the norm of a column of J. */
    double computeColumnNorm(int column) {
        double sum = 0;
        for (int row = 0; row <= column; row++) {
            sum += triangle[row][column] * triangle[row][column];
        }
        return Math.sqrt(sum);
    }

    /** Returns the decrease of chi-square that the linear model predicts for {@code step}, and stores half of its initial rate in {@code slope[0]}. */
    double predictDecrease(double[] step, double[] slope) {
        double square = 0;
        slope[0] = 0;
        for (int row = 0; row < step.length; row++) {
            double change = 0;
            for (int column = row; column < step.length; column++) {
                change += triangle[row][column] * step[column];
            }
            square += change * change;
            slope[0] += change * triangle[row][step.length];
        }
        return 2 * slope[0] - square;
    }
}
