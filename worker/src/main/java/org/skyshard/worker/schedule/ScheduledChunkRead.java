package org.skyshard.worker.schedule;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;

/** One pass over one chunk for a fixed set of requests, its attached scans. */
public final class ScheduledChunkRead {
    public final int chunk;
    public final List<ScanRequest> attachedScans;

    final Convoy convoy;
    /** The disk's time for its columns in an average chunk. */
    final double diskNanos;

    final int estimatedReadsPerSegment;
    /** Segments become ready in order, because one may use bytes that its predecessor read. */
    final Queue<Segment> loadingSegments = new ArrayDeque<>();
    /** The segments that have a slice or read left to finish. */
    final List<Segment> unfinishedSegments = new ArrayList<>();

    boolean opened;
    boolean planning;
    boolean aborted;
    /** See {@link SuspendedChunkReads}. */
    boolean suspended;
    /** When an Open, Plan or Read step last began or ended. */
    long diskStepNanos;
    /** The estimated size of each segment. */
    long[] segmentBytes = {};

    int startedSegmentCount;
    int releasedSegmentCount;
    int queuedReadCount;
    int runningReadCount;
    /** The mean size of the reads of the last planned segment; 0 if they need no buffers. */
    long bytesPerRead;

    boolean smallReads;

    ScheduledChunkRead(Convoy convoy, int chunk, List<ScanRequest> attachedScans, ColumnUnion columns) {
        this.convoy = convoy;
        this.chunk = chunk;
        this.attachedScans = attachedScans;
        smallReads = convoy.smallReads;
        diskNanos = columns.getDiskNanos();
        estimatedReadsPerSegment = Math.max(2, columns.getColumnCount());
    }

    public ConvoyKey getKey() {
        return convoy.key;
    }

    public boolean isSuspended() {
        return suspended;
    }

    /** Returns the number of running Open, Plan and Read steps. */
    int countDiskSteps() {
        return countPreparingSteps() + runningReadCount;
    }

    int countPreparingSteps() {
        return !opened || planning ? 1 : 0;
    }

    void recordReads(int readCount, long readBytes) {
        queuedReadCount += readCount;
        if (readCount > 0) {
            bytesPerRead = readBytes / readCount;
            smallReads = bytesPerRead > 0 && bytesPerRead < DiskQueue.BALANCED_READ_BYTES;
            convoy.smallReads = smallReads;
        }
        convoy.recordSegment(readCount > 0);
    }

    long getNextSegmentBytes() {
        return segmentBytes[startedSegmentCount];
    }

    boolean canPlanSegment() {
        return !planning && !aborted && startedSegmentCount < segmentBytes.length;
    }

    /** Returns the reads that are expected from the segments that have not begun. */
    long estimateLaterReadCount() {
        return aborted ? 0 : (long) estimatedReadsPerSegment * (opened ? segmentBytes.length - startedSegmentCount : 1);
    }

    boolean isFinished() {
        return opened
                && releasedSegmentCount == startedSegmentCount
                && (aborted || startedSegmentCount == segmentBytes.length);
    }
}
