package org.skyshard.worker.schedule;

/** Work that {@link ScanSchedule} hands out. The caller performs it and then calls the matching finish method. */
public sealed interface Step {
    default Visit getVisit() {
        return switch (this) {
            case Open(Visit visit) -> visit;
            case Plan(Segment segment) -> segment.visit;
            case Read(Segment segment, int _) -> segment.visit;
            case Execute(Segment segment, int _) -> segment.visit;
            case Release(Segment segment) -> segment.visit;
            case Close(Visit visit) -> visit;
        };
    }

    /** Opens the chunk's files and divides its rows into segments. */
    record Open(Visit visit) implements Step {}

    /** Finds the segment's bytes that are not in memory, and allocates their buffers. */
    record Plan(Segment segment) implements Step {}

    record Read(Segment segment, int readIndex) implements Step {}

    record Execute(Segment segment, int sliceIndex) implements Step {}

    /** Frees the segment's buffers. No other step of the segment is running. */
    record Release(Segment segment) implements Step {}

    /** Ends the visit, all of whose segments are released. */
    record Close(Visit visit) implements Step {}
}
