package org.skyshard.cluster.release;

import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.skyshard.cluster.membership.NodeInfo;
import org.skyshard.cluster.metadata.MetadataOperation;
import org.skyshard.cluster.placement.Placement;
import org.skyshard.cluster.placement.ReplicaPolicy;
import org.skyshard.cluster.proto.ReleaseRecord;
import org.skyshard.cluster.proto.ReplicationReport;
import org.skyshard.storage.release.ReleaseManifest;

/** The releases of the cluster, as a coordinator sees them. Thread-safe. */
public interface ReleaseCatalog {
    /** Raised by each version that can load other rows from the same files, so that a reload is not taken for a repeated command. */
    int LOADER_VERSION = 2;

    /**
     * Pins a published release from the cache, without a metadata round trip. Naming a cached release works without a
     * quorum. The current release needs a valid lease; without one, this waits a few seconds and fails with UNAVAILABLE.
     *
     * @param name the release name, or null for the current release
     * @throws SkyshardException NOT_FOUND if there is no such published release
     */
    PinnedRelease pinRelease(@Nullable String name);

    /** As {@link #pinRelease}, but the release may also be staged. */
    PinnedRelease pinStagedRelease(String name);

    /** Returns whether pinning the current release has waited for the quorum or for its manifest for {@code timeout}. */
    boolean isPinningBlocked(Duration timeout);

    /** Pins a release in any state: for a job that holds a durable pin, or to verify or export a staged release. */
    PinnedRelease pinReleaseByHash(String manifestHash);

    /**
     * Returns the operations that pin a release for {@code holderId} until {@link #createUnpinOperations} are committed.
     * Add them to the commit that creates the job; it conflicts if the release has been deleted.
     */
    List<MetadataOperation> createPinOperations(String manifestHash, String holderId);

    boolean hasDurablePin(String manifestHash, String holderId);

    /** Returns the operations that remove a durable pin. They conflict if it does not exist. */
    List<MetadataOperation> createUnpinOperations(String manifestHash, String holderId);

    /** Returns the cached releases in all states, sorted by name, without a metadata round trip. Omits the catalogs of personal tables. */
    List<ReleaseStatus> listReleases();

    /** Returns an element of {@link #listReleases}, or the catalog of a personal table. */
    Optional<ReleaseStatus> findRelease(String name);

    /** Returns the cached catalogs of personal tables, other than those in the state DROPPING. */
    List<ReleaseRecord> listPersonalCatalogs();

    /**
     * Returns the operations that drop the catalog of a personal table, or none if it is dropped already. Add them to the commit that
     * checks or ends its use; they conflict with any other change of a release. Its files are deleted once nothing pins it.
     */
    List<MetadataOperation> createDropOperations(String personalCatalogName);

    /** Returns whether the release was staged with a lower {@link #LOADER_VERSION}. */
    boolean hasOutdatedLoader(String manifestHash);

    /** Returns the verified replicas as of the last poll of the workers, which is a few seconds old at most. */
    ReplicationReport getReplicationReport();

    /** Returns the number of units without a verified replica. A new poll confirms any, since the last one may precede the release's staging. */
    int countUnavailableUnits(String releaseName);

    /** Returns the live workers that new releases are placed on, which excludes draining workers. */
    List<NodeInfo> getPlacementWorkers();

    /** Returns the workers that are draining or drained, live or not. */
    Set<String> getDrainingWorkerIds();

    /** Returns the bytes that the placements of all releases assign to each worker, by its ID. */
    Map<String, Long> measureStoredBytes();

    /** Returns the policy for the workers that are live and draining now. */
    ReplicaPolicy createReplicaPolicy();

    /** Returns the coordinators that divide the repair of jobs, sorted by ID: those that are not cut off from the workers. */
    List<NodeInfo> listMaintainers();

    /**
     * Reserves a name in the state LOADING. Returns {@code proposed}, or the stored record if the name is LOADING
     * already. To abort a load and delete its directory on all workers, call {@link #dropRelease}.
     *
     * @throws SkyshardException CONFLICT if the name belongs to a release in another state
     */
    LoadRecord beginLoad(String name, LoadRecord proposed);

    /** Returns the stored record if the release is LOADING, with every change that was acknowledged before this call. */
    Optional<LoadRecord> findLoad(String name);

    /** Replaces the record of a release while it is LOADING into {@code directory}. That directory gets no tombstone, so its files stay. */
    void relocateLoad(String name, String directory, LoadRecord relocated);

    /**
     * Changes a LOADING release to STAGED. Every unit's files must be durable on its replicas, and replicated tables
     * on at least one worker; this call verifies the sizes and copies whatever is missing. Idempotent.
     *
     * @param usableWorkers the workers on which the load could store replicas at the time of the call
     * @throws SkyshardException CONFLICT if the name does not belong to the load that wrote this manifest;
     *     CORRUPT_DATA if a missing or damaged file has no intact source; UNAVAILABLE if a worker is down, or if
     *     {@code placement} is not safe by the {@link ReplicaPolicy} of {@code usableWorkers}
     */
    default void stageRelease(ReleaseManifest manifest, Placement placement, Supplier<List<NodeInfo>> usableWorkers) {
        stageRelease(manifest, placement, usableWorkers, ReleaseRecord.getDefaultInstance());
    }

    /** Returns the time that the staging has recorded, or else that of the staging itself. */
    Instant getLastInputChangeTime(ReleaseStatus release);

    /** Also stores the fields that are set in {@code properties}. One with an archive has the readers of a restored release, which replace the base's. */
    void stageRelease(
            ReleaseManifest manifest,
            Placement placement,
            Supplier<List<NodeInfo>> usableWorkers,
            ReleaseRecord properties);

    /** Makes a release current, or an external catalog visible. On return, no coordinator uses the previous state. Idempotent. */
    void publishRelease(String name);

    /**
     * Changes the replication factor of a release and its value-added catalogs. Replicas are added or deleted afterwards.
     *
     * @param archiveCheck fails unless the archive of a release is intact; one replica needs that
     * @throws SkyshardException CONFLICT if too few replicas are verified, or if an archive is needed
     */
    void setReplication(String name, int replicationFactor, Consumer<ReleaseRecord> archiveCheck);

    /** Sets {@link ReleaseStatus#readers}, and returns once every coordinator with a valid lease applies them. */
    void setReaders(String name, List<String> groups);

    /**
     * Hides a release from new queries; its files are deleted once nothing pins it, even if this coordinator crashes.
     * Dropping the current release leaves the cluster without one.
     *
     * @return whether the release was deleted within {@code timeout}, so that its name is free
     * @throws SkyshardException CONFLICT while a catalog has value-added tables of the release
     */
    default boolean dropRelease(String name, Duration timeout) {
        return dropRelease(name, DropCondition.NONE, timeout);
    }

    /** As {@link #dropRelease(String, Duration)}, but fails with CONFLICT unless {@code condition} holds in the commit. */
    boolean dropRelease(String name, DropCondition condition, Duration timeout);

    /** As {@link #dropRelease}, but only while the release is LOADING into {@code directory}, since its name may be reused. */
    void abortLoad(String name, String directory, Duration timeout);

    /** Makes every replica checksum its files and repair the bad ones; returns one line for each problem found. */
    List<String> verifyRelease(String name);
}
