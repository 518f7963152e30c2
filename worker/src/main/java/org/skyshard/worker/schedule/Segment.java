package org.skyshard.worker.schedule;

/** Successive slices of a visit whose bytes are loaded and released together. */
public final class Segment {
    public final Visit visit;
    public final int index;

    long bufferBytes;
    int readCount;
    int startedReadCount;
    int sliceCount;
    int startedSliceCount;
    int runningStepCount;
    boolean planned;

    Segment(Visit visit, int index) {
        this.visit = visit;
        this.index = index;
    }

    boolean isLoaded() {
        return planned && startedReadCount == readCount && runningStepCount == 0;
    }
}
