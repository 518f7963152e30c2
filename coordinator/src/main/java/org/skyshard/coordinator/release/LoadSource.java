package org.skyshard.coordinator.release;

import java.util.List;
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
     */
    record WritePlan(
            PhaseContext context, ChunkMap chunks, ByteDistribution distribution, List<InputSplit> replicatedSplits) {}

    String getRelease();

    LoadOptions getOptions();

    /** Returns text that differs whenever the rows may differ. */
    String describeInputs();

    /** Runs the phases before WRITE_CHUNKS. Equal settings give an equal chunk map. */
    WritePlan prepareRows(PhaseRunner runner, LoadSettings settings);

    /** Returns the number of ID index shards for a table, so that each is small and a large table's are spread out. */
    static int getIndexShardCount(long rowCount, LoadSettings settings) {
        long spreadCount = Math.min(2L * settings.getWorkersCount(), Math.ceilDiv(rowCount, 20_000));
        return Math.toIntExact(Math.max(1, Math.max(spreadCount, Math.ceilDiv(rowCount, 500_000))));
    }
}
