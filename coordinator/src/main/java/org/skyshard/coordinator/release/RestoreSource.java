package org.skyshard.coordinator.release;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import com.google.common.hash.Hasher;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.skyshard.cluster.archive.ArchiveKeys;
import org.skyshard.cluster.membership.NodeInfo;
import org.skyshard.cluster.placement.Placement;
import org.skyshard.cluster.proto.ArchiveLocation;
import org.skyshard.cluster.proto.ReleaseRecord;
import org.skyshard.cluster.release.BaseUnits;
import org.skyshard.cluster.release.CatalogSnapshot;
import org.skyshard.cluster.release.PinnedRelease;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.coordinator.archive.ArchiveCatalog;
import org.skyshard.coordinator.archive.ArchiveListing;
import org.skyshard.coordinator.archive.ArchiveServices;
import org.skyshard.coordinator.archive.ArchiveTransfers;
import org.skyshard.coordinator.archive.RestoredManifests;
import org.skyshard.coordinator.protocol.ArchiveDescriptor;
import org.skyshard.coordinator.protocol.StoredRestore;
import org.skyshard.ingest.proto.LoadSettings;
import org.skyshard.storage.release.ReleaseManifest;
import org.skyshard.storage.release.StoredFile;

/** A release in an archive. Its files are copied as they are, other than those that a version in this cluster already has. */
final class RestoreSource implements ReleaseSource {
    private final ArchiveServices services;
    private final ArchiveCatalog archive;
    private final ArchiveDescriptor descriptor;
    private final ReleaseManifest archived;
    private final LoadOptions options;

    /** The manifest hash of the parent in this cluster, or empty. */
    private final String parentHash;

    private final @Nullable ReleaseRecord base;

    RestoreSource(ArchiveServices services, String name, StoredRestore restore, LoadOptions options) {
        this.services = services;
        this.options = options;
        archive = new ArchiveCatalog(restore.getUrl());
        descriptor = archive.readDescriptor(name, restore.getOriginHash());
        archived = archive.readManifest(descriptor);
        CatalogSnapshot snapshot = services.readCatalog();
        parentHash =
                archived.getParentHash().isEmpty() ? "" : getParent(snapshot).getManifestHash();
        // A resumed restore keeps its base.
        base = snapshot.findByName(name)
                .map(release -> snapshot.findByHash(release.getBaseHash()))
                .orElseGet(() -> selectBase(snapshot))
                .orElse(null);
    }

    private ReleaseRecord getParent(CatalogSnapshot snapshot) {
        return snapshot.listCompleteReleases().stream()
                .filter(release -> CatalogSnapshot.isStagedOrPublished(release)
                        && CatalogSnapshot.getOriginHash(release).equals(descriptor.getParentOriginHash()))
                .findFirst()
                .orElseThrow(() -> new SkyshardException(
                        ErrorCode.NOT_FOUND,
                        "catalog " + getRelease() + " has value-added tables of release " + descriptor.getParentName()
                                + ", which this cluster lacks or has loaded again; restore that release first"
                                + (descriptor.getParentUrl().isEmpty() ? "" : ", from " + descriptor.getParentUrl())));
    }

    /** Returns the newest version with the same origin and replication factor, if it has one of the files. */
    private Optional<ReleaseRecord> selectBase(CatalogSnapshot snapshot) {
        return snapshot.listCompleteReleases().stream()
                .filter(release -> CatalogSnapshot.isStagedOrPublished(release)
                        && release.getParentHash().isEmpty()
                        && !hasParent()
                        && release.getReplicationFactor() == getReplicationFactor()
                        && ArchiveKeys.getOrigin(CatalogSnapshot.getLineage(release))
                                .equals(ArchiveKeys.getOrigin(archived.getLineage())))
                .max(Comparator.comparingLong(ReleaseRecord::getStagedAtMillis))
                .filter(release -> RestoredManifests.sharesFiles(archived, services.loadManifest(release)));
    }

    private int getReplicationFactor() {
        return Objects.requireNonNullElse(options.replication(), archived.getReplicationFactor());
    }

    @Override
    public String getRelease() {
        return descriptor.getName();
    }

    @Override
    public LoadOptions getOptions() {
        return options;
    }

    @Override
    public String getBaseHash() {
        return base == null ? "" : base.getManifestHash();
    }

    @Override
    public boolean hasParent() {
        return !parentHash.isEmpty();
    }

