package org.skyshard.cluster.s3;

import java.io.IOException;
import java.nio.ByteBuffer;

/** Reads ranges of objects. Thread-safe. */
public interface RangeReader {
    /** Arrays of this size are smaller than half of the smallest G1 region. */
    int PREFERRED_RANGE_BYTES = 500_000;

    /** Fills {@code target} from {@code offset}. Fails with INVALID_INPUT instead of reading another version than {@code object}. */
    void readRange(S3Object object, long offset, ByteBuffer target) throws IOException;

    /** Announces a read at {@code offset}, and returns at once. */
    default void prefetchBytes(S3Object object, long offset) {}
}
