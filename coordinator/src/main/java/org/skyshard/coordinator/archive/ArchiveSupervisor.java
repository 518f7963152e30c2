package org.skyshard.coordinator.archive;

import com.google.common.base.Ascii;
import com.google.common.base.Enums;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import org.skyshard.cluster.concurrent.BackgroundTask;
import org.skyshard.cluster.membership.NodeInfo;
import org.skyshard.cluster.proto.ArchiveAttempt;
import org.skyshard.cluster.proto.ReleaseRecord;
import org.skyshard.cluster.release.CatalogSnapshot;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs the {@link ArchiveJob} of each release whose attempt names this coordinator, and takes over those of coordinators that are gone. Ownership only avoids
 * repeated work, since all owners write the same bytes. Thread-safe.
 */
final class ArchiveSupervisor implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(ArchiveSupervisor.class);

    private record RunningJob(ArchiveJob job, Thread thread) {}

    private final ArchiveServices services;
    private final String owner;
    private final Map<String, RunningJob> jobsByHash = new ConcurrentHashMap<>();
    private final BackgroundTask reconciliation =
            new BackgroundTask("archive-supervisor", Duration.ofSeconds(2), this::reconcileJobs);

    ArchiveSupervisor(ArchiveServices services, NodeInfo localNode) {
        this.services = services;
        owner = localNode.getProcessName();
        reconciliation.start();
    }

    /** Returns once the request is durable. It replaces a running one for another URL. */
    void startJob(ReleaseRecord release, String url) {
        var _ = services.getCatalogStore()
                .updateRelease(
                        release.getManifestHash(),
                        latest -> latest.getArchiveAttempt().getUrl().equals(url)
                                        && isLive(latest.getArchiveAttempt().getOwner())
                                ? latest
                                : claimAttempt(latest, url));
        reconciliation.requestRun();
    }

    ArchiveStatus getStatus(ReleaseRecord release) {
        ArchiveAttempt attempt = release.getArchiveAttempt();
        if (!release.hasArchiveAttempt()) {
            if (!release.hasArchive()) {
                throw new SkyshardException(ErrorCode.NOT_FOUND, "release " + release.getName() + " has no archive");
            }
            return new ArchiveStatus(release.getArchive().getUrl(), ArchiveStatus.State.ARCHIVED, 0, 0, null, "");
        }
        if (attempt.getOwner().isEmpty()) {
            return new ArchiveStatus(
                    attempt.getUrl(),
                    ArchiveStatus.State.FAILED,
                    0,
                    0,
                    Enums.getIfPresent(ErrorCode.class, attempt.getErrorCode()).or(ErrorCode.INTERNAL),
                    attempt.getErrorMessage());
        }
        RunningJob running = jobsByHash.get(release.getManifestHash());
        return running != null && running.job.getAttempt().equals(attempt)
                ? running.job.getStatus()
                : new ArchiveStatus(attempt.getUrl(), ArchiveStatus.State.RUNNING, 0, 0, null, "");
    }

    private ReleaseRecord claimAttempt(ReleaseRecord release, String url) {
        return release.toBuilder()
                .setArchiveAttempt(ArchiveAttempt.newBuilder().setUrl(url).setOwner(owner))
                .build();
    }

    private boolean isLive(String processName) {
        return services.membership().getCoordinators().stream()
                .anyMatch(node -> node.getProcessName().equals(processName));
    }

    private void reconcileJobs() {
        if (!services.membership().isConnected() || !isLive(owner)) {
            return;
        }
        // Ended jobs are removed before the catalog is read, which then has their outcomes.
        jobsByHash.values().removeIf(running -> !running.thread.isAlive());
        Map<String, ArchiveAttempt> attemptsByHash = new HashMap<>();
        for (ReleaseRecord release : services.getCatalogStore().readCatalog().listCompleteReleases()) {
            ArchiveAttempt attempt = release.getArchiveAttempt();
            if (attempt.getOwner().isEmpty() || !CatalogSnapshot.isStagedOrPublished(release)) {
                continue;
            }
            if (attempt.getOwner().equals(owner)) {
                attemptsByHash.put(release.getManifestHash(), attempt);
            } else if (!isLive(attempt.getOwner())) {
                var _ = services.getCatalogStore()
                        .updateRelease(
                                release.getManifestHash(),
                                latest -> latest.getArchiveAttempt().equals(attempt)
                                        ? claimAttempt(latest, attempt.getUrl())
                                        : latest);
                reconciliation.requestRun();
            }
        }
        jobsByHash.forEach((hash, running) -> {
            if (!Objects.equals(running.job.getAttempt(), attemptsByHash.get(hash))) {
                running.thread.interrupt();
                jobsByHash.remove(hash);
            }
        });
        attemptsByHash.forEach((hash, attempt) -> jobsByHash.computeIfAbsent(hash, _ -> {
            ArchiveJob job = new ArchiveJob(services, hash, attempt);
            return new RunningJob(
                    job, Thread.ofPlatform().name("archive-job").daemon().start(() -> runJob(hash, job)));
        }));
    }

    private void runJob(String manifestHash, ArchiveJob job) {
        ArchiveAttempt attempt = job.getAttempt();
        try {
            job.runJob();
            LOG.info("archived the release with manifest hash {} in {}", manifestHash, attempt.getUrl());
        } catch (RuntimeException | Error e) {
            SkyshardException failure = SkyshardException.classify(e);
            if (failure.getCode() != ErrorCode.CANCELLED) {
                LOG.warn(
                        "the archive in {} failed: {}",
                        attempt.getUrl(),
                        failure.getMessage(),
                        failure.getCode() == ErrorCode.INTERNAL ? e : null);
                recordFailure(manifestHash, attempt, failure);
            }
        }
    }

    /** Without a metadata quorum the attempt stays this coordinator's, and so runs again. */
    private void recordFailure(String manifestHash, ArchiveAttempt attempt, SkyshardException failure) {
        ArchiveAttempt failed = attempt.toBuilder()
                .clearOwner()
                .setErrorCode(failure.getCode().name())
                .setErrorMessage(Ascii.truncate(failure.getMessage(), 1000, "...") + "; repeat the command to resume")
                .build();
        try {
            var _ = services.getCatalogStore()
                    .updateRelease(
                            manifestHash,
                            latest -> latest.getArchiveAttempt().equals(attempt)
                                    ? latest.toBuilder()
                                            .setArchiveAttempt(failed)
                                            .build()
                                    : latest);
        } catch (SkyshardException e) {
            LOG.warn("cannot record the failure of the archive in {}: {}", attempt.getUrl(), e.getMessage());
        }
    }

    /** Interrupts the running jobs, which pass to another coordinator once this one has left the membership. */
    @Override
    public void close() {
        reconciliation.close();
        jobsByHash.values().forEach(running -> running.thread.interrupt());
    }
}
