package org.skyshard.tap.format;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.function.Supplier;
import org.skyshard.tap.http.BufferBudget;

/** Sends documents that repeat a user's long text, within a memory budget. Thread-safe. */
public record DocumentStreamer(BufferBudget memory, Duration stallTimeout) {
    /** The text is in its stored form, a string, a growing builder, the document and its bytes. */
    private static final int COPY_COUNT = 8;

    /** Calls {@code document} once the memory for {@code textBytes} is reserved. */
    public void streamDocument(String user, long textBytes, Supplier<String> document, ResultStreamer.Output output)
            throws IOException {
        try (BufferBudget.Reservation reservation = memory.reserveBytes(user, COPY_COUNT * textBytes);
                BackgroundWriter writer = new BackgroundWriter(reservation::isContended, stallTimeout, output)) {
            ByteBuffer bytes = ByteBuffer.wrap(document.get().getBytes(StandardCharsets.UTF_8));
            reservation.shrinkTo(bytes.capacity());
            writer.startWrite(() -> ResultStreamer.writeSlices(bytes, output, true));
            writer.waitForWrites(0);
        }
    }
}
