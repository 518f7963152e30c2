package org.skyshard.cli.query;

import java.io.Console;

/** One line of progress on standard error, which is rewritten in place and shown only on a terminal. */
public final class StatusLine implements AutoCloseable {
    private static final String ERASE_LINE = "\r\u001b[K";

    private boolean visible;

    @SuppressWarnings("SystemConsoleNull")
    public static boolean isTerminal() {
        Console console = System.console();
        return console != null && console.isTerminal();
    }

    public void showText(String text) {
        if (isTerminal()) {
            System.err.print(ERASE_LINE + text);
            visible = true;
        }
    }

    @Override
    public void close() {
        if (visible) {
            System.err.print(ERASE_LINE);
        }
    }
}
