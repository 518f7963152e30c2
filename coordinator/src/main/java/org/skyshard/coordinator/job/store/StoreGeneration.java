package org.skyshard.coordinator.job.store;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.skyshard.cluster.metadata.CommitConflictException;
import org.skyshard.cluster.metadata.MetadataOperation;
import org.skyshard.cluster.metadata.MetadataStore;
import org.skyshard.cluster.metadata.UnknownCommitOutcomeException;
import org.skyshard.cluster.metadata.VersionedValue;
import org.skyshard.cluster.proto.ReportReceipt;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.coordinator.protocol.GenerationState;

/**
 * A random token that identifies a period in which the metadata store has lost no write. A restore or a forced start replaces it,
 * as does a worker's proof that the members have started from old disks, and a restart of all members, which may have been one.
 * Job IDs are tagged with it, which distinguishes a deleted job from one whose record the store has lost. Thread-safe.
 */
public final class StoreGeneration {
    private static final String PATH = "/job-generation";
    private static final String RECEIPTS_ROOT = "/job-file-reports";
    private static final String STATE_PATH = "/job-generation-state";
    private static final int MAXIMUM_ATTEMPT_COUNT = 30;
    private static final int MAXIMUM_HISTORY_LENGTH = 32;

    /** How long after a recovery the files of earlier jobs are deleted only at their users' request. */
    private static final Duration UNDO_PERIOD = Duration.ofDays(1);

    /** Records refer to a period by its end time, which an ordinary difference between two coordinators must not change. */
    private static final Duration CLOCK_TOLERANCE = Duration.ofMinutes(1);

    /** {@code version} is null if the entry does not exist. */
    private record VersionedState(
            GenerationState state, @Nullable Integer version) {
        MetadataOperation createWrite(GenerationState.Builder updated) {
            byte[] data = updated.build().toByteArray();
            return version == null
                    ? new MetadataOperation.Create(STATE_PATH, data)
                    : new MetadataOperation.Update(STATE_PATH, data, version);
        }
    }

    private final MetadataStore metadata;
    private volatile @Nullable String recentToken;

    public StoreGeneration(MetadataStore metadata) {
        this.metadata = metadata;
    }

    /** May return the token of an earlier generation. */
    public String getRecentToken() {
        String token = recentToken;
        return token == null ? fetchCurrentToken() : token;
    }

    /** Returns a token that differs from those before every recovery that preceded this call. */
    public String fetchCurrentToken() {
        for (int attempt = 0; attempt < MAXIMUM_ATTEMPT_COUNT; attempt++) {
            try {
                // The random part is the name of the only child, so that an update of the child proves that it is still
                // current.
                List<String> tokens = metadata.listChildren(PATH);
                if (tokens.isEmpty()) {
                    metadata.commit(
                            new MetadataOperation.Create(PATH, new byte[0]),
                            createToken(),
                            readState()
                                    .createWrite(GenerationState.newBuilder()
                                            .addAllMemberIncarnations(metadata.fetchIncarnations(Set.of()))));
                    continue;
                }
                String tokenPath = PATH + "/" + tokens.getFirst();
                metadata.commit(new MetadataOperation.Update(tokenPath, new byte[0], MetadataOperation.ANY_VERSION));
                boolean spansRecovery = metadata.spansRecovery(tokenPath);
                VersionedState stored = readState();
                Set<Long> knownIncarnations = new LinkedHashSet<>(stored.state().getMemberIncarnationsList());
                Set<Long> incarnations = metadata.fetchIncarnations(knownIncarnations);
                if (!spansRecovery
                        && !Collections.disjoint(incarnations, knownIncarnations)
                        && metadata.getValue(tokenPath).isPresent()) {
                    addIncarnations(stored, incarnations);
                    // The identity changes even if a wrong clock hides a restore from spansRecovery.
                    String token = tokens.getFirst() + "-" + metadata.fetchStoreId();
                    recentToken = token;
                    return token;
                }
                if (incarnations.isEmpty()) {
                    throw new SkyshardException(
                            ErrorCode.UNAVAILABLE, "no metadata member answers; see 'skyshard metadata status'");
                }
                metadata.commit(
                        new MetadataOperation.Delete(tokenPath, MetadataOperation.ANY_VERSION),
                        createToken(),
                        stored.createWrite(stored.state().toBuilder()
                                .clearMemberIncarnations()
                                .addAllMemberIncarnations(incarnations)
                                .setStartsRestartPeriod(true)
                                .setStartsUndoPeriod(
                                        spansRecovery || stored.state().getStartsUndoPeriod())));
            } catch (UnknownCommitOutcomeException | CommitConflictException _) {
                metadata.awaitWriteBarrier();
            }
        }
        throw createUpdateFailure(PATH);
    }

