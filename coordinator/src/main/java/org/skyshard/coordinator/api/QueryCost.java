package org.skyshard.coordinator.api;

import java.util.Map;

/**
 * What a query's tasks have used, repeated work included. Scans divide the cost of the work that they share.
 *
 * @param bytesRead from chunk files, whether the operating system had cached them or not
 */
public record QueryCost(long processorNanos, long bytesRead) {
    public static final QueryCost ZERO = new QueryCost(0, 0);
    public static final String PROCESSOR_COUNTER = "processor_nanos";
    public static final String BYTES_COUNTER = "bytes_read";

    public static QueryCost readCounters(Map<String, Long> counters) {
        return new QueryCost(counters.getOrDefault(PROCESSOR_COUNTER, 0L), counters.getOrDefault(BYTES_COUNTER, 0L));
    }

    public QueryCost addCost(QueryCost other) {
        return new QueryCost(processorNanos + other.processorNanos, bytesRead + other.bytesRead);
    }
}