    @Override
    public @Nullable Placement findInheritedPlacement() {
        return hasParent() ? getPlacement(parentHash) : base == null ? null : getPlacement(base.getManifestHash());
    }

    private Placement getPlacement(String manifestHash) {
        try (PinnedRelease pin = services.catalog().pinReleaseByHash(manifestHash)) {
            return pin.getPlacement();
        }
    }

    @Override
    public String getDirectorySuffix() {
        return ArchiveKeys.createDirectorySuffix(ArchiveKeys.getOrigin(archived.getLineage()));
    }

    @Override
    public void hashInputs(Hasher hasher) {
        hasher.putString("restore " + descriptor.getOriginHash(), StandardCharsets.UTF_8);
    }

    @Override
    public WrittenRelease writeRelease(String directory, LoadSettings settings, PhaseRunner runner) {
        ReleaseManifest baseManifest = base == null ? null : services.loadManifest(base);
        ReleaseManifest manifest = RestoredManifests.relocateManifest(archived, directory, baseManifest, parentHash);
        Placement placement = hasParent()
                ? getPlacement(parentHash)
                : baseManifest != null && manifest.getBase().getSharesUnits()
                        ? getPlacement(baseManifest.getHash()).selectUnits(BaseUnits.mapUnits(baseManifest, manifest))
                        : createPlacement(manifest, settings, runner);
        ArchiveListing listing = ArchiveListing.fetchListing(archive, services.metadata());
        runner.runTransfers("restoring files", createTasks(manifest, placement, runner.getWorkers(), listing));
        // The readers may have been restricted during the restore.
        List<String> readers =
                archive.readDescriptor(getRelease(), descriptor.getOriginHash()).getReadersList();
        return new WrittenRelease(
                manifest,
                placement,
                Map.of(),
                ReleaseRecord.newBuilder()
                        .addAllReaders(readers)
                        .setArchive(ArchiveLocation.newBuilder()
                                .setUrl(archive.getUrl())
                                .setVerifiedModificationMillis(listing.getNewestModificationMillis(manifest)))
                        .build());
    }

    private Placement createPlacement(ReleaseManifest manifest, LoadSettings settings, PhaseRunner runner) {
        long[] unitBytes = IntStream.range(0, manifest.getUnitCount())
                .mapToLong(manifest::getUnitBytes)
                .toArray();
        double totalBytes = Arrays.stream(unitBytes).sum();
        runner.declareDemand(new LoadSpace.Demand(totalBytes, totalBytes, false, getReplicationFactor()));
        return LoadPlacement.createPlacement(unitBytes, settings, runner.measureSpace(), getReplicationFactor());
    }

    /** A file's first worker downloads it, and the others copy it from there. A file of the base is only read, since the archive will count as its replica. */
    private List<ArchiveTransfers.Task> createTasks(
            ReleaseManifest manifest, Placement placement, List<NodeInfo> workers, ArchiveListing listing) {
        ArchiveTransfers transfers = services.createTransfers(archive.getUrl());
        Map<String, NodeInfo> workersById = Maps.uniqueIndex(workers, NodeInfo::id);
        List<ArchiveTransfers.Task> tasks = new ArrayList<>();
        BiConsumer<StoredFile, List<NodeInfo>> taskAdder = (file, holders) -> {
            NodeInfo first = holders.getFirst();
            if (manifest.isOwnFile(file.name())) {
                tasks.add(new ArchiveTransfers.Task(
                        file,
                        first,
                        () -> holders.forEach(holder -> transfers.downloadFile(
                                holder,
                                file,
                                holder.equals(first) ? List.of() : List.of(first.id()),
                                manifest.getDirectory()))));
            } else if (base == null
                    || !base.getArchive().getUrl().equals(archive.getUrl())
                    || !listing.isVerified(file, base.getArchive())) {
                tasks.add(new ArchiveTransfers.Task(file, first, () -> transfers.verifyFile(first, file)));
            }
        };
        // The staging copies replicated tables to the other workers.
        manifest.getReplicatedFiles().forEach(file -> taskAdder.accept(file, List.of(workers.getFirst())));
        for (int unit = 0; unit < manifest.getUnitCount(); unit++) {
            for (StoredFile file : manifest.getUnitFiles(unit)) {
                taskAdder.accept(
                        file,
                        LoadPlacement.listPeers(placement, unit, workersById).stream()
                                .map(peer -> requireNonNull(workersById.get(peer.getId())))
                                .toList());
            }
        }
        tasks.sort(Comparator.comparingLong(task -> -task.file().size()));
        return tasks;
    }
}
