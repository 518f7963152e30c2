package org.skyshard.coordinator.schedule;

import com.google.common.base.Preconditions;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;
import org.skyshard.coordinator.protocol.ExecutionSnapshot.StageSnapshot;
import org.skyshard.exchange.ChunkLedger;
import org.skyshard.exchange.UnitSets;
import org.skyshard.exchange.partial.Partials;
import org.skyshard.exchange.protocol.Partial;
import org.skyshard.plan.RoutedInput;
import org.skyshard.plan.Stage;
import org.skyshard.plan.StageOutput;
import org.skyshard.plan.Stages;

/** The ledger and the running tasks of one stage. */
final class StageExecution {
    final int id;
    final Stage stage;
    final List<StageExecution> inputs = new ArrayList<>();
    final List<StageExecution> consumers = new ArrayList<>();
    final Set<Task> tasks = new LinkedHashSet<>();
    final UnitFailures failures = new UnitFailures();

    /** Shared by all stages of the query. */
    final FailedLinks failedLinks;
    /** Units that were assigned at least once by this execution. */
    final RoaringBitmap startedUnits = new RoaringBitmap();
    /** Set while some missing units may have no task. */
    boolean needsAssignment = true;

    /** Whether the result still depends on this stage's output. */
    boolean needed = true;

    /**
     * Until the first assignment after a restore: where the chunks ran, unless on their first replica. They go there again, so that the
     * worker's task can be adopted.
     */
    @Nullable
    Map<Integer, String> formerWorkersByChunk;

    /** When this execution first assigned a unit. */
    long startNanos;

    /** In the query's elapsed time, under all owners: when the stage was first assigned, and when it completed; 0 before that. */
    long firstElapsedNanos;

    long completionElapsedNanos;

    boolean blocked;

    /** Why some units have no worker, while the stage is blocked. */
    String blockedReason = "";

    long blockedNanos;
    long graceNanos;

    /** When a blocked stage last considered a retry, and how many workers were reachable then. */
    long retryNanos;

    int reachableWorkerCount;

    /** The retries since {@code reachableWorkerCount} last rose. */
    int unchangedRetryCount;

    /** Whether the exclusions have been cleared since the stage last made progress. */
    boolean exclusionsRetried;

    /** The row checksum of the output from which the accepted partials and the tasks of later stages derive. */
    long consumedChecksum;

    /** In the query's elapsed time. */
    long nextReplicationNanos;

    long nextBroadcastReplicationNanos;

    /** The partials that are being copied, once for each target. They must not change meanwhile. */
    final Multiset<String> copiedNames = HashMultiset.create();

    private final ChunkLedger<Partial> ledger;
    private final InlineBudget inlineBudget;
    private final Multiset<String> taskNodeIds = HashMultiset.create();
    private final Map<HeldPartials.Holder, HeldPartials> partialsByHolder = new LinkedHashMap<>();
    private long rowCount;
    private long byteCount;
    private long rowChecksum;
    private long inlineBytes;
    private long ledgerVersion;

    StageExecution(
            int id, Stage stage, RoaringBitmap plannedUnits, InlineBudget inlineBudget, FailedLinks failedLinks) {
        this.failedLinks = failedLinks;
        this.id = id;
        this.stage = stage;
        this.ledger = new ChunkLedger<>(plannedUnits);
        this.inlineBudget = inlineBudget;
    }

    /** Running tasks outlast the loss of part of an input, but no further task may start from what is left. */
    boolean hasCompleteInputs() {
        return inputs.stream().allMatch(input -> input.isComplete() && input.rowChecksum == input.consumedChecksum);
    }

    /** Returns true if each of several units reads the whole output. */
    boolean isBroadcast() {
        return stage.getOutput().getKind() == StageOutput.Kind.GATHER
                && consumers.stream().anyMatch(consumer -> consumer.stage.getKind() != Stage.Kind.SINGLE);
    }

    /** Returns true if only a checksum can show that a rerun has given the consumers the same rows. */
    boolean needsRowChecksum() {
        return !consumers.isEmpty() && !Stages.isRepeatable(stage);
    }

