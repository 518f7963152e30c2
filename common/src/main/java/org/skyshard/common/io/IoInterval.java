package org.skyshard.common.io;

/** The requests of a disk since {@code startNanos}. Rates are per nanosecond. */
final class IoInterval {
    final long startNanos;
    long byteCount;
    long operationCount;

    IoInterval(long startNanos) {
        this.startNanos = startNanos;
    }

    void addRequest(long requestBytes) {
        byteCount += requestBytes;
        operationCount++;
    }

    double getByteRate(long nanos) {
        return (double) byteCount / (nanos - startNanos);
    }

    double getOperationRate(long nanos) {
        return (double) operationCount / (nanos - startNanos);
    }
}
