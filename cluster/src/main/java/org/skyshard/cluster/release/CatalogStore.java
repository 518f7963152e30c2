package org.skyshard.cluster.release;

import com.google.protobuf.InvalidProtocolBufferException;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import org.skyshard.cluster.file.FileStore;
import org.skyshard.cluster.metadata.CommitConflictException;
import org.skyshard.cluster.metadata.MetadataOperation;
import org.skyshard.cluster.metadata.MetadataStore;
import org.skyshard.cluster.metadata.UnknownCommitOutcomeException;
import org.skyshard.cluster.metadata.VersionedValue;
import org.skyshard.cluster.proto.CatalogRecord;
import org.skyshard.cluster.proto.ReleaseRecord;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;

/** Reads and updates the release catalog, which is one metadata entry so that every change is atomic. Thread-safe. */
public final class CatalogStore {
    public static final String CATALOG_PATH = "/releases/catalog";
    static final String RELEASES_DIRECTORY = "releases";

    private static final int FORMAT_VERSION = 1;
    /** Set by the first derived load. A reader of version 1 would delete the shared files of a dropped release. */
    static final int SHARING_FORMAT_VERSION = 2;

    private static final Pattern VALID_DIRECTORY = Pattern.compile(RELEASES_DIRECTORY + "/[A-Za-z0-9_][A-Za-z0-9._-]*");

    private final MetadataStore metadata;

    public CatalogStore(MetadataStore metadata) {
        this.metadata = metadata;
    }

    /** Starts or stops moving all replicas off a worker. */
    public void setDraining(String workerId, boolean draining) {
        updateCatalog(snapshot -> {
            Set<String> workerIds = new TreeSet<>(snapshot.catalog().getDrainingWorkerIdsList());
            boolean changed = draining ? workerIds.add(workerId) : workerIds.remove(workerId);
            CatalogRecord.Builder catalog =
                    snapshot.catalog().toBuilder().clearDrainingWorkerIds().addAllDrainingWorkerIds(workerIds);
            if (!draining) {
                catalog.putUndrainCounts(workerId, catalog.getUndrainCountsOrDefault(workerId, 0) + 1);
            }
            return changed ? List.of(snapshot.createUpdate(catalog)) : List.of();
        });
    }

    /** Holds back the repair of a failure domain until {@code end}. A time in the past ends its maintenance. */
    public void setMaintenanceEnd(String domain, Instant end) {
        updateCatalog(snapshot -> {
            Map<String, Long> ends = new HashMap<>(snapshot.mapMaintenanceEnds());
            ends.remove(domain);
            if (end.isAfter(Instant.now())) {
                ends.put(domain, end.toEpochMilli());
            }
            return ends.equals(snapshot.catalog().getMaintenanceEndMillisMap())
                    ? List.of()
                    : List.of(snapshot.createUpdate(snapshot.catalog().toBuilder()
                            .clearMaintenanceEndMillis()
                            .putAllMaintenanceEndMillis(ends)));
        });
    }

    static void checkDirectory(String directory) {
        if (!VALID_DIRECTORY.matcher(directory).matches()) {
            throw new SkyshardException(
                    ErrorCode.INVALID_INPUT, "release directory '" + directory + "' must match " + VALID_DIRECTORY);
        }
    }

    /** Returns the path whose children are the durable pins; it exists from staging until deletion. */
    static String getPinsPath(String manifestHash) {
        return "/releases/pins/" + manifestHash;
    }

    static String getLoadPath(String directory) {
        return "/releases/loads" + directory.substring(RELEASES_DIRECTORY.length());
    }

    /** Returns the path whose existence lets the {@link DroppedFileCollector} delete files in {@code directory}. */
    static String getTombstonePath(String directory) {
        return "/releases/tombstones" + directory.substring(RELEASES_DIRECTORY.length());
    }

