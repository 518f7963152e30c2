package org.skyshard.cli.node;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.function.IntConsumer;
import org.skyshard.cluster.concurrent.EssentialThreadError;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Logs uncaught exceptions, and ends a process that has lost an essential thread or its heap, so that it is restarted. */
record FatalErrorHandler(IntConsumer exitAction) implements Thread.UncaughtExceptionHandler {
    /** EX_SOFTWARE of sysexits.h. */
    static final int EXIT_STATUS = 70;

    private static final Logger LOG = LoggerFactory.getLogger(FatalErrorHandler.class);

    /** Logging needs heap too, and writing these bytes does not. */
    private static final byte[] EXHAUSTED_HEAP_LINE =
            "ERROR a thread has failed, and its stack trace could not be logged: java.lang.OutOfMemoryError\n"
                    .getBytes(UTF_8);

    @Override
    public void uncaughtException(Thread thread, Throwable failure) {
        boolean fatal = failure instanceof EssentialThreadError || failure instanceof OutOfMemoryError;
        try {
            LOG.error("uncaught exception in thread {}{}", thread.getName(), fatal ? "; the node exits" : "", failure);
        } catch (OutOfMemoryError _) {
            System.err.write(EXHAUSTED_HEAP_LINE, 0, EXHAUSTED_HEAP_LINE.length);
        } finally {
            if (fatal) {
                exitAction.accept(EXIT_STATUS);
            }
        }
    }
}
