package org.skyshard.cli.terminal;

import java.io.Console;

/** The terminal's progress line, which is erased on closing if it was used. */
public final class StatusLine implements AutoCloseable {
    private boolean visible;

    @SuppressWarnings("SystemConsoleNull")
    public static boolean isTerminal() {
        Console console = System.console();
        return console != null && console.isTerminal();
    }

    public void showText(String text) {
        Terminal.showProgress(text);
        visible = true;
    }

    @Override
    public void close() {
        if (visible) {
            Terminal.showProgress("");
        }
    }
}
