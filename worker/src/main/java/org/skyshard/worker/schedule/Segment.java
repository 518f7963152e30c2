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

    Segment(ScheduledChunkRead chunkRead, int index) {
        this.chunkRead = chunkRead;
        this.index = index;
    }

    boolean isLoaded() {
        return planned && startedReadCount == readCount && runningStepCount == 0;
    }
}
