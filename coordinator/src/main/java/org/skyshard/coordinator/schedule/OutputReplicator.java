package org.skyshard.coordinator.schedule;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.skyshard.exchange.UnitSets;
import org.skyshard.exchange.protocol.Maintenance;
import org.skyshard.exchange.protocol.Partial;

/**
 * Copies the partials whose loss would be costly to other failure domains.
 *
 * <p>Every unit of a later stage depends on all of a broadcast, so that gets two replicas before the stage starts. All other
 * output of a long query gets one in the background, since only the few peers of a lost worker could share its rerun.
 */
final class OutputReplicator {
    private static final long MINIMUM_BROADCAST_AGE_NANOS = TimeUnit.SECONDS.toNanos(2);
    private static final long BROADCAST_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(10);
    private static final int ROUNDS_PER_REPLICATION_AGE = 3;

    private final SchedulerContext context;
    private final SchedulerEnvironment environment;
    private final MaintenanceTasks maintenance;
    private final HolderMonitor monitor;

    /** When each holder of replicas was first seen to be unreachable. */
    private final Map<String, Long> absenceNanos = new HashMap<>();

    OutputReplicator(SchedulerContext context, MaintenanceTasks maintenance, HolderMonitor monitor) {
        this.context = context;
        this.environment = context.environment();
        this.maintenance = maintenance;
        this.monitor = monitor;
    }

    void replicateOutput(StageExecution stage) {
        long elapsedNanos = context.getElapsedNanos();
        if (context.query().interactive() || elapsedNanos < MINIMUM_BROADCAST_AGE_NANOS || !stage.needed) {
            return;
        }
        long ageNanos = context.settings().replicationAge().toNanos();
        if (stage.isComplete() && stage.isBroadcast()) {
            if (elapsedNanos >= stage.nextBroadcastReplicationNanos) {
                stage.nextBroadcastReplicationNanos = elapsedNanos + BROADCAST_INTERVAL_NANOS;
                startCopies(stage, 2);
            }
        } else if (elapsedNanos >= Math.max(ageNanos, stage.nextReplicationNanos)) {
            stage.nextReplicationNanos = elapsedNanos + ageNanos / ROUNDS_PER_REPLICATION_AGE;
            startCopies(stage, 1);
        }
    }

    private void startCopies(StageExecution stage, int replicaCount) {
        absenceNanos.keySet().removeIf(environment::isReachable);
        List<String> workerIds = environment.getReachableWorkers();
        Map<String, List<Partial>> partialsByTarget = new TreeMap<>();
        for (HeldPartials held : stage.listHolders()) {
            for (Partial partial : monitor.isReadable(held) ? held.listPartials() : List.<Partial>of()) {
                if (!stage.copiedNames.contains(partial.getName())
                        && listSurvivingReplicas(partial).size() < replicaCount) {
                    chooseTargets(held, partial, workerIds, replicaCount)
                            .forEach(targetId -> partialsByTarget
                                    .computeIfAbsent(targetId, _ -> new ArrayList<>())
                                    .add(partial));
                }
            }
        }
        partialsByTarget.forEach((targetId, partials) -> {
            partials.forEach(partial -> stage.copiedNames.add(partial.getName()));
            maintenance.startTask(stage, targetId, Maintenance.Kind.COPY, partials, copies -> {
                for (int index = 0; index < partials.size(); index++) {
                    finishCopy(stage, partials.get(index), copies.isEmpty() ? List.of() : List.of(copies.get(index)));
                }
            });
        });
    }

    /**
     * Prefers the workers that have the holder's other replicas, with which the new ones can share a ledger entry. The others are
     * taken at one distance from each holder, which spreads the load. It changes in each round, in case their disks are full.
     */
    private List<String> chooseTargets(HeldPartials held, Partial partial, List<String> workerIds, int replicaCount) {
        Set<String> domains = new HashSet<>();
        domains.add(environment.getFailureDomain(partial.getHolderId()));
        listSurvivingReplicas(partial)
                .forEach(replica -> domains.add(environment.getFailureDomain(replica.getHolderId())));
        List<String> candidates = new ArrayList<>(workerIds);
        Collections.rotate(
                candidates,
                context.query().key().getId().hashCode() / 2
                        + (int) (context.getElapsedNanos() / BROADCAST_INTERVAL_NANOS)
                        - workerIds.indexOf(partial.getHolderId()));
        return Stream.concat(
                        held.listPartials().reversed().stream()
                                .flatMap(other -> other.getReplicasList().stream())
                                .map(Partial::getHolderId)
                                .filter(workerIds::contains),
                        candidates.stream())
                .filter(workerId ->
                        domains.size() <= replicaCount && domains.add(environment.getFailureDomain(workerId)))
                .toList();
    }

    private void finishCopy(StageExecution stage, Partial original, List<Partial> copies) {
        stage.copiedNames.remove(original.getName());
        Partial current = stage.findStoredPartial(original);
        if (current != null && current.getFileNumbers().equals(original.getFileNumbers())) {
            stage.removePartial(current);
            stage.accept(
                    UnitSets.decode(current.getUnits()),
                    current.toBuilder()
                            .clearReplicas()
                            .addAllReplicas(listSurvivingReplicas(current))
                            .addAllReplicas(copies)
                            .build());
        }
    }

    /** A replica is not checked after its holder's restart. If it is then found to be lost, the units rerun. */
    private List<Partial> listSurvivingReplicas(Partial partial) {
        long nanos = environment.getNanos();
        return partial.getReplicasList().stream()
                .filter(replica -> environment.isReachable(replica.getHolderId())
                        || nanos - absenceNanos.computeIfAbsent(replica.getHolderId(), _ -> nanos)
                                < context.getHolderTimeoutNanos())
                .toList();
    }
}
