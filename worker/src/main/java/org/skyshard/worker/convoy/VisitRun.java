package org.skyshard.worker.convoy;

import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;
import org.skyshard.common.SkyshardException;
import org.skyshard.executor.api.SharedScan;
import org.skyshard.storage.scan.ChunkScan;
import org.skyshard.storage.scan.ChunkScan.ScanSegment;
import org.skyshard.storage.scan.ScanDemand;
import org.skyshard.worker.schedule.ScanRequest;
import org.skyshard.worker.schedule.Visit;

/** The files, buffers and riders of a {@link Visit}. Its methods perform the visit's steps, in the schedule's order. */
final class VisitRun {
    final List<Rider> riders = new ArrayList<>();
    /** Element i belongs to scan thread i, in all visits of the convoy. */
    final @Nullable SharedScan[] sharedScans;

    volatile @Nullable SkyshardException failure;
    /** Whether a slice has begun, so that the riders' states may include part of the chunk. */
    volatile boolean executed;

    private final int chunk;
    private final List<ScanDemand> demands = new ArrayList<>();
    private final Map<Integer, ScanSegment> segments = new ConcurrentHashMap<>();
    private @Nullable RoaringBitmap selectedRows;
    private @Nullable ChunkScan scan;

    /** Requires the scheduler's lock. */
    VisitRun(Visit visit, @Nullable SharedScan[] sharedScans) {
        this.sharedScans = sharedScans;
        chunk = visit.chunk;
        for (ScanRequest request : visit.riders) {
            TaskPart part = (TaskPart) request;
            ScanTask task = part.task;
            demands.add(part.demand);
            riders.add(
                    part.kind == TaskPart.Kind.PREFILTER
                            ? new PrefilterRun(task, Objects.requireNonNull(task.late), sharedScans.length)
                            : task.beginChunk(chunk, sharedScans.length));
            if (part.kind == TaskPart.Kind.SELECTED_ROWS) {
                selectedRows = Objects.requireNonNull(task.late).takeRows(chunk);
            }
        }
    }

    /** Returns the estimated size of each segment. */
    long[] openScan() {
        ReleaseReader reader = riders.getFirst()
                .getTask()
                .reader
                .addCatalogs(
                        Lists.transform(riders, rider -> rider.getTask().reader.manifest()));
        scan = selectedRows == null
                ? reader.openScan(chunk, demands)
                : reader.openRows(chunk, demands.getFirst(), selectedRows);
        return scan.getSegmentBytes();
    }

    ScanSegment planSegment(int index) {
        ScanSegment segment = Objects.requireNonNull(scan)
                .planSegment(index, rider -> riders.get(rider).isActive());
        segments.put(index, segment);
        long bytesPerRider = segment.reads().getUsedBytes() / riders.size();
        riders.forEach(rider -> rider.getTask().running.addBytesRead(bytesPerRider));
        return segment;
    }

    ScanSegment getSegment(int index) {
        return Objects.requireNonNull(segments.get(index));
    }

    long executeRead(int segmentIndex, int readIndex) {
        long byteCount = getSegment(segmentIndex).reads().executeRead(readIndex);
        recordProgress();
        return byteCount;
    }

    void releaseSegment(int index) {
        ScanSegment segment = segments.remove(index);
        if (segment != null) {
            segment.reads().close();
        }
    }

    void closeScan() {
        for (Rider rider : riders) {
            if (rider instanceof PrefilterRun prefilter) {
                prefilter.finishSlices(chunk, failure == null);
            }
        }
        if (scan != null) {
            scan.close();
        }
        recordProgress();
    }

    /** Progress counts for all scans of the worker, also for those that wait for this visit's. */
    private void recordProgress() {
        riders.getFirst().getTask().running.recordProgress();
    }
}