    /** Returns the catalog as this client's server knows it, creating it in a new cluster. */
    public CatalogSnapshot readCatalog() {
        Optional<VersionedValue> value = metadata.getValue(CATALOG_PATH);
        if (value.isEmpty()) {
            try {
                metadata.commit(new MetadataOperation.Create(
                        CATALOG_PATH,
                        CatalogRecord.newBuilder()
                                .setFormatVersion(FORMAT_VERSION)
                                .build()
                                .toByteArray()));
            } catch (CommitConflictException _) {
                // Another node created it.
            }
            return readCatalog();
        }
        try {
            CatalogRecord catalog = CatalogRecord.parseFrom(value.get().data());
            if (catalog.getFormatVersion() != FORMAT_VERSION && catalog.getFormatVersion() != SHARING_FORMAT_VERSION) {
                throw new SkyshardException(
                        ErrorCode.INVALID_INPUT,
                        "release catalog has format version " + catalog.getFormatVersion() + ", expected "
                                + FORMAT_VERSION + " or " + SHARING_FORMAT_VERSION);
            }
            return new CatalogSnapshot(catalog, value.get().version());
        } catch (InvalidProtocolBufferException failure) {
            throw new SkyshardException(ErrorCode.CORRUPT_DATA, "malformed release catalog", failure);
        }
    }

    /** Returns a catalog that includes every change acknowledged before this call. */
    public CatalogSnapshot readLatestCatalog() {
        metadata.awaitWriteBarrier();
        return readCatalog();
    }

    /**
     * Commits the operations that {@code change} derives from the latest catalog, the first of which must be that
     * snapshot's update. It is called again after a concurrent change or an unknown outcome, and returns no operations
     * if its change is already made or no longer applies.
     *
     * @return a catalog that is at least as new as the change
     */
    CatalogSnapshot updateCatalog(Function<CatalogSnapshot, List<MetadataOperation>> change) {
        while (true) {
            CatalogSnapshot snapshot = readLatestCatalog();
            List<MetadataOperation> operations = change.apply(snapshot);
            if (operations.isEmpty()) {
                return snapshot;
            }
            try {
                metadata.commit(operations);
                return readCatalog();
            } catch (CommitConflictException conflict) {
                if (conflict.getOperationIndex() > 0) {
                    throw conflict;
                }
            } catch (UnknownCommitOutcomeException _) {
                // The next iteration reads the outcome back.
            }
        }
    }

    /** Replaces the record of a release, as {@link #updateCatalog} does, and returns it. Returns nothing if the release was deleted. */
    public Optional<ReleaseRecord> updateRelease(String manifestHash, UnaryOperator<ReleaseRecord> change) {
        return updateCatalog(snapshot -> snapshot
                        .findByHash(manifestHash)
                        .flatMap(release ->
                                Optional.of(change.apply(release)).filter(changed -> !changed.equals(release)))
                        .map(changed -> snapshot.createUpdate(snapshot.putRelease(changed)))
                        .stream()
                        .toList())
                .findByHash(manifestHash);
    }

    /** Returns whether {@code files} has the directory of a release in the catalog. */
    public boolean hasLocalRelease(FileStore files) {
        List<String> names = files.listDirectory(RELEASES_DIRECTORY);
        return !names.isEmpty()
                && readCatalog().catalog().getReleasesList().stream()
                        .anyMatch(release ->
                                names.contains(release.getDirectory().substring(RELEASES_DIRECTORY.length() + 1)));
    }

    /** Returns the lineage of the deleted release that had {@code directory}, or nothing if there is no tombstone. */
    Optional<String> readTombstone(String directory) {
        return Optional.of(directory)
                .filter(VALID_DIRECTORY.asMatchPredicate())
                .flatMap(_ -> metadata.getValue(getTombstonePath(directory)))
                .map(value -> value.data().length == 0 ? directory : new String(value.data(), StandardCharsets.UTF_8));
    }
}
