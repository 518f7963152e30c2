package org.skyshard.executor.model;

import java.util.function.LongConsumer;

/** Accounts for the memory of one compilation, before each allocation. For one thread. */
final class ModelMemory {
    private static final long RESERVATION_STEP_BYTES = 1 << 20;

    private final LongConsumer reservation;
    private long retainedBytes;
    private long temporaryBytes;
    private long reservedBytes;

    /** @param reservation receives the total that is needed from now on, and throws to refuse it */
    ModelMemory(LongConsumer reservation) {
        this.reservation = reservation;
    }

    /** For what the compiled model keeps. */
    void addRetainedBytes(long byteCount) {
        retainedBytes += byteCount;
        ensureHeadroom(0);
    }

    /** For what is garbage after the compilation. */
    void addTemporaryBytes(long byteCount) {
        temporaryBytes += byteCount;
        ensureHeadroom(0);
    }

    /** For what is garbage before the next call of this method. */
    void ensureHeadroom(long byteCount) {
        if (retainedBytes + temporaryBytes + byteCount > reservedBytes) {
            reservedBytes = retainedBytes + temporaryBytes + byteCount + RESERVATION_STEP_BYTES;
            reservation.accept(reservedBytes);
        }
    }

    long getRetainedBytes() {
        return retainedBytes;
    }
}
