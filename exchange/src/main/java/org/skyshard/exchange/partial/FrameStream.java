package org.skyshard.exchange.partial;

import com.google.protobuf.ByteString;
import org.jspecify.annotations.Nullable;
import org.skyshard.exchange.protocol.Partial;

/** The payload of one partition of one or more partial results. Not thread-safe. */
interface FrameStream extends AutoCloseable {
    /** Returns a whole number of frames, or null at the end. */
    @Nullable
    ByteString readFrames();

    /** Returns the partial that the last frames, or the last failure, came from. */
    Partial getSource();

    @Override
    default void close() {}
}
