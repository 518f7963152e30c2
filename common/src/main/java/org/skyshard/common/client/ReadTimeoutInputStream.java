package org.skyshard.common.client;

import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Closes a response body if one read exceeds the timeout. The HTTP library has only one timeout for headers and body. */
final class ReadTimeoutInputStream extends FilterInputStream {
    private final Duration timeout;

    /** Closing {@code body} must end a blocked read. */
    ReadTimeoutInputStream(InputStream body, Duration timeout) {
        super(body);
        this.timeout = timeout;
    }

    @Override
    public int read() throws IOException {
        byte[] value = new byte[1];
        return read(value, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(value[0]);
    }

    @Override
    public int read(byte[] buffer, int offset, int length) throws IOException {
        CompletableFuture<Boolean> completion = new CompletableFuture<>();
        var _ = completion.orTimeout(timeout.toMillis(), TimeUnit.MILLISECONDS).exceptionally(_ -> closeBody());
        try {
            return in.read(buffer, offset, length);
        } catch (IOException e) {
            throw completion.isCompletedExceptionally() ? new SocketTimeoutException("Read timed out") : e;
        } finally {
            completion.complete(true);
        }
    }

    private boolean closeBody() {
        try {
            in.close();
            return true;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
