package org.skyshard.tap.protocol;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import org.eclipse.jetty.http.ByteRange;
import org.eclipse.jetty.http.HttpStatus;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.common.client.ResultSegment;
import org.skyshard.common.client.TapHeaders;
import org.skyshard.coordinator.api.JobService;
import org.skyshard.coordinator.api.QueryResult;
import org.skyshard.coordinator.protocol.ResultLayout;
import org.skyshard.exchange.memory.CachePool;
import org.skyshard.exchange.protocol.StoredRowGroup;
import org.skyshard.tap.format.DownloadPacer;
import org.skyshard.tap.format.ResultFormat;
import org.skyshard.tap.format.ResultStreamer;
import org.skyshard.tap.format.SegmentOutput;
import org.skyshard.tap.http.HttpCall;

/**
 * Sends results over HTTP, always with a Content-Length or in chunks, so that a client can detect a truncated body.
 * A byte range is served by encoding again the rows that the file's layout places there.
 */
public final class ResultSender {

    /** A download that has waited this long for its client may well be resumed, and a measurement is faster than it. */
    private static final Duration LAYOUT_PREFETCH_DELAY = Duration.ofSeconds(10);

    private final ResultStreamer streamer;
    private final DownloadPacer pacer;
    private final ResultLayouts layouts;

    public ResultSender(ResultStreamer streamer, DownloadPacer pacer, JobService jobService, CachePool layoutMemory) {
        this.pacer = pacer;
        this.streamer = streamer;
        layouts = new ResultLayouts(streamer, jobService, layoutMemory);
    }

    /** Sends the result of a synchronous query, and returns its bytes. */
    long sendResult(HttpCall call, QueryResult result, ResultFormat format) throws IOException {
        setResultHeaders(call, result, format);
        if (!call.supportsChunks()) {
            call.setHeader(
                    "Content-Length",
                    Long.toString(ResultStreamer.getLength(
                            streamer.streamResult(call.getUser().name(), result, format, (_, _) -> {}))));
        }
        return ResultStreamer.getLength(streamer.streamResult(
                call.getUser().name(), result, format, pacer.paceOutput(result, new ResultStreamer.Output() {
                    @Override
                    public void writeBytes(ByteBuffer bytes, boolean last) throws IOException {
                        call.writeBody(bytes, last);
                    }

                    @Override
                    public void writeErrorMarker(ByteBuffer bytes) throws IOException {
                        call.writeBody(bytes, false);
                    }
                })));
    }

    /** Sends a file or the requested range of it, and returns the bytes sent. {@code result} has the file's rows. */
    long sendFile(HttpCall call, ResultFile file, QueryResult result) throws IOException {
        String entityTag = file.formatEntityTag();
        call.setHeader("ETag", entityTag);
        call.setHeader("Accept-Ranges", "bytes");
        setResultHeaders(call, result, file.format());
        String rangeHeader = findRangeHeader(call, entityTag);
        boolean isHead = call.getMethod().equals("HEAD");
        ResultLayout layout = isHead || rangeHeader != null || !call.supportsChunks()
                ? layouts.getLayout(call.getUser().name(), file)
                : layouts.findCachedLayout(file);
        if (layout == null) {
            return sendInChunks(call, file, result);
        }
        long length = ResultStreamer.getLength(layout);
        ByteRange range = new ByteRange(0, length - 1);
        if (!isHead && rangeHeader != null) {
            List<ByteRange> ranges = ByteRange.parse(List.of(rangeHeader), length);
            if (ranges.isEmpty()) {
                call.setStatus(HttpStatus.RANGE_NOT_SATISFIABLE_416);
                call.setHeader("Content-Range", ByteRange.toNonSatisfiableHeaderValue(length));
                call.writeBody(ByteBuffer.allocate(0), true);
                return 0;
            }
            range = ranges.getFirst();
            call.setStatus(HttpStatus.PARTIAL_CONTENT_206);
            call.setHeader("Content-Range", range.toHeaderValue(length));
        }
        call.setHeader("Content-Length", Long.toString(range.getLength()));
        if (isHead) {
            call.writeBody(ByteBuffer.allocate(0), true);
            return 0;
        }
        streamer.streamRange(
                call.getUser().name(),
                result,
                file.format(),
                layout,
                range.first(),
                range.last() + 1,
                pacer.paceOutput(result, call::writeBody));
        return range.getLength();
    }

    /** Sends a file from {@code offset} on as {@link ResultSegment}s, and returns the bytes that they stand for. */
    long sendSegments(
            HttpCall call,
            ResultFile file,
            QueryResult result,
            long offset,
            Function<StoredRowGroup, Optional<ResultSegment.Link>> createLink)
            throws IOException {
        setResultHeaders(call, result, file.format());
        call.setHeader("Content-Type", ResultSegment.MEDIA_TYPE);
        call.setHeader("Cache-Control", "no-store");
        call.setHeader(TapHeaders.FILE_TAG, file.formatEntityTag());
        String user = call.getUser().name();
        SegmentOutput output = new SegmentOutput(pacer.paceOutput(result, call::writeBody), createLink);
        if (offset == 0) {
            return ResultStreamer.getLength(streamer.streamResult(user, result, file.format(), output));
        }
        ResultLayout layout = layouts.getLayout(user, file);
        long length = ResultStreamer.getLength(layout);
        if (offset >= length) {
            throw new SkyshardException(
                    ErrorCode.INVALID_INPUT,
                    "OFFSET=" + offset + " is not below the file's length of " + length + " bytes");
        }
        streamer.streamRange(user, result, file.format(), layout, offset, length, output);
        return length - offset;
    }

    /** Returns null unless the request is for a single range of this version of the file. */
    private static @Nullable String findRangeHeader(HttpCall call, String entityTag) {
        String header = call.getHeader("Range");
        String condition = call.getHeader("If-Range");
        return header != null && header.matches("bytes=\\d*-\\d*") && (condition == null || condition.equals(entityTag))
                ? header
                : null;
    }

    private long sendInChunks(HttpCall call, ResultFile file, QueryResult result) throws IOException {
        ResultLayout layout = streamer.streamResult(
                call.getUser().name(), result, file.format(), pacer.paceOutput(result, new ResultStreamer.Output() {
                    private long writeNanos;
                    // The workers measure a Parquet file quickly enough on demand.
                    private boolean prefetched = file.format() == ResultFormat.PARQUET;

                    @Override
                    public void announceLength(long byteCount) {
                        call.setHeader("Content-Length", Long.toString(byteCount));
                    }

                    @Override
                    public void writeBytes(ByteBuffer bytes, boolean last) throws IOException {
                        long startNanos = System.nanoTime();
                        call.writeBody(bytes, last);
                        writeNanos += System.nanoTime() - startNanos;
                        if (!prefetched && !last && writeNanos > LAYOUT_PREFETCH_DELAY.toNanos()) {
                            prefetched = streamer.hasMemoryFor(result, file.format())
                                    && layouts.tryPrefetchLayout(call.getUser().name(), file);
                        }
                    }
                }));
        layouts.addLayout(file, layout);
        return ResultStreamer.getLength(layout);
    }

    private static void setResultHeaders(HttpCall call, QueryResult result, ResultFormat format) {
        call.setHeader("Content-Type", format.getContentType());
        call.setHeader(TapHeaders.RELEASE, result.getRelease());
        call.setHeader(TapHeaders.ROW_COUNT, Long.toString(result.getRowCount()));
        if (result.isOverflow()) {
            call.setHeader(TapHeaders.OVERFLOW, "true");
        }
    }
}
