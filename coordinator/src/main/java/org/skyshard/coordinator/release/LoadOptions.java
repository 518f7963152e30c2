package org.skyshard.coordinator.release;

import java.util.List;
import java.util.Objects;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.DataType;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.common.schema.TableKind;
import org.skyshard.common.schema.TableSchema;
import org.skyshard.ingest.partition.ByteDistribution;
import org.skyshard.ingest.partition.ChunkMap;
import org.skyshard.ingest.partition.ChunkPlanner;
import org.skyshard.ingest.partition.UnitMemory;
import org.skyshard.ingest.proto.LoadSettings;

/**
 * How a release is stored. A null component selects the default.
 *
 * @param chunkSize the target size of a chunk in bytes, child tables included
 * @param gridOrder the HEALPix order of a fixed grid of chunks, instead of adaptive ones
 */
public record LoadOptions(
        @Nullable Integer replication,
        @Nullable Long chunkSize,
        @Nullable Integer gridOrder) {
    public static final LoadOptions DEFAULT = new LoadOptions(null, null, null);

    private static final int DEFAULT_REPLICATION = 3;

    int getReplicationFactor() {
        return Objects.requireNonNullElse(replication, DEFAULT_REPLICATION);
    }

    void validate() {
        if (getReplicationFactor() < 1) {
            throw new SkyshardException(
                    ErrorCode.INVALID_INPUT, "the replication factor must be positive, but is " + replication);
        }
        if (chunkSize != null && chunkSize < 1) {
            throw new SkyshardException(
                    ErrorCode.INVALID_INPUT, "the chunk size must be positive, but is " + chunkSize);
        }
        if (gridOrder != null && (gridOrder < 0 || gridOrder > ChunkPlanner.MAXIMUM_GRID_ORDER)) {
            throw new SkyshardException(
                    ErrorCode.INVALID_INPUT,
                    "the grid order must be from 0 to " + ChunkPlanner.MAXIMUM_GRID_ORDER + ", but is " + gridOrder);
        }
        if (gridOrder != null && chunkSize != null) {
            throw new SkyshardException(ErrorCode.INVALID_INPUT, "give either a chunk size or a grid order, not both");
        }
    }

    /** {@code getParentBytes} returns the least that a row of the partitioned table with that index adds to a chunk's size. */
    long getChunkBytes(
            double totalBytes, List<TableSchema> tables, IntToLongFunction getParentBytes, LoadSettings settings) {
        int columnCount = tables.stream()
                .filter(table -> table.kind() != TableKind.REPLICATED)
                .mapToInt(table -> table.columns().size())
                .max()
                .orElse(0);
        long writableBytes = IntStream.range(0, tables.size())
                .filter(table -> tables.get(table).kind() == TableKind.PARTITIONED && settings.getUnitMemoryBytes() > 0)
                .mapToLong(table -> getParentBytes.applyAsLong(table)
                        * UnitMemory.getMaximumParentCount(
                                settings.getUnitMemoryBytes(), hasTextIds(tables.get(table))))
                .min()
                .orElse(Long.MAX_VALUE);
        long chunkBytes = chunkSize != null
                ? chunkSize
                : ChunkPlanner.getDefaultChunkBytes(
                        totalBytes, columnCount, settings.getWorkersCount(), settings.getCoreCount(), writableBytes);
        ChunkPlanner.checkChunkBytes(totalBytes, chunkBytes);
        return chunkBytes;
    }

    static boolean hasTextIds(TableSchema table) {
        return table.columns().get(table.idColumn()).type() == DataType.VARCHAR;
    }

    ChunkMap createChunkMap(ByteDistribution distribution, long chunkBytes, double overlapDegrees) {
        return gridOrder != null
                ? ChunkPlanner.createGrid(gridOrder)
                : chunkSize != null
                        ? ChunkPlanner.createAdaptiveMap(distribution, chunkBytes, overlapDegrees)
                        : ChunkPlanner.createDefaultMap(distribution, chunkBytes, overlapDegrees);
    }
}
