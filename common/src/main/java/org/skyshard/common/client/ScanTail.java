package org.skyshard.common.client;

import com.google.common.collect.ImmutableMap;
import java.util.Comparator;
import java.util.Map;

/** The names of the query counters that describe how the last scan stage completed. Their values are milliseconds of execution. */
public final class ScanTail {
    public static final String HALF_CHUNKS_COUNTER = "half_chunks_millis";
    public static final String NINETY_PERCENT_CHUNKS_COUNTER = "ninety_percent_chunks_millis";
    public static final String FIRST_WORKER_COUNTER = "first_worker_millis";

    /** The time of the last chunk. */
    public static final String LAST_WORKER_COUNTER = "last_worker_millis";

    /** Followed by the ID of one of the slowest workers: the time of its last chunk. */
    public static final String WORKER_COUNTER_PREFIX = "finish_millis:";

    private ScanTail() {}

    /** Returns the time of the last chunk by worker ID, latest first. */
    public static Map<String, Long> readSlowestWorkers(Map<String, Long> counters) {
        return counters.entrySet().stream()
                .filter(counter -> counter.getKey().startsWith(WORKER_COUNTER_PREFIX))
                .sorted(Map.Entry.comparingByValue(Comparator.reverseOrder()))
                .collect(ImmutableMap.toImmutableMap(
                        counter -> counter.getKey().substring(WORKER_COUNTER_PREFIX.length()), Map.Entry::getValue));
    }
}
