package org.skyshard.tap.monitoring;

import ch.qos.logback.core.ContextBase;
import ch.qos.logback.core.encoder.EncoderBase;
import ch.qos.logback.core.rolling.FixedWindowRollingPolicy;
import ch.qos.logback.core.rolling.RollingFileAppender;
import ch.qos.logback.core.rolling.SizeBasedTriggeringPolicy;
import ch.qos.logback.core.util.FileSize;
import com.fasterxml.jackson.core.JsonGenerator;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.skyshard.cluster.concurrent.BackgroundTask;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.tap.http.Json;

/** Writes events as JSON lines to a rotating file, in batches on its own thread, so that a slow disk delays no query. */
public final class QueryLog implements AutoCloseable {
    private static final int MAX_QUEUED_EVENTS = 20_000;
    private static final Duration FLUSH_INTERVAL = Duration.ofMillis(200);
    private static final FileSize MAX_FILE_SIZE = FileSize.valueOf("64MB");
    private static final int OLD_FILE_COUNT = 7;

    private final BlockingQueue<QueryEvent> queue = new LinkedBlockingQueue<>(MAX_QUEUED_EVENTS);
    private final RollingFileAppender<List<QueryEvent>> appender = new RollingFileAppender<>();
    private final BackgroundTask timer = new BackgroundTask("query-log", FLUSH_INTERVAL, this::flushEvents);

    public QueryLog(Path file) {
        ContextBase context = new ContextBase();
        appender.setContext(context);
        appender.setFile(file.toString());
        FixedWindowRollingPolicy rollingPolicy = new FixedWindowRollingPolicy();
        rollingPolicy.setContext(context);
        rollingPolicy.setParent(appender);
        // Percent signs and parentheses are syntax in a file name pattern.
        rollingPolicy.setFileNamePattern(file.toString().replaceAll("[%)]", "\\\\$0") + ".%i");
        rollingPolicy.setMaxIndex(OLD_FILE_COUNT);
        rollingPolicy.start();
        SizeBasedTriggeringPolicy<List<QueryEvent>> triggeringPolicy = new SizeBasedTriggeringPolicy<>();
        triggeringPolicy.setContext(context);
        triggeringPolicy.setMaxFileSize(MAX_FILE_SIZE);
        triggeringPolicy.start();
        appender.setRollingPolicy(rollingPolicy);
        appender.setTriggeringPolicy(triggeringPolicy);
        appender.setEncoder(new JsonLinesEncoder());
        appender.start();
        if (!appender.isStarted()) {
            throw new SkyshardException(ErrorCode.UNAVAILABLE, "cannot open the query log " + file);
        }
        timer.start();
    }

    /** Returns false if the event is dropped because the writer has fallen behind. */
    boolean offerEvent(QueryEvent event) {
        return queue.offer(event);
    }

    private void flushEvents() {
        List<QueryEvent> events = new ArrayList<>();
        if (queue.drainTo(events) > 0) {
            appender.doAppend(events);
        }
    }

    @Override
    public void close() {
        timer.close();
        flushEvents();
        appender.stop();
    }

    private static final class JsonLinesEncoder extends EncoderBase<List<QueryEvent>> {
        @Override
        public byte[] encode(List<QueryEvent> events) {
            ByteArrayOutputStream bytes = new ByteArrayOutputStream();
            try (JsonGenerator json = Json.MAPPER.createGenerator(bytes)) {
                json.setRootValueSeparator(null);
                for (QueryEvent event : events) {
                    event.writeJson(json);
                    json.writeRaw('\n');
                }
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
            return bytes.toByteArray();
        }

        @Override
        public byte[] headerBytes() {
            return new byte[0];
        }

        @Override
        public byte[] footerBytes() {
            return new byte[0];
        }
    }
}
