package org.skyshard.coordinator.job.store;

import java.time.Duration;
import java.time.Instant;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.coordinator.api.JobOutcome;
import org.skyshard.coordinator.api.JobPhase;
import org.skyshard.coordinator.api.JobStatus;
import org.skyshard.coordinator.api.QueryCost;
import org.skyshard.coordinator.protocol.JobRecord;
import org.skyshard.exchange.Failures;

/** Converts job records to the types of the API. */
public record JobViews(JobFiles files) {
    public JobStatus createStatus(JobRecord record) {
        return new JobStatus(
                record.getId(),
                record.getUser(),
                getPhase(record),
                readParameters(record),
                record.getRequest().hasFile() || record.getRequest().hasSummary(),
                Instant.ofEpochMilli(record.getCreationTime()),
                toInstant(record.getStartTime()),
                toInstant(record.getEndTime()),
                Instant.ofEpochMilli(record.getDestructionTime()),
                Duration.ofMillis(record.getExecutionDurationMillis()),
                record.getRelease(),
                getRowCount(record),
                getStoredBytes(record),
                Math.max(getStoredBytes(record), record.getExpandedByteCount()),
                record.hasError() ? Failures.toException(record.getError()) : null);
    }

    private Map<String, String> readParameters(JobRecord record) {
        try {
            return JobRequests.readSummary(files, record).getParametersMap();
        } catch (SkyshardException e) {
            if (!e.getCode().isRetryable()) {
                throw e;
            }
            return Map.of();
        }
    }

    static long getRowCount(JobRecord record) {
        return !TableDirectory.getCreatedName(record).isEmpty() ? 1 : record.getRowCount();
    }

    /** A job that failed or was aborted has deleted its output, and tables have their own quota. */
    public static long getStoredBytes(JobRecord record) {
        return JobStore.isActive(record)
                        || (record.getPhase() == JobRecord.Phase.COMPLETED
                                && !TableDirectory.holdsTable(record)
                                && record.getCatalogName().isEmpty())
                ? record.getByteCount()
                : 0;
    }

    public static JobPhase getPhase(JobRecord record) {
        return JobPhase.valueOf(record.getPhase().name());
    }

    private static @Nullable Instant toInstant(long millis) {
        return millis == 0 ? null : Instant.ofEpochMilli(millis);
    }

    public static JobOutcome createOutcome(JobRecord record) {
        return new JobOutcome(
                record.getId(),
                record.getUser(),
                record.getRelease(),
                record.getRowCount(),
                Duration.ofMillis(Math.max(0, record.getEndTime() - record.getCreationTime())),
                QueryCost.readCounters(record.getCountersMap()),
                switch (record.getPhase()) {
                    case COMPLETED -> null;
                    case ERROR -> Failures.toException(record.getError());
                    default -> new SkyshardException(ErrorCode.CANCELLED, "the job was aborted");
                });
    }
}
