package org.skyshard.cluster.placement;

import com.google.common.collect.Maps;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * Decides whose missing replicas are not restored yet. A worker in a failure domain under maintenance causes no repair. Workers that are down
 * together are an <em>outage</em>, after which they probably return, so only the units with one replica left are restored during the outage delay.
 * It performs no I/O and reads no clock. Not thread-safe.
 */
public final class RepairHolds {
    /**
     * The holds at one time.
     *
     * @param maintenanceIds the workers whose failure domain is under maintenance
     * @param outageDelays the remaining delay of each worker that is part of an outage
     */
    public record Holds(Set<String> maintenanceIds, Map<String, Duration> outageDelays) {
        public static final Holds NONE = new Holds(Set.of(), Map.of());
    }

    private final Duration repairDelay;
    private final Duration outageDelay;
    private final int outageWorkerCount;
    private final Map<String, Long> absentSinceNanos = new HashMap<>();

    /** These stay part of their outage while the others return. */
    private final Set<String> outageIds = new HashSet<>();

    /** The operator has set the duration of their hold, so its end starts no outage. */
    private final Set<String> maintainedIds = new HashSet<>();

    public RepairHolds(Duration repairDelay, Duration outageDelay, int outageWorkerCount) {
        this.repairDelay = repairDelay;
        this.outageDelay = outageDelay;
        this.outageWorkerCount = outageWorkerCount;
    }

    /** {@code placements} are the current ones of all releases. A draining worker is never held. */
    public Holds updateHolds(
            Collection<Placement> placements,
            Set<String> answeringIds,
            Set<String> drainingIds,
            Set<String> maintenanceDomains,
            long nowNanos) {
        Map<String, String> domainsById = new HashMap<>();
        placements.forEach(placement -> domainsById.putAll(placement.mapFailureDomains()));
        domainsById.keySet().removeAll(drainingIds);
        Set<String> maintenanceIds = Set.copyOf(
                Maps.filterValues(domainsById, maintenanceDomains::contains).keySet());
        Set<String> absentIds = new HashSet<>(domainsById.keySet());
        absentIds.removeAll(answeringIds);
        absentSinceNanos.keySet().retainAll(absentIds);
        absentIds.forEach(id -> absentSinceNanos.putIfAbsent(id, nowNanos));
        maintainedIds.addAll(maintenanceIds);
        maintainedIds.retainAll(absentIds);
        absentIds.removeAll(maintainedIds);
        Map<String, Duration> absences =
                Maps.toMap(absentIds, id -> Duration.ofNanos(nowNanos - absentSinceNanos.getOrDefault(id, nowNanos)));
        // While all nodes start, every worker is absent for a short time.
        if (absentIds.size() >= outageWorkerCount
                && absences.values().stream().anyMatch(absence -> absence.compareTo(repairDelay) >= 0)) {
            outageIds.addAll(absentIds);
        }
        outageIds.retainAll(absentIds);
        return new Holds(
                maintenanceIds,
                Map.copyOf(Maps.filterValues(
                        Maps.transformValues(Maps.filterKeys(absences, outageIds::contains), outageDelay::minus),
                        Duration::isPositive)));
    }
}
