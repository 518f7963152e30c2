package org.skyshard.coordinator.job.store;

import com.google.common.collect.Lists;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.skyshard.cluster.ClusterAdministration;
import org.skyshard.cluster.concurrent.Concurrency;
import org.skyshard.cluster.file.FileReference;
import org.skyshard.cluster.file.ReplicaState;
import org.skyshard.cluster.metadata.MetadataStore;
import org.skyshard.cluster.proto.FileReferenceMessage;
import org.skyshard.cluster.proto.JobReplication;
import org.skyshard.cluster.transfer.WorkerReplicatedFiles;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.coordinator.protocol.JobRecord;

/** Checks the replicas of all jobs' files from an operator's process, without a coordinator. It reports damage for repair. */
public final class JobReplicaAudit {
    private static final int PARALLEL_JOB_COUNT = 16;
    private static final int PARALLEL_FILE_COUNT = 8;
    private static final int MAXIMUM_LISTED_JOB_COUNT = 5;

    private final MetadataStore metadata;
    private final WorkerReplicatedFiles replicatedFiles;
    private final JobFiles jobFiles;
    private final boolean verifiesChecksums;

    /** Compares only sizes, unless {@code verifiesChecksums} is set. */
    public JobReplicaAudit(ClusterAdministration administration, boolean verifiesChecksums) {
        this.verifiesChecksums = verifiesChecksums;
        metadata = administration.getMetadataStore();
        replicatedFiles = administration.createReplicatedFiles();
        jobFiles = new JobFiles(replicatedFiles, replicatedFiles, 0);
    }

    /** Returns the report that a single coordinator would give. */
    public JobReplication checkAllJobs() {
        metadata.awaitWriteBarrier();
        List<String> jobIds = listPaths(JobIds.ROOT)
                .flatMap(this::listPaths)
                .flatMap(this::listPaths)
                .map(JobIds::getId)
                .toList();
        JobReplication.Builder report = JobReplication.newBuilder().setCoordinatorCount(1);
        for (List<String> batch : Lists.partition(jobIds, PARALLEL_JOB_COUNT)) {
            List<Optional<ReplicaState>> states = Concurrency.mapInParallel(batch, this::checkJob);
            for (int index = 0; index < batch.size(); index++) {
                String jobId = batch.get(index);
                states.get(index).ifPresent(state -> addJob(report, jobId, state));
            }
        }
        return report.build();
    }

    private static void addJob(JobReplication.Builder report, String jobId, ReplicaState state) {
        report.setJobCount(report.getJobCount() + 1);
        if (state == ReplicaState.LOST) {
            report.setLostJobCount(report.getLostJobCount() + 1);
            if (report.getLostJobIdsCount() < MAXIMUM_LISTED_JOB_COUNT) {
                report.addLostJobIds(jobId);
            }
        } else if (state != ReplicaState.SAFE) {
            report.setUnsafeJobCount(report.getUnsafeJobCount() + 1);
        }
    }

    private Stream<String> listPaths(String directory) {
        return metadata.listChildren(directory).stream().map(name -> directory + "/" + name);
    }

    /** Returns the worst state of the job's files, if it has any. A deletion or repair during the check causes another. */
    private Optional<ReplicaState> checkJob(String jobId) {
        Optional<JobRecord> record = readRecord(jobId);
        Optional<ReplicaState> state = record.flatMap(this::checkRecord);
        if (state.orElse(ReplicaState.SAFE) == ReplicaState.SAFE) {
            return state;
        }
        metadata.awaitWriteBarrier();
        Optional<JobRecord> current = readRecord(jobId);
        return current.equals(record) ? state : current.flatMap(this::checkRecord);
    }

    private Optional<JobRecord> readRecord(String jobId) {
        return metadata.getValue(JobIds.getRecordPath(jobId))
                .map(value -> JobStore.parseRecord(jobId, value.data()))
                .filter(new ResultPins(metadata)::needsFiles);
    }

    private Optional<ReplicaState> checkRecord(JobRecord record) {
        try {
            return checkFiles(jobFiles.listFiles(record));
        } catch (SkyshardException failure) {
            if (failure.getCode() != ErrorCode.UNAVAILABLE && failure.getCode() != ErrorCode.CORRUPT_DATA) {
                throw failure;
            }
            // The list of the job's files is itself in an unreadable file.
            return checkFiles(JobFiles.listPayloadFiles(record))
                    .filter(state -> state == ReplicaState.LOST)
                    .or(() -> Optional.of(ReplicaState.UNSAFE));
        }
    }

    private Optional<ReplicaState> checkFiles(List<FileReferenceMessage> files) {
        return files.stream()
                .gather(Gatherers.mapConcurrent(
                        PARALLEL_FILE_COUNT,
                        file -> replicatedFiles.inspectFile(FileReference.fromMessage(file), verifiesChecksums)))
                .max(Comparator.naturalOrder());
    }
}
