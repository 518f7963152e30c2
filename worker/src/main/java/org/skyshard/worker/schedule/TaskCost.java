package org.skyshard.worker.schedule;

/** A task's execution time and rows within the {@link OutlierDetector}'s window. */
final class TaskCost {
    private long executionNanos;
    private long rowCount;

    void addSlice(long sliceNanos, int sliceRowCount) {
        executionNanos += sliceNanos;
        rowCount += sliceRowCount;
    }

    void reset() {
        executionNanos = 0;
        rowCount = 0;
    }

    boolean isMeasured() {
        return rowCount > 0;
    }

    long getExecutionNanos() {
        return executionNanos;
    }

    double getNanosPerRow() {
        return (double) executionNanos / rowCount;
    }
}
