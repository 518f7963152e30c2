package org.skyshard.storage;

/**
 * How a worker reads its files.
 *
 * @param directoryCacheBytes the heap for cached page directories
 * @param scanBytesPerSecond a limit on scan reads; 0 for none
 * @param scanReadsPerSecond a limit on scan reads, each of at most 1 MiB; 0 for none
 */
public record StorageOptions(
        ScanMode scanMode, long directoryCacheBytes, long scanBytesPerSecond, int scanReadsPerSecond) {
    public static final StorageOptions DEFAULTS = new StorageOptions(ScanMode.MAPPED, 64 << 20, 0, 0);

    /** How scans read column chunks. Lookups always read single pages through the page cache. */
    public enum ScanMode {
        /** Copies pages from a memory mapping: the least CPU time when the files are cached. */
        MAPPED,
        /** Reads whole column chunks through the page cache into pooled buffers. */
        BUFFERED,
        /**
         * As BUFFERED, but bypasses the page cache, so that scans do not evict the pages of lookups. Off by default
         * because cached data is then read from disk; use it when the data is much larger than memory. See
         * journal/file-encoding.md.
         */
        DIRECT
    }

    public StorageOptions withScanMode(ScanMode mode) {
        return new StorageOptions(mode, directoryCacheBytes, scanBytesPerSecond, scanReadsPerSecond);
    }

    /** With {@link ScanMode#DIRECT}, limits make a fast disk behave as a slow one. */
    public StorageOptions withScanLimits(long bytesPerSecond, int readsPerSecond) {
        return new StorageOptions(scanMode, directoryCacheBytes, bytesPerSecond, readsPerSecond);
    }
}
