package org.skyshard.ingest.reader.page;

/** Refuses a read beyond the end of a column chunk, which the library would repeat without progress. */
public final class ChunkBounds {
    private ChunkBounds() {}

    /** {@link HardwoodPatches} makes the library call this. {@code offset} is relative to the start of the chunk. */
    public static void checkRange(int offset, int byteCount, int chunkBytes) {
        if (offset < 0 || byteCount < 0 || (long) offset + byteCount > chunkBytes) {
            throw new IllegalStateException("a page exceeds the " + chunkBytes
                    + " bytes that the footer declares for its column chunk; the file is damaged, or must be rewritten"
                    + " with a current Parquet writer");
        }
    }
}
