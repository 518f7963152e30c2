package org.skyshard.executor;

import org.skyshard.plan.Stage;

/** The entry points of the executor. */
@SuppressWarnings("DoNotCallSuggester")
public final class Fragments {
    private Fragments() {}

    /** Returns the fragment of a stage. Nothing is read before {@link Fragment#prepare()}. */
    public static Fragment compile(Stage stage, FragmentContext context) {
        throw new UnsupportedOperationException("compile");
    }

    public static SharedScan createSharedScan() {
        throw new UnsupportedOperationException("createSharedScan");
    }
}
