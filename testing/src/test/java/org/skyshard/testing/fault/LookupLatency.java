package org.skyshard.testing.fault;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;

/**
 * Promise 5: the latency of ID lookups and cones in windows of 10 s that start every second. An error counts as an infinite
 * latency. Lookups that name a release, or that an injected fault blocks, are excluded.
 */
record LookupLatency(
        int lookupCount,
        double medianSeconds,
        double p99Seconds,
        double worstWindowP99Seconds,
        long worstWindowStartSeconds) {
    static final double LIMIT_SECONDS = 2;

    private static final int WINDOW_SECONDS = 10;

    static LookupLatency measureLatency(RunRecord record, Predicate<Event> filter) {
        List<Double> latencies = new ArrayList<>();
        Map<Long, List<Double>> windows = new TreeMap<>();
        for (Event event : record.listEvents(Request.Operation.QUERY)) {
            Request request = event.request();
            if (filter.test(event)
                    && request.generation() < 0
                    && record.queries().get(request.queryIndex()).kind() != Query.Kind.SCAN
                    && record.listFaults(event.startMicros(), event.endMicros(), ErrorChecker.RECOVERY_MICROS).stream()
                            .noneMatch(fault -> fault.kind() != Fault.Kind.EXTERNAL
                                    && ErrorChecker.blocksRequest(fault, request))) {
                double seconds = event.reply().hasError()
                        ? Double.POSITIVE_INFINITY
                        : (event.endMicros() - event.startMicros()) / 1e6;
                latencies.add(seconds);
                for (int offset = 0; offset < WINDOW_SECONDS; offset++) {
                    windows.computeIfAbsent(event.startMicros() / 1_000_000 - offset, _ -> new ArrayList<>())
                            .add(seconds);
                }
            }
        }
        Map.Entry<Long, Double> worst = windows.entrySet().stream()
                .map(window -> Map.entry(window.getKey(), computeQuantile(window.getValue(), 0.99)))
                .max(Map.Entry.comparingByValue())
                .orElse(Map.entry(0L, 0.0));
        return new LookupLatency(
                latencies.size(),
                computeQuantile(latencies, 0.5),
                computeQuantile(latencies, 0.99),
                worst.getValue(),
                worst.getKey());
    }

    private static double computeQuantile(List<Double> values, double fraction) {
        return values.stream()
                .sorted()
                .skip(Math.max(0, (long) Math.ceil(values.size() * fraction) - 1))
                .findFirst()
                .orElse(0.0);
    }
}
