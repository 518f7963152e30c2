package org.skyshard.worker.convoy;

import java.util.concurrent.atomic.LongAdder;
import java.util.function.Function;

/** {@code chunkReads} counts reads of a chunk; {@code chunkExecutions} counts each query that such a read served, unless it stopped before the first slice. */
public record ConvoyCounters(
        LongAdder chunkReads,
        LongAdder chunkExecutions,
        LongAdder yieldedChunks,
        LongAdder outlierTasks,
        LongAdder scanNanos) {
    public static ConvoyCounters create(Function<String, LongAdder> registry) {
        return new ConvoyCounters(
                registry.apply("chunk_visits"),
                registry.apply("chunk_executions"),
                registry.apply("yielded_chunks"),
                registry.apply("outlier_tasks"),
                registry.apply("scan_nanos"));
    }
}
