package org.skyshard.tap.format;

import java.io.ByteArrayOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Optional;
import java.util.function.Function;
import org.skyshard.common.client.ResultSegment;
import org.skyshard.exchange.protocol.StoredRowGroup;

/** Writes a file as {@link ResultSegment}s, in which links replace the stored row groups. For one download. */
public final class SegmentOutput implements ResultStreamer.Output {
    /** Links and short byte segments are written together, once they have this size. */
    private static final int FLUSH_BYTES = 16 << 10;

    private final ResultStreamer.Output output;
    private final Function<StoredRowGroup, Optional<ResultSegment.Link>> createLink;
    private final ByteArrayOutputStream buffer = new ByteArrayOutputStream();
    private final DataOutputStream segments = new DataOutputStream(buffer);

    public SegmentOutput(
            ResultStreamer.Output output, Function<StoredRowGroup, Optional<ResultSegment.Link>> createLink) {
        this.output = output;
        this.createLink = createLink;
    }

    Optional<ResultSegment.Link> createLink(StoredRowGroup rowGroup) {
        return createLink.apply(rowGroup);
    }

    void writeLink(ResultSegment.Link link) throws IOException {
        ResultSegment.writeLink(link, segments);
        if (buffer.size() >= FLUSH_BYTES) {
            flushBuffer(false);
        }
    }

    @Override
    public void writeBytes(ByteBuffer bytes, boolean last) throws IOException {
        ResultSegment.writeBytes(bytes, segments);
        if (last) {
            ResultSegment.writeEnd(segments);
        }
        if (last || buffer.size() >= FLUSH_BYTES) {
            flushBuffer(last);
        }
    }

    private void flushBuffer(boolean last) throws IOException {
        output.writeBytes(ByteBuffer.wrap(buffer.toByteArray()), last);
        buffer.reset();
    }

    @Override
    public boolean isClientStalled(Duration timeout) {
        return output.isClientStalled(timeout);
    }
}
