package org.skyshard.cluster.concurrent;

/** Ends a thread without which the node cannot serve. A node's process exits when this error is uncaught. */
public final class EssentialThreadError extends Error {
    private static final long serialVersionUID = 1;

    private EssentialThreadError(Throwable cause) {
        super(cause);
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
