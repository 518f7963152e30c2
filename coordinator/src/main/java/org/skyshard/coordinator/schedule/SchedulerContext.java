package org.skyshard.coordinator.schedule;

import com.google.common.collect.Iterables;
import com.google.common.primitives.Longs;
import java.util.concurrent.TimeUnit;
import org.skyshard.exchange.protocol.TaskRequest;

/** What the parts of one {@link QueryExecution} share. */
record SchedulerContext(
        QuerySpecification query,
        SchedulerSettings settings,
        SchedulerEnvironment environment,
        ExecutionCounters counters,
        long originNanos) {
    /** Long enough for a process to restart. */
    private static final long RESTART_NANOS = TimeUnit.SECONDS.toNanos(30);

    private static final int ELAPSED_PER_WAIT = 10;

    /** Returns the time for which the query has executed, under all its owners. */
    long getElapsedNanos() {
        return environment.getNanos() - originNanos;
    }

    /** Returns how long it pays to wait for a node to return, instead of giving up the work that depends on it. */
    long getHolderTimeoutNanos() {
        long elapsedNanos = getElapsedNanos();
        return query.interactive()
                ? 0
                : Longs.min(
                        elapsedNanos,
                        Math.max(RESTART_NANOS, elapsedNanos / ELAPSED_PER_WAIT),
                        settings.holderTimeout().toNanos());
    }

    long getGraceNanos() {
        return Math.clamp(
                getHolderTimeoutNanos(),
                settings.unavailableGrace().toNanos(),
                settings.maximumUnavailableGrace().toNanos());
    }

    TaskRequest.Builder createRequest(StageExecution stage) {
        return TaskRequest.newBuilder()
                .setPlanFormatVersion(query.plan().getFormatVersion())
                .setQuery(query.key())
                .setManifestHash(query.getSource(stage).getManifestHash())
                .addAllOtherManifestHashes(Iterables.skip(query.getSource(stage).manifestHashes(), 1))
                .setUser(query.user())
                .setStageId(stage.id)
                .setInteractive(query.interactive());
    }
}
