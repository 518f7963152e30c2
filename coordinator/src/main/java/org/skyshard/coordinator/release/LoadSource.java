package org.skyshard.coordinator.release;

import com.google.common.hash.Hasher;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.skyshard.cluster.placement.Placement;
import org.skyshard.ingest.partition.ByteDistribution;
import org.skyshard.ingest.partition.ChunkMap;
import org.skyshard.ingest.proto.InputSplit;
import org.skyshard.ingest.proto.LoadSettings;
import org.skyshard.ingest.proto.PhaseContext;

/** Where a release's rows come from. */
sealed interface LoadSource permits FileSource, GeneratorSource {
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

    String getRelease();

    LoadOptions getOptions();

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

    /** Returns the present placement of the parent or base, if the release is stored wherever that is. */
    default @Nullable Placement findInheritedPlacement() {
        ParentRelease parent = getParent();
        BaseRelease base = getBase();
        return parent != null ? parent.getPlacement() : base != null && base.sharesUnits() ? base.getPlacement() : null;
    }

    /** Returns {@code TableEntry.definition} by table name. */
    default Map<String, String> getDefinitions() {
        return Map.of();
    }

    /** Adds bytes that differ whenever the rows may differ. Stored loads resume only while these bytes stay the same. */
    void hashInputs(Hasher hasher);

    /** Returns the name of an input file whose status has changed after {@code time}, or null. */
    default @Nullable String findInputChangedAfter(Instant time) {
        return null;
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

    /** Returns the number of ID index shards for a table, so that a large table's are spread out. Each is small up to 50 billion rows; beyond that, shards grow instead of the placement. */
    static int getIndexShardCount(long rowCount, LoadSettings settings) {
        long spreadCount = Math.min(2L * settings.getWorkersCount(), Math.ceilDiv(rowCount, 20_000));
        return Math.toIntExact(Math.max(1, Math.max(spreadCount, Math.min(100_000, Math.ceilDiv(rowCount, 500_000)))));
    }
}
