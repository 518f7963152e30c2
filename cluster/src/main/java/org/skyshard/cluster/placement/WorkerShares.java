package org.skyshard.cluster.placement;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.skyshard.cluster.membership.NodeInfo;

/** Divides the bytes of replicas among workers by their weights. A failure domain's share is limited to one replica of everything. */
public final class WorkerShares {
    private WorkerShares() {}

    /** Returns equal weights if a worker's version reports none, so that nothing moves during a rolling upgrade. */
    static double[] getWeights(List<NodeInfo> workers) {
        boolean areKnown = workers.stream().allMatch(worker -> worker.weight() > 0);
        double maxWeight = workers.stream().mapToDouble(NodeInfo::weight).max().orElse(1);
        return workers.stream()
                .mapToDouble(worker -> areKnown ? worker.weight() / maxWeight : 1)
                .toArray();
    }

    /**
     * Returns the share of each of {@code workers} relative to the mean share.
     *
     * @param replicaCount the bytes that {@code workers} store together, divided by those of one replica
     */
    public static double[] computeRelativeShares(List<NodeInfo> workers, double replicaCount) {
        double[] shares = getWeights(workers);
        Map<String, Double> domainWeights = new HashMap<>();
        double remainingWeight = 0;
        for (int worker = 0; worker < shares.length; worker++) {
            domainWeights.merge(workers.get(worker).failureDomain(), shares[worker], Double::sum);
            remainingWeight += shares[worker];
        }
        double maxDomainShare = shares.length / Math.min(replicaCount, domainWeights.size());
        double remainingShare = shares.length;
        Map<String, Double> sharesPerWeight = new HashMap<>();
        for (Map.Entry<String, Double> domain : domainWeights.entrySet().stream()
                .sorted(Map.Entry.comparingByValue(Comparator.reverseOrder()))
                .toList()) {
            double sharePerWeight = Math.min(
                    remainingShare / Math.max(remainingWeight, domain.getValue()), maxDomainShare / domain.getValue());
            sharesPerWeight.put(domain.getKey(), sharePerWeight);
            remainingShare -= sharePerWeight * domain.getValue();
            remainingWeight -= domain.getValue();
        }
        for (int worker = 0; worker < shares.length; worker++) {
            shares[worker] *= sharesPerWeight.getOrDefault(workers.get(worker).failureDomain(), 0.0);
        }
        return shares;
    }
}
