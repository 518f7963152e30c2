package org.skyshard.common.io;

/** The two limits of one period of pacing, and the choice of the one that a stall or a delay is due to. */
final class PacingLimits {
    /** Shorter stalls often have other causes than throttling. */
    static final long LONG_STALL_NANOS = 80_000_000;

    private static final long WINDOW_NANOS = 200_000_000;

    /** A limit may have caused a stall if its usage was at least this share of its estimated capacity. */
    private static final double SATURATION = 0.97;

    /** If both may have, larger requests than this are taken to exhaust the bytes. */
    private static final int LARGE_REQUEST_BYTES = 128 << 10;

    /** Usage before this time may have come from a larger bucket or capacity. */
    long startNanos;

    private final RateLimit bytes;
    private final RateLimit operations;
    private long windowStartNanos;

    /** The time in this window for which only that limit delayed requests. */
    private long byteDelayNanos;

    private long operationDelayNanos;
    private long windowByteCount;
    private long windowOperationCount;
    private double meanRequestBytes;

    PacingLimits(RateLimit bytes, RateLimit operations, long nanos) {
        this.bytes = bytes;
        this.operations = operations;
        startNanos = nanos;

        refillBucket(nanos);
    }

    PacedRates getRates() {
        return new PacedRates((long) (bytes.getRate() * 1e9), (long) (operations.getRate() * 1e9));
    }

    void raiseIfAtypical(PacedRates typical, long nanos) {
        bytes.raiseIfAtypical(typical.bytes() / 1e9, nanos);
        operations.raiseIfAtypical(typical.operations() / 1e9, nanos);
    }

    long getDelayNanos(long nanos) {
        return Math.max(bytes.getDelayNanos(nanos), operations.getDelayNanos(nanos));
    }

    void chargeLookup(long byteCount, long nanos) {
        bytes.chargeLookup(byteCount, nanos);
        operations.chargeLookup(1, nanos);
        windowByteCount += byteCount;
        windowOperationCount++;
    }

    void chargeRequest(long byteCount, long nanos) {
        if (nanos - windowStartNanos >= WINDOW_NANOS) {
            increaseIfBinding(bytes, windowByteCount, byteDelayNanos, nanos);
            increaseIfBinding(operations, windowOperationCount, operationDelayNanos, nanos);
            startWindow(nanos);
        }
        bytes.chargeRequest(byteCount, nanos);
        operations.chargeRequest(1, nanos);
        windowByteCount += byteCount;
        windowOperationCount++;
        meanRequestBytes += (byteCount - meanRequestBytes) / 64;
        long difference = bytes.getDelayNanos(nanos) - operations.getDelayNanos(nanos);
        byteDelayNanos += Math.max(0, difference);
        operationDelayNanos += Math.max(0, -difference);
    }

    /** Handles a long or repeated stall. */
    void handleStall(long stallStartNanos, long nanos) {
        double byteRate = bytes.history.estimateRate(startNanos, stallStartNanos);
        double operationRate = operations.history.estimateRate(startNanos, stallStartNanos);
        double byteUse = byteRate / bytes.getCapacity();
        double operationUse = operationRate / operations.getCapacity();
        boolean blamesBytes =
                Math.min(byteUse, operationUse) < 0.85 ? byteUse > operationUse : blamesBytes(byteUse, operationUse);
        RateLimit cause = blamesBytes ? bytes : operations;
        double use = blamesBytes ? byteUse : operationUse;
        if (use >= SATURATION) {
            cause.confirmCapacity(blamesBytes ? byteRate : operationRate, nanos);
            (blamesBytes ? operations : bytes).raiseCapacity(blamesBytes ? operationRate : byteRate);
            refillBucket(nanos);
        } else if (use >= SATURATION / 2 && nanos - stallStartNanos > LONG_STALL_NANOS) {
            cause.reduceCapacity();
        }
    }

    /** Handles a second of frequent stalls. Unless they were sustained, it may have been partly idle, and lowers a limit only a little. */
    void handleThrottling(double byteRate, double operationRate, boolean isSustained, long nanos) {
        boolean blamesBytes = blamesBytes(byteRate / bytes.getCapacity(), operationRate / operations.getCapacity());
        RateLimit cause = blamesBytes ? bytes : operations;
        cause.resetCapacity(
                Math.max(blamesBytes ? byteRate : operationRate, isSustained ? 0 : SATURATION * cause.getCapacity()),
                nanos);
        startNanos = nanos;
        refillBucket(nanos);
    }

    /** The arguments are shares of the estimated capacities. */
    private boolean blamesBytes(double byteUse, double operationUse) {
        if (Math.min(byteUse, operationUse) < Math.min(SATURATION, 0.6 * Math.max(byteUse, operationUse))) {
            return byteUse > operationUse;
        }
        return bytes.getHoldNanos() == operations.getHoldNanos()
                ? meanRequestBytes > LARGE_REQUEST_BYTES
                : bytes.getHoldNanos() > operations.getHoldNanos();
    }

    /** The requests that waited for a stall leave the bucket empty, and the next burst of lookups would stall again. */
    private void refillBucket(long nanos) {
        bytes.addDelay(UsageHistory.BURST_NANOS / 2, nanos);
        operations.addDelay(UsageHistory.BURST_NANOS / 2, nanos);
        startWindow(nanos);
    }

    private void increaseIfBinding(RateLimit limit, long usage, long delayNanos, long nanos) {
        long elapsedNanos = nanos - windowStartNanos;
        double use = usage / limit.getRate() / elapsedNanos;
        if (use > (limit.getHoldNanos() == 0 ? 0.55 : 0.85) || use > 0.1 && delayNanos > 0.03 * elapsedNanos) {
            limit.increaseRate(nanos);
        }
    }

    private void startWindow(long nanos) {
        windowStartNanos = nanos;
        byteDelayNanos = 0;
        operationDelayNanos = 0;
        windowByteCount = 0;
        windowOperationCount = 0;
    }
}
