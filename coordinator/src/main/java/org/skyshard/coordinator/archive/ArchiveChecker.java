package org.skyshard.coordinator.archive;

import com.google.common.collect.Maps;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.skyshard.cluster.archive.ArchiveKeys;
import org.skyshard.cluster.membership.NodeInfo;
import org.skyshard.cluster.proto.ArchiveLocation;
import org.skyshard.cluster.proto.ReleaseRecord;
import org.skyshard.cluster.release.CatalogSnapshot;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.coordinator.protocol.ArchiveDescriptor;
import org.skyshard.storage.release.ReleaseManifest;
import org.skyshard.storage.release.StoredFile;

/** Compares archives with their releases. It never writes to an archive. For one pass, in which it lists each URL once. */
final class ArchiveChecker {
    private static final int MAXIMUM_ROUND_COUNT = 3;

    private final ArchiveServices services;
    private final boolean readsAllFiles;
    private final Map<String, ArchiveListing> listingsByUrl = new HashMap<>();
    private final Map<String, SkyshardException> listingFailuresByUrl = new HashMap<>();

    /** The URLs and keys of the files that this pass has read and found intact. */
    private final Set<String> intactObjects = ConcurrentHashMap.newKeySet();

    /** Unless {@code readsAllFiles}, the workers read only the files that have changed since their verification, or have failed a read. */
    ArchiveChecker(ArchiveServices services, boolean readsAllFiles) {
        this.services = services;
        this.readsAllFiles = readsAllFiles;
    }

    /** Returns why the archive of {@code release} does not count as a replica, or an empty string. */
    String findProblem(ReleaseRecord release) {
        String url = release.getArchive().getUrl();
        try {
            ArchiveCatalog archive = new ArchiveCatalog(url);
            checkFiles(archive, release);
            ArchiveDescriptor descriptor =
                    archive.readDescriptor(release.getName(), CatalogSnapshot.getOriginHash(release));
            var _ = archive.readManifestBytes(descriptor.getManifestHash());
            if (!descriptor.getReadersList().equals(release.getReadersList())) {
                throw new SkyshardException(
                        ErrorCode.CORRUPT_DATA,
                        "it has the readers " + descriptor.getReadersList() + " instead of "
                                + release.getReadersList());
            }
            return "";
        } catch (SkyshardException failure) {
            if (failure.getCode() == ErrorCode.CANCELLED) {
                throw failure;
            }
            if (services.readCatalog().findByHash(release.getManifestHash()).isEmpty()) {
                return "";
            }
            return "the archive of release " + release.getName()
                    + (failure.getCode() == ErrorCode.CORRUPT_DATA
                            ? " is damaged: " + failure.getMessage() + "; repair it with 'skyshard release archive "
                                    + release.getName() + " " + url + "'"
                            : " cannot be checked: " + failure.getMessage());
        }
    }

    private void checkFiles(ArchiveCatalog archive, ReleaseRecord release) {
        ArchiveLocation location = release.getArchive();
        ArchiveListing listing = fetchListing(archive);
        ReleaseManifest manifest = services.loadManifest(release);
        Map<StoredFile, SkyshardException> failures = new HashMap<>();
        List<StoredFile> unverifiedFiles = new ArrayList<>();
        manifest.streamFiles().forEach(file -> {
            String object = location.getUrl() + "/" + ArchiveKeys.getKey(file.name());
            if (!listing.hasExpectedSize(file)) {
                failures.put(file, new MissingFileException(object));
            } else if ((readsAllFiles || !listing.isVerified(file, location)) && !intactObjects.contains(object)) {
                unverifiedFiles.add(file);
            }
        });
        failures.putAll(readFiles(location.getUrl(), unverifiedFiles));
        if (!failures.isEmpty()) {
            throw ArchiveTransfers.combineFailures(failures, "failed the check");
        }
        long modificationMillis = listing.getNewestModificationMillis(manifest);
        if (modificationMillis > location.getVerifiedModificationMillis()) {
            var _ = services.getCatalogStore()
                    .updateRelease(
                            release.getManifestHash(),
                            latest -> latest.getArchive().equals(location)
                                    ? latest.toBuilder()
                                            .setArchive(location.toBuilder()
                                                    .setVerifiedModificationMillis(modificationMillis))
                                            .build()
                                    : latest);
        }
    }

    /** Another worker repeats a read that has failed for another reason than damage. */
    private Map<StoredFile, SkyshardException> readFiles(String url, List<StoredFile> files) {
        ArchiveTransfers transfers = services.createTransfers(url);
        Map<StoredFile, SkyshardException> failures = new HashMap<>();
        List<StoredFile> remainingFiles = files;
        for (int round = 0; round < MAXIMUM_ROUND_COUNT && !remainingFiles.isEmpty(); round++) {
            List<NodeInfo> workers = services.listWorkers();
            List<ArchiveTransfers.Task> tasks = new ArrayList<>();
            for (StoredFile file : remainingFiles) {
                NodeInfo worker = workers.get(Math.floorMod((long) file.checksum() + round, workers.size()));
                failures.remove(file);
                tasks.add(new ArchiveTransfers.Task(file, worker, () -> {
                    transfers.verifyFile(worker, file);
                    intactObjects.add(url + "/" + ArchiveKeys.getKey(file.name()));
                }));
            }
            failures.putAll(ArchiveTransfers.runTasks(tasks, () -> {}));
            remainingFiles =
                    List.copyOf(Maps.filterValues(failures, failure -> failure.getCode() != ErrorCode.CORRUPT_DATA)
                            .keySet());
        }
        return failures;
    }

    private ArchiveListing fetchListing(ArchiveCatalog archive) {
        SkyshardException earlierFailure = listingFailuresByUrl.get(archive.getUrl());
        if (earlierFailure != null) {
            throw earlierFailure;
        }
        try {
            return listingsByUrl.computeIfAbsent(
                    archive.getUrl(), _ -> ArchiveListing.fetchListing(archive, services.metadata()));
        } catch (SkyshardException failure) {
            listingFailuresByUrl.put(archive.getUrl(), failure);
            throw failure;
        }
    }

    /** It has no stack trace, since an archive can lack millions of files. */
    private static final class MissingFileException extends SkyshardException {
        private static final long serialVersionUID = 1;

        MissingFileException(String object) {
            super(ErrorCode.CORRUPT_DATA, "the archived file " + object + " is missing or has the wrong size");
        }

        @Override
        public synchronized Throwable fillInStackTrace() {
            return this;
        }
    }
}
