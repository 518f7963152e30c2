package org.skyshard.exchange.memory;

import org.skyshard.cluster.setting.NodeSettings;
import org.skyshard.cluster.setting.Settings;

/** A coordinator's tree of memory budgets. The numbers are minimums and maximums in percent of the heap; see docs/recovery.md. */
public final class CoordinatorMemory {
    private static final long MINIMUM_DOWNLOAD_BYTES = 1 << 20;

    public final MemoryTree tree;
    public final TaskMemory tasks;
    public final CachePool planCache;
    public final CachePool locationCache;
    public final CachePool resultLayouts;
    public final CachePool tableCache;
    public final MemoryPool synchronousPlanning;
    public final MemoryPool synchronousScans;
    public final MemoryPool jobPlanning;
    public final MemoryPool jobScans;
    public final MemoryPool tableReads;
    public final MemoryPool inlinePartials;
    public final MemoryPool resultPacking;
    public final MemoryPool sentQueries;
    public final MemoryPool receivedQueries;
    public final MemoryPool synchronousTexts;
    public final MemoryPool jobTexts;
    public final MemoryPool forms;
    public final MemoryPool multipartBodies;
    public final MemoryPool uploads;
    public final MemoryPool parquetDecoders;
    public final MemoryPool storedRequests;
    public final MemoryPool jobDocuments;
    public final MemoryPool interactiveResults;
    public final MemoryPool downloads;

    public CoordinatorMemory(long heapBytes, Settings settings) {
        tree = new MemoryTree(heapBytes);
        tasks = new TaskMemory(
                tree.addPool("interactive_operators", 7, 10),
                tree.addPool("scan_operators", 3, 40),
                tree.addPool("scan_output", 0.5, 6.25),
                tree.addPool("resident_partials", 0, 3.125),
                // A coordinator scans no chunks.
                MemoryPool.createStandalone(0),
                1,
                tree.addPoolInBytes(
                        "inputs",
                        tree.computeBytes(1),
                        Math.max(TaskMemory.MINIMUM_INPUT_BYTES, tree.computeBytes(25))),
                tree.addPool("wide_batches", 1, 25),
                tree.addPool("wide_scans", 0.5, 25),
                tree.addPool("adoptable_partials", 0.25, 3.125),
                tree.addPool("stored_rows", 0, 6.25),
                tree.addCache("partial_indexes", 0.25, 1.5625),
                tree.addPool("large_groups", 0, 25),
                tree.addPool("wide_rows", 0, 25),
                // It reads no replicated tables, but applies models.
                tree.addPool("dimension_tables", 0, 20),
                tree.addCache("dimension_cache", 0, 10));
        settings.findValue(NodeSettings.QUERY_SCAN_MEMORY).ifPresent(tasks.scanOperators()::setMaximumBytes);

        planCache = tree.addCache("plan_cache", 1.5, 3.125);
        locationCache = tree.addCache("location_cache", 1, 2);
        resultLayouts = tree.addCache("result_layouts", 2, 8.3);
        // An evicted table would be read again for each of its batches.
        tableCache = tree.addCache("table_cache", 3.125, 3.125);

        synchronousPlanning = tree.addPool("synchronous_planning", 1.5, 12.5);
        synchronousScans = tree.addPool("synchronous_scans", 2, 16.7);
        jobPlanning = tree.addPool("job_planning", 1.5, 12.5);
        jobScans = tree.addPool("job_scans", 6, 33.4);
        tableReads = tree.addPool("table_reads", 0.25, 3.125);
        inlinePartials = tree.addPool("inline_partials", 3, 12.5);
        resultPacking = tree.addPool("result_packing", 2, 25);
        sentQueries = tree.addPool("sent_queries", 0.5, 12.5);
        receivedQueries = tree.addPool("received_queries", 0.5, 12.5);

        synchronousTexts = tree.addPool("synchronous_texts", 2, 53.75);
        jobTexts = tree.addPool("job_texts", 1, 26.875);
        forms = tree.addPool("forms", 1.5, 18.75);
        multipartBodies = tree.addPool("multipart_bodies", 0.25, 7.03125);
        uploads = tree.addPool("uploads", 1.5, 28.125);
        parquetDecoders = tree.addPool("parquet_decoders", 0.25, 25);
        storedRequests = tree.addPool("stored_requests", 0.25, 14.0625);
        jobDocuments = tree.addPool("job_documents", 0.25, 14.0625);
        interactiveResults = tree.addPool("interactive_results", 3, 18.75);
        downloads = tree.addPool("downloads", 3, 28.125);
    }

    /** Returns the limit of the uploads of one request or job, which excludes the queue of small uploads. */
    public long getUploadByteLimit() {
        return uploads.getMaximumBytes() / 9 * 8;
    }

    /** Applies {@code download_memory_bytes}, before the HTTP server starts. The maximums include the queues of small results. */
    public void setDownloadBytes(long bytes) {
        downloads.setMaximumBytes(Math.ceilDiv(Math.max(MINIMUM_DOWNLOAD_BYTES, bytes), 8) * 9);
        interactiveResults.setMaximumBytes(Math.max(MINIMUM_DOWNLOAD_BYTES, bytes / 2) / 2 * 3);
    }
}
