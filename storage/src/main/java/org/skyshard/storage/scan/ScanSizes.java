package org.skyshard.storage.scan;

/** Divides a chunk into segments, which are loaded together, and slices, for buffers of {@code bufferBytes} in all. */
public record ScanSizes(long bufferBytes, int threadCount) {
    /** Reads of this size reach the bandwidth of a hard disk, and those of the minimum that of a cloud volume. */
    private static final long PREFERRED_READ_BYTES = 2 << 20;

    private static final long MINIMUM_READ_BYTES = 256 << 10;
    private static final long MAXIMUM_SLICE_BYTES = 16 << 20;

    /** A slice takes 80 queries about 100 ms: short enough to switch convoys, long enough to amortize its set-up. */
    private static final int PARENT_SLICE_ROW_COUNT = 32_768;

    private static final int CHILD_SLICE_ROW_COUNT = 262_144;

    /** Returns the size of a segment: four fit the buffers, or two if they have hundreds of columns. */
    public long getSegmentBytes(int columnCount) {
        long limit = Math.clamp(columnCount * MINIMUM_READ_BYTES, bufferBytes / 5, bufferBytes * 3 / 8);
        return Math.min(Math.max(1, columnCount) * PREFERRED_READ_BYTES, limit);
    }

    /** Returns the size of a slice, such that the buffers hold two for each thread. */
    public long getSliceBytes() {
        return Math.min(MAXIMUM_SLICE_BYTES, bufferBytes / Math.max(10, 2L * threadCount));
    }

    int getSliceRowCount(double bytesPerRow, boolean readsChildren) {
        return Math.clamp(
                (long) (getSliceBytes() / Math.max(1, bytesPerRow)),
                1,
                readsChildren ? CHILD_SLICE_ROW_COUNT : PARENT_SLICE_ROW_COUNT);
    }
}
