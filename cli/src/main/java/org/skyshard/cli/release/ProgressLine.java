package org.skyshard.cli.release;

import java.time.Duration;
import org.skyshard.cli.terminal.StatusLine;
import org.skyshard.coordinator.release.LoadStatus;

/** Progress on standard error: one line that is rewritten on a terminal, and otherwise a line every ten seconds. */
final class ProgressLine implements AutoCloseable {
    private static final Duration LOG_INTERVAL = Duration.ofSeconds(10);

    private static final int MAXIMUM_TERMINAL_LENGTH = 79;

    private final StatusLine terminalLine = new StatusLine();
    private long lastLogNanos = System.nanoTime();

    void showLoad(LoadStatus status) {
        showCount(
                status.release() + ": " + status.phase(),
                status.finishedUnits(),
                status.totalUnits(),
                status.message());
    }

    void showCount(String activity, int finishedCount, int totalCount, String note) {
        String text = activity
                + (totalCount == 0 ? "" : " " + finishedCount + "/" + totalCount)
                + (note.isEmpty() ? "" : "; " + note);
        terminalLine.showText(text.substring(0, Math.min(text.length(), MAXIMUM_TERMINAL_LENGTH)));
        if (!StatusLine.isTerminal() && System.nanoTime() - lastLogNanos >= LOG_INTERVAL.toNanos()) {
            lastLogNanos = System.nanoTime();
            System.err.println(text);
        }
    }

    @Override
    public void close() {
        terminalLine.close();
    }
}
