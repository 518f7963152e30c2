package org.skyshard.worker.schedule;

import com.google.common.math.Quantiles;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.skyshard.storage.scan.ColumnCost;

/**
 * Chooses a convoy's next chunk and its attached scans. Usually all requests that need the chunk ride. A <em>group</em> of requests for
 * the same few uncached columns goes ahead by itself if that serves far more weight for each byte. journal/scan-scheduling.md
 * compares the parameters' values.
 *
 * @param groupAdvantage the factor by which a group must be more efficient, since the other requests may repeat its reads
 * @param progressExponent how strongly a request gains weight as it approaches its end
 * @param agingSlowdown the multiple of its time alone at which a request's weight has doubled
 */
public record ConvoyPolicy(double groupAdvantage, double progressExponent, double agingSlowdown) {
    public static final ConvoyPolicy DEFAULT = new ConvoyPolicy(1.7, 0.5, 30);

    /** Aging is steep, so that it costs no sharing before it is due, and overcomes any priority soon afterwards. */
    private static final int AGING_EXPONENT = 10;

    /** Above 1, since the scans that follow short ones can then still share the reads of long ones. */
    private static final double PRIORITY_EXPONENT = 1.5;

    private static final double TOLERATED_MEDIAN_RATIO = 1.6;
    /** Requests that leave a pass one by one delay each other as long as the pass would, so they age later for that. */
    private static final double GROUP_AGING_FACTOR = 1.6;

    /** A request that needs more of a complete chunk read's disk time than this takes under three times as long by riding it. */
    private static final double MAXIMUM_GROUP_SHARE = 0.35;
    /** A request joins a group if it adds at most this share of the disk time that an average attached scan costs. */
    private static final double COMPATIBLE_SHARE = 0.3;
    /** If the processors limit a chunk read, leaving attached scans out saves nothing and repeats shared work later. */
    private static final double MINIMUM_DISK_SHARE = 0.67;
    /** Beyond the convoy's budget, a group needs this multiple of the advantage. */
    private static final double NO_BUDGET_FACTOR = 2.5;

    /** A request that has ridden more than this share of a pass gains little from a group. */
    private static final double NEW_REQUEST_PROGRESS = 0.2;
    /** Such a request counts this much for a group. So does one that is not leading, since a group must form on all workers. */
    private static final double FOLLOWER_FACTOR = 0.2;

    /** A group repeats at most this share of its reads for a member that arrived late. */
    private static final double LATE_MEMBER_SHARE = 0.2;

    /** A smaller group counts less, since it looks efficient only until the convoy has filled. */
    private static final double SMALL_GROUP_SIZE = 3;

    /** A regional scan costs few repeated reads, so every worker runs it ahead by itself. */
    private static final double REGIONAL_FACTOR = 8;

    private static final int MAXIMUM_CANDIDATE_COUNT = 12;
    /** Scanning a cached column takes about this share of the time of reading it. */
    private static final double CACHED_TIME_SHARE = 0.1;
    /** Planning, dispatch and delivery take about this long, however little a scan reads. */
    private static final double MINIMUM_SCAN_NANOS = 100e6;

    /**
     * @param nanos the chunk read's time on the disk or on the scan threads, whichever is longer
     * @param group the attached scans that run ahead of the pass; empty if all requests that need the chunk ride
     */
    record Proposal(
            int chunk,
            List<ScanRequest> attachedScans,
            int columnCount,
            double diskNanos,
            double nanos,
            List<ScanRequest> group) {}

    /** The convoy must have a request. */
    Proposal proposeChunkRead(Convoy convoy, DiskModel disk, long nanos) {
        List<ScanRequest> requests = convoy.requests;
        // If all requests have waited long, serving the oldest by themselves would make all wait longer still.
        double toleratedSlowdown = GROUP_AGING_FACTOR
                * Math.max(agingSlowdown, TOLERATED_MEDIAN_RATIO * computeMedianSlowdown(requests, disk, nanos));
        double[] weights = requests.stream()
                .mapToDouble(
                        request -> computeWeight(request, computeSlowdown(request, disk, nanos) / toleratedSlowdown))
                .toArray();
        AttachedScanSet all = AttachedScanSet.create(requests, weights, disk);
        int chunk = convoy.findBypassedRequest()
                .map(convoy::findNextChunk)
                .orElseGet(() -> selectChunk(convoy, all, weights));
        AttachedScanSet complete = all.selectPending(chunk);
        Proposal proposal = createProposal(convoy, chunk, complete, List.of());
        if (complete.getDiskNanos() < MINIMUM_DISK_SHARE * proposal.nanos) {
            return proposal;
        }

        return proposeGroup(convoy, chunk, all, complete).orElse(proposal);
    }

