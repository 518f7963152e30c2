package org.skyshard.cluster.concurrent;

/** Ends a thread without which the node cannot serve. A node's process exits when this error is uncaught. */
public final class EssentialThreadError extends Error {
    private static final long serialVersionUID = 1;

    private EssentialThreadError(Throwable cause) {
        super(cause);
    }

    /** Reports the end of an essential thread whose library has caught {@code failure}. */
    public static void reportLoss(Throwable failure) {
        Thread thread = Thread.currentThread();
        // With an exhausted heap, the wrapper could not be allocated.
        thread.getThreadGroup()
                .uncaughtException(
                        thread, failure instanceof OutOfMemoryError ? failure : new EssentialThreadError(failure));
    }

    /** Runs the whole body of a thread, and wraps whatever it throws. */
    public static void runEssential(Runnable body) {
        try {
            body.run();
        } catch (RuntimeException | Error failure) {
            throw new EssentialThreadError(failure);
        }
    }
}
