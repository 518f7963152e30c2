package org.skyshard.storage.parquet;

import java.io.IOException;

/** Supplies the bytes of one file's pages. Thread-safe. */
public interface PageSource {
    /** Copies bytes of the file, which belong to the given column chunk, to the start of {@code target}. */
    void readPage(int column, int rowGroup, long offset, int length, byte[] target) throws IOException;

    /** Returns the exception for a file that cannot be read or fails a checksum. */
    RuntimeException reportCorruption(IOException cause);
}
