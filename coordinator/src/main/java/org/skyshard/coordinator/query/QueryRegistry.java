package org.skyshard.coordinator.query;

import com.google.common.base.Ascii;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.skyshard.cluster.setting.NodeSettings;
import org.skyshard.cluster.setting.Settings;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.coordinator.api.QueryCost;
import org.skyshard.coordinator.api.QueryRequest;
import org.skyshard.coordinator.api.QueryTrace;
import org.skyshard.coordinator.protocol.QuerySummary;
import org.skyshard.coordinator.protocol.ScanProgress;
import org.skyshard.coordinator.schedule.ExecutionProgress;
import org.skyshard.coordinator.schedule.QueryExecution;
import org.skyshard.exchange.AdmissionQueue;

/** The queued and executing queries of this coordinator, with their costs and time limits. Thread-safe. */
public final class QueryRegistry {
    private static final int MAXIMUM_LISTED_COUNT = 1000;
    private static final int MAXIMUM_SQL_LENGTH = 1000;

    private final Set<Registration> registrations = ConcurrentHashMap.newKeySet();
    private final Duration syncTimeLimit;
    private final Duration jobTimeLimit;

    public QueryRegistry(Settings settings) {
        syncTimeLimit = settings.findValue(NodeSettings.QUERY_SYNC_TIME_LIMIT).orElse(Duration.ZERO);
        jobTimeLimit = settings.findValue(NodeSettings.JOB_TIME_LIMIT).orElse(Duration.ZERO);
    }

    /** Registers the calling thread's synchronous query, which a cancellation interrupts. */
    public Registration registerSynchronousQuery(String queryId, QueryRequest request) {
        return addRegistration(new Registration(queryId, request, false, 0));
    }

    public Registration registerJob(String jobId, QueryRequest request, long ageMillis) {
        return addRegistration(new Registration(jobId, request, true, Math.max(0, ageMillis)));
    }

    private Registration addRegistration(Registration registration) {
        registrations.add(registration);
        return registration;
    }

    /** With more than {@link #MAXIMUM_LISTED_COUNT} queries, prefers executing ones and then older ones. */
    List<QuerySummary> listQueries() {
        return registrations.stream()
                .map(Registration::createSummary)
                .sorted(Comparator.comparing(QuerySummary::getQueued)
                        .thenComparingLong(summary -> -summary.getAgeMillis()))
                .limit(MAXIMUM_LISTED_COUNT)
                .toList();
    }

    /** Anonymous callers share a user name, so an empty {@code runId} selects nothing. */
    List<ScanProgress> listProgress(String user, String runId) {
        return registrations.stream()
                .filter(query -> !runId.isEmpty()
                        && query.getTrace().getRunId().equals(runId)
                        && query.request.user().equals(user))
                .flatMap(query -> Stream.ofNullable(query.describeProgress()))
                .toList();
    }

    boolean cancelSynchronousQuery(String queryId) {
        return registrations.stream()
                .anyMatch(query -> !query.isJob && query.id.equals(queryId) && query.cancelQuery());
    }

    /** One query. Only its own thread updates and closes it. */
    public final class Registration implements AutoCloseable {
        private final Thread thread = Thread.currentThread();
        private final String id;
        private final QueryRequest request;
        private final boolean isJob;
        private final long creationNanos;
        private volatile boolean queued;
        private volatile QueryCost cost = QueryCost.ZERO;
        private volatile ExecutionProgress progress = ExecutionProgress.NONE;

        /** Null unless this is a synchronous scan: a job has its own tracker, and a lookup needs none. */
        private volatile AdmissionQueue.@Nullable Ticket scanTicket;

        private boolean cancelled;
        private boolean closed;

        private Registration(String id, QueryRequest request, boolean isJob, long ageMillis) {
            this.id = id;
            this.request = request;
            this.isJob = isJob;
            creationNanos = System.nanoTime() - TimeUnit.MILLISECONDS.toNanos(ageMillis);
        }

        QueryTrace getTrace() {
            return request.trace();
        }

        void setQueued(boolean isQueued) {
            queued = isQueued;
        }

        void recordCost(QueryExecution execution) {
            cost = execution.getCost();
            if (scanTicket != null) {
                progress = execution.getProgress();
            }
        }

        void setScanTicket(AdmissionQueue.Ticket ticket) {
            scanTicket = isJob ? null : ticket;
        }

        private @Nullable ScanProgress describeProgress() {
            AdmissionQueue.Ticket ticket = scanTicket;
            ExecutionProgress current = progress;
            return ticket == null
                    ? null
                    : ScanProgress.newBuilder()
                            .setQueuePosition(ticket.getPosition())
                            .setCompletedUnitCount(current.acceptedUnitCount())
                            .setPlannedUnitCount(current.plannedUnitCount())
                            .setRemainingMillis(current.estimateRemainingMillis(ticket))
                            .build();
        }

        boolean isJob() {
            return isJob;
        }

        /** Returns zero if there is none. */
        Duration getTimeLimit() {
            return isJob ? jobTimeLimit : syncTimeLimit;
        }

        void checkTimeLimit(QueryExecution execution) {
            Duration limit = getTimeLimit();
            if (!limit.isZero()
                    && limit.minusNanos(execution.getProgress().elapsedNanos()).isNegative()) {
                throw createTimeLimitError();
            }
        }

        SkyshardException createTimeLimitError() {
            return new SkyshardException(
                    ErrorCode.LIMIT_EXCEEDED,
                    "the query exceeded the execution time limit of "
                            + (double) getTimeLimit().toMillis() / 1000 + " s ("
                            + (isJob ? "job.time_limit)" : "query.sync_time_limit); submit it as a job"));
        }

        private QuerySummary createSummary() {
            return QuerySummary.newBuilder()
                    .setId(id)
                    .setJob(isJob)
                    .setUser(request.user())
                    .setQueued(queued)
                    .setAgeMillis(TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - creationNanos))
                    .setProcessorNanos(cost.processorNanos())
                    .setBytesRead(cost.bytesRead())
                    .setSql(Ascii.truncate(request.sql(), MAXIMUM_SQL_LENGTH, "..."))
                    .build();
        }

        private synchronized boolean cancelQuery() {
            if (!closed) {
                cancelled = true;
                thread.interrupt();
            }
            return cancelled;
        }

        /** After a cancellation, clears the interrupt flag, which would fail the response, and throws CANCELLED. */
        @Override
        public synchronized void close() {
            closed = true;
            registrations.remove(this);
            request.cost().accumulateAndGet(cost, QueryCost::addCost);
            if (cancelled) {
                Thread.interrupted();
                throw new SkyshardException(ErrorCode.CANCELLED, "an operator cancelled the query");
            }
        }
    }
}
