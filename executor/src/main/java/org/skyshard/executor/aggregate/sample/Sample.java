package org.skyshard.executor.aggregate.sample;

import java.util.function.Supplier;

/** The rows of one group, in memory or in a spill file. All columns are DOUBLE, without -0.0. Only those that are not required have NULLs. */
public record Sample(long rowCount, Supplier<SampleCursor> cursorFactory) {
    public static Sample createFromColumns(double[][] columns, int rowCount) {
        return new Sample(rowCount, () -> new SampleCursor(columns, rowCount));
    }

    SampleCursor openCursor() {
        return cursorFactory.get();
    }

    /** Copies the first {@code columnCount} columns into memory. */
    public double[][] readColumns(int columnCount) {
        double[][] columns = new double[columnCount][Math.toIntExact(rowCount)];
        try (SampleCursor cursor = openCursor()) {
            for (int row = 0; cursor.advanceRow(); row++) {
                for (int column = 0; column < columnCount; column++) {
                    columns[column][row] = cursor.getValue(column);
                }
            }
        }
        return columns;
    }
}
