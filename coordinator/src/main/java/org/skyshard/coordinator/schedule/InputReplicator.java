package org.skyshard.coordinator.schedule;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.skyshard.exchange.protocol.Maintenance;
import org.skyshard.exchange.protocol.Partial;

/**
 * Keeps a broadcast output in three failure domains, since every unit of a later stage depends on all of it. The copies are
 * made before that stage starts, unless the query is still too young to be worth them.
 */
final class InputReplicator {
    private static final int COPY_COUNT = 3;
    private static final long MINIMUM_ELAPSED_NANOS = TimeUnit.SECONDS.toNanos(2);
    private static final long INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(10);

    private final SchedulerContext context;
    private final MaintenanceTasks maintenance;
    private final HolderMonitor monitor;

    InputReplicator(SchedulerContext context, MaintenanceTasks maintenance, HolderMonitor monitor) {
        this.context = context;
        this.maintenance = maintenance;
        this.monitor = monitor;
    }

    void replicateOutput(StageExecution stage) {
        long elapsedNanos = context.getElapsedNanos();
        if (context.query().interactive()
                || elapsedNanos < Math.max(MINIMUM_ELAPSED_NANOS, stage.nextReplicationNanos)
                || !stage.needed
                || stage.copyTaskCount > 0
                || !stage.isComplete()
                || !stage.isBroadcast()
                || !monitor.isReadable(stage)) {
            return;
        }
        stage.nextReplicationNanos = elapsedNanos + INTERVAL_NANOS;
        List<String> workerIds = context.environment().getReachableWorkers();
        Map<String, List<Partial>> partialsByTarget = new TreeMap<>();
        for (HeldPartials held : stage.listHolders()) {
            for (Partial partial : held.listPartials()) {
                chooseTargets(partial, workerIds)
                        .forEach(targetId -> partialsByTarget
                                .computeIfAbsent(targetId, _ -> new ArrayList<>())
                                .add(partial));
            }
        }
        partialsByTarget.forEach((targetId, partials) -> {
            stage.copyTaskCount++;
            maintenance.startTask(stage, targetId, Maintenance.Kind.COPY, partials, copies -> {
                stage.copyTaskCount--;
                for (int index = 0; index < copies.size(); index++) {
                    addReplica(stage, partials.get(index), copies.get(index));
                }
            });
        });
    }

    /** The choice differs in each round, so a target whose disk is full is not asked forever. */
    private List<String> chooseTargets(Partial partial, List<String> workerIds) {
        Set<String> domains = new HashSet<>();
        domains.add(context.environment().getFailureDomain(partial.getHolderId()));
        listRunningReplicas(partial)
                .forEach(replica -> domains.add(context.environment().getFailureDomain(replica.getHolderId())));
        List<String> targetIds = new ArrayList<>();
        long offset = partial.getName().hashCode() + context.getElapsedNanos() / INTERVAL_NANOS;
        for (int index = 0; index < workerIds.size() && domains.size() < COPY_COUNT; index++) {
            String workerId = workerIds.get(Math.floorMod(offset + index, workerIds.size()));
            if (domains.add(context.environment().getFailureDomain(workerId))) {
                targetIds.add(workerId);
            }
        }
        return targetIds;
    }

    private void addReplica(StageExecution stage, Partial original, Partial copy) {
        Partial current = stage.findStoredPartial(original);
        if (current != null && current.getFileNumbers().equals(original.getFileNumbers())) {
            stage.replacePartial(
                    current,
                    current.toBuilder()
                            .clearReplicas()
                            .addAllReplicas(listRunningReplicas(current))
                            .addReplicas(copy)
                            .build());
        }
    }

    private List<Partial> listRunningReplicas(Partial partial) {
        return partial.getReplicasList().stream()
                .filter(replica -> monitor.isRunning(HeldPartials.Holder.fromPartial(replica)))
                .toList();
    }
}
