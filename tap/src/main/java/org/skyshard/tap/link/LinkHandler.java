package org.skyshard.tap.link;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.StandardOpenOption;
import java.util.Deque;
import java.util.Objects;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.IntConsumer;
import java.util.function.ObjLongConsumer;
import java.util.zip.CRC32C;
import org.eclipse.jetty.http.HttpHeader;
import org.eclipse.jetty.http.HttpStatus;
import org.eclipse.jetty.io.Content;
import org.eclipse.jetty.server.Handler;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.server.Response;
import org.eclipse.jetty.util.Callback;
import org.eclipse.jetty.util.IO;
import org.eclipse.jetty.util.IteratingCallback;
import org.jspecify.annotations.Nullable;
import org.skyshard.cluster.file.FileInfo;
import org.skyshard.cluster.file.FileStore;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.common.io.DiskFiles;
import org.skyshard.common.io.IoClass;

/** Serves the links to a worker's files. A response is complete only if its bytes had the link's checksum. A slow client holds no thread. */
public final class LinkHandler extends Handler.Abstract {
    private static final int BUFFER_BYTES = 256 << 10;
    private static final int BUFFER_COUNT = 64;

    /** The heap buffer of each further request. */
    private static final int SMALL_BUFFER_BYTES = 16 << 10;

    /** Beyond it, a client gets 503 and reads the rows through its coordinator. */
    private static final int MAXIMUM_REQUEST_COUNT = 2048;

    private final LinkSigner signer;
    private final FileStore files;
    private final IntConsumer waitForBytes;
    private final ObjLongConsumer<FileInfo> reportDamage;
    private final LongAdder sentBytes;
    private final Semaphore requestPermits = new Semaphore(MAXIMUM_REQUEST_COUNT);
    private final Semaphore bufferPermits = new Semaphore(BUFFER_COUNT);
    private final Deque<ByteBuffer> idleBuffers = new ConcurrentLinkedDeque<>();

    /**
     * @param waitForBytes blocks until a number of bytes may be sent
     * @param reportDamage receives the expected contents and the offset of a range that has other contents
     */
    public LinkHandler(
            LinkSigner signer,
            FileStore files,
            IntConsumer waitForBytes,
            ObjLongConsumer<FileInfo> reportDamage,
            LongAdder sentBytes) {
        this.signer = signer;
        this.files = files;
        this.waitForBytes = waitForBytes;
        this.reportDamage = reportDamage;
        this.sentBytes = sentBytes;
    }

    @Override
    public boolean handle(Request request, Response response, Callback callback) {
        try {
            if (!request.getMethod().equals("GET")) {
                throw new SkyshardException(ErrorCode.FORBIDDEN, "a link allows only GET, not " + request.getMethod());
            }
            FileRange range = signer.verifyTarget(request.getHttpURI().getPathQuery());
            if (requestPermits.tryAcquire()) {
                new RangeSender(range, response, callback).iterate();
            } else {
                response.setStatus(HttpStatus.SERVICE_UNAVAILABLE_503);
                Content.Sink.write(
                        response, true, "this worker serves " + MAXIMUM_REQUEST_COUNT + " links already\n", callback);
            }
        } catch (SkyshardException failure) {
            sendError(failure, response, callback);
        }
        return true;
    }

    /** The message of an I/O error can contain a local path. */
    private static void sendError(Throwable failure, Response response, Callback callback) {
        boolean isForbidden = failure instanceof SkyshardException error && error.getCode() == ErrorCode.FORBIDDEN;
        response.reset();
        response.setStatus(isForbidden ? HttpStatus.FORBIDDEN_403 : HttpStatus.NOT_FOUND_404);
        response.getHeaders().put(HttpHeader.CONTENT_TYPE, "text/plain;charset=utf-8");
        Content.Sink.write(
                response,
                true,
                (isForbidden ? failure.getMessage() : "this worker has no intact replica of the file") + "\n",
                callback);
    }

    /** Writes one buffer in each step, and releases the request's permit at its end. */
    private final class RangeSender extends IteratingCallback {
        private final FileRange range;
        private final Response response;
        private final Callback callback;
        private final CRC32C checksum = new CRC32C();
        private @Nullable ByteBuffer buffer;
        private @Nullable FileChannel file;
        private long byteCount;

        RangeSender(FileRange range, Response response, Callback callback) {
            this.range = range;
            this.response = response;
            this.callback = callback;
            response.getHeaders()
                    .put(HttpHeader.CONTENT_TYPE, "application/octet-stream")
                    .put(HttpHeader.CACHE_CONTROL, "no-store")
                    .put(HttpHeader.CONTENT_LENGTH, range.byteCount());
        }

        @Override
        protected Action process() throws IOException {
            if (byteCount == range.byteCount()) {
                return Action.SUCCEEDED;
            }
            if (file == null) {
                file = DiskFiles.openChannel(
                        files.resolvePath(range.fileName()), IoClass.RESULT, StandardOpenOption.READ);
            }
            if (buffer == null) {
                buffer = bufferPermits.tryAcquire()
                        ? Objects.requireNonNullElseGet(
                                idleBuffers.poll(), () -> ByteBuffer.allocateDirect(BUFFER_BYTES))
                        : ByteBuffer.allocate(SMALL_BUFFER_BYTES);
            }
            buffer.clear().limit((int) Math.min(buffer.capacity(), range.byteCount() - byteCount));
            int length = file.read(buffer, range.offset() + byteCount);
            checksum.update(buffer.flip().duplicate());
            byteCount += length;
            boolean isLast = byteCount == range.byteCount();
            if (length <= 0 || (isLast && (int) checksum.getValue() != range.checksum())) {
                reportDamage.accept(
                        new FileInfo(range.fileName(), range.byteCount(), range.checksum()), range.offset());
                throw new IOException("the contents differ from " + range);
            }
            waitForBytes.accept(length);
            sentBytes.add(length);
            response.write(isLast, buffer, this);
            return Action.SCHEDULED;
        }

        @Override
        protected void onCompleteSuccess() {
            releaseResources();
            callback.succeeded();
        }

        @Override
        protected void onCompleteFailure(Throwable failure) {
            releaseResources();
            if (response.isCommitted()) {
                callback.failed(failure);
            } else {
                sendError(failure, response, callback);
            }
        }

        private void releaseResources() {
            IO.close(file);
            if (buffer != null && buffer.isDirect()) {
                idleBuffers.push(buffer);
                bufferPermits.release();
            }
            requestPermits.release();
        }
    }
}
