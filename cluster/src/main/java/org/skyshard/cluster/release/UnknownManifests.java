package org.skyshard.cluster.release;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.protobuf.InvalidProtocolBufferException;
import io.grpc.StatusRuntimeException;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.skyshard.cluster.concurrent.Concurrency;
import org.skyshard.cluster.file.FileInfo;
import org.skyshard.cluster.membership.NodeInfo;
import org.skyshard.cluster.metadata.CommitConflictException;
import org.skyshard.cluster.metadata.MetadataOperation;
import org.skyshard.cluster.proto.FileReferenceMessage;
import org.skyshard.cluster.proto.FileServiceGrpc;
import org.skyshard.cluster.proto.ListFilesRequest;
import org.skyshard.cluster.proto.ReleaseRecord;
import org.skyshard.cluster.rpc.PriorityClass;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.common.io.IoClass;
import org.skyshard.storage.release.ReleaseManifest;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The manifests in directories that have neither a record nor a tombstone, whose releases only newer metadata may have. They are
 * recorded before each tombstone of their lineage, so that a worker that missed their staging keeps the files that they share. Thread-safe.
 */
public record UnknownManifests(ReleaseServices services, CatalogFiles catalogFiles) {
    private static final Logger LOG = LoggerFactory.getLogger(UnknownManifests.class);
    private static final String ROOT = "/releases/unknown-manifests";
    private static final Duration LISTING_TIMEOUT = Duration.ofSeconds(5);
    private static final Pattern MANIFEST_NAME =
            Pattern.compile("(" + CatalogStore.RELEASES_DIRECTORY + "/[^/]+)/\\.manifests/([^/]+)");

    /** Searches the live workers. One that does not answer keeps its own replicas, if it has such a manifest. */
    void recordManifests(String lineage) {
        List<NodeInfo> workers = services.membership().getWorkers();
        List<List<String>> listings = Concurrency.mapInParallel(workers, this::fetchManifestNames);
        ListMultimap<String, NodeInfo> holdersByName = ArrayListMultimap.create();
        for (int index = 0; index < workers.size(); index++) {
            for (String name : listings.get(index)) {
                holdersByName.put(name, workers.get(index));
            }
        }
        // Read after the listings, so that it has every load whose manifest they show.
        CatalogStore store = new CatalogStore(services.metadata());
        Set<String> knownDirectories = store.readLatestCatalog().catalog().getReleasesList().stream()
                .map(ReleaseRecord::getDirectory)
                .collect(Collectors.toSet());
        for (String name : holdersByName.keySet()) {
            Matcher matcher = MANIFEST_NAME.matcher(name);
            if (matcher.matches()
                    && !knownDirectories.contains(matcher.group(1))
                    && store.readTombstone(matcher.group(1)).isEmpty()) {
                recordManifest(lineage, name, matcher.group(2), holdersByName.get(name));
            }
        }
    }

    /** Returns the recorded manifests of {@code lineage}, and stores local copies. Fails if no node has one of them. */
    public List<ReleaseManifest> fetchManifests(String lineage) {
        return services.metadata().listChildren(getLineagePath(lineage)).stream()
                .map(hash -> services.metadata().getValue(getLineagePath(lineage) + "/" + hash))
                .flatMap(Optional::stream)
                .map(value -> ReleaseManifest.parse(catalogFiles.readFile(parseReference(value.data()))))
                .toList();
    }

    private List<String> fetchManifestNames(NodeInfo worker) {
        try {
            return FileServiceGrpc.newBlockingStub(services.channels().getChannel(worker, PriorityClass.BULK))
                    .withDeadlineAfter(LISTING_TIMEOUT)
                    .listFiles(ListFilesRequest.newBuilder()
                            .setDirectory(CatalogStore.RELEASES_DIRECTORY)
                            .setChildSubdirectory(".manifests")
                            .build())
                    .getNamesList();
        } catch (StatusRuntimeException | SkyshardException failure) {
            LOG.info("cannot list the manifests of {}: {}", worker.id(), failure.getMessage());
            return List.of();
        }
    }

    private void recordManifest(String lineage, String name, String hash, List<NodeInfo> holders) {
        String path = getLineagePath(lineage) + "/" + hash;
        if (services.metadata().getValue(path).isPresent()) {
            return;
        }
        for (NodeInfo holder : holders) {
            byte[] data;
            ReleaseManifest manifest;
            try (InputStream input = services.remoteFiles().openRange(holder, name, 0, -1, IoClass.RESULT)) {
                data = input.readAllBytes();
                manifest = ReleaseManifest.parse(data);
            } catch (IOException | SkyshardException failure) {
                LOG.warn("cannot read manifest {} on {}: {}", name, holder.id(), failure.getMessage());
                continue;
            }
            if (manifest.getHash().equals(hash)) {
                if (manifest.getLineage().equals(lineage)) {
                    createEntry(
                            path,
                            FileInfo.describeBytes(name, data).toMessage().toBuilder()
                                    .addHolderIds(holder.id())
                                    .build());
                }
                return;
            }
        }
    }

    private void createEntry(String path, FileReferenceMessage reference) {
        try {
            services.metadata().commit(new MetadataOperation.Create(path, reference.toByteArray()));
        } catch (CommitConflictException _) {
            // Another coordinator has created it.
        }
    }

    private static FileReferenceMessage parseReference(byte[] data) {
        try {
            return FileReferenceMessage.parseFrom(data);
        } catch (InvalidProtocolBufferException failure) {
            throw new SkyshardException(ErrorCode.CORRUPT_DATA, "malformed entry under " + ROOT, failure);
        }
    }

    private static String getLineagePath(String lineage) {
        return ROOT + lineage.substring(CatalogStore.RELEASES_DIRECTORY.length());
    }
}
