package org.skyshard.coordinator.archive;

import com.google.common.collect.Maps;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.skyshard.cluster.archive.ArchiveKeys;
import org.skyshard.cluster.concurrent.Concurrency;
import org.skyshard.cluster.membership.NodeInfo;
import org.skyshard.cluster.placement.Placement;
import org.skyshard.cluster.proto.ArchiveAttempt;
import org.skyshard.cluster.proto.ArchiveLocation;
import org.skyshard.cluster.proto.ReleaseRecord;
import org.skyshard.cluster.release.CatalogSnapshot;
import org.skyshard.cluster.release.PinnedRelease;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.storage.release.ReleaseManifest;
import org.skyshard.storage.release.StoredFile;

/**
 * Copies one release to an archive. It keeps no state but the archive itself: a repetition reads what is there, and uploads only what is missing or damaged.
 * It runs until it ends or its thread is interrupted.
 */
final class ArchiveJob {
    private static final int MAXIMUM_FAILURE_COUNT = 10;
    private static final Duration RETRY_DELAY_STEP = Duration.ofMillis(500);
    private static final Duration MODIFICATION_TIME_RESOLUTION = Duration.ofSeconds(1);
    private static final int REPLICATED_TABLES = -1;

    private final ArchiveServices services;
    private final String manifestHash;
    private final ArchiveAttempt attempt;
    private final ArchiveCatalog archive;
    private final AtomicInteger finishedCount = new AtomicInteger();
    private volatile int totalCount;
    private volatile String retryCause = "";

    /** The unit of each file that is not verified yet, in the order of the uploads. Null before the first listing. */
    private @Nullable Map<StoredFile, Integer> pendingFiles;

    ArchiveJob(ArchiveServices services, String manifestHash, ArchiveAttempt attempt) {
        this.services = services;
        this.manifestHash = manifestHash;
        this.attempt = attempt;
        archive = new ArchiveCatalog(attempt.getUrl());
    }

    ArchiveAttempt getAttempt() {
        return attempt;
    }

    ArchiveStatus getStatus() {
        return new ArchiveStatus(
                attempt.getUrl(), ArchiveStatus.State.RUNNING, finishedCount.get(), totalCount, null, retryCause);
    }

    /** Repeats rounds while they make progress. */
    void runJob() {
        int failureCount = 0;
        for (int round = 0; ; round++) {
            int previousCount = finishedCount.get();
            try (PinnedRelease pin = services.catalog().pinReleaseByHash(manifestHash)) {
                uploadFiles(pin, round);
                commitArchive(pin.getManifest());
                return;
            } catch (SkyshardException failure) {
                failureCount = finishedCount.get() > previousCount ? 1 : failureCount + 1;
                if (!failure.getCode().isRetryable() || failureCount == MAXIMUM_FAILURE_COUNT) {
                    throw failure;
                }
                retryCause = "retrying after: " + failure.getMessage();
                Concurrency.sleepFor(RETRY_DELAY_STEP.multipliedBy(failureCount));
            }
        }
    }

    /** Each round uses the next replica of a file. */
    private void uploadFiles(PinnedRelease pin, int round) {
        if (pendingFiles == null) {
            pendingFiles = selectFiles(pin.getManifest());
            totalCount = pendingFiles.size();
        }
        ArchiveTransfers transfers = services.createTransfers(attempt.getUrl());
        List<NodeInfo> workers = services.listWorkers();
        Map<String, NodeInfo> workersById = Maps.uniqueIndex(workers, NodeInfo::id);
        Placement placement = pin.getPlacement();
        List<ArchiveTransfers.Task> tasks = new ArrayList<>();
        pendingFiles.forEach((file, unit) -> {
            List<NodeInfo> holders = unit == REPLICATED_TABLES
                    ? List.of()
                    : placement.getReplicas(unit).stream()
                            .flatMap(id -> Stream.ofNullable(workersById.get(id)))
                            .toList();
            NodeInfo worker = holders.isEmpty()
                    ? workers.get(Math.floorMod((long) file.checksum() + round, workers.size()))
                    : holders.get(round % holders.size());
            tasks.add(new ArchiveTransfers.Task(file, worker, () -> {
                transfers.uploadFile(worker, file);
                finishedCount.incrementAndGet();
                retryCause = "";
            }));
        });
        Map<StoredFile, SkyshardException> failures = ArchiveTransfers.runTasks(tasks, () -> {});
        pendingFiles.keySet().retainAll(failures.keySet());
        if (!failures.isEmpty()) {
            throw ArchiveTransfers.combineFailures(failures, "are not archived");
        }
    }

