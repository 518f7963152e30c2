package org.skyshard.exchange.task;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;
import java.util.concurrent.ThreadFactory;

/** Threads for bulk work, which the operating system runs only when the interactive lane leaves a core free. */
public final class ExecutionThreads {
    private static final int PRIO_PROCESS = 0;
    private static final int BULK_NICE_VALUE = 12;

    private ExecutionThreads() {}

    public static ThreadFactory createBulkFactory(String name) {
        ThreadFactory factory = createInteractiveFactory(name);
        return work -> factory.newThread(() -> {
            lowerPriority();
            work.run();
        });
    }

    public static ThreadFactory createInteractiveFactory(String name) {
        return Thread.ofPlatform().daemon().name(name + "-", 0).factory();
    }

    /** The JVM ignores thread priorities on Linux, and only there is the nice value a property of the thread. */
    private static void lowerPriority() {
        if (!System.getProperty("os.name", "").equals("Linux")) {
            return;
        }
        Linker linker = Linker.nativeLinker();
        MethodHandle setPriority = linker.downcallHandle(
                linker.defaultLookup().findOrThrow("setpriority"),
                FunctionDescriptor.ofVoid(ValueLayout.JAVA_INT, ValueLayout.JAVA_INT, ValueLayout.JAVA_INT));
        try {
            setPriority.invokeExact(PRIO_PROCESS, 0, BULK_NICE_VALUE);
        } catch (Throwable e) {
            throw new IllegalStateException("setpriority failed", e);
        }
    }
}
