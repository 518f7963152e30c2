package org.skyshard.coordinator.schedule;

/** Ends an interactive execution that turned out to be expensive. The query continues from its snapshot as a scan. */
public final class DemotionException extends RuntimeException {
    private static final long serialVersionUID = 1;

    DemotionException() {
        super("the query exceeded the cost of the interactive class");
    }
}
