package org.skyshard.cluster.release;

import com.google.common.collect.Lists;
import com.google.common.util.concurrent.Striped;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.Lock;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.skyshard.cluster.concurrent.Concurrency;
import org.skyshard.cluster.file.FileInfo;
import org.skyshard.cluster.node.NodeRole;
import org.skyshard.cluster.placement.Placement;
import org.skyshard.cluster.placement.ReplicaMoves;
import org.skyshard.cluster.proto.FileReferenceMessage;
import org.skyshard.cluster.proto.ReleaseRecord;
import org.skyshard.cluster.proto.VerifyReplicasResponse;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.common.io.IoClass;
import org.skyshard.storage.release.ReleaseManifest;
import org.skyshard.storage.release.StoredFile;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The manifests and placements that the catalog refers to. Every node keeps a durable copy of each, so a release stays
 * usable as long as any node survives. Former placements stay until the release is dropped, because a metadata backup
 * may refer to them; the many intermediate placements of a move stay on their initial holders only. Thread-safe.
 */
public final class CatalogFiles {
    private static final Logger LOG = LoggerFactory.getLogger(CatalogFiles.class);
    private static final int MIN_REPLICA_COUNT = 3;
    private static final Duration LOCAL_COPY_TIMEOUT = Duration.ofSeconds(1);
    private static final String INTERMEDIATE_SUFFIX = ".intermediate";

    /** Since version 0.5.0, a placement's name has its size and checksum, which the catalog keeps only while it refers to the file. */
    private static final Pattern PLACEMENT_NAME_PATTERN =
            Pattern.compile("_(\\d{1,18})_(\\p{XDigit}{8})(\\.intermediate)?$");

    private static final int RECENT_MANIFEST_HEAP_DIVISOR = 16;

    /** What maintenance needs of a manifest in each round. See {@link BaseUnits#computeUnitKeys}; the caller must not modify the array. */
    @SuppressWarnings("ArrayRecordComponent")
    record UnitLayout(int chunkCount, long[] unitKeys) {}

    private final ReleaseServices services;
    private final ManifestCache manifests =
            new ManifestCache(Runtime.getRuntime().maxMemory() / RECENT_MANIFEST_HEAP_DIVISOR);
    private final Map<String, Placement> placementsByName = new ConcurrentHashMap<>();
    private final Map<String, UnitLayout> layoutsByHash = new ConcurrentHashMap<>();
    /** The key has the manifest hashes of a release's predecessor, if any, and of the release. */
    private final Map<List<String>, long[]> addedBytesByHashes = new ConcurrentHashMap<>();

    /** The local copies of intermediate placements of which this node is not an initial holder. */
    private final Set<String> evictableNames = ConcurrentHashMap.newKeySet();

    /** The local copies that were missing or damaged and could not be written. Their sizes may be right. */
    private final Set<String> unrepairedNames = ConcurrentHashMap.newKeySet();

    private final Striped<Lock> loadLocks = Striped.lazyWeakLock(1 << 16);

    public CatalogFiles(ReleaseServices services) {
        this.services = services;
    }

    static String getPlacementDirectory(String releaseDirectory) {
        return releaseDirectory + "/.placements";
    }

    public static boolean isCatalogFile(ReleaseRecord release, String name) {
        return name.equals(release.getManifest().getName())
                || name.startsWith(getPlacementDirectory(release.getDirectory()));
    }

    public static FileInfo describeFile(StoredFile file) {
        return new FileInfo(file.name(), file.size(), file.checksum());
    }

    private static long[] computeUnitBytes(ReleaseManifest manifest) {
        return IntStream.range(0, manifest.getUnitCount())
                .mapToLong(manifest::getUnitBytes)
                .toArray();
    }

    /** Returns a manifest for a query, and keeps it in memory for further ones. {@code recordFinder} is called only if it must be read. */
    public ReleaseManifest useManifest(String manifestHash, Function<String, ReleaseRecord> recordFinder) {
        ReleaseManifest manifest = manifests.findManifest(manifestHash);
        manifest = manifest != null ? manifest : loadManifest(recordFinder.apply(manifestHash));
        manifests.recordUse(manifest);
        return manifest;
    }

    public ReleaseManifest loadManifest(ReleaseRecord release) {
        return loadOnce(
                release.getManifestHash(),
                manifests::findManifest,
                (_, manifest) -> manifests.addManifest(manifest),
                () -> {
                    ReleaseManifest manifest = ReleaseManifest.parse(readFile(release.getManifest()));
                    if (!manifest.getHash().equals(release.getManifestHash())) {
                        throw new SkyshardException(
                                ErrorCode.CORRUPT_DATA,
                                "manifest of release " + release.getName() + " has hash " + manifest.getHash()
                                        + ", expected " + release.getManifestHash());
                    }
                    return manifest;
                });
    }

