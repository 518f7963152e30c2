package org.skyshard.coordinator.release;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.skyshard.cluster.membership.NodeInfo;
import org.skyshard.cluster.placement.WorkerShares;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.ingest.proto.DiskUsage;

/** The disk space of a load's workers at one time, and the files that the load already has on them. Immutable. */
final class LoadSpace {
    /**
     * What a load needs. Its size is known only once it is encoded.
     *
     * @param minimumBytes a low estimate for one replica
     * @param expectedBytes an estimate for one replica without compression
     * @param hasTemporaryCopy whether the workers keep a further copy of the rows until the release is staged
     */
    record Demand(double minimumBytes, double expectedBytes, boolean hasTemporaryCopy, int replicationFactor) {
        Demand withReplicationFactor(int newFactor) {
            return new Demand(minimumBytes, expectedBytes, hasTemporaryCopy, newFactor);
        }
    }

    /** Stored rows, with their overlap and row copies, hardly ever exceed their estimate by more than this factor. */
    static final double MAXIMUM_EXPANSION = 1.5;

    private final List<NodeInfo> workers;
    private final Map<String, DiskUsage> usageByWorker;

    /** A worker without an entry in {@code usageByWorker} has unlimited space. */
    LoadSpace(List<NodeInfo> workers, Map<String, DiskUsage> usageByWorker) {
        this.workers = List.copyOf(workers);
        this.usageByWorker = Map.copyOf(usageByWorker);
    }

    List<NodeInfo> getWorkers() {
        return workers;
    }

    DiskUsage getUsage(NodeInfo worker) {
        DiskUsage usage = usageByWorker.get(worker.id());
        return usage != null
                ? usage
                : DiskUsage.newBuilder().setAvailableBytes(Long.MAX_VALUE).build();
    }

    int countReplicas(int replicationFactor) {
        return (int) workers.stream()
                .map(NodeInfo::failureDomain)
                .distinct()
                .limit(replicationFactor)
                .count();
    }

    /** Returns the greatest size of one replica for which the free space has room in {@code replicaCount} failure domains. */
    double computeMaximumBytes(int replicaCount) {
        double[] domainBytes = workers.stream()
                .collect(Collectors.groupingBy(
                        NodeInfo::failureDomain, Collectors.summingDouble(this::getReusableBytes)))
                .values()
                .stream()
                .mapToDouble(Double::doubleValue)
                .sorted()
                .toArray();
        // The k largest domains hold at most one replica each, and the others hold the rest.
        double maximumBytes = Double.POSITIVE_INFINITY;
        double smallerBytes = 0;
        for (int index = 0; index < domainBytes.length; index++) {
            smallerBytes += domainBytes[index];
            int largerCount = domainBytes.length - 1 - index;
            if (largerCount < replicaCount) {
                maximumBytes = Math.min(maximumBytes, smallerBytes / (replicaCount - largerCount));
            }
        }
        return maximumBytes;
    }

    /** Throws LIMIT_EXCEEDED if even the low estimate has no room, and names the worker that lacks the most bytes for its share. */
    void checkDemand(String release, Demand demand) {
        int replicaCount = countReplicas(demand.replicationFactor());
        double temporaryBytes = demand.hasTemporaryCopy()
                ? Math.max(
                        0,
                        demand.minimumBytes()
                                - usageByWorker.values().stream()
                                        .mapToLong(DiskUsage::getTemporaryBytes)
                                        .sum())
                : 0;
        double requiredBytes = demand.minimumBytes() * replicaCount + temporaryBytes;
        double availableBytes =
                workers.stream().mapToDouble(this::getReusableBytes).sum();
        if (requiredBytes <= availableBytes && demand.minimumBytes() <= computeMaximumBytes(replicaCount)) {
            return;
        }
        double[] shareBytes = divideBytes(requiredBytes, replicaCount);
        int fullest = IntStream.range(0, shareBytes.length)
                .boxed()
                .max(Comparator.comparingDouble(index -> shareBytes[index] - getReusableBytes(workers.get(index))))
                .orElseThrow();
        throw new SkyshardException(
                ErrorCode.LIMIT_EXCEEDED,
                "release " + release + " does not fit: worker "
                        + workers.get(fullest).id() + " needs "
                        + (long) shareBytes[fullest] + " bytes and has "
                        + (long) getReusableBytes(workers.get(fullest)) + " free outside its reserves. "
                        + replicaCount + (replicaCount == 1 ? " replica" : " replicas in distinct failure domains")
                        + (temporaryBytes > 0 ? " and the temporary files" : "") + " take at least "
                        + (long) requiredBytes + " bytes, and all workers have " + (long) availableBytes
                        + "; add workers, drop a release or lower --replication (the size is an estimate; see the setting load.check_space)");
    }

    /**
     * Returns how many of {@code unitCount} units each worker may run, so that their temporary files leave room for its share of the replicas.
     * The limits add up to at least {@code unitCount}.
     */
    Map<String, Integer> limitUnitCounts(int unitCount, Demand demand) {
        int replicaCount = countReplicas(demand.replicationFactor());
        double[] shareBytes = divideBytes(demand.expectedBytes() * replicaCount, replicaCount);
        double scale = Math.min(1, computeMaximumBytes(replicaCount) / Math.max(1, 2 * demand.expectedBytes()));
        double[] spareBytes = IntStream.range(0, workers.size())
                .mapToDouble(index ->
                        Math.max(0, getUsage(workers.get(index)).getAvailableBytes() - scale * shareBytes[index]))
                .toArray();
        double totalSpareBytes = IntStream.range(0, spareBytes.length)
                .mapToDouble(index -> spareBytes[index])
                .sum();
        double dividedBytes = Math.min(totalSpareBytes, Math.max(1, MAXIMUM_EXPANSION * demand.expectedBytes()));
        Map<String, Integer> limits = new HashMap<>();
        long remainingCount = unitCount;
        for (int index = 0; index < spareBytes.length; index++) {
            int limit =
                    dividedBytes == 0 ? unitCount : (int) (unitCount * Math.min(1, spareBytes[index] / dividedBytes));
            limits.put(workers.get(index).id(), limit);
            remainingCount -= limit;
        }
        IntStream.range(0, spareBytes.length)
                .boxed()
                .sorted(Comparator.comparingDouble(index -> -spareBytes[index]))
                .limit(Math.max(0, remainingCount))
                .forEach(index -> limits.merge(workers.get(index).id(), 1, Integer::sum));
        return limits;
    }

    /** Includes the chunks that the load has already written. */
    private double getReusableBytes(NodeInfo worker) {
        DiskUsage usage = getUsage(worker);
        return (double) usage.getAvailableBytes()
                + usage.getChunkBytesMap().values().stream()
                        .mapToLong(Long::longValue)
                        .sum();
    }

    private double[] divideBytes(double totalBytes, int replicaCount) {
        double[] shares = WorkerShares.computeRelativeShares(workers, replicaCount);
        return IntStream.range(0, shares.length)
                .mapToDouble(index -> shares[index] * totalBytes / shares.length)
                .toArray();
    }
}