    /** Returns how many consecutive units share the transfer of their inputs, if they run in one task. */
    int getGroupSize() {
        return inputs.stream()
                .mapToInt(input -> input.stage.getOutput().getGroupSize())
                .reduce(1, Math::max);
    }

    /**
     * Returns how many consecutive units run as one. It exceeds 1 if the inputs are so much smaller than the planner's estimate that the
     * requests from each consumer to each producer would dominate. Requires complete inputs.
     */
    int computeCoalescedUnitCount(int workerCount) {
        if (inputs.isEmpty() || !Stages.allowsCoalescing(stage) || getGroupSize() > 1) {
            return 1;
        }
        long targetBytes = inputs.stream()
                .mapToLong(input -> input.stage.getOutput().getCoalescedBytes())
                .min()
                .orElseThrow();
        long consumerCount =
                targetBytes == 0 ? Long.MAX_VALUE : Math.max(1, Math.ceilDiv(sumInputBytes(), targetBytes));
        // A worker runs its coalesced units on one thread.
        return consumerCount > workerCount ? 1 : (int) Math.max(1, stage.getUnitCount() / consumerCount);
    }

    long sumInputBytes() {
        return inputs.stream()
                .flatMap(input -> input.ledger.getPartials().stream())
                .mapToLong(Partial::getByteCount)
                .sum();
    }

    /** Returns true if the output is sorted only when it is read in the order of the units. */
    private boolean hasOrderedOutput() {
        return stage.getOutput().getKind() == StageOutput.Kind.GATHER
                && inputs.stream().anyMatch(input -> input.stage.getOutput().getKind() == StageOutput.Kind.RANGE);
    }

    boolean isChunkStage() {
        return stage.getKind() == Stage.Kind.CHUNKS;
    }

    boolean isComplete() {
        return ledger.isComplete() || stage.hasRowLimit() && isChunkStage() && rowCount >= stage.getRowLimit();
    }

    /**
     * Adds a partial to the ledger unless that rejects it. Where their order is irrelevant, the files of one process share an
     * entry, so the ledger, its checkpoints and the consumers' requests grow with the workers and not with the data.
     */
    boolean accept(RoaringBitmap units, Partial partial) {
        if (!addPartial(units, partial)) {
            return false;
        }
        HeldPartials held = partialsByHolder.get(HeldPartials.Holder.fromPartial(partial));
        if (held != null && !consumers.isEmpty() && !copiedNames.contains(partial.getName()) && !hasOrderedOutput()) {

            for (Partial earlier : held.listPartials()) {
                if (!earlier.getName().equals(partial.getName())
                        && !copiedNames.contains(earlier.getName())
                        && Partials.areMergeable(earlier, partial)) {
                    removePartial(partial);
                    replacePartial(earlier, Partials.mergePartials(earlier, partial));
                    break;
                }
            }
        }
        return true;
    }

    private boolean addPartial(RoaringBitmap units, Partial partial) {
        if (!ledger.accept(units, partial)) {
            return false;
        }
        addTotals(partial, 1);
        if (!partial.getHolderId().isEmpty()) {
            partialsByHolder
                    .computeIfAbsent(HeldPartials.Holder.fromPartial(partial), HeldPartials::new)
                    .partialsByName
                    .put(partial.getName(), partial);
        }
        return true;
    }

    /** {@code replacement} has some or all of the units of {@code accepted}. */
    void replacePartial(Partial accepted, Partial replacement) {
        removePartial(accepted);
        Preconditions.checkState(
                addPartial(UnitSets.decode(replacement.getUnits()), replacement),
                "partial %s cannot replace %s",
                replacement.getName(),
                accepted.getName());
    }

    void removePartial(Partial accepted) {
        ledger.remove(UnitSets.decode(accepted.getUnits()));
        addTotals(accepted, -1);
        HeldPartials held = partialsByHolder.get(HeldPartials.Holder.fromPartial(accepted));
        if (held != null) {
            held.partialsByName.remove(accepted.getName());
        }
    }

