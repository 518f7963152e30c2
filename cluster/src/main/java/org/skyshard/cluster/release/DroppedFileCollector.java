package org.skyshard.cluster.release;

import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import java.io.IOException;
import java.nio.file.Files;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.skyshard.cluster.file.LocalFileStore;
import org.skyshard.cluster.metadata.MetadataStore;
import org.skyshard.cluster.proto.ReleaseRecord;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.storage.release.ReleaseManifest;
import org.skyshard.storage.release.StoredFile;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Deletes a node's files of deleted releases. A file is deleted only if its directory has a tombstone, and no manifest of its lineage lists it in a
 * catalog that was read after that tombstone. No later release can list it then: a derived release inherits files only from its base, which stays in the catalog
 * until the load has ended. Newer metadata, which a recovery has replaced, may have further releases, so the local manifests
 * in directories that have neither a record nor a tombstone count too, as do the {@link UnknownManifests} of other workers. While one manifest of a lineage is unreadable, all its files stay. For one thread at a time.
 */
public final class DroppedFileCollector {
    private static final Logger LOG = LoggerFactory.getLogger(DroppedFileCollector.class);

    private final CatalogStore store;
    private final LocalFileStore files;
    private final Function<ReleaseRecord, ReleaseManifest> manifestLoader;
    private final Function<String, List<ReleaseManifest>> unknownManifestLoader;
    private final Predicate<String> isInUse;
    private final Consumer<String> deletionListener;
    /** The local directories that have a tombstone. */
    private final Map<String, String> lineagesByDirectory = new HashMap<>();

    /** The local manifests in directories that the metadata does not know. */
    private Set<String> unknownManifestNames = Set.of();

    /** For each lineage with such a manifest, the dropped files that it is known to list, which saves reading it in each pass. */
    private final Map<String, Set<String>> retainedNamesByLineage = new HashMap<>();

    /**
     * @param unknownManifestLoader see {@link UnknownManifests#fetchManifests}
     * @param isInUse accepts names of files that are known to be needed, which saves the search of the manifests
     * @param deletionListener receives the name of each deleted file or directory
     */
    public DroppedFileCollector(
            MetadataStore metadata,
            LocalFileStore files,
            Function<ReleaseRecord, ReleaseManifest> manifestLoader,
            Function<String, List<ReleaseManifest>> unknownManifestLoader,
            Predicate<String> isInUse,
            Consumer<String> deletionListener) {
        store = new CatalogStore(metadata);
        this.files = files;
        this.manifestLoader = manifestLoader;
        this.unknownManifestLoader = unknownManifestLoader;
        this.isInUse = isInUse;
        this.deletionListener = deletionListener;
    }

    /** Returns false if a lineage has failed, so that the call should be repeated. {@code snapshot} may be outdated. */
    public boolean deleteDroppedFiles(CatalogSnapshot snapshot) {
        Set<String> directories = listUnrecordedDirectories(snapshot);
        lineagesByDirectory.keySet().retainAll(directories);
        directories.removeAll(lineagesByDirectory.keySet());
        directories.forEach(directory ->
                store.readTombstone(directory).ifPresent(lineage -> lineagesByDirectory.put(directory, lineage)));
        directories.removeAll(lineagesByDirectory.keySet());
        Set<String> manifestNames = directories.stream()
                .flatMap(directory -> files.listFiles(CatalogFiles.getManifestDirectory(directory)).stream())
                .collect(Collectors.toSet());
        if (!manifestNames.equals(unknownManifestNames)) {
            unknownManifestNames = manifestNames;
            retainedNamesByLineage.clear();
        }
        boolean isComplete = true;
        for (String lineage : Set.copyOf(lineagesByDirectory.values())) {
            try {
                collectLineage(
                        snapshot,
                        lineage,
                        Maps.filterValues(lineagesByDirectory, lineage::equals).keySet());
            } catch (SkyshardException failure) {
                LOG.warn("cannot delete the dropped files of {}: {}", lineage, failure.getMessage());
                isComplete = false;
            }
        }
        return isComplete;
    }

    /** Returns the files that a local manifest without a record or tombstone lists, among those that {@code isCandidate} accepts. For any thread. */
    public Set<String> findFilesOfUnknownManifests(Predicate<String> isCandidate) {
        return listUnrecordedDirectories(store.readLatestCatalog()).stream()
                .filter(directory -> store.readTombstone(directory).isEmpty())
                .flatMap(directory -> files.listFiles(CatalogFiles.getManifestDirectory(directory)).stream())
                .flatMap(name -> readManifest(name).streamFiles())
                .map(StoredFile::name)
                .filter(isCandidate)
                .collect(Collectors.toSet());
    }

    private Set<String> listUnrecordedDirectories(CatalogSnapshot snapshot) {
        Set<String> directories = files.listDirectory(CatalogStore.RELEASES_DIRECTORY).stream()
                .map(name -> CatalogStore.RELEASES_DIRECTORY + "/" + name)
                .collect(Collectors.toCollection(HashSet::new));
        snapshot.catalog().getReleasesList().forEach(release -> directories.remove(release.getDirectory()));
        return directories;
    }

    private void collectLineage(CatalogSnapshot snapshot, String lineage, Set<String> directories) {
        Set<String> names = directories.stream()
                .flatMap(directory -> files.listFiles(directory).stream())
                .filter(name -> !isInUse.test(name) && !name.startsWith(CatalogFiles.getPlacementDirectory(lineage)))
                .collect(Collectors.toCollection(HashSet::new));
        names.removeAll(retainedNamesByLineage.getOrDefault(lineage, Set.of()));
        if (names.isEmpty()
                && (retainedNamesByLineage.containsKey(lineage)
                        || !snapshot.listVersions(lineage).isEmpty())) {
            return;
        }
        List<ReleaseRecord> versions = store.readLatestCatalog().listVersions(lineage);
        for (ReleaseRecord version : versions) {
            manifestLoader.apply(version).streamFiles().forEach(file -> names.remove(file.name()));
        }
        for (ReleaseManifest manifest : Iterables.concat(
                Iterables.transform(unknownManifestNames, this::readManifest), unknownManifestLoader.apply(lineage))) {
            if (manifest.getLineage().equals(lineage)) {
                Set<String> retainedNames = retainedNamesByLineage.computeIfAbsent(lineage, _ -> new HashSet<>());
                manifest.streamFiles()
                        .map(StoredFile::name)
                        .filter(names::contains)
                        .forEach(retainedNames::add);
                names.removeAll(retainedNames);
            }
        }
        if (versions.isEmpty() && !retainedNamesByLineage.containsKey(lineage)) {
            directories.forEach(this::deletePath);
            return;
        }
        names.forEach(this::deletePath);
        directories.forEach(files::deleteEmptyDirectories);
    }

    private ReleaseManifest readManifest(String name) {
        try {
            return ReleaseManifest.parse(Files.readAllBytes(files.resolvePath(name)));
        } catch (IOException | SkyshardException failure) {
            throw new SkyshardException(
                    ErrorCode.CORRUPT_DATA, "cannot read manifest " + name + ": " + failure.getMessage(), failure);
        }
    }

    private void deletePath(String name) {
        files.deleteByPrefix(name);
        deletionListener.accept(name);
    }
}
