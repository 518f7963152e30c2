package org.skyshard.tap.format;

import java.io.IOException;
import java.util.List;
import org.skyshard.common.vector.Batch;

/**
 * Appends one result to the buffer that it was created with; construction appends the header. The rows are encoded in
 * segments, several at once. Calls that append are sequential, and the buffer may be emptied between them. The bytes
 * depend only on the result and its segments, so that a download can be resumed.
 */
interface ResultEncoder {
    /** Encodes one segment at a time, for one thread at a time. */
    interface SegmentEncoder {
        /** Touches no state that other segment encoders share. */
        void encodeRows(List<Batch> batches) throws IOException;

        /** Appends the encoded rows to the result's buffer. */
        void appendRows() throws IOException;
    }

    SegmentEncoder createSegmentEncoder();

    default void encodeTrailer() throws IOException {}

    /** Ends the document with an error marker, if the format has one. */
    default void encodeFailure(String message) {}
}
