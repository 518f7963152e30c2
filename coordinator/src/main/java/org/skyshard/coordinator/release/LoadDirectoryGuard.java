package org.skyshard.coordinator.release;

import java.util.List;
import java.util.Optional;
import org.skyshard.cluster.file.ReplicatedFiles;
import org.skyshard.cluster.membership.NodeInfo;
import org.skyshard.cluster.metadata.MetadataStore;
import org.skyshard.cluster.release.CatalogFiles;
import org.skyshard.cluster.release.LoadRecord;
import org.skyshard.cluster.release.ReleaseCatalog;
import org.skyshard.cluster.replica.WorkerReleases;
import org.skyshard.coordinator.job.store.DirectorySearch;
import org.skyshard.coordinator.job.store.StoreGeneration;
import org.skyshard.ingest.proto.LoadSettings;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a load from overwriting or deleting a release that newer metadata has staged. The state LOADING can be outdated only if the
 * {@link StoreGeneration} has changed, and workers store a release's manifest before it is staged. If both hold, the load gets a new
 * directory, and the files in the former one stay. Thread-safe.
 */
final class LoadDirectoryGuard {
    private static final Logger LOG = LoggerFactory.getLogger(LoadDirectoryGuard.class);

    private final StoreGeneration generation;
    private final DirectorySearch search;
    private final ReplicatedFiles files;
    private final ReleaseCatalog catalog;

    LoadDirectoryGuard(MetadataStore metadata, ReplicatedFiles files, ReleaseCatalog catalog) {
        generation = new StoreGeneration(metadata);
        search = new DirectorySearch(metadata, files, catalog);
        this.files = files;
        this.catalog = catalog;
    }

    /** Returns the data of the record of a load whose directory is unused. */
    byte[] createRecordData(LoadSettings settings) {
        return LoadJob.compressSettings(settings.toBuilder()
                .setStoreGeneration(generation.fetchCurrentToken())
                .build());
    }

    /**
     * Returns the record of release {@code name} if it is LOADING, with a directory that may be overwritten on {@code workers}.
     */
    Optional<LoadRecord> relocateIfStagedOnWorkers(String name, List<NodeInfo> workers) {
        return relocateLoad(name, workers, false);
    }

    /** As {@link #relocateIfStagedOnWorkers}, before a staging or a drop, which also affect the workers that are absent from {@code workers}. */
    Optional<LoadRecord> relocateIfStaged(String name, List<NodeInfo> workers) {
        return relocateLoad(name, workers, true);
    }

    private Optional<LoadRecord> relocateLoad(String name, List<NodeInfo> workers, boolean affectsAllWorkers) {
        Optional<LoadRecord> found = catalog.findLoad(name);
        if (found.isEmpty()) {
            return found;
        }
        String directory = found.get().directory();
        LoadSettings settings = LoadJob.parseSettings(found.get());
        if (settings.getStoreGeneration().equals(generation.fetchCurrentToken())
                || !mayBeStaged(directory, workers, affectsAllWorkers)) {
            return found;
        }
        LOG.warn(
                "newer metadata may have staged release {} in {}; its files stay, and the load gets a new directory",
                name,
                directory);
        catalog.relocateLoad(name, directory, found.get().createRelocatedRecord(createRecordData(settings)));
        // The marker would keep the load's intermediate files on the workers.
        var _ = files.deleteByPrefix(directory + WorkerReleases.LOAD_MARKER);
        return catalog.findLoad(name);
    }

    private boolean mayBeStaged(String directory, List<NodeInfo> workers, boolean affectsAllWorkers) {
        DirectorySearch.Result result = search.searchDirectory(directory, workers);
        return result.namesByWorker().stream().anyMatch(names -> hasStagedFiles(directory, names))
                || !result.hasAllAnswers()
                || (affectsAllWorkers && !result.isComplete());
    }

    /** The staging deletes the load's marker. A later drop deletes the manifest, and keeps the files that derived releases share. */
    private static boolean hasStagedFiles(String directory, List<String> names) {
        String manifestDirectory = CatalogFiles.getManifestDirectory(directory);
        return names.contains(directory + WorkerReleases.LOAD_MARKER)
                ? names.stream().anyMatch(name -> name.startsWith(manifestDirectory))
                : !names.isEmpty();
    }
}
