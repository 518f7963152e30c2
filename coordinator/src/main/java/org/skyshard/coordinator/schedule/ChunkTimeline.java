package org.skyshard.coordinator.schedule;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import org.skyshard.common.client.ScanTail;

/** When the chunks of one scan stage were accepted, and from which workers. */
final class ChunkTimeline {
    /** Each adds about 30 bytes to a job's record in the metadata store. */
    private static final int SLOWEST_WORKER_COUNT = 3;

    /** In the order of the workers' latest chunks. */
    private final SequencedMap<String, Long> millisByWorker = new LinkedHashMap<>();

    private long halfMillis = Long.MAX_VALUE;
    private long ninetyPercentMillis = Long.MAX_VALUE;

    void recordPartial(String workerId, int acceptedCount, int plannedCount, long millis) {
        millisByWorker.putLast(workerId, millis);
        if (2L * acceptedCount >= plannedCount) {
            halfMillis = Math.min(halfMillis, millis);
        }
        if (10L * acceptedCount >= 9L * plannedCount) {
            ninetyPercentMillis = Math.min(ninetyPercentMillis, millis);
        }
    }

    /** Requires a recorded partial. If a row limit ended the stage before a share of its chunks, the share has the end's time. */
    Map<String, Long> createCounters() {
        long lastMillis = millisByWorker.lastEntry().getValue();
        Map<String, Long> counters = new HashMap<>();
        counters.put(ScanTail.HALF_CHUNKS_COUNTER, Math.min(halfMillis, lastMillis));
        counters.put(ScanTail.NINETY_PERCENT_CHUNKS_COUNTER, Math.min(ninetyPercentMillis, lastMillis));
        counters.put(ScanTail.FIRST_WORKER_COUNTER, millisByWorker.firstEntry().getValue());
        counters.put(ScanTail.LAST_WORKER_COUNTER, lastMillis);
        millisByWorker.reversed().entrySet().stream()
                .limit(SLOWEST_WORKER_COUNT)
                .forEach(entry -> counters.put(ScanTail.WORKER_COUNTER_PREFIX + entry.getKey(), entry.getValue()));
        return counters;
    }
}
