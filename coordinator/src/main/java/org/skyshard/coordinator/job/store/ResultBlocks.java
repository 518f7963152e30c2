package org.skyshard.coordinator.job.store;

import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import org.skyshard.cluster.proto.FileReferenceMessage;
import org.skyshard.common.vector.BatchSource;
import org.skyshard.coordinator.protocol.JobResult;
import org.skyshard.exchange.partial.StoredRowReader;
import org.skyshard.exchange.protocol.FrameBlock;
import org.skyshard.exchange.protocol.StoredRows;

/** Finds the blocks of a stored result that hold a range of rows. Immutable. */
public final class ResultBlocks {
    private final NavigableMap<Long, StoredRows.Block> blocksByFirstRow = new TreeMap<>();

    /** The whole parts of a result without indexes. */
    private final List<StoredRows.Block> unindexedBlocks = new ArrayList<>();

    public ResultBlocks(JobResult result) {
        this(result, 0, Long.MAX_VALUE);
    }

    /** Includes only the blocks with rows from {@code firstRow} to before {@code endRow}. */
    private ResultBlocks(JobResult result, long firstRow, long endRow) {
        if (result.getPartIndexesCount() == 0) {
            for (FileReferenceMessage part : result.getPartsList()) {
                unindexedBlocks.add(createBlock(
                        part,
                        0,
                        FrameBlock.newBuilder()
                                .setByteCount(part.getSizeBytes())
                                .setChecksum(part.getChecksum())
                                .build()));
            }
        }
        long blockFirstRow = 0;
        for (int partIndex = 0; partIndex < result.getPartIndexesCount(); partIndex++) {
            long offset = 0;
            for (FrameBlock frames : result.getPartIndexes(partIndex).getBlocksList()) {
                if (blockFirstRow + frames.getRowCount() > firstRow && blockFirstRow < endRow) {
                    blocksByFirstRow.put(blockFirstRow, createBlock(result.getParts(partIndex), offset, frames));
                }
                offset += frames.getByteCount();
                blockFirstRow += frames.getRowCount();
            }
        }
    }

    public static BatchSource openRows(ResultLocations locations, JobResult result, long firstRow, long rowCount) {
        return StoredRowReader.openRows(
                new ResultBlocks(result, firstRow, firstRow + rowCount).selectRows(firstRow, rowCount), locations);
    }

    public StoredRows selectRows(long firstRow, long rowCount) {
        long blockFirstRow = Objects.requireNonNullElse(blocksByFirstRow.floorKey(firstRow), 0L);
        return StoredRows.newBuilder()
                .addAllBlocks(unindexedBlocks)
                .addAllBlocks(blocksByFirstRow
                        .subMap(blockFirstRow, firstRow + rowCount)
                        .values())
                .setSkippedRowCount(rowCount == 0 ? 0 : firstRow - blockFirstRow)
                .setRowCount(rowCount)
                .build();
    }

    private static StoredRows.Block createBlock(FileReferenceMessage part, long offset, FrameBlock frames) {
        return StoredRows.Block.newBuilder()
                .setFileName(part.getName())
                .addAllHolderIds(part.getHolderIdsList())
                .setOffset(offset)
                .setFrames(frames)
                .build();
    }
}
