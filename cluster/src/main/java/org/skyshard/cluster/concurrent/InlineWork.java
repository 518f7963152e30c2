package org.skyshard.cluster.concurrent;

import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Lets a thread that would only wait for submitted work run that work itself, which saves waking another thread. */
public final class InlineWork {
    private static final ScopedValue<InlineWork> CURRENT = ScopedValue.newInstance();

    private @Nullable BooleanSupplier work;

    private InlineWork() {}

    /** Runs {@code submission}, and then any work that it deferred. Returns false if that work has lowered the thread's priority. */
    public static boolean runWithDeferredWork(Runnable submission) {
        InlineWork deferred = new InlineWork();
        boolean hasNormalPriority;
        try {
            ScopedValue.where(CURRENT, deferred).run(submission);
        } finally {
            hasNormalPriority = deferred.work == null || deferred.work.getAsBoolean();
        }
        return hasNormalPriority;
    }

    /**
     * Returns true if the calling thread will run {@code work} after its submission has returned, and so has released its locks.
     *
     * @param work returns false if it has lowered its thread's priority
     */
    public static boolean tryDefer(BooleanSupplier work) {
        if (!CURRENT.isBound() || CURRENT.get().work != null) {
            return false;
        }
        CURRENT.get().work = work;
        return true;
    }
}
