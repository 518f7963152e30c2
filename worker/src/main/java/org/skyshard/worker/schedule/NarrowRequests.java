package org.skyshard.worker.schedule;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * Finds the requests that leave a main convoy, because they read a small part of its bytes. The columns that both convoys then read delay
 * each of its other scans, so the more of those there are, the smaller these columns must be. Workers decide separately: they can
 * disagree only about a request whose reads cost little.
 */
final class NarrowRequests {
    /** A request leaves if it saves this multiple of the sum of the delays that it causes. */
    private static final double REQUIRED_GAIN = 3;

    /** It also leaves if the pass takes this multiple of the repeated reads. */
    private static final double MAXIMUM_SLOWDOWN = 70;

    /** Later scans might share even the columns that no other scan reads yet, so the pass must take this multiple of all narrow reads. */
    private static final double MAXIMUM_UNSHARED_SLOWDOWN = 55;

    /** A request returns to a main convoy that has grown, once it misses those ratios by this factor. */
    private static final double HYSTERESIS = 1.5;

    private NarrowRequests() {}

    /** Returns those of the convoy's requests that should leave it, and those of {@code narrowRequests} that should return to it. */
    static List<ScanRequest> listMovingRequests(Convoy convoy, List<ScanRequest> narrowRequests, DiskModel disk) {
        List<ScanRequest> requests = new ArrayList<>(convoy.requests);
        requests.addAll(narrowRequests);
        ColumnUnion main = new ColumnUnion(disk, requests);
        ColumnUnion narrow = new ColumnUnion(disk, List.of());
        double chunkNanos = main.getDiskNanos();
        double openNanos = convoy.estimateOpenDiskNanos();
        double minimumRatio = Math.clamp(REQUIRED_GAIN * (convoy.countScans() - 1), REQUIRED_GAIN, MAXIMUM_SLOWDOWN);
        double minimumUnsharedRatio = Math.min(minimumRatio, MAXIMUM_UNSHARED_SLOWDOWN);
        List<Candidate> candidates = new ArrayList<>();
        for (ScanRequest request : requests) {
            double ownNanos =
                    request.columns.stream().mapToDouble(disk::estimateNanos).sum();
            double waitNanos = (chunkNanos + openNanos / request.getPendingChunkCount())
                    * (request.key.kind() == ConvoyKey.Kind.NARROW ? HYSTERESIS : 1);
            candidates.add(new Candidate(request, waitNanos, ownNanos / (1 + waitNanos)));
        }
        candidates.sort(Comparator.comparingDouble(Candidate::ownShare));
        List<ScanRequest> moving = new ArrayList<>();
        for (Candidate candidate : candidates) {
            ScanRequest request = candidate.request;
            double waitNanos = candidate.waitNanos;
            main.removeRequest(request);
            narrow.addRequest(request);
            boolean isNarrow = waitNanos > minimumUnsharedRatio * narrow.getDiskNanos()
                    && waitNanos > minimumRatio * narrow.estimateCommonDiskNanos(main);
            if (!isNarrow) {
                narrow.removeRequest(request);
                main.addRequest(request);
            }
            if (isNarrow != (request.key.kind() == ConvoyKey.Kind.NARROW)) {
                moving.add(request);
            }
        }
        return moving;
    }

    private record Candidate(ScanRequest request, double waitNanos, double ownShare) {}
}
