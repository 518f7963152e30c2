package org.skyshard.exchange.partial;

import com.google.protobuf.ByteString;
import java.io.InputStream;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.SkyshardException;
import org.skyshard.common.vector.Batch;
import org.skyshard.common.vector.BatchSource;
import org.skyshard.exchange.protocol.Partial;
import org.skyshard.executor.api.FrameCodec;

/** Reads one partition of a list of partial results, in list order. A lost one is an {@link UnreadablePartialException}. */
public final class PartialReader implements BatchSource {
    private final FrameStream stream;
    private final ResultFrameReader decoder = new ResultFrameReader();
    private InputStream frames = InputStream.nullInputStream();

    /** Reads each partial from its holder. */
    public PartialReader(PartialFetcher fetcher, String queryId, List<Partial> partials, int partition) {
        this(fetcher.openDirect(queryId, partials, List.of(partition)));
    }

    PartialReader(FrameStream stream) {
        this.stream = stream;
    }

    @Override
    public @Nullable Batch readBatch() {
        try {
            while (true) {
                Batch batch = decoder.readFrame(frames);
                ByteString next = batch == null ? stream.readFrames() : null;
                if (next == null) {
                    return batch;
                }
                frames = next.newInput();
            }
        } catch (RuntimeException e) {
            throw classifyFailure(e, stream.getSource());
        }
    }

    /**
     * Returns the batches of the next message, or null at the end. They may be decoded while another thread uses this reader.
     * An alternative to {@link #readBatch}.
     */
    public @Nullable BatchSource readMessage(FrameCodec.Reader messageDecoder) {
        try {
            ByteString message = stream.readFrames();
            return message == null ? null : decodeMessage(message.newInput(), stream.getSource(), messageDecoder);
        } catch (RuntimeException e) {
            throw classifyFailure(e, stream.getSource());
        }
    }

    private static BatchSource decodeMessage(InputStream message, Partial source, FrameCodec.Reader decoder) {
        return () -> {
            try {
                return decoder.readFrame(message);
            } catch (RuntimeException e) {
                throw classifyFailure(e, source);
            }
        };
    }

    private static SkyshardException classifyFailure(RuntimeException failure, Partial source) {
        SkyshardException cause = SkyshardException.classify(failure);
        return cause.getCode().isRetryable() ? new UnreadablePartialException(source, cause) : cause;
    }

    @Override
    public void close() {
        stream.close();
    }
}
