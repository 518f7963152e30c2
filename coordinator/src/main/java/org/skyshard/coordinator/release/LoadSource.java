package org.skyshard.coordinator.release;

import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.skyshard.cluster.placement.Placement;
import org.skyshard.cluster.proto.ReleaseRecord;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.ingest.partition.ByteDistribution;
import org.skyshard.ingest.partition.ChunkMap;
import org.skyshard.ingest.proto.InputSplit;
import org.skyshard.ingest.proto.LoadSettings;
import org.skyshard.ingest.proto.PhaseContext;
import org.skyshard.storage.release.ReleaseManifest;

/** Where a release's rows come from. */
sealed interface LoadSource extends ReleaseSource permits FileSource, GeneratorSource, ResultSource {
    /**
     * Everything that writing the release needs.
     *
     * @param context the tables, chunk map and input of the phase WRITE_CHUNKS
     * @param replicatedSplits the input of the replicated tables
     * @param rowCounts by name, for the tables whose size is known
     * @param attachedRowCount the child rows whose parent exists, if they have been counted
     * @param inputDigests those of the partitioned and child tables; writing the replicated tables adds theirs
     * @param extension null unless the load extends a partitioned table of its base
     */
    record WritePlan(
            PhaseContext context,
            ChunkMap chunks,
            ByteDistribution distribution,
            List<InputSplit> replicatedSplits,
            Map<String, Long> rowCounts,
            @Nullable Long attachedRowCount,
            FileDigests inputDigests,
            @Nullable BaseExtension extension) {}

    default boolean isExternal() {
        return false;
    }

    /** Returns null unless the load has value-added tables. */
    default @Nullable ParentRelease getParent() {
        return null;
    }

    /** Returns null unless the release is derived. */
    default @Nullable BaseRelease getBase() {
        return null;
    }

    @Override
    default String getBaseHash() {
        BaseRelease base = getBase();
        return base == null ? "" : base.getHash();
    }

    @Override
    default boolean hasParent() {
        return getParent() != null;
    }

    @Override
    default @Nullable Placement findInheritedPlacement() {
        ParentRelease parent = getParent();
        BaseRelease base = getBase();
        return parent != null ? parent.getPlacement() : base != null && base.sharesUnits() ? base.getPlacement() : null;
    }

    /** Returns {@code TableEntry.definition} by table name. */
    default Map<String, String> getDefinitions() {
        return Map.of();
    }

    /** Returns the earliest time for which {@link #findInputChangedAfter} returns null. */
    default Instant getLastInputChangeTime() {
        return Instant.EPOCH;
    }

    /**
     * Returns the name of an input file that may have other contents although its size and modification time are the same, which
     * workers do not notice, or null. The next {@link #prepareRows} reads all such files again.
     */
    default @Nullable String refreshInputs() {
        return null;
    }

    /** Runs the phases before WRITE_CHUNKS. Equal settings give an equal chunk map. */
    WritePlan prepareRows(PhaseRunner runner, LoadSettings settings);

    @Override
    default WrittenRelease writeRelease(String directory, LoadSettings settings, PhaseRunner runner) {
        checkInheritedReplication();
        ReleaseWriter writer = new ReleaseWriter(this, directory, settings, runner, prepareRows(runner, settings));
        ReleaseManifest manifest = writer.writeRelease();
        String changedName = refreshInputs();
        if (changedName != null) {
            // This code makes the next attempt compare the checksums of the files that this one has written.
            throw new SkyshardException(
                    ErrorCode.CORRUPT_DATA,
                    "the contents or attributes of " + changedName + " changed during the load");
        }
        return new WrittenRelease(
                manifest,
                writer.getPlacement(manifest),
                writer.getTotals(),
                ReleaseRecord.newBuilder()
                        .setLastInputChangeMillis(getLastInputChangeTime().toEpochMilli())
                        .build());
    }

    /** The new files have no archive, so they get a single replica only if the load asks for that. */
    private void checkInheritedReplication() {
        Placement inherited = findInheritedPlacement();
        ParentRelease parent = getParent();
        boolean isRequested = getOptions().getReplicationFactor() == 1
                || (parent != null && parent.getManifest().getReplicationFactor() == 1);
        if (inherited != null && inherited.getReplicationFactor() == 1 && !isRequested) {
            throw new SkyshardException(
                    ErrorCode.INVALID_INPUT,
                    "release " + getRelease()
                            + " would have one replica and no archive, because it is stored with the chunks of a release that has one replica;"
                            + " raise that release's replication first, or load with --replication 1");
        }
    }

    /** Returns the number of ID index shards for a table, so that a large table's are spread out. Each is small up to 50 billion rows; beyond that, shards grow instead of the placement. */
    static int getIndexShardCount(long rowCount, LoadSettings settings) {
        long spreadCount = Math.min(2L * settings.getWorkersCount(), Math.ceilDiv(rowCount, 20_000));
        return Math.toIntExact(Math.max(1, Math.max(spreadCount, Math.min(100_000, Math.ceilDiv(rowCount, 500_000)))));
    }
}
