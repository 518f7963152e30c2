package org.skyshard.cluster.release;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.skyshard.cluster.file.FileInfo;
import org.skyshard.cluster.membership.NodeInfo;
import org.skyshard.cluster.placement.Placement;
import org.skyshard.cluster.proto.ReleaseRecord;
import org.skyshard.storage.ReleaseManifest;
import org.skyshard.storage.StoredFile;

/** The files that one worker must hold of one release, under one pair of current and target placements. Immutable. */
final class ReplicaInventory {
    private static final int REPLICATED_TABLE = -1;

    private record Entry(FileInfo file, int unit) {}

    private final ReleaseServices services;
    private final ReleaseRecord release;
    private final ReleaseManifest manifest;
    private final Placement placement;
    private final Placement target;

    /** In the order of repair: replicated tables, the units that queries expect here, and the target's units. */
    private final Map<String, Entry> entriesByName = new LinkedHashMap<>();

    ReplicaInventory(ReleaseServices services, CatalogFiles catalogFiles, ReleaseRecord release) {
        this.services = services;
        this.release = release;
        manifest = catalogFiles.loadManifest(release);
        placement = catalogFiles.loadPlacement(release.getPlacement());
        target = release.hasTargetPlacement() ? catalogFiles.loadPlacement(release.getTargetPlacement()) : placement;
        manifest.getReplicatedFiles().forEach(file -> addFile(file, REPLICATED_TABLE));
        Stream.of(placement, target)
                .flatMapToInt(assigned ->
                        Arrays.stream(assigned.findUnits(services.localNode().id())))
                .forEach(unit -> manifest.getUnitFiles(unit).forEach(file -> addFile(file, unit)));
    }

    /** Returns whether {@code other} assigns the same files. */
    boolean matchesPlacements(ReleaseRecord other) {
        return release.getPlacement().equals(other.getPlacement())
                && release.getTargetPlacement().equals(other.getTargetPlacement());
    }

    List<FileInfo> listFiles() {
        return entriesByName.values().stream().map(Entry::file).toList();
    }

    Optional<FileInfo> findFile(String name) {
        return Optional.ofNullable(entriesByName.get(name)).map(Entry::file);
    }

    /** Returns the units of which a file is absent or has the wrong size. */
    List<Integer> findMissingUnits() {
        return entriesByName.values().stream()
                .filter(entry ->
                        entry.unit() != REPLICATED_TABLE && !services.files().hasExpectedSize(entry.file()))
                .map(Entry::unit)
                .distinct()
                .toList();
    }

    /** Replaces one of {@link #listFiles} by a verified copy from a peer that {@code isCandidate} accepts. */
    void restoreFile(FileInfo file, Predicate<String> isCandidate, IntConsumer throttle) {
        int unit = requireNonNull(entriesByName.get(file.name())).unit();
        Iterator<NodeInfo> sources;
        if (unit == REPLICATED_TABLE) {
            sources = services.iterateSharedFileSources(release.getManifest().getHolderIdsList());
        } else {
            // The first replica serves the unit's scans, so the others are asked before it.
            sources = services.iteratePeers(
                    Stream.concat(placement.getReplicas(unit).reversed().stream(), target.getReplicas(unit).stream())
                            .distinct()
                            .filter(isCandidate));
        }
        services.fetcher().fetchFile(file, sources, throttle);
    }

    /**
     * Deletes the files that are not in the manifest, which the load left behind, and returns the units that are stored
     * here but assigned to other workers.
     */
    List<Integer> sweepDirectory() {
        Set<String> unassignedNames = new HashSet<>();
        collectUnassignedNames(release.getDirectory(), unassignedNames);
        List<Integer> surplusUnits = new ArrayList<>();
        for (int unit = 0; unit < manifest.getUnitCount() && !unassignedNames.isEmpty(); unit++) {
            if (unassignedNames.removeAll(
                    manifest.getUnitFiles(unit).stream().map(StoredFile::name).collect(Collectors.toSet()))) {
                surplusUnits.add(unit);
            }
        }
        unassignedNames.forEach(services.files()::deleteByPrefix);
        return surplusUnits;
    }

    /** Deletes a surplus unit if all its assigned replicas are live and have its files; returns whether it did. */
    boolean deleteSurplusUnit(int unit, Consumer<String> deletionListener) {
        List<FileInfo> files = Lists.transform(manifest.getUnitFiles(unit), CatalogFiles::describeFile);
        for (String workerId : placement.getReplicas(unit)) {
            Optional<NodeInfo> worker = services.membership().findNode(workerId);
            if (worker.isEmpty()
                    || !files.stream().allMatch(file -> services.remoteFiles().verifyFile(worker.get(), file, false))) {
                return false;
            }
        }
        for (FileInfo file : files) {
            services.files().deleteByPrefix(file.name());
            deletionListener.accept(file.name());
        }
        return true;
    }

    /** Tolerates directories that disappear, because the load deletes its temporary files at the same time. */
    private void collectUnassignedNames(String directory, Set<String> names) {
        for (String child : services.files().listDirectory(directory)) {
            String name = directory + "/" + child;
            if (!services.files().containsFile(name)) {
                collectUnassignedNames(name, names);
            } else if (!entriesByName.containsKey(name) && !CatalogFiles.isCatalogFile(release, name)) {
                names.add(name);
            }
        }
    }

    private void addFile(StoredFile file, int unit) {
        entriesByName.putIfAbsent(file.name(), new Entry(CatalogFiles.describeFile(file), unit));
    }
}
