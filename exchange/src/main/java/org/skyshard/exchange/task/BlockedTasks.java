package org.skyshard.exchange.task;

import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.plan.Scan;
import org.skyshard.plan.Stage;
import org.skyshard.plan.Stages;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Bounds the threads that stay blocked, as in the read of a hung file, after their tasks have been stopped. Until such a thread returns,
 * a task that would read the same data is refused, and its owner assigns it to another replica. Thread-safe.
 */
final class BlockedTasks {
    /** For interactive tasks, and again for the others. */
    static final int MAXIMUM_COUNT = 128;

    private static final Logger LOG = LoggerFactory.getLogger(BlockedTasks.class);

    private volatile List<TaskReads> blockedReads = List.of();

    /** @param chunks empty unless the task is interactive, since a convoy reads the chunks of other tasks */
    private record TaskReads(
            boolean interactive, String manifestHash, Set<String> replicatedTables, RoaringBitmap chunks) {
        static TaskReads describeTask(RunningTask task) {
            boolean interactive = task.getRequest().getInteractive();
            return new TaskReads(
                    interactive,
                    task.getRequest().getManifestHash(),
                    Stages.listScans(task.getStage()).stream()
                            .filter(scan -> scan.getSource() == Scan.Source.REPLICATED)
                            .map(Scan::getTable)
                            .collect(Collectors.toSet()),
                    interactive && task.getStage().getKind() == Stage.Kind.CHUNKS
                            ? task.getUnits()
                            : new RoaringBitmap());
        }

        boolean repeatsReads(TaskReads blocked) {
            return manifestHash.equals(blocked.manifestHash)
                    && (blocked.chunks.isEmpty()
                            ? !blocked.replicatedTables.isEmpty()
                                    && replicatedTables.containsAll(blocked.replicatedTables)
                            : RoaringBitmap.intersects(chunks, blocked.chunks));
        }
    }

    void setTasks(List<RunningTask> tasks) {
        if (tasks.size() > blockedReads.size()) {
            LOG.warn(
                    "{} stopped tasks have been blocked for disk.timeout; tasks that read the same data are refused",
                    tasks.size());
        }
        blockedReads = tasks.stream().map(TaskReads::describeTask).toList();
    }

    int getCount() {
        return blockedReads.size();
    }

    /** Returns null if the task may start. */
    @Nullable
    SkyshardException findRefusal(RunningTask task) {
        List<TaskReads> blocked = blockedReads;
        if (blocked.isEmpty()) {
            return null;
        }
        TaskReads reads = TaskReads.describeTask(task);
        if (blocked.stream().anyMatch(reads::repeatsReads)) {
            return new SkyshardException(
                    ErrorCode.UNAVAILABLE,
                    "an earlier task that reads the same data has been blocked for disk.timeout");
        }
        long count = blocked.stream()
                .filter(other -> other.interactive == reads.interactive)
                .count();
        return count < MAXIMUM_COUNT
                ? null
                : new SkyshardException(
                        ErrorCode.UNAVAILABLE, count + " earlier tasks have been blocked for disk.timeout");
    }
}
