package org.skyshard.storage.parquet.directory;

import java.io.IOException;

/** Reads the parts of one file that lie outside its column chunks. Thread-safe. */
public interface RangeReader {
    void readRange(long offset, int length, byte[] target) throws IOException;

    /** Returns the exception for a file that cannot be read or fails a checksum. */
    RuntimeException reportCorruption(IOException cause);
}
