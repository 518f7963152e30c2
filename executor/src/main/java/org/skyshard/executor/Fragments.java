package org.skyshard.executor;

import org.skyshard.executor.api.Fragment;
import org.skyshard.executor.api.FragmentContext;
import org.skyshard.executor.api.SharedScan;
import org.skyshard.executor.fragment.CompiledFragment;
import org.skyshard.executor.scan.SharedScanExecutor;
import org.skyshard.plan.Stage;

/** The entry points of the executor. */
public final class Fragments {
    private Fragments() {}

    /** Returns the fragment of a stage. Nothing is read before {@link Fragment#prepare()}. */
    public static Fragment compile(Stage stage, FragmentContext context) {
        return new CompiledFragment(stage, context);
    }

    public static SharedScan createSharedScan() {
        return new SharedScanExecutor(SharedScanExecutor.DEFAULT_BATCH_ROW_COUNT);
    }
}
