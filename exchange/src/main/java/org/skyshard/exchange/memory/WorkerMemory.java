package org.skyshard.exchange.memory;

import org.skyshard.cluster.node.NodeConfiguration;
import org.skyshard.cluster.setting.NodeSettings;
import org.skyshard.cluster.setting.Settings;

/** A worker's tree of memory budgets. The numbers are minimums and maximums in percent of the heap; see docs/recovery.md. */
public final class WorkerMemory {
    private static final int MINIMUM_SCAN_TASK_COUNT = 288;

    /** One user's three quarters of these are 400. */
    private static final int GUARANTEED_SCAN_TASK_COUNT = 534;

    public final MemoryTree tree;
    public final TaskMemory tasks;
    public final CachePool directoryCache;
    public final MemoryPool rowGroups;
    public final MemoryPool loadSorts;
    public final MemoryPool parquetDecoders;

    public WorkerMemory(NodeConfiguration configuration) {
        this(configuration.memoryBytes(), configuration.coreCount(), configuration.settings());
    }

    WorkerMemory(long heapBytes, int coreCount, Settings settings) {
        tree = new MemoryTree(heapBytes);
        // Each thread of a task may also force 1 MiB from scan_operators.
        long taskCount = Math.max(MINIMUM_SCAN_TASK_COUNT, (heapBytes >> 20) / (1 + coreCount));
        long taskBytes = tree.computeBytes(12) / taskCount;
        tasks = new TaskMemory(
                tree.addPool("interactive_operators", 7, 10),
                tree.addPool("scan_operators", 9, 40),
                tree.addPool("scan_output", 2, 6.25),
                tree.addPool("resident_partials", 0, 12.5),
                tree.addPoolInBytes("scan_tasks", GUARANTEED_SCAN_TASK_COUNT * taskBytes, taskCount * taskBytes),
                taskBytes,
                tree.addPoolInBytes(
                        "inputs",
                        tree.computeBytes(4),
                        Math.max(TaskMemory.MINIMUM_INPUT_BYTES, tree.computeBytes(25))),
                tree.addPool("wide_batches", 2, 25),
                tree.addPool("wide_scans", 2, 25),
                tree.addPool("adoptable_partials", 1, 3.125),
                tree.addPool("stored_rows", 0, 6.25),
                tree.addCache("partial_indexes", 0.5, 1.5625),
                tree.addPool("large_groups", 0, 25),
                tree.addPool("wide_rows", 0, 25),
                tree.addPool("dimension_tables", 0, 20),
                tree.addCache("dimension_cache", 0, 10));
        settings.findValue(NodeSettings.QUERY_SCAN_MEMORY).ifPresent(tasks.scanOperators()::setMaximumBytes);
        directoryCache = tree.addCacheInBytes(
                "directory_cache",
                tree.computeBytes(7),
                2 * settings.findValue(NodeSettings.STORAGE_DIRECTORY_CACHE).orElse(tree.computeBytes(10)));
        rowGroups = tree.addPool("row_groups", 0.5, 12.5);
        loadSorts = tree.addPool("load_sorts", 3, 30);
        parquetDecoders = tree.addPool("parquet_decoders", 1, 25);
    }
}
