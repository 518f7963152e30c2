package org.skyshard.cli.terminal;

import java.io.Console;

/** Progress output, which is shown only to a user at a terminal. */
public final class Terminal {
    private Terminal() {}

    /** Replaces the progress line; an empty {@code text} erases it. */
    @SuppressWarnings("SystemConsoleNull") // JDK 25 returns null without a terminal.
    public static void showProgress(String text) {
        Console console = System.console();
        if (console != null && console.isTerminal()) {
            System.err.print("\r\033[K" + text);
        }
    }
}
