package org.skyshard.coordinator.schedule;

import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.roaringbitmap.RoaringBitmap;
import org.skyshard.common.ErrorCode;
import org.skyshard.exchange.UnitSets;
import org.skyshard.exchange.protocol.Maintenance;
import org.skyshard.exchange.protocol.Partial;

/**
 * Decides whether accepted partials on other nodes' disks are still readable. An unreachable holder keeps its partials until
 * {@link SchedulerContext#getHolderTimeoutNanos}. One that has restarted, or from which a read has failed, checks its files
 * and loses only those that are missing or damaged. A partial with a replica moves there instead of being revoked.
 */
record HolderMonitor(SchedulerContext context, MaintenanceTasks maintenance) {
    /** A holder whose files pass their checks, but fail this many rounds of reads, loses them. */
    private static final int MAXIMUM_READ_FAILURE_COUNT = 3;

    /** Returns true if all accepted partials of the stage can be read now. */
    boolean isReadable(StageExecution stage) {
        return stage.listHolders().stream().allMatch(this::isReadable);
    }

    boolean isReadable(HeldPartials held) {
        return held.requiredCheck == null
                && context.environment().isReachable(held.holder.id())
                && !context.environment().isLost(held.holder.id(), held.holder.incarnation());
    }

    void inspectHolders(StageExecution stage) {
        long nanos = context.environment().getNanos();
        for (HeldPartials held : stage.listHolders()) {
            if (isReadable(held)) {
                held.deadlineNanos = null;
                continue;
            }
            // Without a quorum, a node that has returned cannot register.
            if (held.deadlineNanos == null
                    || context.query().key().getEpoch() > 0
                            && !context.environment().hasQuorum()) {
                held.deadlineNanos = nanos + computeTimeoutNanos(stage, held);
            }
            if (stage.needed && !held.checking) {
                recoverPartials(stage, held, nanos - held.deadlineNanos >= 0);
            }
        }
    }

    private long computeTimeoutNanos(StageExecution stage, HeldPartials held) {
        boolean rerunsAlone = !stage.isChunkStage()
                && !stage.needsRowChecksum()
                && stage.inputs.stream().allMatch(input -> input.isComplete() && isReadable(input));
        return Math.min(
                context.getHolderTimeoutNanos(),
                rerunsAlone
                        ? held.listPartials().stream()
                                .mapToLong(Partial::getExecutionNanos)
                                .sum()
                        : Long.MAX_VALUE);
    }

    private void recoverPartials(StageExecution stage, HeldPartials held, boolean timedOut) {
        boolean reachable = context.environment().isReachable(held.holder.id());
        if (reachable && !(timedOut && held.checkFailed)) {
            List<Partial> partials = held.listPartials();
            held.checking = true;
            maintenance.startTask(
                    stage,
                    held.holder.id(),
                    Objects.requireNonNullElse(held.requiredCheck, Maintenance.Kind.CHECK),
                    partials,
                    results -> applyCheck(stage, held, partials, results));
            return;
        }
        for (Partial partial : held.listPartials()) {
            if (timedOut) {
                losePartial(stage, partial);
            } else {
                findReachableReplica(partial)
                        .ifPresent(replica -> stage.replacePartial(
                                partial,
                                promoteReplica(partial, replica)
                                        .addReplicas(partial.toBuilder().clearReplicas())
                                        .build()));
            }
        }
    }

    private void applyCheck(StageExecution stage, HeldPartials held, List<Partial> partials, List<Partial> results) {
        held.checking = false;
        held.checkFailed = results.isEmpty();
        held.checkNanos = context.environment().getNanos();
        boolean checkedAll = !results.isEmpty();
        for (int index = 0; index < results.size(); index++) {
            Partial partial = partials.get(index);
            if (Objects.equals(partial, stage.findStoredPartial(partial))) {
                retainIntactPart(stage, partial, results.get(index));
            } else {
                checkedAll = false;
            }
        }
        held.requiredCheck = checkedAll ? null : held.requiredCheck;
    }

    private void retainIntactPart(StageExecution stage, Partial partial, Partial intact) {
        RoaringBitmap lostUnits = UnitSets.decode(partial.getUnits());
        lostUnits.andNot(UnitSets.decode(intact.getUnits()));
        if (lostUnits.isEmpty()) {
            stage.replacePartial(
                    partial,
                    intact.toBuilder().addAllReplicas(partial.getReplicasList()).build());
        } else if (intact.getUnits().isEmpty() || partial.getReplicasCount() > 0) {
            losePartial(stage, partial);
        } else {
            stage.replacePartial(partial, intact);
            recordRevocation(stage, partial.getHolderId(), lostUnits);
        }
    }

    /** Handles a failed read by a task that started at {@code readerStartNanos}. Returns false if that shows nothing new. */
    boolean reportUnreadable(StageExecution stage, String name, ErrorCode cause, long readerStartNanos) {
        for (HeldPartials held : stage.listHolders()) {
            if (held.partialsByName.containsKey(name)
                    && isReadable(held)
                    && (held.checkNanos == null || readerStartNanos - held.checkNanos >= 0)) {
                held.requiredCheck = cause == ErrorCode.CORRUPT_DATA ? Maintenance.Kind.VERIFY : Maintenance.Kind.CHECK;
                if (context.query().interactive() || ++held.readFailureCount == MAXIMUM_READ_FAILURE_COUNT) {
                    held.readFailureCount = 0;
                    held.listPartials().forEach(partial -> losePartial(stage, partial));
                }
                return true;
            }
        }
        return !stage.revoke(partial ->
                        partial.getHolderId().isEmpty() && partial.getName().equals(name))
                .isEmpty();
    }

    /**
     * Records the link of a failed read, unless the holder itself may have failed: a scan first waits for the holder's check. Call
     * this before {@link #reportUnreadable}.
     */
    void recordFailedLink(StageExecution stage, HeldPartials held, Task reader) {
        if (context.environment().isReachable(held.holder.id())
                && !context.environment().isLost(held.holder.id(), held.holder.incarnation())
                && (context.query().interactive()
                        || held.checkNanos != null && !held.checkFailed && reader.startNanos - held.checkNanos >= 0)) {
            stage.failedLinks.addLink(reader.getNodeId(), held.holder.id());
        }
    }

    private void losePartial(StageExecution stage, Partial partial) {
        if (partial.getReplicasCount() > 0) {
            stage.replacePartial(
                    partial,
                    promoteReplica(partial, findReachableReplica(partial).orElse(partial.getReplicas(0)))
                            .build());
        } else {
            stage.removePartial(partial);
            recordRevocation(stage, partial.getHolderId(), UnitSets.decode(partial.getUnits()));
        }
    }

    /** The holder's peers share the rerun, which is faster and avoids a faulty disk. */
    private void recordRevocation(StageExecution stage, String holderId, RoaringBitmap units) {
        stage.failures.avoid(holderId, units);
        stage.needsAssignment = true;
        context.counters().add(stage.isChunkStage() ? "revoked_chunks" : "revoked_partitions", units.getCardinality());
    }

    private Optional<Partial> findReachableReplica(Partial partial) {
        return partial.getReplicasList().stream()
                .filter(replica -> context.environment().isReachable(replica.getHolderId()))
                .findFirst();
    }

    private static Partial.Builder promoteReplica(Partial partial, Partial replica) {
        return replica.toBuilder()
                .addAllReplicas(partial.getReplicasList().stream()
                        .filter(other -> !other.equals(replica))
                        .toList());
    }
}
