package org.skyshard.cli;

import java.util.concurrent.Callable;
import picocli.CommandLine.Command;

/** {@code skyshard demo}. */
@Command(name = "demo", description = "Start a local cluster, publish a small catalog and run a short survey day.")
final class DemoCommand implements Callable<Integer> {
    @Override
    public Integer call() {
        return 1;
    }
}
