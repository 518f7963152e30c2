package org.skyshard.coordinator.job;

import java.time.Duration;
import java.time.Instant;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.SkyshardException;
import org.skyshard.common.schema.AttachedTable;
import org.skyshard.common.schema.TableSchema;
import org.skyshard.coordinator.api.JobOutcome;
import org.skyshard.coordinator.api.JobPhase;
import org.skyshard.coordinator.api.JobPolicy;
import org.skyshard.coordinator.api.JobProgress;
import org.skyshard.coordinator.api.JobService;
import org.skyshard.coordinator.api.JobStatus;
import org.skyshard.coordinator.api.JobSubmission;
import org.skyshard.coordinator.api.QueryResult;
import org.skyshard.coordinator.api.StoredJobTotals;
import org.skyshard.coordinator.api.UserRole;
import org.skyshard.coordinator.job.store.JobFiles;
import org.skyshard.coordinator.job.store.JobIds;
import org.skyshard.coordinator.job.store.JobLister;
import org.skyshard.coordinator.job.store.JobStore;
import org.skyshard.coordinator.job.store.JobViews;
import org.skyshard.coordinator.job.store.PhaseWaiter;
import org.skyshard.coordinator.job.store.UsageLedger;
import org.skyshard.coordinator.job.table.PersonalTables;
import org.skyshard.coordinator.protocol.JobRecord;
import org.skyshard.coordinator.protocol.Payload;
import org.skyshard.exchange.protocol.MeasuredRowGroup;

/** Implements {@link JobService} by reading job records, and by delegating every other operation. */
record JobManager(
        JobStore store,
        JobFiles files,
        JobViews views,
        JobLister lister,
        UsageLedger usageLedger,
        PhaseWaiter phaseWaiter,
        ProgressReader progressReader,
        JobSubmitter submitter,
        JobUpdater updater,
        ResultReader results,
        PreviewReader previews,
        JobAttachments attachments,
        PersonalTables tables,
        ByteQuotas byteQuotas,
        Consumer<JobPolicy> policySetter)
        implements JobService {
    @Override
    public JobStatus createJob(JobSubmission submission) {
        JobRecord record = submitter.submitJob(submission);
        return views.createStatus(
                record.getOriginalJobId().isEmpty()
                        ? record
                        : record.toBuilder().setId(record.getOriginalJobId()).build());
    }

    @Override
    public JobStatus getJob(String jobId) {
        return views.createStatus(store.getCurrentRecord(jobId));
    }

    @Override
    public JobStatus getRecentJob(String jobId) {
        return views.createStatus(store.getRecentRecord(jobId));
    }

    @Override
    public Map<String, String> readParameters(String jobId) {
        return files.readRequest(store.getRecentRecord(jobId)).getParametersMap();
    }

    @Override
    public long getParameterBytes(String jobId) {
        Payload request = store.getRecentRecord(jobId).getRequest();
        return request.getFile().getSizeBytes() + request.getInline().size();
    }

    @Override
    public JobProgress getProgress(String jobId) {
        return progressReader.readProgress(store.getRecentRecord(jobId));
    }

    @Override
    public JobStatus waitForPhaseChange(String jobId, @Nullable JobPhase phase, Duration timeout) {
        try {
            return views.createStatus(phaseWaiter.waitForPhaseChange(jobId, phase, timeout));
        } catch (InterruptedException e) {
            throw SkyshardException.classify(e);
        }
    }

    @Override
    public List<JobStatus> listJobs(String user, Predicate<JobPhase> acceptsPhase, Instant after, int limit) {
        return lister.listJobs(user, acceptsPhase, after, limit).stream()
                .map(views::createStatus)
                .toList();
    }

    @Override
    public StoredJobTotals sumJobs(String user) {
        return usageLedger.readTotals(user);
    }

    @Override
    public List<JobStatus> listActiveJobs(String user) {
        return lister.listActiveJobs(user).stream().map(views::createStatus).toList();
    }

    @Override
    public List<TableSchema> listPersonalTables(String user, UserRole role, Set<String> groups) {
        return tables.listPersonalTables(user, role, groups, false);
    }

    @Override
    public void updateJob(String jobId, Map<String, String> parameters, List<AttachedTable> uploads) {
        updater.updateJob(jobId, parameters, uploads);
    }

    @Override
    public void setDestructionTime(String jobId, Instant time) {
        updater.setDestructionTime(jobId, time);
    }

    @Override
    public void setExecutionDuration(String jobId, Duration duration) {
        updater.setExecutionDuration(jobId, duration);
    }

    @Override
    public void startJob(String jobId, UserRole role, Set<String> groups) {
        updater.startJob(jobId, role, groups);
    }

    @Override
    public void failJob(String jobId, String message) {
        updater.failJob(jobId, message);
    }

    @Override
    public void abortJob(String jobId) {
        updater.abortJob(jobId);
    }

    @Override
    public void deleteJob(String jobId) {
        updater.deleteJob(jobId);
    }

    @Override
    public QueryResult openResult(String jobId) {
        return results.openResult(jobId);
    }

    @Override
    public QueryResult openPreview(String jobId) {
        return previews.openPreview(jobId);
    }

    @Override
    public boolean mayHaveEarlierResult(String jobId) {
        // The recent token can predate a forced start, which then shows in the record of a job that ran again.
        return store.spansRecovery(jobId)
                || (!JobIds.hasGeneration(jobId, store.getGeneration().getRecentToken())
                        && store.getGeneration()
                                .hasRecoveredSince(store.getRecentRecord(jobId).getCreationTime()));
    }

    @Override
    public boolean mayHaveEarlierEncoding(String jobId) {
        return results.mayHaveEarlierEncoding(jobId);
    }

    @Override
    public Iterator<MeasuredRowGroup> measureRowGroups(
            String jobId, long firstRow, long rowCount, int segmentBytes, long sectionRowCount) {
        return results.measureRowGroups(jobId, firstRow, rowCount, segmentBytes, sectionRowCount);
    }

    @Override
    public void writeAttachment(String jobId, String name, byte[] data) {
        attachments.writeAttachment(jobId, name, data);
    }

    @Override
    public Optional<byte[]> readAttachment(String jobId, String name) {
        return attachments.readAttachment(jobId, name);
    }

    @Override
    public void setByteQuotas(
            Function<String, OptionalLong> limitsByUser, Function<String, OptionalLong> tableLimitsByUser) {
        tables.getDirectory().setByteLimits(tableLimitsByUser);
        byteQuotas.setLimits(limitsByUser);
    }

    @Override
    public void setPolicy(JobPolicy newPolicy) {
        policySetter.accept(newPolicy);
    }

    @Override
    public void setOutcomeListener(Consumer<JobOutcome> listener) {
        store.addEndListener(record -> listener.accept(JobViews.createOutcome(record)));
    }
}
