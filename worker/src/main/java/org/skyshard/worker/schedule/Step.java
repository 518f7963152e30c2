package org.skyshard.worker.schedule;

/** Work that {@link ScanSchedule} hands out. The caller performs it and then calls the matching finish method. */
public sealed interface Step {
    default ScheduledChunkRead getChunkRead() {
        return switch (this) {
            case Open(ScheduledChunkRead chunkRead) -> chunkRead;
            case Plan(Segment segment) -> segment.chunkRead;
            case Read(Segment segment, int _) -> segment.chunkRead;
            case Execute(Segment segment, int _) -> segment.chunkRead;
            case Release(Segment segment) -> segment.chunkRead;
            case Close(ScheduledChunkRead chunkRead) -> chunkRead;
        };
    }

    /** Opens the chunk's files and divides its rows into segments. */
    record Open(ScheduledChunkRead chunkRead) implements Step {}

    /** Finds the segment's bytes that are not in memory, and allocates their buffers. */
    record Plan(Segment segment) implements Step {}

    record Read(Segment segment, int readIndex) implements Step {}

    record Execute(Segment segment, int sliceIndex) implements Step {}

    /** Frees the segment's buffers. No other step of the segment is running. */
    record Release(Segment segment) implements Step {}

    /** Ends the chunk read, all of whose segments are released. */
    record Close(ScheduledChunkRead chunkRead) implements Step {}
}
