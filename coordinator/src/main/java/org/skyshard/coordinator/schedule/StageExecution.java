package org.skyshard.coordinator.schedule;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.roaringbitmap.RoaringBitmap;
import org.skyshard.coordinator.protocol.ExecutionSnapshot.StageSnapshot;
import org.skyshard.exchange.ChunkLedger;
import org.skyshard.exchange.UnitSets;
import org.skyshard.exchange.protocol.Partial;
import org.skyshard.plan.RoutedInput;
import org.skyshard.plan.Stage;
import org.skyshard.plan.Stages;

/** The ledger and the running tasks of one stage. */
final class StageExecution {
    final int id;
    final Stage stage;
    final List<StageExecution> inputs = new ArrayList<>();
    final List<StageExecution> consumers = new ArrayList<>();
    final Set<Task> tasks = new LinkedHashSet<>();
    final UnitFailures failures = new UnitFailures();
    /** Units that were assigned at least once by this execution. */
    final RoaringBitmap startedUnits = new RoaringBitmap();
    /** Set while some missing units may have no task. */
    boolean needsAssignment = true;

    boolean blocked;
    long blockedNanos;
    /** When a blocked stage last considered a retry, and how many workers were reachable then. */
    long retryNanos;

    int reachableWorkerCount;
    boolean exclusionsRetried;
    private final ChunkLedger<Partial> ledger;
    /** One accepted partial for each process that holds any, so that a check for losses need not visit them all. */
    private final Map<Holder, Partial> partialsByHolder = new HashMap<>();

    private long rowCount;

    private record Holder(String id, long incarnation) {}

    StageExecution(int id, Stage stage, RoaringBitmap plannedUnits) {
        this.id = id;
        this.stage = stage;
        this.ledger = new ChunkLedger<>(plannedUnits);
    }

    boolean isChunkStage() {
        return stage.getKind() == Stage.Kind.CHUNKS;
    }

    boolean isComplete() {
        return ledger.isComplete() || stage.hasRowLimit() && isChunkStage() && rowCount >= stage.getRowLimit();
    }

    boolean accept(RoaringBitmap units, Partial partial) {
        boolean accepted = ledger.accept(units, partial);
        if (accepted) {
            recordPartial(partial);
        }
        return accepted;
    }

    /** Accepts, as an empty partial, the chunks for which a routed input has no row. Requires complete inputs. */
    void skipUnroutedChunks() {
        for (RoutedInput routed : Stages.getRoutedInputs(stage)) {
            RoaringBitmap chunks = ledger.getMissingUnits();
            inputs.stream()
                    .filter(input -> input.id == routed.getStage())
                    .flatMap(input -> input.getOutput().stream())
                    .forEach(partial -> chunks.andNot(UnitSets.decode(partial.getRoutedChunks())));
            if (!chunks.isEmpty()) {
                accept(
                        chunks,
                        Partial.newBuilder().setUnits(UnitSets.encode(chunks)).build());
            }
        }
    }

    private void recordPartial(Partial partial) {
        rowCount += partial.getRowCount();
        partialsByHolder.putIfAbsent(new Holder(partial.getHolderId(), partial.getHolderIncarnation()), partial);
    }

    /** The predicate must depend only on a partial's holder. */
    boolean hasLostHolder(Predicate<Partial> isHolderLost) {
        return partialsByHolder.values().stream().anyMatch(isHolderLost);
    }

    RoaringBitmap revoke(Predicate<Partial> isLost) {
        RoaringBitmap units = ledger.revoke(isLost);
        if (!units.isEmpty()) {
            rowCount = 0;
            partialsByHolder.clear();
            ledger.getPartials().forEach(this::recordPartial);
            needsAssignment = true;
        }
        return units;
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

    void removeTask(Task task) {
        task.active = false;
        task.cancellation.run();
        tasks.remove(task);
        needsAssignment |= !task.remainingUnits.isEmpty();
    }

    void cancelTasks() {
        List.copyOf(tasks).forEach(this::removeTask);
    }

    StageSnapshot createSnapshot() {
        StageSnapshot.Builder snapshot = StageSnapshot.newBuilder().addAllPartials(ledger.getPartials());
        failures.getUnitsByLossCount().forEach(units -> snapshot.addFailedUnits(UnitSets.encode(units)));
        return snapshot.build();
    }

    void restore(StageSnapshot snapshot) {
        for (Partial partial : snapshot.getPartialsList()) {
            if (!accept(UnitSets.decode(partial.getUnits()), partial)) {
                throw new IllegalStateException(
                        "snapshot of stage " + id + " conflicts with its plan at partial " + partial.getName());
            }
        }
        snapshot.getFailedUnitsList()
                .forEach(units -> failures.getUnitsByLossCount().add(UnitSets.decode(units)));
    }
}
