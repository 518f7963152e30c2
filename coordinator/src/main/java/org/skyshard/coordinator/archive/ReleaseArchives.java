package org.skyshard.coordinator.archive;

import io.grpc.stub.StreamObserver;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.skyshard.cluster.concurrent.BackgroundTask;
import org.skyshard.cluster.membership.NodeInfo;
import org.skyshard.cluster.node.Counters;
import org.skyshard.cluster.proto.ArchiveCheckRequest;
import org.skyshard.cluster.proto.ArchiveHealth;
import org.skyshard.cluster.proto.ArchiveReport;
import org.skyshard.cluster.proto.ArchiveServiceGrpc;
import org.skyshard.cluster.proto.ReleaseRecord;
import org.skyshard.cluster.release.CatalogSnapshot;
import org.skyshard.cluster.rpc.DiskBoundCalls;
import org.skyshard.cluster.setting.NodeSettings;
import org.skyshard.cluster.setting.Settings;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.coordinator.protocol.ArchiveDescriptor;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The operations on archives that a coordinator offers, other than the restore, which is a load. Thread-safe. */
public final class ReleaseArchives extends ArchiveServiceGrpc.ArchiveServiceImplBase implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(ReleaseArchives.class);

    private final ArchiveServices services;
    private final ArchiveSupervisor supervisor;
    private final BackgroundTask periodicCheck;
    private volatile long damagedCount;

    public ReleaseArchives(ArchiveServices services, NodeInfo localNode, Settings settings, Counters counters) {
        this.services = services;
        supervisor = new ArchiveSupervisor(services, localNode);
        counters.registerGauge("archives_damaged", () -> damagedCount);
        periodicCheck = new BackgroundTask(
                "archive-check",
                settings.getValue(NodeSettings.ARCHIVE_CHECK_INTERVAL),
                () -> checkAllArchives(false).stream()
                        .map(ArchiveHealth::getProblem)
                        .filter(problem -> !problem.isEmpty())
                        .forEach(LOG::warn));
        periodicCheck.start();
    }

    /** Starts or resumes the copy of a release, which continues in the background; see {@link #getStatus}. */
    public ArchiveStatus startArchive(String name, @Nullable String url) {
        ArchiveCatalog archive = new ArchiveCatalog(url);
        ReleaseRecord release = services.readCatalog().getStagedRelease(name, "archive");
        archive.checkAccess();
        supervisor.startJob(release, archive.getUrl());
        return getStatus(name);
    }

    public ArchiveStatus getStatus(String name) {
        return supervisor.getStatus(services.readCatalog().getStagedRelease(name, "archive"));
    }

    /**
     * Returns the releases at {@code url} in the order of their restore.
     *
     * @param selectors names or origin hashes; empty for all releases. The parents of the selected catalogs are added, unless this cluster has them.
     */
    public List<ArchivedRelease> listReleases(@Nullable String url, List<String> selectors) {
        ArchiveCatalog archive = new ArchiveCatalog(url);
        List<ArchiveDescriptor> selected =
                archive.listDescriptors(text -> selectors.isEmpty() || selectors.contains(text));
        List<String> unmatched = selectors.stream()
                .filter(text -> selected.stream()
                        .noneMatch(release -> release.getName().equals(text)
                                || release.getOriginHash().equals(text)))
                .toList();
        if (selected.isEmpty() || !unmatched.isEmpty()) {
            throw new SkyshardException(
                    ErrorCode.NOT_FOUND,
                    archive.getUrl() + " has no completely archived release"
                            + (unmatched.isEmpty() ? "" : " " + String.join(", ", unmatched)));
        }
        Set<String> presentHashes = services.readCatalog().listCompleteReleases().stream()
                .filter(CatalogSnapshot::isStagedOrPublished)
                .map(CatalogSnapshot::getOriginHash)
                .collect(Collectors.toSet());
        Set<String> parentHashes = selected.stream()
                .map(ArchiveDescriptor::getParentOriginHash)
                .filter(hash -> !hash.isEmpty() && !presentHashes.contains(hash))
                .collect(Collectors.toSet());
        return Stream.concat(selected.stream(), archive.listDescriptors(parentHashes::contains).stream())
                .distinct()
                .sorted(Comparator.comparing(ArchiveDescriptor::getExternal)
                        .thenComparingLong(ArchiveDescriptor::getStagedAtMillis))
                .map(release -> new ArchivedRelease(
                        release.getName(),
                        release.getOriginHash(),
                        release.getExternal(),
                        release.getParentName(),
                        presentHashes.contains(release.getOriginHash())))
                .toList();
    }

    /** Stores the present readers of a release in its archive, if it has one. */
    public void updateReaders(String name) {
        List<String> writtenReaders = null;
        while (true) {
            CatalogSnapshot snapshot = services.readCatalog();
            ReleaseRecord release =
                    snapshot.findByName(name).filter(ReleaseRecord::hasArchive).orElse(null);
            if (release == null || release.getReadersList().equals(writtenReaders)) {
                return;
            }
            try {
                new ArchiveCatalog(release.getArchive().getUrl())
                        .writeRelease(snapshot, release, services.loadManifest(release));
            } catch (SkyshardException failure) {
                throw new SkyshardException(
                        failure.getCode(),
                        "the readers of release " + name
                                + " are set, but its archive has the former ones; repeat the command: "
                                + failure.getMessage(),
                        failure);
            }
            writtenReaders = release.getReadersList();
        }
    }

    /** Reads every archived file of a release, and returns the problem, if any. */
    public Optional<String> verifyArchive(String name) {
        return services.readCatalog()
                .findByName(name)
                .filter(ReleaseRecord::hasArchive)
                .map(new ArchiveChecker(services, true)::findProblem)
                .filter(problem -> !problem.isEmpty());
    }

    /** Fails with CONFLICT unless the archive of {@code release} is complete, and has no known damage. */
    public void checkArchive(ReleaseRecord release) {
        String problem = new ArchiveChecker(services, false).findProblem(release);
        if (!problem.isEmpty()) {
            throw new SkyshardException(ErrorCode.CONFLICT, "one replica needs a verified archive, but " + problem);
        }
    }

    @Override
    public void checkArchives(ArchiveCheckRequest request, StreamObserver<ArchiveReport> observer) {
        DiskBoundCalls.sendResponse(
                observer,
                () -> ArchiveReport.newBuilder()
                        .addAllArchives(checkAllArchives(request.getVerifyChecksums()))
                        .build());
    }

    private List<ArchiveHealth> checkAllArchives(boolean readsAllFiles) {
        ArchiveChecker checker = new ArchiveChecker(services, readsAllFiles);
        List<ArchiveHealth> archives = services.readCatalog().listCompleteReleases().stream()
                .filter(release -> release.hasArchive() && CatalogSnapshot.isStagedOrPublished(release))
                .sorted(Comparator.comparing(ReleaseRecord::getName))
                .map(release -> ArchiveHealth.newBuilder()
                        .setRelease(release.getName())
                        .setUrl(release.getArchive().getUrl())
                        .setProblem(checker.findProblem(release))
                        .build())
                .toList();
        damagedCount = archives.stream()
                .filter(archive -> !archive.getProblem().isEmpty())
                .count();
        return archives;
    }

    @Override
    public void close() {
        periodicCheck.close();
        supervisor.close();
    }
}
