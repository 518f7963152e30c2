package org.skyshard.cli.release;

import java.io.Console;
import java.time.Duration;
import java.util.Optional;
import org.skyshard.coordinator.release.LoadStatus;

/** Progress on standard error: one line that is rewritten on a terminal, and otherwise a line every ten seconds. */
final class ProgressLine implements AutoCloseable {
    private static final Duration LOG_INTERVAL = Duration.ofSeconds(10);
    private static final String ERASE_LINE = "\r\033[K";
    private static final int MAXIMUM_TERMINAL_LENGTH = 79;

    private final boolean isTerminal =
            Optional.ofNullable(System.console()).filter(Console::isTerminal).isPresent();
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
        if (isTerminal) {
            System.err.print(ERASE_LINE + text.substring(0, Math.min(text.length(), MAXIMUM_TERMINAL_LENGTH)));
        } else if (System.nanoTime() - lastLogNanos >= LOG_INTERVAL.toNanos()) {
            lastLogNanos = System.nanoTime();
            System.err.println(text);
        }
    }

    @Override
    public void close() {
        if (isTerminal) {
            System.err.print(ERASE_LINE);
        }
    }
}
