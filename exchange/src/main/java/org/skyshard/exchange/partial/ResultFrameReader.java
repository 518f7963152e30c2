package org.skyshard.exchange.partial;

import java.io.InputStream;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.vector.Batch;
import org.skyshard.common.vector.BatchSource;
import org.skyshard.executor.api.FrameCodec;

/** Decodes plain frames and {@link RowGroupFrames}. For one thread. */
final class ResultFrameReader {
    private static final BatchSource NO_ROWS = () -> null;

    private final FrameCodec.Reader frames = new FrameCodec.Reader();
    private BatchSource rowGroup = NO_ROWS;

    /** As {@link FrameCodec.Reader#readFrame}. A row group yields several batches. */
    @Nullable
    Batch readFrame(InputStream input) {
        Batch batch = rowGroup.readBatch();
        while (batch == null) {
            rowGroup = NO_ROWS;
            ByteBuffer body = frames.readVerifiedBody(input);
            if (body == null) {
                return null;
            } else if (RowGroupFrames.isRowGroup(body)) {
                rowGroup = RowGroupFrames.decodeRowGroup(body);
                batch = rowGroup.readBatch();
            } else if (!RowGroupFrames.isList(body)) {
                batch = FrameCodec.decodeBody(body);
            }
        }
        return batch;
    }
}
