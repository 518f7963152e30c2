package org.skyshard.worker.convoy;

import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;
import org.skyshard.executor.api.FragmentInstance;

/**
 * Flushes and closes the fragment instances of one closed partial. Aggregate states are first merged in pairs, without any
 * thread waiting, so that the partial has each group once instead of once for each scan thread. Thread-safe.
 */
final class InstanceFlusher {
    private final OpenPartial partial;
    private final AtomicInteger remainingCount;

    /** An instance that waits for another to merge with. */
    private @Nullable FragmentInstance unpairedInstance;

    InstanceFlusher(OpenPartial partial, int instanceCount) {
        this.partial = partial;
        remainingCount = new AtomicInteger(instanceCount);
    }

    /** Call it once for each instance. Returns true from the call after which the partial's output is complete. */
    boolean flushInstance(FragmentInstance instance) {
        mergeOrWrite(instance);
        if (remainingCount.decrementAndGet() > 0) {
            return false;
        }
        FragmentInstance last = takePartner(null);
        if (last != null) {
            closeInstance(last, null);
        }
        return true;
    }

    private void mergeOrWrite(FragmentInstance instance) {
        FragmentInstance current = instance;
        boolean merges = instance.hasMergeableState();
        while (merges) {
            FragmentInstance partner = takePartner(current);
            if (partner == null) {
                return;
            }
            // The partner may have merged others before, and so have more groups.
            merges = closeInstance(current, partner) && partner.hasMergeableState();
            current = partner;
        }
        closeInstance(current, null);
    }

    /** Removes and returns the unpaired instance. If there is none, {@code instance} becomes it. */
    private synchronized @Nullable FragmentInstance takePartner(@Nullable FragmentInstance instance) {
        FragmentInstance partner = unpairedInstance;
        unpairedInstance = partner == null ? instance : null;
        return partner;
    }

    /** Returns true if all states of the instance were merged into {@code target}. */
    private boolean closeInstance(FragmentInstance instance, @Nullable FragmentInstance target) {
        try (instance) {
            if (partial.invalid || partial.task.running.isStopped()) {
                return false;
            }
            if (target != null) {
                return instance.flushInto(target);
            }
            instance.flush();
        } catch (RuntimeException | Error e) {
            partial.task.running.fail(e);
        }
        return false;
    }
}
