package org.skyshard.benchmark;

import java.util.List;
import java.util.Map;
import org.skyshard.common.client.ScanTail;

/**
 * The seconds of execution until half, 90% and all of the chunks of a scan's last scan stage were complete. A time that the cluster
 * does not report is NaN.
 *
 * @param slowestWorkers the last one first
 */
record ScanTimeline(double halfSeconds, double ninetyPercentSeconds, double allSeconds, List<String> slowestWorkers) {
    static final ScanTimeline UNKNOWN = readCounters(Map.of());

    static ScanTimeline readCounters(Map<String, Long> counters) {
        return new ScanTimeline(
                readSeconds(counters, ScanTail.HALF_CHUNKS_COUNTER),
                readSeconds(counters, ScanTail.NINETY_PERCENT_CHUNKS_COUNTER),
                readSeconds(counters, ScanTail.LAST_WORKER_COUNTER),
                List.copyOf(ScanTail.readSlowestWorkers(counters).keySet()));
    }

    double computeTailSeconds() {
        return allSeconds - ninetyPercentSeconds;
    }

    private static double readSeconds(Map<String, Long> counters, String name) {
        Long millis = counters.get(name);
        return millis == null ? Double.NaN : millis / 1e3;
    }
}
