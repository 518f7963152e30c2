package org.skyshard.cluster.placement;

import com.google.common.base.Suppliers;
import com.google.common.collect.Iterables;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.skyshard.cluster.membership.NodeInfo;
import org.skyshard.cluster.metadata.MetadataStore;
import org.skyshard.cluster.registry.KnownWorkers;

/**
 * The definition of a safe replica set, for releases and for the files of jobs. Intact replicas count once for each
 * failure domain, and only on workers that are registered and not draining. They are safe if they reach the replication
 * factor or cover all such domains, but never if they are in only one of several. Thread-safe.
 */
public final class ReplicaPolicy {
    private final Map<String, String> domainsById;
    private final int domainCount;
    private final Supplier<List<String>> missingWorkerIds;
    private final boolean hasSeveralLiveDomains;

    /** Reads {@code metadata} at most once, and only if all of {@code liveWorkers} are in one failure domain. */
    public ReplicaPolicy(List<NodeInfo> liveWorkers, Predicate<String> isDraining, MetadataStore metadata) {
        domainsById = liveWorkers.stream()
                .filter(worker -> !isDraining.test(worker.id()))
                .collect(Collectors.toMap(NodeInfo::id, NodeInfo::failureDomain));
        domainCount = Set.copyOf(domainsById.values()).size();
        hasSeveralLiveDomains = liveWorkers.stream()
                        .map(NodeInfo::failureDomain)
                        .distinct()
                        .limit(2)
                        .count()
                == 2;
        missingWorkerIds =
                Suppliers.memoize(() -> KnownWorkers.mapAbsentWorkers(metadata, liveWorkers).entrySet().stream()
                        .filter(worker ->
                                !isDraining.test(worker.getKey()) && !domainsById.containsValue(worker.getValue()))
                        .map(Map.Entry::getKey)
                        .toList());
    }

    /** Returns whether the worker is registered and not draining. */
    public boolean isEligible(String workerId) {
        return domainsById.containsKey(workerId);
    }

    public int countDomains(Collection<String> holderIds) {
        return (int) holderIds.stream()
                .map(domainsById::get)
                .filter(Objects::nonNull)
                .distinct()
                .count();
    }

    /** Returns the number of failure domains that the eligible workers can give a file. */
    public int countAttainableDomains(int replicationFactor) {
        return Math.min(replicationFactor, domainCount);
    }

    /** Returns the number of failure domains below which no write is acknowledged. */
    public int countMinimumDomains(int replicationFactor) {
        return replicationFactor > 1
                        && (hasSeveralLiveDomains || !missingWorkerIds.get().isEmpty())
                ? 2
                : 1;
    }

    /** Returns the workers that are down, are not drained, and are the cluster's only other failure domains. */
    public List<String> listMissingWorkers() {
        return hasSeveralLiveDomains ? List.of() : missingWorkerIds.get();
    }

    /** Returns the suffix of an error message that names the remedy for {@link #listMissingWorkers}, or an empty string. */
    public String describeMissingWorkers() {
        List<String> missingIds = listMissingWorkers();
        return missingIds.isEmpty()
                ? ""
                : "; start or drain these workers or failure domains: "
                        + String.join(", ", Iterables.limit(missingIds, 10));
    }

    public boolean isSafe(Collection<String> intactHolderIds, int replicationFactor) {
        int count = countDomains(intactHolderIds);
        return count >= countAttainableDomains(replicationFactor)
                && (count >= 2 || count >= countMinimumDomains(replicationFactor));
    }
}
