package org.skyshard.tap.monitoring;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;
import java.time.Instant;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.SkyshardException;
import org.skyshard.coordinator.api.JobOutcome;
import org.skyshard.coordinator.api.QueryCost;
import org.skyshard.coordinator.api.QueryResult;
import org.skyshard.coordinator.api.QueryTrace;

/** One line of the query log. The request's thread fills it in, and then hands it to the log. */
public final class QueryEvent {
    private static final int FORMAT_VERSION = 1;
    private static final int MAX_TEXT_LENGTH = 10_000;

    public enum Kind {
        SYNC,
        JOB,
        JOB_UPDATE,
        JOB_END,
        DOWNLOAD;

        String getLabel() {
            return name().toLowerCase(Locale.ROOT);
        }
    }

    private final Instant startTime = Instant.now();
    private final long startNanos = System.nanoTime();
    private final QueryTrace trace = new QueryTrace();
    private final Kind kind;
    private final String user;
    private final String clientAddress;
    private String sql = "";
    private String runId = "";
    private String jobId = "";
    private String release = "";
    private long rowCount;
    private long byteCount;
    private long durationNanos;
    private QueryCost cost = QueryCost.ZERO;
    private String outcome = "OK";
    private String error = "";

    QueryEvent(Kind kind, String user, String clientAddress) {
        this.kind = kind;
        this.user = user;
        this.clientAddress = clientAddress;
    }

    static QueryEvent createJobEnd(JobOutcome job) {
        QueryEvent event = new QueryEvent(Kind.JOB_END, job.user(), "");
        event.finishEvent(job.error());
        event.durationNanos = job.duration().toNanos();
        event.jobId = job.id();
        event.release = job.release();
        event.rowCount = job.rowCount();
        event.cost = job.cost();
        return event;
    }

    public void setParameters(Map<String, String> parameters) {
        sql = truncateText(parameters.getOrDefault("QUERY", ""));
        runId = parameters.getOrDefault("RUNID", "");
        trace.setRunId(runId);
    }

    public void setCost(QueryCost cost) {
        this.cost = cost;
    }

    public QueryTrace getTrace() {
        return trace;
    }

    public void setJobId(String jobId) {
        this.jobId = truncateText(jobId);
    }

    public void setResult(QueryResult result, long sentByteCount) {
        release = result.getRelease();
        rowCount = result.getRowCount();
        byteCount = sentByteCount;
    }

    public void setFailure(SkyshardException failure) {
        outcome = failure.getCode().name();
        error = truncateText(failure.getMessage());
    }

    void finishEvent(@Nullable SkyshardException failure) {
        durationNanos = System.nanoTime() - startNanos;
        if (failure != null) {
            setFailure(failure);
        }
    }

    Kind getKind() {
        return kind;
    }

    String getOutcome() {
        return outcome;
    }

    long getDurationNanos() {
        return durationNanos;
    }

    long getByteCount() {
        return byteCount;
    }

    void writeJson(JsonGenerator json) throws IOException {
        json.writeStartObject();
        json.writeNumberField("version", FORMAT_VERSION);
        json.writeStringField("time", startTime.toString());
        json.writeStringField("kind", kind.getLabel());
        json.writeStringField("user", user);
        writeOptionalField(json, "client", clientAddress);
        json.writeStringField("outcome", outcome);
        json.writeNumberField("duration_micros", durationNanos / 1000);
        json.writeNumberField("row_count", rowCount);
        json.writeNumberField("byte_count", byteCount);
        if (kind == Kind.SYNC || kind == Kind.JOB_END) {
            json.writeNumberField("processor_micros", cost.processorNanos() / 1000);
            json.writeNumberField("bytes_read", cost.bytesRead());
        }
        writeTrace(json);
        writeOptionalField(json, "release", release);
        writeOptionalField(json, "job_id", jobId);
        writeOptionalField(json, "run_id", runId);
        writeOptionalField(json, "query", sql);
        writeOptionalField(json, "error", error);
        json.writeEndObject();
    }

    private void writeTrace(JsonGenerator json) throws IOException {
        if (!trace.getPhaseNanos().isEmpty()) {
            json.writeObjectFieldStart("phase_micros");
            for (Map.Entry<QueryTrace.Phase, Long> phase : trace.getPhaseNanos().entrySet()) {
                json.writeNumberField(phase.getKey().getLabel(), phase.getValue() / 1000);
            }
            json.writeEndObject();
        }
        QueryTrace.WorkerTask task = trace.getLastTask();
        if (task != null) {
            json.writeObjectFieldStart("last_task");
            json.writeStringField("worker", task.workerId());
            json.writeNumberField("start_micros", task.startNanos() / 1000);
            json.writeNumberField("round_trip_micros", task.roundTripNanos() / 1000);
            json.writeNumberField("worker_micros", task.timing().getElapsedNanos() / 1000);
            json.writeNumberField("queue_micros", task.timing().getQueueNanos() / 1000);
            json.writeNumberField("processor_micros", task.timing().getProcessorNanos() / 1000);
            json.writeNumberField("read_micros", task.timing().getReadNanos() / 1000);
            json.writeEndObject();
        }
    }

    private static void writeOptionalField(JsonGenerator json, String name, String value) throws IOException {
        if (!value.isEmpty()) {
            json.writeStringField(name, value);
        }
    }

    private static String truncateText(String text) {
        return text.length() <= MAX_TEXT_LENGTH ? text : text.substring(0, MAX_TEXT_LENGTH) + "...";
    }
}