    /**
     * Omits the files that are verified for the nearest other version in the same archive, unless the command is repeated for an archived release.
     * The files that are known to need an upload come first.
     */
    private Map<StoredFile, Integer> selectFiles(ReleaseManifest manifest) {
        CatalogSnapshot snapshot = services.readCatalog();
        ReleaseRecord release = getRecord(snapshot);
        ArchiveListing listing = ArchiveListing.fetchListing(archive, services.metadata());
        Map<StoredFile, Integer> unitsByFile = new LinkedHashMap<>();
        IntStream.range(0, manifest.getUnitCount())
                .forEach(unit -> manifest.getUnitFiles(unit).forEach(file -> unitsByFile.put(file, unit)));
        manifest.getReplicatedFiles().forEach(file -> unitsByFile.put(file, REPLICATED_TABLES));
        if (release.getArchive().getUrl().equals(attempt.getUrl())) {
            Map<StoredFile, Integer> ordered = new LinkedHashMap<>(
                    Maps.filterKeys(unitsByFile, file -> !listing.isVerified(file, release.getArchive())));
            ordered.putAll(unitsByFile);
            return ordered;
        }
        snapshot.listCompleteReleases().stream()
                .filter(version -> CatalogSnapshot.isStagedOrPublished(version)
                        && CatalogSnapshot.getLineage(version).equals(manifest.getLineage())
                        && version.getArchive().getUrl().equals(attempt.getUrl()))
                .min(Comparator.comparingLong(
                        version -> Math.abs(version.getStagedAtMillis() - release.getStagedAtMillis())))
                .ifPresent(version -> services.loadManifest(version)
                        .streamFiles()
                        .filter(file -> listing.isVerified(file, version.getArchive()))
                        .forEach(unitsByFile::remove));
        return unitsByFile;
    }

    /** The commit requires that this attempt is still the release's, and that the descriptor has the release's readers. */
    private void commitArchive(ReleaseManifest manifest) {
        ArchiveListing listing = ArchiveListing.fetchListing(archive, services.metadata());
        manifest.streamFiles()
                .filter(file -> !listing.hasExpectedSize(file))
                .findFirst()
                .ifPresent(file -> {
                    throw new SkyshardException(
                            ErrorCode.CONFLICT,
                            "a worker has verified " + attempt.getUrl() + "/" + ArchiveKeys.getKey(file.name())
                                    + ", but the coordinator does not find it; every node must reach the same archive under that URL");
                });
        long modificationMillis = listing.getNewestModificationMillis(manifest);
        if (modificationMillis % MODIFICATION_TIME_RESOLUTION.toMillis() == 0) {
            // Any later change of a file then has a later time, also in a store that records seconds.
            Concurrency.sleepFor(MODIFICATION_TIME_RESOLUTION);
        }
        CatalogSnapshot snapshot = services.readCatalog();
        ReleaseRecord described = getRecord(snapshot);
        archive.writeRelease(snapshot, described, manifest);
        var _ = services.getCatalogStore().updateRelease(manifestHash, release -> {
            if (!release.getArchiveAttempt().equals(attempt)) {
                return release;
            }
            if (!release.getReadersList().equals(described.getReadersList())) {
                throw new SkyshardException(
                        ErrorCode.UNAVAILABLE, "the readers of release " + release.getName() + " have changed");
            }
            return release.toBuilder()
                    .clearArchiveAttempt()
                    .setArchive(ArchiveLocation.newBuilder()
                            .setUrl(attempt.getUrl())
                            .setVerifiedModificationMillis(modificationMillis))
                    .build();
        });
    }

    private ReleaseRecord getRecord(CatalogSnapshot snapshot) {
        return snapshot.findByHash(manifestHash)
                .orElseThrow(() -> new SkyshardException(ErrorCode.NOT_FOUND, "the release was dropped"));
    }
}