    private void addTotals(Partial partial, int sign) {
        ledgerVersion++;
        rowCount += sign * partial.getRowCount();
        byteCount += sign * partial.getByteCount();
        rowChecksum += sign * partial.getRowChecksum();
        long bytes = sign * getInlineBytes(partial);
        inlineBytes += bytes;
        inlineBudget.reserveBytes(bytes);
    }

    static long getInlineBytes(Partial partial) {
        return partial.getHolderId().isEmpty() ? partial.getByteCount() + Partials.INLINE_OVERHEAD_BYTES : 0;
    }

    long getInlineBytes() {
        return inlineBytes;
    }

    /** Changes the reservation for the partials that the task may still return inline. */
    void reserveInlineBytes(Task task, long bytes) {
        inlineBudget.reserveBytes(bytes - task.reservedInlineBytes);
        task.reservedInlineBytes = bytes;
    }

    /** Ends the execution of the stage. */
    void releaseResources() {
        cancelTasks();
        inlineBudget.reserveBytes(-inlineBytes);
        inlineBytes = 0;
    }

    /** Returns the time for which the stage has run by the query's {@code elapsedNanos}. */
    long getRunningNanos(long elapsedNanos) {
        return (isComplete() && completionElapsedNanos > 0 ? completionElapsedNanos : elapsedNanos) - firstElapsedNanos;
    }

    long getByteCount() {
        return byteCount;
    }

    long getRowChecksum() {
        return rowChecksum;
    }

    long getLedgerVersion() {
        return ledgerVersion;
    }

    /** Accepts all unassigned chunks as an empty partial, and returns true, if they need the rows of an empty input. Requires complete inputs. */
    boolean skipScanWithoutInput() {
        for (StageExecution input : inputs) {
            if (input.rowCount == 0
                    && isChunkStage()
                    && RequiredInputs.findStageIds(stage.getRoot()).contains(input.id)) {
                RoaringBitmap chunks = getUnassignedUnits();
                skipChunks(chunks);
                return !chunks.isEmpty();
            }
        }
        return false;
    }

    /** Accepts, as an empty partial, the chunks for which a routed input has no row. Requires complete inputs. */
    void skipUnroutedChunks() {
        for (RoutedInput routed : Stages.getRoutedInputs(stage)) {
            RoaringBitmap chunks = ledger.getMissingUnits();
            inputs.stream()
                    .filter(input -> input.id == routed.getStage())
                    .flatMap(input -> input.getOutput().stream())
                    .forEach(partial -> chunks.andNot(UnitSets.decode(partial.getRoutedChunks())));
            skipChunks(chunks);
        }
    }

    private void skipChunks(RoaringBitmap chunks) {
        if (!chunks.isEmpty()) {
            accept(
                    chunks,
                    Partial.newBuilder().setUnits(UnitSets.encode(chunks)).build());
        }
    }

    /** Returns the most chunks whose routed rows, at their mean size, one task may hold in memory. Requires complete inputs. */
    int getMaximumTaskChunkCount() {
        double chunkCount = Integer.MAX_VALUE;
        for (StageExecution input : inputs) {
            if (input.stage.getOutput().hasConsumerTaskBytes() && input.rowCount > 0) {
                List<Partial> output = input.getOutput();
                double routedChunkCount = output.stream()
                        .mapToInt(partial ->
                                UnitSets.decode(partial.getRoutedChunks()).getCardinality())
                        .sum();
                long byteCount =
                        output.stream().mapToLong(Partial::getByteCount).sum();
                chunkCount = Math.min(
                        chunkCount, routedChunkCount * input.stage.getOutput().getConsumerTaskBytes() / byteCount);
            }
        }
        return (int) Math.max(1, chunkCount);
    }

    List<HeldPartials> listHolders() {
        List<HeldPartials> holders = new ArrayList<>(partialsByHolder.values());
        holders.removeIf(held -> held.partialsByName.isEmpty());
        return holders;
    }

