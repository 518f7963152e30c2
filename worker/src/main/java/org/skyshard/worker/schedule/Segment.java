package org.skyshard.worker.schedule;

/** Successive slices of a chunk read whose bytes are loaded and released together. */
public final class Segment {
    public final ScheduledChunkRead chunkRead;
    public final int index;

    long bufferBytes;
    int readCount;
    int startedReadCount;
    int sliceCount;
    int startedSliceCount;
    int runningStepCount;
    boolean planned;
    /** Whether its buffers count against the part that is reserved for small segments. */
    boolean usesReserve;

    Segment(ScheduledChunkRead chunkRead, int index) {
        this.chunkRead = chunkRead;
        this.index = index;
    }

    boolean isLoaded() {
        return planned && startedReadCount == readCount && runningStepCount == 0;
    }
}
