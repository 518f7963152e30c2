package org.skyshard.coordinator.job.store;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.skyshard.cluster.concurrent.Concurrency;
import org.skyshard.cluster.file.ReplicatedFiles;
import org.skyshard.cluster.membership.NodeInfo;
import org.skyshard.cluster.metadata.MetadataStore;
import org.skyshard.cluster.proto.FileListing;
import org.skyshard.cluster.registry.KnownWorkers;
import org.skyshard.cluster.release.ReleaseCatalog;
import org.skyshard.common.SkyshardException;

/** Searches the workers for replicated files that only newer metadata, which a recovery has replaced, may list. Thread-safe. */
public record DirectorySearch(MetadataStore metadata, ReplicatedFiles files, ReleaseCatalog catalog) {
    /**
     * @param namesByWorker the files of each worker that has answered
     * @param hasAllAnswers whether there was a worker to ask, and each has answered
     * @param isComplete whether the lists have every file that was written to two failure domains, or to the only one
     */
    public record Result(List<List<String>> namesByWorker, boolean hasAllAnswers, boolean isComplete) {}

    /** Lists {@code directory} on {@code workers}. Every other known worker that is not draining counts as absent. */
    public Result searchDirectory(String directory, List<NodeInfo> workers) {
        List<Optional<FileListing>> listings =
                Concurrency.mapInParallel(workers, worker -> fetchListing(worker, directory));
        List<List<String>> namesByWorker = new ArrayList<>();
        Set<String> listedDomains = new HashSet<>();
        Set<String> unlistedDomains = new HashSet<>();
        for (int index = 0; index < workers.size(); index++) {
            Optional<FileListing> listing = listings.get(index);
            listing.ifPresent(present -> namesByWorker.add(present.getNamesList()));
            (listing.map(FileListing::getHasFailedDisk).orElse(true) ? unlistedDomains : listedDomains)
                    .add(workers.get(index).failureDomain());
        }
        KnownWorkers.mapAbsentWorkers(metadata, workers).forEach((workerId, domain) -> {
            if (!catalog.getDrainingWorkerIds().contains(workerId)) {
                unlistedDomains.add(domain);
            }
        });
        return new Result(
                namesByWorker,
                !workers.isEmpty() && listings.stream().allMatch(Optional::isPresent),
                unlistedDomains.size() < 2 && !unlistedDomains.containsAll(listedDomains));
    }

    private Optional<FileListing> fetchListing(NodeInfo worker, String directory) {
        try {
            return Optional.of(files.listFiles(worker, directory));
        } catch (SkyshardException _) {
            return Optional.empty();
        }
    }
}
