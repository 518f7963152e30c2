package org.skyshard.exchange.task;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/** Threads for bulk work, which the operating system runs only when the interactive priority class leaves a core free. */
public final class ExecutionThreads {
    private static final int PRIO_PROCESS = 0;
    private static final int BULK_NICE_VALUE = 12;
    private static final int SCHED_IDLE = 5;

    private ExecutionThreads() {}

    public static ThreadFactory createBulkFactory(String name) {
        return createFactory(name, ExecutionThreads::lowerPriority);
    }

    /** Gives the calling thread the priority of bulk work for the rest of its life. */
    static void lowerPriority() {
        callScheduler("setpriority", ValueLayout.JAVA_INT, PRIO_PROCESS, 0, BULK_NICE_VALUE);
    }

    /** Returns a pool of up to {@code threadCount} bulk threads, which end when they are idle. */
    public static ExecutorService createBulkPool(String name, int threadCount) {
        return createPool(createBulkFactory(name), threadCount);
    }

    /** Returns a pool of up to {@code threadCount} threads, which end when they are idle. */
    public static ExecutorService createPool(ThreadFactory factory, int threadCount) {
        ThreadPoolExecutor executor = new ThreadPoolExecutor(
                threadCount, threadCount, 10, TimeUnit.SECONDS, new LinkedBlockingQueue<>(), factory);
        executor.allowCoreThreadTimeOut(true);
        return executor;
    }

    /** Any other thread preempts these at once, instead of at the end of a time slice. */
    public static ThreadFactory createIdleFactory(String name) {
        return createFactory(
                name,
                () -> callScheduler(
                        "sched_setscheduler",
                        ValueLayout.ADDRESS,
                        0,
                        SCHED_IDLE,
                        Arena.ofAuto().allocate(ValueLayout.JAVA_INT)));
    }

    public static ThreadFactory createInteractiveFactory(String name) {
        return Thread.ofPlatform().daemon().name(name + "-", 0).factory();
    }

    private static ThreadFactory createFactory(String name, Runnable lowerPriority) {
        ThreadFactory factory = createInteractiveFactory(name);
        return work -> factory.newThread(() -> {
            lowerPriority.run();
            work.run();
        });
    }

    /**
     * Calls a C function of two integers and one more argument. The JVM ignores thread priorities on Linux, and only there
     * is the priority a property of the thread.
     */
    private static void callScheduler(String function, ValueLayout lastLayout, Object... arguments) {
        if (!System.getProperty("os.name", "").equals("Linux")) {
            return;
        }
        Linker linker = Linker.nativeLinker();
        MethodHandle handle = linker.downcallHandle(
                linker.defaultLookup().findOrThrow(function),
                FunctionDescriptor.ofVoid(ValueLayout.JAVA_INT, ValueLayout.JAVA_INT, lastLayout));
        try {
            handle.invokeWithArguments(arguments);
        } catch (Throwable e) {
            throw new IllegalStateException(function + " failed", e);
        }
    }
}