    /** Lets the generation outlast a restart of the members in turn. */
    private void addIncarnations(VersionedState stored, Set<Long> incarnations) {
        List<Long> known = stored.state().getMemberIncarnationsList();
        if (!known.containsAll(incarnations)) {
            List<Long> all = new ArrayList<>(known);
            all.removeAll(incarnations);
            all.addAll(incarnations);
            metadata.commit(stored.createWrite(
                    stored.state().toBuilder().clearMemberIncarnations().addAllMemberIncarnations(keepNewest(all))));
        }
    }

    /**
     * Returns the time until which newer metadata, which the last recovery has replaced, may still need what this store would
     * delete. The first call after a recovery starts that period at {@code nowMillis}.
     */
    public long fetchUndoEndTime(long nowMillis) {
        return findLatest(startPeriods(nowMillis).getUndoEndTimesList());
    }

    /**
     * As {@link #fetchUndoEndTime}, for a job that expires at {@code destructionMillis}. If it was overdue at a restart of all members,
     * that restart counts too: it may have been from old directories, which no worker has had the time to prove.
     */
    public long fetchExpiryEndTime(long nowMillis, long destructionMillis) {
        GenerationState state = startPeriods(nowMillis);
        long restartEndMillis = findLatest(state.getRestartEndTimesList());
        return Math.max(
                findLatest(state.getUndoEndTimesList()),
                destructionMillis <= restartEndMillis - UNDO_PERIOD.toMillis() ? restartEndMillis : 0);
    }

    /** Returns a time that is not before the last recovery or restart of all members. */
    public long fetchStartTime(long nowMillis) {
        GenerationState state = startPeriods(nowMillis);
        long endMillis = Math.max(findLatest(state.getUndoEndTimesList()), findLatest(state.getRestartEndTimesList()));
        return endMillis == 0 ? nowMillis : endMillis - UNDO_PERIOD.toMillis();
    }

    private GenerationState startPeriods(long nowMillis) {
        for (int attempt = 0; attempt < MAXIMUM_ATTEMPT_COUNT; attempt++) {
            VersionedState stored = readState();
            GenerationState state = stored.state();
            if (!state.getStartsUndoPeriod() && !state.getStartsRestartPeriod()) {
                return state;
            }
            GenerationState.Builder updated =
                    state.toBuilder().clearStartsUndoPeriod().clearStartsRestartPeriod();
            long endMillis = nowMillis + UNDO_PERIOD.toMillis();
            if (state.getStartsUndoPeriod()) {
                updated.clearUndoEndTimes()
                        .addAllUndoEndTimes(keepNewest(state.getUndoEndTimesList()))
                        .addUndoEndTimes(endMillis);
            } else {
                updated.clearRestartEndTimes()
                        .addAllRestartEndTimes(keepNewest(state.getRestartEndTimesList()))
                        .addRestartEndTimes(endMillis);
            }
            try {
                metadata.commit(stored.createWrite(updated));
            } catch (UnknownCommitOutcomeException | CommitConflictException _) {
                metadata.awaitWriteBarrier();
            }
        }
        throw createUpdateFailure(STATE_PATH);
    }

    /** Shortens the periods that a fast clock has started after {@code latestMillis}, which must not be before the true time. */
    public void limitPeriods(long latestMillis) {
        VersionedState stored = readState();
        GenerationState.Builder updated = stored.state().toBuilder()
                .clearUndoEndTimes()
                .addAllUndoEndTimes(limitEndTimes(stored.state().getUndoEndTimesList(), latestMillis))
                .clearRestartEndTimes()
                .addAllRestartEndTimes(limitEndTimes(stored.state().getRestartEndTimesList(), latestMillis));
        if (!updated.build().equals(stored.state())) {
            try {
                metadata.commit(stored.createWrite(updated));
            } catch (UnknownCommitOutcomeException | CommitConflictException _) {
                // The next sweep repeats it.
            }
        }
    }

