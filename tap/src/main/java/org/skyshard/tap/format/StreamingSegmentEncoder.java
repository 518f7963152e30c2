package org.skyshard.tap.format;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.function.BiConsumer;
import org.skyshard.common.vector.Batch;

/** Encodes a segment while it is appended, and writes its text in pieces, so that the heap never holds the text of a whole row. */
final class StreamingSegmentEncoder implements ResultEncoder.SegmentEncoder {
    private final BiConsumer<Batch, OutputBuffer> batchEncoder;
    private final OutputBuffer output;
    private final BackgroundWriter.Write drainAction;
    private List<Batch> batches = List.of();

    /** {@code drainAction} must empty {@code output}, and {@code batchEncoder} must only append to it. */
    StreamingSegmentEncoder(
            BiConsumer<Batch, OutputBuffer> batchEncoder, OutputBuffer output, BackgroundWriter.Write drainAction) {
        this.batchEncoder = batchEncoder;
        this.output = output;
        this.drainAction = drainAction;
    }

    @Override
    public void encodeRows(List<Batch> batches, int firstColumn, int endColumn) {
        this.batches = batches;
    }

    @Override
    public void appendRows() throws IOException {
        output.setDrainAction(this::drainOutput);
        try {
            batches.forEach(batch -> batchEncoder.accept(batch, output));
        } catch (UncheckedIOException e) {
            throw e.getCause();
        } finally {
            output.setDrainAction(null);
        }
    }

    @SuppressWarnings("ThreadPriorityCheck")
    private void drainOutput() {
        try {
            drainAction.run();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        // Virtual threads are not preempted, and a write need not block.
        Thread.yield();
    }
}
