package org.skyshard.tap.format;

import java.io.IOException;
import org.skyshard.common.vector.Batch;

/**
 * Appends one result to the buffer that it was created with; construction appends the header. Calls are sequential, and
 * the buffer may be emptied between them. The bytes depend only on the result, so that a download can be resumed.
 */
interface ResultEncoder {
    void encodeBatch(Batch batch) throws IOException;

    default void encodeTrailer() throws IOException {}

    /** Ends the document with an error marker, if the format has one. */
    default void encodeFailure(String message) {}
}
