package org.skyshard.tap.format;

import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.skyshard.common.vector.Batch;

/** The segment encoder of the formats that encode each row by itself. */
final class BufferedSegmentEncoder implements ResultEncoder.SegmentEncoder {
    private final BiConsumer<Batch, OutputBuffer> batchEncoder;
    private final Consumer<OutputBuffer> appender;
    private final OutputBuffer segment = new OutputBuffer();

    /**
     * @param batchEncoder appends a batch to a segment's bytes; thread-safe
     * @param appender receives a segment's bytes, which it may change
     */
    BufferedSegmentEncoder(BiConsumer<Batch, OutputBuffer> batchEncoder, Consumer<OutputBuffer> appender) {
        this.batchEncoder = batchEncoder;
        this.appender = appender;
    }

    @Override
    public void encodeRows(List<Batch> batches, int firstColumn, int endColumn) {
        segment.clear();
        batches.forEach(batch -> batchEncoder.accept(batch, segment));
    }

    @Override
    public void appendRows() {
        appender.accept(segment);
    }
}
