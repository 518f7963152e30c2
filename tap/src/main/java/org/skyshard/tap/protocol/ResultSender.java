package org.skyshard.tap.protocol;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import org.eclipse.jetty.http.ByteRange;
import org.eclipse.jetty.http.HttpStatus;
import org.skyshard.common.client.TapHeaders;
import org.skyshard.coordinator.api.QueryResult;
import org.skyshard.tap.format.ResultFormat;
import org.skyshard.tap.format.ResultStreamer;
import org.skyshard.tap.http.HttpCall;

/**
 * Sends results over HTTP, always with a Content-Length or in chunks, so that a client can detect a truncated body.
 * A byte range is served by encoding the result again, which gives the same bytes on every coordinator.
 */
public final class ResultSender {
    /** Part of each ETag: change it whenever an encoder's bytes change, so that no download resumes across versions. */
    private static final int ENCODING_VERSION = 2;

    private final ResultStreamer streamer;
    private final Cache<String, Long> lengthsByEntityTag =
            Caffeine.newBuilder().maximumSize(10_000).build();

    public ResultSender(ResultStreamer streamer) {
        this.streamer = streamer;
    }

    /** Sends a whole result, and returns its bytes. */
    long sendResult(HttpCall call, QueryResult result, ResultFormat format) throws IOException {
        setResultHeaders(call, result, format);
        if (!call.supportsChunks()) {
            call.setHeader("Content-Length", Long.toString(measureLength(result, format)));
        }
        long[] byteCount = {0};
        streamer.streamResult(result, format, (bytes, last) -> {
            byteCount[0] += bytes.remaining();
            call.writeBody(bytes, last);
        });
        return byteCount[0];
    }

    /** Sends a job's result or the requested range of it, and returns the bytes sent. */
    long sendJobResult(HttpCall call, String jobId, QueryResult result, ResultFormat format) throws IOException {
        String entityTag = "\"" + jobId + "-" + format + "-" + ENCODING_VERSION + "\"";
        call.setHeader("ETag", entityTag);
        call.setHeader("Accept-Ranges", "bytes");
        call.setHeader(
                "Content-Disposition", "attachment; filename=\"" + jobId + "." + format.getFileExtension() + "\"");
        String rangeHeader = call.getHeader("Range");
        String condition = call.getHeader("If-Range");
        boolean isHead = call.getMethod().equals("HEAD");
        if (!isHead
                && (rangeHeader == null
                        || !rangeHeader.matches("bytes=\\d*-\\d*")
                        || (condition != null && !condition.equals(entityTag)))) {
            long length = sendResult(call, result, format);
            lengthsByEntityTag.put(entityTag, length);
            return length;
        }
        Long cachedLength = lengthsByEntityTag.getIfPresent(entityTag);
        long length = cachedLength != null ? cachedLength : measureLength(result, format);
        lengthsByEntityTag.put(entityTag, length);
        setResultHeaders(call, result, format);
        if (isHead || rangeHeader == null) {
            call.setHeader("Content-Length", Long.toString(length));
            call.writeBody(ByteBuffer.allocate(0), true);
            return 0;
        }
        List<ByteRange> ranges = ByteRange.parse(List.of(rangeHeader), length);
        if (ranges.isEmpty()) {
            call.setStatus(HttpStatus.RANGE_NOT_SATISFIABLE_416);
            call.setHeader("Content-Range", ByteRange.toNonSatisfiableHeaderValue(length));
            call.writeBody(ByteBuffer.allocate(0), true);
            return 0;
        }
        sendRange(call, result, format, ranges.getFirst(), length);
        return ranges.getFirst().getLength();
    }

    private void sendRange(HttpCall call, QueryResult result, ResultFormat format, ByteRange range, long length)
            throws IOException {
        call.setStatus(HttpStatus.PARTIAL_CONTENT_206);
        call.setHeader("Content-Range", range.toHeaderValue(length));
        call.setHeader("Content-Length", Long.toString(range.getLength()));
        long[] offset = {0};
        try {
            streamer.streamResult(result, format, (bytes, _) -> {
                int start = Math.clamp(range.first() - offset[0], 0, bytes.remaining());
                int end = Math.clamp(range.last() + 1 - offset[0], 0, bytes.remaining());
                offset[0] += bytes.remaining();
                boolean last = offset[0] > range.last();
                if (start < end) {
                    call.writeBody(bytes.slice(bytes.position() + start, end - start), last);
                }
                if (last) {
                    throw new RangeCompleteException();
                }
            });
        } catch (RangeCompleteException _) {
            // The rest of the result is not needed.
        }
    }

    private long measureLength(QueryResult result, ResultFormat format) throws IOException {
        long[] byteCount = {0};
        streamer.streamResult(result, format, (bytes, _) -> byteCount[0] += bytes.remaining());
        return byteCount[0];
    }

    private static void setResultHeaders(HttpCall call, QueryResult result, ResultFormat format) {
        call.setHeader("Content-Type", format.getContentType());
        call.setHeader(TapHeaders.RELEASE, result.getRelease());
        call.setHeader(TapHeaders.ROW_COUNT, Long.toString(result.getRowCount()));
        if (result.isOverflow()) {
            call.setHeader(TapHeaders.OVERFLOW, "true");
        }
    }

    private static final class RangeCompleteException extends IOException {
        private static final long serialVersionUID = 1;
    }
}