    /** Returns the size of each unit, without the files of the preceding release of its lineage. The caller must not modify the array. */
    long[] loadAddedBytes(CatalogSnapshot snapshot, ReleaseRecord release) {
        ReleaseRecord predecessor = snapshot.listVersions(CatalogSnapshot.getLineage(release)).stream()
                .takeWhile(version -> !version.getManifestHash().equals(release.getManifestHash()))
                .filter(version -> layoutsByHash.containsKey(version.getManifestHash()))
                .reduce((_, later) -> later)
                .orElse(null);
        List<String> hashes = Stream.of(predecessor, release)
                .filter(Objects::nonNull)
                .map(ReleaseRecord::getManifestHash)
                .toList();
        long[] addedBytes = addedBytesByHashes.get(hashes);
        if (addedBytes == null) {
            addedBytes = predecessor == null
                    ? computeUnitBytes(loadManifest(release))
                    : BaseUnits.computeAddedBytes(loadManifest(predecessor), loadManifest(release));
            addedBytesByHashes.put(hashes, addedBytes);
        }
        return addedBytes;
    }

    UnitLayout loadLayout(ReleaseRecord release) {
        return loadOnce(release.getManifestHash(), layoutsByHash::get, layoutsByHash::put, () -> {
            ReleaseManifest manifest = loadManifest(release);
            return new UnitLayout(manifest.getChunkCount(), BaseUnits.computeUnitKeys(manifest));
        });
    }

    public Placement loadPlacement(FileReferenceMessage reference) {
        return loadOnce(reference.getName(), placementsByName::get, placementsByName::put, () -> {
            Placement placement = Placement.parseBytes(readFile(reference));
            if (reference.getName().endsWith(INTERMEDIATE_SUFFIX)
                    && !reference
                            .getHolderIdsList()
                            .contains(services.localNode().id())) {
                evictableNames.add(reference.getName());
            }
            return placement;
        });
    }

    public ReplicaMoves loadMoves(ReleaseRecord release) {
        Placement current = loadPlacement(release.getPlacement());
        return new ReplicaMoves(
                current, release.hasTargetPlacement() ? loadPlacement(release.getTargetPlacement()) : current);
    }

    public static String getManifestDirectory(String releaseDirectory) {
        return releaseDirectory + "/.manifests";
    }

    FileReferenceMessage writeManifest(ReleaseManifest manifest) {
        return writeFile(getManifestDirectory(manifest.getDirectory()) + "/" + manifest.getHash(), manifest.toBytes());
    }

    FileReferenceMessage writePlacement(String releaseDirectory, Placement placement) {
        return writePlacementFile(releaseDirectory, placement, "");
    }

    /** Writes a target placement, or a current placement that a move in progress will replace. */
    FileReferenceMessage writeIntermediatePlacement(String releaseDirectory, Placement placement) {
        return writePlacementFile(releaseDirectory, placement, INTERMEDIATE_SUFFIX);
    }

    private FileReferenceMessage writePlacementFile(String releaseDirectory, Placement placement, String suffix) {
        byte[] data = placement.toBytes();
        FileInfo file = FileInfo.describeBytes(getPlacementDirectory(releaseDirectory) + "/" + UUID.randomUUID(), data);
        return writeFile(
                file.name() + "_" + file.sizeBytes() + "_" + HexFormat.of().toHexDigits(file.checksum()) + suffix,
                data);
    }

    /** Forgets whatever {@code snapshot} does not refer to. */
    public void evictUnreferenced(CatalogSnapshot snapshot) {
        List<ReleaseRecord> releases = snapshot.catalog().getReleasesList();
        manifests.evictManifests(snapshot);
        layoutsByHash.keySet().retainAll(Set.copyOf(Lists.transform(releases, ReleaseRecord::getManifestHash)));
        placementsByName
                .keySet()
                .removeIf(name -> releases.stream().noneMatch(release -> refersToPlacement(release, name)));
        unrepairedNames.removeIf(name -> releases.stream().noneMatch(release -> isCatalogFile(release, name)));
        addedBytesByHashes.keySet().removeIf(hashes -> !layoutsByHash.keySet().containsAll(hashes));
        for (String name : List.copyOf(evictableNames)) {
            if (releases.stream().noneMatch(release -> refersToPlacement(release, name))
                    && evictableNames.remove(name)) {
                services.files().deleteByPrefix(name);
            }
        }
    }

    private static boolean refersToPlacement(ReleaseRecord release, String name) {
        return name.equals(release.getPlacement().getName())
                || name.equals(release.getTargetPlacement().getName());
    }

    /** Unlike in {@code computeIfAbsent}, the wait for another thread's load can be interrupted: its holders may be silent. */
    private <T> T loadOnce(
            String key,
            Function<String, @Nullable T> cacheReader,
            BiConsumer<String, T> cacheWriter,
            Supplier<T> loader) {
        T cached = cacheReader.apply(key);
        if (cached != null) {
            return cached;
        }
        Lock lock = loadLocks.get(key);
        try {
            lock.lockInterruptibly();
        } catch (InterruptedException interruption) {
            throw Concurrency.restoreInterrupt(interruption);
        }
        try {
            T value = Objects.requireNonNullElseGet(cacheReader.apply(key), loader);
            cacheWriter.accept(key, value);
            return value;
        } finally {
            lock.unlock();
        }
    }