    private static List<Long> limitEndTimes(List<Long> endTimes, long latestMillis) {
        long limitMillis = latestMillis + UNDO_PERIOD.toMillis();
        return endTimes.stream()
                .map(millis -> millis > limitMillis + CLOCK_TOLERANCE.toMillis() ? limitMillis : millis)
                .toList();
    }

    private static long findLatest(List<Long> times) {
        return times.stream().reduce(0L, Math::max);
    }

    /** Returns whether the store is known to have lost writes since {@code millis}. A restart of all members alone does not count. */
    public boolean hasRecoveredSince(long millis) {
        GenerationState state = readState().state();
        return state.getStartsUndoPeriod()
                || state.getUndoEndTimesList().stream()
                        .anyMatch(endMillis -> millis <= endMillis - UNDO_PERIOD.toMillis());
    }

    /** Returns whether {@link #fetchExpiryEndTime} has returned {@code millis}. */
    public boolean isUndoEndTime(long millis) {
        GenerationState state = readState().state();
        return state.getUndoEndTimesList().contains(millis)
                || state.getRestartEndTimesList().contains(millis);
    }

    private static List<Long> keepNewest(List<Long> values) {
        return values.subList(Math.max(0, values.size() - MAXIMUM_HISTORY_LENGTH), values.size());
    }

    private VersionedState readState() {
        return metadata.getValue(STATE_PATH)
                .map(value -> new VersionedState(
                        JobFiles.parseMessage(value.data(), GenerationState.parser()), value.version()))
                .orElse(new VersionedState(GenerationState.getDefaultInstance(), null));
    }

    /**
     * Commits and returns a worker's next receipt, which also acts as a write barrier. If the store has lost {@code previous}, the same
     * commit replaces the token, unless that has happened since the loss.
     */
    public ReportReceipt recordReport(String workerId, ReportReceipt previous) {
        String path = RECEIPTS_ROOT + "/" + workerId;
        for (int attempt = 0; attempt < MAXIMUM_ATTEMPT_COUNT; attempt++) {
            Optional<VersionedValue> value = metadata.getValue(path);
            ReportReceipt stored = value.map(entry -> JobFiles.parseMessage(entry.data(), ReportReceipt.parser()))
                    .orElse(ReportReceipt.getDefaultInstance());
            String generation = metadata.listChildren(PATH).stream().findFirst().orElse("");
            ReportReceipt next = ReportReceipt.newBuilder()
                    .setSequence(Math.max(stored.getSequence(), previous.getSequence()) + 1)
                    .setGeneration(generation)
                    .build();
            List<MetadataOperation> operations = new ArrayList<>();
            operations.add(
                    value.isEmpty()
                            ? new MetadataOperation.Create(path, next.toByteArray())
                            : new MetadataOperation.Update(
                                    path, next.toByteArray(), value.get().version()));
            if (stored.getSequence() < previous.getSequence() && !generation.isEmpty()) {
                VersionedState state = readState();
                operations.add(state.createWrite(state.state().toBuilder().setStartsUndoPeriod(true)));
                if (generation.equals(stored.getGeneration()) || generation.equals(previous.getGeneration())) {
                    operations.add(
                            new MetadataOperation.Delete(PATH + "/" + generation, MetadataOperation.ANY_VERSION));
                    operations.add(createToken());
                }
            }
            try {
                metadata.commit(operations);
                return next;
            } catch (UnknownCommitOutcomeException | CommitConflictException _) {
                metadata.awaitWriteBarrier();
            }
        }
        throw createUpdateFailure(path);
    }

    private static SkyshardException createUpdateFailure(String path) {
        return new SkyshardException(
                ErrorCode.UNAVAILABLE, path + " could not be updated in " + MAXIMUM_ATTEMPT_COUNT + " attempts");
    }

    private static MetadataOperation createToken() {
        return new MetadataOperation.Create(PATH + "/" + UUID.randomUUID(), new byte[0]);
    }
}
