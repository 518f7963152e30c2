package org.skyshard.tap.format;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.vector.Batch;
import org.skyshard.coordinator.protocol.OutputColumn;

/**
 * Appends one result to the buffer that it was created with; construction appends the header. The rows are encoded in
 * segments, several at once. Calls that append are sequential, and the buffer may be emptied between them. The bytes
 * depend only on the result and its segments, so that another encoder can continue at the start of any segment.
 */
interface ResultEncoder {
    /** Encodes one segment at a time, for one thread at a time. */
    interface SegmentEncoder {
        /** Touches no state that other segment encoders share. Only a columnar format gets fewer than all columns. */
        void encodeRows(List<Batch> batches, int firstColumn, int endColumn) throws IOException;

        /** Appends the encoded rows to the result's buffer. */
        void appendRows() throws IOException;
    }

    SegmentEncoder createSegmentEncoder();

    /** Returns an encoder that calls {@code drainAction} within a row to empty the result's buffer, or null if the format has none. */
    default @Nullable SegmentEncoder createStreamingEncoder(BackgroundWriter.Write drainAction) {
        return null;
    }

    /** Returns the bytes that each row takes, however short its values are. */
    default int getPaddedRowBytes() {
        return 0;
    }

    /** Returns how often all rows are encoded, one pass after the other. */
    default int getPassCount() {
        return 1;
    }

    default SegmentEncoder createSegmentEncoder(int passIndex) {
        return createSegmentEncoder();
    }

    /** Releases the unused capacity of the encoder's own buffers, between two segments. */
    default void trimBuffers() {}

    /** Returns the bytes that follow the last segment. */
    default ByteString encodeTrailer() throws IOException {
        return ByteString.EMPTY;
    }

    /** Ends the document with an error marker, if the format has one. */
    default void encodeFailure(String message) {}

    /** Returns what the encoder has derived from the values, which saves another encoder a pass over them. */
    default List<OutputColumn> describeColumns() {
        return List.of();
    }

    /** Returns the state after the appended segments: their bytes that are not yet in the buffer, or the size of their FITS heap. */
    default ByteString getPendingBytes() {
        return ByteString.EMPTY;
    }

    /** Makes a new encoder continue after another one's segments. It cannot encode the trailer then. */
    default void resumeEncoding(ByteString pendingBytes) {}
}
