package org.skyshard.worker.schedule;

import com.google.common.math.Quantiles;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.skyshard.storage.scan.ColumnCost;

/**
 * Chooses a convoy's next chunk and its riders by the weight of the requests that the visit serves for each unit of time, as
 * in Cooperative Scans. A request for rarely used columns therefore waits for others that need them, until aging raises its
 * weight. journal/scan-scheduling.md compares the parameters' values.
 *
 * @param costExponent from 0 to 1; the lower, the more disk time a visit spends on one more rider. With 0, all ride.
 * @param progressExponent how strongly a request gains weight as it approaches its end
 * @param agingSlowdown the multiple of its time alone at which a request's weight has doubled
 */
public record ConvoyPolicy(double costExponent, double progressExponent, double agingSlowdown) {
    public static final ConvoyPolicy DEFAULT = new ConvoyPolicy(0.7, 0.5, 30);

    /** Aging is steep, so that it costs no sharing before it is due, and overcomes any priority soon afterwards. */
    private static final int AGING_EXPONENT = 10;

    /** Above 1, since the scans that follow short ones can then still share the reads of long ones. */
    private static final double PRIORITY_EXPONENT = 1.5;

    /** The excluded requests may repeat a partial visit's reads, so it must cost a small share of one with all riders. */
    private static final double MAXIMUM_PARTIAL_SHARE = 0.22;

    private static final int MAXIMUM_CANDIDATE_COUNT = 12;
    /** Scanning a cached column takes about this share of the time of reading it. */
    private static final double CACHED_TIME_SHARE = 0.1;
    /** Planning, dispatch and delivery take about this long, however little a scan reads. */
    private static final double MINIMUM_SCAN_NANOS = 100e6;

    /** @param nanos the visit's time on the disk or on the scan threads, whichever is longer */
    record Proposal(int chunk, List<ScanRequest> riders, int columnCount, double nanos, double score) {}

    /** The convoy must have a request. */
    Proposal proposeVisit(Convoy convoy, DiskModel disk, long nanos) {
        List<ScanRequest> requests = convoy.requests;
        // If all requests have waited long, serving the oldest by themselves would make all wait longer still.
        double medianSlowdown = Quantiles.median()
                .computeInPlace(requests.stream()
                        .mapToDouble(request -> computeSlowdown(request, disk, nanos))
                        .toArray());
        double toleratedSlowdown = Math.max(agingSlowdown, 2 * medianSlowdown);
        double[] weights = requests.stream()
                .mapToDouble(
                        request -> computeWeight(request, computeSlowdown(request, disk, nanos) / toleratedSlowdown))
                .toArray();
        return IntStream.range(0, weights.length)
                .boxed()
                .sorted(Comparator.comparingDouble(index -> -weights[index]))
                .map(index -> convoy.findNextChunk(requests.get(index)))
                .distinct()
                .limit(convoy.isCached() ? 1 : MAXIMUM_CANDIDATE_COUNT)
                .map(chunk -> selectRiders(convoy, chunk, weights, disk))
                .max(Comparator.comparingDouble(Proposal::score))
                .orElseThrow();
    }

    /** Returns the weight that the proposed visit serves, relative to its time. */
    double computePriority(Proposal proposal, DiskModel disk, long nanos) {
        double weight = 0;
        for (ScanRequest rider : proposal.riders) {
            weight +=
                    rider.isCancelled() ? 0 : computeWeight(rider, computeSlowdown(rider, disk, nanos) / agingSlowdown);
        }
        return weight / Math.pow(proposal.nanos, PRIORITY_EXPONENT);
    }

    /** Returns the request's age, relative to the time that it would take alone. */
    private static double computeSlowdown(ScanRequest request, DiskModel disk, long nanos) {
        double chunkNanos = 0;
        for (ColumnCost column : request.columns) {
            chunkNanos +=
                    Math.max(CACHED_TIME_SHARE, column.getMissRate()) * disk.estimateNanos(column.getBytesPerChunk());
        }
        return (nanos - request.startNanos) / (MINIMUM_SCAN_NANOS + request.totalChunkCount * chunkNanos);
    }

    /** Returns the value of one chunk to the request. */
    private double computeWeight(ScanRequest request, double age) {
        double progress = (double) request.totalChunkCount / request.unfinishedChunkCount;
        return (1 + Math.pow(age, AGING_EXPONENT))
                * Math.pow(progress, progressExponent)
                / Math.pow(request.totalChunkCount, PRIORITY_EXPONENT);
    }

    private Proposal selectRiders(Convoy convoy, int chunk, double[] weights, DiskModel disk) {
        RiderSet riders = new RiderSet(disk);
        for (int index = 0; index < weights.length; index++) {
            if (convoy.requests.get(index).pendingChunks.contains(chunk)) {
                riders.addRider(convoy.requests.get(index), weights[index]);
            }
        }
        double completeNanos = riders.sumDiskNanos();
        // Processor time costs little while the scan threads mostly wait for the disk.
        double processorShare = Math.min(1, convoy.estimateProcessorNanos(riders.getRiderCount()) / completeNanos);
        Proposal best = null;
        boolean diskBound;
        do {
            double diskNanos = riders.sumDiskNanos();
            double processorNanos = convoy.estimateProcessorNanos(riders.getRiderCount());
            double nanos = Math.max(diskNanos, processorShare * processorNanos);
            double weight = riders.sumWeights();
            double score = weight / Math.pow(nanos, costExponent);
            if (best == null || score > best.score && diskNanos <= MAXIMUM_PARTIAL_SHARE * completeNanos) {
                best = new Proposal(chunk, riders.getRequests(), riders.getColumnCount(), nanos, score);
            }
            // Once the processors limit a visit, removing a rider saves nothing and repeats shared work later.
            diskBound = diskNanos > processorNanos;
        } while (diskBound && riders.removeLeastUsefulColumn());
        return best;
    }
}
