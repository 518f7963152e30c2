package org.skyshard.coordinator.job;

import com.github.benmanes.caffeine.cache.Caffeine;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.jspecify.annotations.Nullable;
import org.skyshard.cluster.concurrent.BackgroundTask;
import org.skyshard.cluster.concurrent.Subscription;
import org.skyshard.cluster.membership.NodeInfo;
import org.skyshard.cluster.proto.FileReferenceMessage;
import org.skyshard.common.SkyshardException;
import org.skyshard.coordinator.query.QueryRunner;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Adds the missing replicas of jobs whose files were stored while too few failure domains were up, as soon as another
 * domain can hold them. It has its own threads, so it waits for neither the sweep interval nor a running sweep. A job
 * that it forgets or fails to repair is left to the sweeps. Thread-safe.
 */
final class MissingReplicaWriter {
    private static final Logger LOG = LoggerFactory.getLogger(MissingReplicaWriter.class);
    private static final int MAXIMUM_JOB_COUNT = 10_000;
    private static final int CONCURRENT_JOB_COUNT = 16;

    /** The end of a network partition changes no membership, so it is polled. */
    private static final Duration POLL_INTERVAL = Duration.ofMillis(500);

    /** A repair is attempted once for each state, since it reads all files of the job. */
    private record ClusterState(List<NodeInfo> workers, boolean hasUnreachableWorkers) {}

    private record Entry(int replicaCount, @Nullable ClusterState attemptedState) {}

    private final JobStorage storage;
    private final QueryRunner runner;
    private final JobRepairer repairer;
    private final Map<String, Entry> entries = Caffeine.newBuilder()
            .executor(Runnable::run)
            .maximumSize(MAXIMUM_JOB_COUNT)
            .<String, Entry>build()
            .asMap();
    private final BackgroundTask task = new BackgroundTask("missing-result-replicas", POLL_INTERVAL, this::addReplicas);

    MissingReplicaWriter(JobStorage storage, QueryRunner runner, JobRepairer repairer) {
        this.storage = storage;
        this.runner = runner;
        this.repairer = repairer;
    }

    Subscription watchWorkers() {
        Subscription listener = storage.membership().addListener(task::requestRun);
        task.start();
        return () -> {
            listener.close();
            task.close();
        };
    }

    /** Receives the files that a committed record refers to. */
    void trackJob(String id, List<FileReferenceMessage> files) {
        int replicaCount = countReplicas(files);
        if (replicaCount >= storage.files().getReplicaCount()) {
            entries.remove(id);
        } else if (entries.putIfAbsent(id, new Entry(replicaCount, null)) == null) {
            task.requestRun();
        }
    }

    /** Returns the least number of holders of any file. */
    static int countReplicas(List<FileReferenceMessage> files) {
        return files.stream()
                .mapToInt(FileReferenceMessage::getHolderIdsCount)
                .min()
                .orElse(Integer.MAX_VALUE);
    }

    private void addReplicas() {
        ClusterState state = new ClusterState(storage.catalog().getPlacementWorkers(), runner.hasUnreachableWorkers());
        long domainCount =
                state.workers().stream().map(NodeInfo::failureDomain).distinct().count();
        try (ExecutorService threads = Executors.newFixedThreadPool(
                CONCURRENT_JOB_COUNT, Thread.ofVirtual().factory())) {
            entries.forEach((id, entry) -> {
                if (entry.replicaCount() < domainCount && !state.equals(entry.attemptedState())) {
                    entries.put(id, new Entry(entry.replicaCount(), state));
                    threads.execute(() -> repairJob(id));
                }
            });
        }
    }

    private void repairJob(String id) {
        try {
            storage.store()
                    .findRecord(id)
                    .filter(record -> !record.getDeleted())
                    .map(repairer::repairJob)
                    .map(RecordRepair::getRecord)
                    .ifPresentOrElse(
                            record -> trackJob(id, storage.files().listFiles(record)), () -> entries.remove(id));
        } catch (SkyshardException e) {
            LOG.warn("cannot add the missing replicas of job {}: {}", id, e.getMessage());
        }
    }
}