    /** Returns the accepted partial with the holder and the name of {@code partial}. */
    @Nullable
    Partial findStoredPartial(Partial partial) {
        HeldPartials held = partialsByHolder.get(HeldPartials.Holder.fromPartial(partial));
        return held == null ? null : held.partialsByName.get(partial.getName());
    }

    /** Removes and returns the matching partials. */
    List<Partial> revoke(Predicate<Partial> isLost) {
        List<Partial> lost = ledger.getPartials().stream().filter(isLost).toList();
        lost.forEach(this::removePartial);
        needsAssignment |= !lost.isEmpty();
        return lost;
    }

    RoaringBitmap getUnassignedUnits() {
        RoaringBitmap units = ledger.getMissingUnits();
        for (Task task : tasks) {
            units.andNot(task.remainingUnits);
        }
        return units;
    }

    /** Returns the partials that have rows: partitions in order, and others by holder, so that relays find them adjacent. */
    List<Partial> getOutput() {
        List<Partial> output = new ArrayList<>(ledger.getPartials());
        output.removeIf(partial -> partial.getRowCount() == 0);
        if (stage.getKind() == Stage.Kind.PARTITIONS) {
            output.sort(Comparator.comparingInt(
                    partial -> UnitSets.decode(partial.getUnits()).first()));
        } else {
            output.sort(Comparator.comparing(Partial::getHolderId));
        }
        return output;
    }

    ChunkLedger<Partial> getLedger() {
        return ledger;
    }

    void addTask(Task task) {
        tasks.add(task);
        taskNodeIds.add(task.getNodeId());
    }

    int countBusyNodes() {
        return taskNodeIds.elementSet().size();
    }

    boolean hasTaskOn(String nodeId) {
        return taskNodeIds.contains(nodeId);
    }

    void removeTask(Task task) {
        task.stopTask();
        reserveInlineBytes(task, 0);
        if (tasks.remove(task)) {
            taskNodeIds.remove(task.getNodeId());
        }
        needsAssignment |= !task.remainingUnits.isEmpty();
    }

    void cancelTasks() {
        List.copyOf(tasks).forEach(this::removeTask);
    }

    StageSnapshot createSnapshot() {
        StageSnapshot.Builder snapshot = StageSnapshot.newBuilder()
                .addAllPartials(ledger.getPartials())
                .setConsumedChecksum(consumedChecksum)
                .setFirstElapsedNanos(firstElapsedNanos)
                .setCompletionElapsedNanos(completionElapsedNanos);
        failures.getUnitsByLossCount().forEach(units -> snapshot.addFailedUnits(UnitSets.encode(units)));
        Map<String, RoaringBitmap> movedChunks = new TreeMap<>();
        for (Task task : tasks) {
            if (RoaringBitmap.intersects(task.movedChunks, task.remainingUnits)) {
                movedChunks
                        .computeIfAbsent(task.getNodeId(), _ -> new RoaringBitmap())
                        .or(RoaringBitmap.and(task.movedChunks, task.remainingUnits));
            }
        }
        movedChunks.forEach((workerId, chunks) -> snapshot.putMovedChunks(workerId, UnitSets.encode(chunks)));
        return snapshot.build();
    }

    void restore(StageSnapshot snapshot) {
        consumedChecksum = snapshot.getConsumedChecksum();
        firstElapsedNanos = snapshot.getFirstElapsedNanos();
        completionElapsedNanos = snapshot.getCompletionElapsedNanos();
        for (Partial partial : snapshot.getPartialsList()) {
            // A later version may prune more chunks. The ledger then rejects the partial, and its other units rerun.
            addPartial(UnitSets.decode(partial.getUnits()), partial);
        }
        if (snapshot.getPartialsCount() > 0) {
            Map<Integer, String> workersByChunk = new HashMap<>();
            snapshot.getMovedChunksMap()
                    .forEach((workerId, chunks) ->
                            UnitSets.decode(chunks).forEach((int chunk) -> workersByChunk.put(chunk, workerId)));
            formerWorkersByChunk = workersByChunk;
        }
        snapshot.getFailedUnitsList()
                .forEach(units -> failures.getUnitsByLossCount().add(UnitSets.decode(units)));
    }
}
