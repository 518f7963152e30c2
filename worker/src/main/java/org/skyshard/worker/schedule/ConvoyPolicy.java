package org.skyshard.worker.schedule;

import com.google.common.math.Quantiles;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.skyshard.storage.scan.ColumnCost;

/**
 * Chooses a convoy's next chunk and its riders. Usually all requests that need the chunk ride. A <em>group</em> of requests for
 * the same few uncached columns goes ahead by itself if that serves far more weight for each byte. journal/scan-scheduling.md
 * compares the parameters' values.
 *
 * @param groupAdvantage the factor by which a group must be more efficient, since the other requests may repeat its reads
 * @param progressExponent how strongly a request gains weight as it approaches its end
 * @param agingSlowdown the multiple of its time alone at which a request's weight has doubled
 */
public record ConvoyPolicy(double groupAdvantage, double progressExponent, double agingSlowdown) {
    public static final ConvoyPolicy DEFAULT = new ConvoyPolicy(1.7, 0.5, 27);

    /** Aging is steep, so that it costs no sharing before it is due, and overcomes any priority soon afterwards. */
    private static final int AGING_EXPONENT = 10;

    /** Above 1, since the scans that follow short ones can then still share the reads of long ones. */
    private static final double PRIORITY_EXPONENT = 1.5;

    private static final double TOLERATED_MEDIAN_RATIO = 1.5;

    /** A request that needs more of a complete visit's disk time than this takes under three times as long by riding it. */
    private static final double MAXIMUM_GROUP_SHARE = 0.35;
    /** A request joins a group if it adds at most this share of the disk time that an average rider costs. */
    private static final double COMPATIBLE_SHARE = 0.3;
    /** If the processors limit a visit, leaving riders out saves nothing and repeats shared work later. */
    private static final double MINIMUM_DISK_SHARE = 0.67;
    /** Finishing a group early saves reads only if its successors then share the remaining visits. */
    private static final double NO_SUCCESSOR_FACTOR = 2.5;

    /**
     * A group finishes early only if all workers form it. They agree on the requests that have just arrived, but not on their
     * later progress, so a request counts less for a group once it has ridden this share of a pass.
     */
    private static final double NEW_REQUEST_PROGRESS = 0.2;

    private static final double OLD_REQUEST_FACTOR = 0.3;

    private static final int MAXIMUM_CANDIDATE_COUNT = 12;
    /** Scanning a cached column takes about this share of the time of reading it. */
    private static final double CACHED_TIME_SHARE = 0.1;
    /** Planning, dispatch and delivery take about this long, however little a scan reads. */
    private static final double MINIMUM_SCAN_NANOS = 100e6;

    /**
     * @param nanos the visit's time on the disk or on the scan threads, whichever is longer
     * @param complete whether all requests that need the chunk ride
     */
    record Proposal(int chunk, List<ScanRequest> riders, int columnCount, double nanos, boolean complete) {}

    /** The convoy must have a request. */
    Proposal proposeVisit(Convoy convoy, DiskModel disk, long nanos) {
        List<ScanRequest> requests = convoy.requests;
        // If all requests have waited long, serving the oldest by themselves would make all wait longer still.
        double medianSlowdown = Quantiles.median()
                .computeInPlace(requests.stream()
                        .mapToDouble(request -> computeSlowdown(request, disk, nanos))
                        .toArray());
        double toleratedSlowdown = Math.max(agingSlowdown, TOLERATED_MEDIAN_RATIO * medianSlowdown);
        double[] weights = requests.stream()
                .mapToDouble(
                        request -> computeWeight(request, computeSlowdown(request, disk, nanos) / toleratedSlowdown))
                .toArray();
        RiderSet all = RiderSet.create(requests, weights, disk);
        int chunk = IntStream.range(0, weights.length)
                .boxed()
                .sorted(Comparator.comparingDouble(
                        index -> -weights[index] * computeProgressFactor(requests.get(index))))
                .map(index -> convoy.findNextChunk(requests.get(index)))
                .distinct()
                .limit(convoy.isCached() ? 1 : MAXIMUM_CANDIDATE_COUNT)
                .max(Comparator.comparingDouble(
                        candidate -> all.selectPending(candidate).sumWeights(this::computeProgressFactor)))
                .orElseThrow();
        RiderSet complete = all.selectPending(chunk);
        Proposal proposal = createProposal(convoy, chunk, complete, true);
        if (complete.getDiskNanos() < MINIMUM_DISK_SHARE * proposal.nanos) {
            return proposal;
        }
        double advantage = groupAdvantage * (convoy.expectsRequests(nanos) ? 1 : NO_SUCCESSOR_FACTOR);
        return proposeGroup(convoy, chunk, all, complete, advantage).orElse(proposal);
    }

    /** Returns the weight that the proposed visit serves, relative to its time. */
    double computePriority(Proposal proposal, DiskModel disk, long nanos) {
        double weight = 0;
        for (ScanRequest rider : proposal.riders) {
            weight += rider.isCancelled()
                    ? 0
                    : computeProgressFactor(rider)
                            * computeWeight(rider, computeSlowdown(rider, disk, nanos) / agingSlowdown);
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
    private static double computeWeight(ScanRequest request, double age) {
        return (1 + Math.pow(age, AGING_EXPONENT)) / Math.pow(request.totalChunkCount, PRIORITY_EXPONENT);
    }

    private double computeProgressFactor(ScanRequest request) {
        return Math.pow((double) request.totalChunkCount / request.unfinishedChunkCount, progressExponent);
    }

    /** Each request defines a group: itself and the requests that need little more from the disk. */
    private static Optional<Proposal> proposeGroup(
            Convoy convoy, int nextChunk, RiderSet all, RiderSet complete, double advantage) {
        double addedNanos = COMPATIBLE_SHARE * all.getDiskNanos() / all.getRiderCount();
        Proposal best = null;
        double bestRate = 0;
        for (int index = 0; index < all.getRiderCount(); index++) {
            RiderSet first = all.selectRider(index);
            if (first.getDiskNanos() <= MAXIMUM_GROUP_SHARE * complete.getDiskNanos()) {
                int chunk = convoy.requests.get(index).findNextChunk(nextChunk);
                RiderSet group = all.selectCompatible(first, addedNanos).selectPending(chunk);
                double weight = group.sumWeights(
                        rider -> rider.completeVisitCount <= NEW_REQUEST_PROGRESS * rider.totalChunkCount
                                ? 1
                                : OLD_REQUEST_FACTOR);
                double rate = weight / (1 + group.getDiskNanos());
                double otherRate = (all.getWeight() - group.getWeight()) / all.getDiskNanos();
                if (rate > Math.max(bestRate, advantage * otherRate)) {
                    bestRate = rate;
                    best = createProposal(convoy, chunk, group, false);
                }
            }
        }
        return Optional.ofNullable(best);
    }

    private static Proposal createProposal(Convoy convoy, int chunk, RiderSet riders, boolean complete) {
        double nanos = Math.max(riders.getDiskNanos(), convoy.estimateProcessorNanos(riders.getRiderCount()));
        return new Proposal(chunk, riders.getRequests(), riders.getColumnCount(), nanos, complete);
    }
}
