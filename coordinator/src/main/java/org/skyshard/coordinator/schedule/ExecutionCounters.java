package org.skyshard.coordinator.schedule;

import java.util.Map;
import java.util.TreeMap;
import org.skyshard.coordinator.api.QueryCost;

/** Counts the cost, the retries and other irregular events of one query. A counter that is zero is absent. */
final class ExecutionCounters {
    private final Map<String, Long> values = new TreeMap<>();

    void add(String name, long increment) {
        if (increment != 0) {
            values.merge(name, increment, Long::sum);
        }
    }

    /** Records the time since the start of the execution at which a worker delivered its last chunk. */
    void recordWorkerFinish(long millis) {
        values.putIfAbsent("first_worker_millis", millis);
        values.put("last_worker_millis", millis);
    }

    Map<String, Long> getValues() {
        return new TreeMap<>(values);
    }

    QueryCost getCost() {
        return QueryCost.readCounters(values);
    }
}
