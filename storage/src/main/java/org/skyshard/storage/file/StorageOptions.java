package org.skyshard.storage.file;

/**
 * How a worker reads its files.
 *
 * @param directoryCacheBytes the heap for cached page directories
 * @param scanBytesPerSecond a limit on scan reads; 0 for none
 * @param scanReadsPerSecond a limit on scan reads, each of under 1 MiB; 0 for none
 * @param pageCacheBytes the page cache that the worker can use; negative to estimate it
 */
public record StorageOptions(
        ScanMode scanMode,
        long directoryCacheBytes,
        long scanBytesPerSecond,
        int scanReadsPerSecond,
        long pageCacheBytes) {
    public static final StorageOptions DEFAULTS = new StorageOptions(ScanMode.AUTO, 64 << 20, 0, 0, -1);

    /** How scans read. The modes other than AUTO serve to measure one way of reading: see journal/scan-reads.md. */
    public enum ScanMode {
        /** MAPPED while the scanned columns fit the page cache; otherwise BUFFERED for the most used and DIRECT for the rest. */
        AUTO,
        /** As BUFFERED, but uses cached pages in a memory mapping, which takes the least processor time. */
        MAPPED,
        /** Reads through the page cache into pooled buffers. */
        BUFFERED,
        /** Reads everything from the disk, and bypasses the page cache. */
        DIRECT
    }

    public StorageOptions withScanMode(ScanMode mode) {
        return new StorageOptions(mode, directoryCacheBytes, scanBytesPerSecond, scanReadsPerSecond, pageCacheBytes);
    }
}
