package org.skyshard.tap.monitoring;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.LongStream;
import org.skyshard.common.SkyshardException;
import org.skyshard.coordinator.api.JobOutcome;
import org.skyshard.coordinator.api.QueryTrace;
import org.skyshard.tap.http.HttpCall;

/** Records requests in the metrics and the query log. Thread-safe. */
public final class QueryRecorder {
    public interface RecordedAction {
        void runAction(QueryEvent event) throws IOException;
    }

    private record TimerKey(QueryEvent.Kind kind, String outcome) {}

    private final MeterRegistry registry;
    private final QueryLog log;
    private final Map<TimerKey, Timer> timers = new ConcurrentHashMap<>();
    private final Map<Integer, Counter> responseCounters = new ConcurrentHashMap<>();
    private final Map<QueryTrace.Phase, Timer> phaseTimers = new ConcurrentHashMap<>();
    private final LongAdder activeCount = new LongAdder();
    private final Counter sentBytes;
    private final Counter droppedEvents;

    public QueryRecorder(MeterRegistry registry, QueryLog log) {
        this.registry = registry;
        this.log = log;
        sentBytes = registry.counter("skyshard.tap.result.bytes");
        droppedEvents = registry.counter("skyshard.query.log.dropped");
        Gauge.builder("skyshard.tap.active.requests", activeCount::sum).register(registry);
    }

    /** Runs the action, and records its event whether it returns or throws. */
    public void recordEvent(QueryEvent.Kind kind, HttpCall call, RecordedAction action) throws IOException {
        QueryEvent event = new QueryEvent(kind, call.getUser().name(), call.getClientAddress());
        activeCount.increment();
        try {
            action.runAction(event);
            event.finishEvent(null);
        } catch (Throwable failure) {
            event.finishEvent(SkyshardException.classify(failure));
            throw failure;
        } finally {
            activeCount.decrement();
            publishEvent(event);
        }
    }

    public void recordJobOutcome(JobOutcome job) {
        publishEvent(QueryEvent.createJobEnd(job));
    }

    private void publishEvent(QueryEvent event) {
        timers.computeIfAbsent(new TimerKey(event.getKind(), event.getOutcome()), this::createTimer)
                .record(event.getDurationNanos(), TimeUnit.NANOSECONDS);
        event.getTrace()
                .getPhaseNanos()
                .forEach((phase, nanos) -> phaseTimers
                        .computeIfAbsent(phase, this::createPhaseTimer)
                        .record(nanos, TimeUnit.NANOSECONDS));
        sentBytes.increment((double) event.getByteCount());
        if (!log.offerEvent(event)) {
            droppedEvents.increment();
        }
    }

    public void countResponse(HttpCall call) {
        responseCounters
                .computeIfAbsent(
                        call.getStatus(),
                        status -> registry.counter("skyshard.http.responses", "status", status.toString()))
                .increment();
    }

    private Timer createTimer(TimerKey key) {
        return registerTimer(Timer.builder("skyshard.tap.request")
                .description(
                        "The time from a request's arrival to the last byte of its response, or from a job's creation to its end")
                .tags("kind", key.kind().getLabel(), "outcome", key.outcome()));
    }

    private Timer createPhaseTimer(QueryTrace.Phase phase) {
        return registerTimer(Timer.builder("skyshard.query.phase")
                .description("The time of synchronous queries in each phase")
                .tag("phase", phase.getLabel()));
    }

    private Timer registerTimer(Timer.Builder timer) {
        return timer.serviceLevelObjectives(
                        LongStream.of(1, 5, 10, 25, 50, 100, 250, 500, 2_000, 10_000, 60_000, 600_000)
                                .mapToObj(Duration::ofMillis)
                                .toArray(Duration[]::new))
                .register(registry);
    }
}
