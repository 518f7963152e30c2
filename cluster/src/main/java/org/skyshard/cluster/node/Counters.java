package org.skyshard.cluster.node;

import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.LongSupplier;

/** A node's named counters and gauges. Names are lower case with underscores. Thread-safe. */
public final class Counters {
    private final Map<String, LongAdder> counters = new ConcurrentHashMap<>();
    private final Map<String, LongSupplier> gauges = new ConcurrentHashMap<>();

    /** Returns the counter with this name, creating it at zero. */
    public LongAdder getCounter(String name) {
        return counters.computeIfAbsent(name, _ -> new LongAdder());
    }

    /** Registers a value that is computed for each snapshot; {@code supplier} must not block. */
    public void registerGauge(String name, LongSupplier supplier) {
        gauges.put(name, supplier);
    }

    public SortedMap<String, Long> createSnapshot() {
        SortedMap<String, Long> snapshot = new TreeMap<>();
        counters.forEach((name, counter) -> snapshot.put(name, counter.sum()));
        gauges.forEach((name, gauge) -> snapshot.put(name, gauge.getAsLong()));
        return snapshot;
    }
}
