package org.skyshard.worker.schedule;

import java.util.ArrayList;
import java.util.List;

/**
 * Finds the requests that leave a main convoy, because they read a small part of its bytes. Their repeated reads delay each of the
 * convoy's other scans, so the more of those there are, the smaller that part must be. Workers decide separately: they can
 * disagree only about a request whose reads cost little.
 */
final class NarrowRequests {
    /** A request leaves if it saves this multiple of the sum of the delays that it causes. */
    private static final double REQUIRED_GAIN = 3;

    /** It also leaves if it would otherwise take this multiple of its own time. */
    private static final double MAXIMUM_SLOWDOWN = 70;

    private NarrowRequests() {}

    /** @param narrowRequests those that have left before, with which the selected ones will share their reads */
    static List<ScanRequest> selectRequests(Convoy convoy, List<ScanRequest> narrowRequests, DiskModel disk) {
        List<ScanRequest> selected = new ArrayList<>();
        double chunkNanos = new ColumnUnion(disk, convoy.requests).getDiskNanos();
        double openNanos = convoy.estimateOpenDiskNanos();
        double minimumRatio = Math.clamp(REQUIRED_GAIN * (convoy.countScans() - 1), REQUIRED_GAIN, MAXIMUM_SLOWDOWN);
        ColumnUnion narrow = new ColumnUnion(disk, narrowRequests);
        for (ScanRequest request : convoy.requests) {
            if (chunkNanos + openNanos / request.getPendingChunkCount()
                    > minimumRatio * narrow.estimateDiskNanos(request)) {
                selected.add(request);
                narrow.addRequest(request);
            }
        }
        return selected;
    }
}
