package org.skyshard.worker.schedule;

import org.skyshard.storage.scan.ColumnCost;

/** Predicts the time of reads from the throughput that recent reads had while any was running. */
final class DiskModel {
    /** The fixed cost of a read, as a number of bytes. */
    static final double READ_OVERHEAD_BYTES = 8 << 10;

    private static final double AVERAGED_NANOS = 10e9;

    private double busyNanos = 1e6;
    private double byteCount = 250e3;
    private int runningReadCount;
    private long eventNanos;

    int getRunningReadCount() {
        return runningReadCount;
    }

    void beginRead(long nanos) {
        if (runningReadCount++ == 0) {
            eventNanos = nanos;
        }
    }

    /** Forgets running reads, which then say nothing about the throughput. */
    void removeReads(int readCount) {
        runningReadCount -= readCount;
    }

    void finishRead(long readBytes, long nanos) {
        double decay = Math.exp((eventNanos - nanos) / AVERAGED_NANOS);
        busyNanos = busyNanos * decay + (nanos - eventNanos);
        byteCount = byteCount * decay + readBytes + READ_OVERHEAD_BYTES;
        eventNanos = nanos;
        runningReadCount--;
    }

    double estimateNanos(double readBytes) {
        return (readBytes + READ_OVERHEAD_BYTES) * busyNanos / byteCount;
    }

    /** Returns the time that the disk spends on the column in an average chunk. */
    double estimateNanos(ColumnCost column) {
        return column.getMissRate() * estimateNanos(column.getBytesPerChunk());
    }
}
