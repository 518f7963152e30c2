package org.skyshard.benchmark;

import java.util.ArrayList;
import java.util.List;

/** Counts the wrong answers and failed queries of a run, and keeps the first messages of each kind. Thread-safe. */
final class Problems {
    private static final int MAX_MESSAGE_COUNT = 10;

    /** The problems at the end of a run. */
    record Summary(long wrongCount, long failedCount, List<String> messages) {}

    private final List<String> messages = new ArrayList<>();
    private long wrongCount;
    private long failedCount;

    synchronized void recordWrongAnswer(String cause, String sql) {
        if (wrongCount++ < MAX_MESSAGE_COUNT) {
            messages.add("wrong answer: " + cause + ": " + sql);
        }
    }

    synchronized void recordFailure(Exception failure, String sql) {
        if (failedCount++ < MAX_MESSAGE_COUNT) {
            messages.add("failed: " + failure.getMessage() + ": " + sql);
        }
    }

    synchronized Summary summarize() {
        return new Summary(wrongCount, failedCount, List.copyOf(messages));
    }
}