    private FileReferenceMessage writeFile(String name, byte[] data) {

        return services.replicatedFiles()
                .writeFile(name, data, MIN_REPLICA_COUNT)
                .toMessage();
    }

    /**
     * Checksums this node's copies of a release's manifest and placement, and replaces those that are missing or damaged. A
     * node reads them only when it starts, so nothing else would find the damage in time.
     */
    public VerifyReplicasResponse verifyLocalCopies(ReleaseRecord release) {
        return verifyLocalCopy(
                        release.getManifest(), () -> loadManifest(release).toBytes())
                .toBuilder()
                .mergeFrom(verifyLocalCopy(
                        release.getPlacement(),
                        () -> loadPlacement(release.getPlacement()).toBytes()))
                .build();
    }

    /** Checksums this node's placements in the directory of a release or lineage, including former ones, and replaces those that are damaged. */
    public VerifyReplicasResponse verifyStoredPlacements(String releaseDirectory) {
        VerifyReplicasResponse.Builder response = VerifyReplicasResponse.newBuilder();
        try {
            for (String name : services.files().listFiles(getPlacementDirectory(releaseDirectory))) {
                Matcher matcher = PLACEMENT_NAME_PATTERN.matcher(name);
                if (matcher.find()
                        && !evictableNames.contains(name)
                        && services.files().containsFile(name)) {
                    FileReferenceMessage reference = new FileInfo(
                                    name, Long.parseLong(matcher.group(1)), HexFormat.fromHexDigits(matcher.group(2)))
                            .toMessage();
                    response.mergeFrom(verifyLocalCopy(reference, () -> fetchContents(reference)));
                }
            }
        } catch (SkyshardException failure) {
            response.addUnrepaired("cannot verify the placements of " + releaseDirectory + ": " + failure.getMessage());
        }
        return response.build();
    }

    /** Replaces this node's copies of a release's manifest and placement if their sizes are wrong or a repair has failed. Returns whether both exist. */
    public boolean restoreMissingCopies(ReleaseRecord release) {
        if (Stream.of(release.getManifest(), release.getPlacement())
                .map(FileInfo::fromMessage)
                .allMatch(file -> !unrepairedNames.contains(file.name())
                        && services.files().hasExpectedSize(file))) {
            return true;
        }
        VerifyReplicasResponse response = verifyLocalCopies(release);
        response.getRepairedList().forEach(LOG::warn);
        response.getUnrepairedList().forEach(LOG::warn);
        return response.getUnrepairedCount() == 0;
    }

    private VerifyReplicasResponse verifyLocalCopy(FileReferenceMessage reference, Supplier<byte[]> cachedContents) {
        FileInfo file = FileInfo.fromMessage(reference);
        VerifyReplicasResponse.Builder response = VerifyReplicasResponse.newBuilder();
        if (!services.files().isIntact(file, IoClass.SCRUB, _ -> {})) {
            String problem = services.localNode().id() + ": " + file.name() + " was missing or damaged";
            try {
                byte[] data = cachedContents.get();
                services.files()
                        .writeFile(
                                file.name(),
                                FileInfo.describeBytes(file.name(), data).equals(file)
                                        ? data
                                        : fetchContents(reference));
                response.addRepaired(problem + " and is repaired");
            } catch (SkyshardException failure) {
                unrepairedNames.add(file.name());
                return response.addUnrepaired(problem + " and cannot be repaired: " + failure.getMessage())
                        .build();
            }
        }
        unrepairedNames.remove(file.name());
        return response.build();
    }

    /** A node whose disk is full or has failed works without a local copy. */
    byte[] readFile(FileReferenceMessage reference) {
        FileInfo file = FileInfo.fromMessage(reference);
        try {
            byte[] data = Files.readAllBytes(services.files().resolvePath(file.name()));
            if (FileInfo.describeBytes(file.name(), data).equals(file)) {
                return data;
            }
        } catch (IOException failure) {
            LOG.debug("cannot read the local copy of {}: {}", file.name(), failure.toString());
        }
        byte[] data = fetchContents(reference);
        if (services.localNode().role() == NodeRole.COORDINATOR) {
            // Queries wait for the contents, and the cluster does not need a coordinator's copy.
            var _ = Concurrency.runWithTimeout("catalog-copy", () -> writeLocalCopy(file, data), LOCAL_COPY_TIMEOUT);
        } else {
            writeLocalCopy(file, data);
        }
        return data;
    }

    private void writeLocalCopy(FileInfo file, byte[] data) {
        try {
            services.files().writeFile(file.name(), data);
        } catch (SkyshardException failure) {
            unrepairedNames.add(file.name());
            LOG.warn("cannot store a local copy of {}: {}", file.name(), failure.getMessage());
        }
    }

    private byte[] fetchContents(FileReferenceMessage reference) {
        return services.fetcher()
                .fetchBytes(
                        FileInfo.fromMessage(reference),
                        services.iterateSharedFileSources(reference.getHolderIdsList()));
    }
}