    private int selectChunk(Convoy convoy, AttachedScanSet all, double[] weights) {
        List<ScanRequest> requests = convoy.requests;
        return IntStream.range(0, weights.length)
                .boxed()
                .sorted(Comparator.comparingDouble(
                        index -> -weights[index] * computeProgressFactor(requests.get(index))))
                .map(index -> convoy.findNextChunk(requests.get(index)))
                .distinct()
                .limit(convoy.isCached() ? 1 : MAXIMUM_CANDIDATE_COUNT)
                .max(Comparator.comparingDouble(
                        candidate -> all.selectPending(candidate).sumWeights(this::computeProgressFactor)))
                .orElseThrow();
    }

    /** Returns the weight that the proposed chunk read serves, relative to its time. */
    double computePriority(Proposal proposal, DiskModel disk, long nanos) {
        // A few aged attached scans must not let a long chunk read preempt all short ones.
        double age = computeMedianSlowdown(proposal.attachedScans, disk, nanos) / agingSlowdown;
        double weight = 0;
        for (ScanRequest attachedScan : proposal.attachedScans) {
            weight += attachedScan.isCancelled()
                    ? 0
                    : computeProgressFactor(attachedScan) * computeWeight(attachedScan, age);
        }
        return weight / Math.pow(proposal.nanos, PRIORITY_EXPONENT);
    }

    private static double computeMedianSlowdown(List<ScanRequest> requests, DiskModel disk, long nanos) {
        return Quantiles.median()
                .computeInPlace(requests.stream()
                        .mapToDouble(request -> computeSlowdown(request, disk, nanos))
                        .toArray());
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
    private Optional<Proposal> proposeGroup(
            Convoy convoy, int nextChunk, AttachedScanSet all, AttachedScanSet complete) {
        double addedNanos = COMPATIBLE_SHARE * all.getDiskNanos() / all.getAttachedScanCount();
        double minimumWeight = Math.min(SMALL_GROUP_SIZE, all.getAttachedScanCount() - 1)
                * all.getWeight()
                / all.getAttachedScanCount();
        List<ScanRequest> regional = convoy.listRegionalRequests();
        double affordableNanos =
                convoy.hasGroupBudget(all.getDiskNanos()) ? Convoy.GROUP_BUDGET_SHARE * all.getDiskNanos() : 0;
        Proposal best = null;
        double bestRate = 0;
        for (int index = 0; index < all.getAttachedScanCount(); index++) {
            ScanRequest request = convoy.requests.get(index);
            AttachedScanSet first = all.selectAttachedScan(index);
            if (first.getDiskNanos() > MAXIMUM_GROUP_SHARE * complete.getDiskNanos()) {
                continue;
            }
            int chunk = request.findNextChunk(nextChunk);
            AttachedScanSet attachedScans =
                    all.selectCompatible(first, addedNanos).selectPending(chunk);
            double rate = attachedScans.sumWeights(this::computeProgressFactor) / (1 + attachedScans.getDiskNanos());
            double otherRate = (all.getWeight() - first.getWeight()) / all.getDiskNanos();
            double advantage = groupAdvantage
                    * (attachedScans.getDiskNanos() <= affordableNanos || all.getAttachedScanCount() == 2
                            ? 1
                            : NO_BUDGET_FACTOR);
            double sizeFactor = Math.min(1, attachedScans.getWeight() / minimumWeight);
            boolean efficient = sizeFactor
                            * attachedScans.sumWeights(attachedScan ->
                                    regional.contains(attachedScan) ? REGIONAL_FACTOR : getGroupFactor(attachedScan))
                    > advantage * otherRate * attachedScans.getDiskNanos();
            if (rate > bestRate && (efficient || request.prioritized)) {
                // Attached scans with more chunks left share the reads, but do not finish with the group.
                double chunkLimit = request.unfinishedChunkCount + LATE_MEMBER_SHARE * request.totalChunkCount;
                List<ScanRequest> group = attachedScans.getRequests().stream()
                        .filter(attachedScan -> attachedScan.prioritized
                                || efficient && attachedScan.unfinishedChunkCount <= chunkLimit)
                        .toList();
                bestRate = rate;
                best = createProposal(convoy, chunk, attachedScans, group);
            }
        }
        return Optional.ofNullable(best);
    }

    private static double getGroupFactor(ScanRequest request) {
        return request.leading && request.completeChunkReadCount <= NEW_REQUEST_PROGRESS * request.totalChunkCount
                ? 1
                : FOLLOWER_FACTOR;
    }

    private static Proposal createProposal(
            Convoy convoy, int chunk, AttachedScanSet attachedScans, List<ScanRequest> group) {
        double nanos = Math.max(
                attachedScans.getDiskNanos(), convoy.estimateProcessorNanos(attachedScans.getAttachedScanCount()));
        return new Proposal(
                chunk,
                attachedScans.getRequests(),
                attachedScans.getColumnCount(),
                attachedScans.getDiskNanos(),
                nanos,
                group);
    }
}
