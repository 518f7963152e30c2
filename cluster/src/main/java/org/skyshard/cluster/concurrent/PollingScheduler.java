package org.skyshard.cluster.concurrent;

import com.google.common.base.Throwables;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.util.concurrent.Executor;

/**
 * Runs the virtual threads of lookups on the process's {@link PollingExecutor}. Their code blocks as usual, but is resumed by the
 * thread that has read its request or reply. JDK 25 has no public way to choose a scheduler, so the JVM needs
 * {@code --add-opens=java.base/java.lang=ALL-UNNAMED}. See journal/polling-scheduler.md. Thread-safe.
 */
public final class PollingScheduler {
    private static final ScopedValue<ThreadScheduler> CURRENT = ScopedValue.newInstance();
    private static final int CORE_COUNT = Runtime.getRuntime().availableProcessors();
    private static final MethodHandle THREAD_CONSTRUCTOR;
    private static final Executor DEFAULT_SCHEDULER;

    static {
        try {
            Class<?> threadClass = Class.forName("java.lang.VirtualThread");
            MethodHandles.Lookup lookup = MethodHandles.privateLookupIn(threadClass, MethodHandles.lookup());
            THREAD_CONSTRUCTOR = lookup.findConstructor(
                            threadClass,
                            MethodType.methodType(void.class, Executor.class, String.class, int.class, Runnable.class))
                    .asType(MethodType.methodType(
                            Thread.class, Executor.class, String.class, int.class, Runnable.class));
            DEFAULT_SCHEDULER =
                    (Executor) lookup.findStatic(threadClass, "defaultScheduler", MethodType.methodType(Executor.class))
                            .invokeExact();
        } catch (Throwable e) {
            throw new LinkageError("expected JDK 25 with the option --add-opens=java.base/java.lang=ALL-UNNAMED", e);
        }
    }

    public static final PollingExecutor CARRIERS = new PollingExecutor("lookup-carrier", CORE_COUNT, 4 * CORE_COUNT);

    private PollingScheduler() {}

    /** Starts a virtual thread. The virtual threads that it creates share its scheduler. */
    public static void startThread(Runnable body) {
        ThreadScheduler scheduler = new ThreadScheduler();
        Runnable scopedBody = () -> ScopedValue.where(CURRENT, scheduler).run(body);
        try {
            ((Thread) THREAD_CONSTRUCTOR.invokeExact((Executor) scheduler, (String) null, 0, scopedBody)).start();
        } catch (Throwable e) {
            Throwables.throwIfUnchecked(e);
            throw new AssertionError(e);
        }
    }

    /** Moves a thread of {@link #startThread} to the JDK's scheduler, before work that would delay lookups. Other threads are unaffected. */
    @SuppressWarnings("ThreadPriorityCheck")
    public static void moveToDefaultScheduler() {
        if (CURRENT.isBound() && CURRENT.get().polling) {
            CURRENT.get().polling = false;
            Thread.yield();
        }
    }

    private static final class ThreadScheduler implements Executor {
        volatile boolean polling = true;

        @Override
        public void execute(Runnable continuation) {
            (polling ? CARRIERS : DEFAULT_SCHEDULER).execute(continuation);
        }
    }
}
