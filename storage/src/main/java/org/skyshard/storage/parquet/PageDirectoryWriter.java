package org.skyshard.storage.parquet;

import com.google.common.collect.Lists;
import com.google.common.io.CountingOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.parquet.format.ColumnMetaData;
import org.skyshard.common.schema.ColumnSchema;
import org.skyshard.storage.parquet.ColumnChunkWriter.WrittenChunk;
import org.skyshard.storage.parquet.directory.DirectoryBlock;
import org.skyshard.storage.parquet.directory.DirectoryRoot;
import org.skyshard.storage.parquet.directory.DirectoryShape;
import org.skyshard.storage.parquet.encoding.ByteSink;
import org.skyshard.storage.parquet.encoding.PageEntry;
import org.skyshard.storage.proto.ColumnSummary;

/** Derives a file's page directory and column summaries from the column chunks of each of its row groups. */
record PageDirectoryWriter(List<ColumnSchema> columns, List<List<WrittenChunk>> rowGroups) {
    private static final int ENTRY_BLOCK_BYTES = 32 << 10;
    private static final int BLOCK_OFFSET_COUNT = 4096;

    /** Writes the entry and child offset blocks, and returns the root. */
    ByteSink writeBlocks(CountingOutputStream output, IntSequence childOffsets, List<DirectoryBlock> rowIndexBlocks)
            throws IOException {
        DirectoryShape shape = computeShape(childOffsets.size());
        List<DirectoryBlock> blocks = new ArrayList<>();
        for (List<List<WrittenChunk>> blockRowGroups : Lists.partition(rowGroups, shape.blockRowGroupCount())) {
            for (int first = 0; first < columns.size(); first += shape.blockColumnCount()) {
                ByteSink entries = new ByteSink();
                for (int column = first;
                        column < Math.min(columns.size(), first + shape.blockColumnCount());
                        column++) {
                    List<WrittenChunk> chunks = List.copyOf(getChunks(blockRowGroups, column));
                    chunks.forEach(chunk -> chunk.pages().forEach(page -> page.writeTo(entries)));
                    chunks.forEach(chunk -> chunk.dictionary().writeTo(entries));
                }
                blocks.add(DirectoryBlock.writeBlock(entries, output));
            }
        }
        for (int first = 0; first < childOffsets.size(); first += BLOCK_OFFSET_COUNT) {
            ByteSink offsets = new ByteSink();
            IntStream.range(first, Math.min(childOffsets.size(), first + BLOCK_OFFSET_COUNT))
                    .map(childOffsets::getValue)
                    .forEach(offsets::writeInt);
            blocks.add(DirectoryBlock.writeBlock(offsets, output));
        }
        blocks.addAll(rowIndexBlocks);
        return DirectoryRoot.encodeRoot(shape, blocks);
    }

    private DirectoryShape computeShape(int childOffsetCount) {
        IntStream.Builder pageFirstRows = IntStream.builder().add(0);
        int[] rowGroupFirstPages = new int[rowGroups.size() + 1];
        int rowCount = 0;
        int maximumPageCount = 0;
        for (int rowGroup = 0; rowGroup < rowGroups.size(); rowGroup++) {
            WrittenChunk chunk = rowGroups.get(rowGroup).getFirst();
            int endRow = Math.addExact(rowCount, chunk.rowCount());
            while (rowCount < endRow) {
                rowCount += Math.min(chunk.pageRowCount(), endRow - rowCount);
                pageFirstRows.add(rowCount);
            }
            rowGroupFirstPages[rowGroup + 1] =
                    rowGroupFirstPages[rowGroup] + chunk.pages().size();
            maximumPageCount = Math.max(maximumPageCount, chunk.pages().size());
        }
        int blockChunkCount = Math.max(1, ENTRY_BLOCK_BYTES / PageEntry.STORED_BYTES / (maximumPageCount + 1));
        return new DirectoryShape(
                columns.stream().mapToInt(column -> column.type().ordinal()).toArray(),
                pageFirstRows.build().toArray(),
                rowGroupFirstPages,
                Math.max(1, blockChunkCount / columns.size()),
                Math.min(blockChunkCount, columns.size()),
                childOffsetCount,
                BLOCK_OFFSET_COUNT);
    }

    List<ColumnSummary> summarizeColumns() {
        return IntStream.range(0, columns.size())
                .mapToObj(this::summarizeColumn)
                .toList();
    }

    private ColumnSummary summarizeColumn(int column) {
        ColumnSummary.Builder summary =
                ColumnSummary.newBuilder().setMinimum(Double.POSITIVE_INFINITY).setMaximum(Double.NEGATIVE_INFINITY);
        for (WrittenChunk chunk : getChunks(rowGroups, column)) {
            ColumnMetaData metadata = chunk.metadata().getMeta_data();
            summary.setNullCount(summary.getNullCount()
                            + chunk.rowCount()
                            - chunk.pages().stream()
                                    .mapToInt(PageEntry::valueCount)
                                    .sum())
                    .setByteCount(summary.getByteCount() + metadata.getTotal_compressed_size())
                    .setDistinctCount(Math.max(
                            summary.getDistinctCount(), chunk.dictionary().valueCount()));
            for (PageEntry page : chunk.pages()) {
                summary.setMinimum(Math.min(summary.getMinimum(), page.minimum()))
                        .setMaximum(Math.max(summary.getMaximum(), page.maximum()));
            }
        }
        return summary.build();
    }

    private static List<WrittenChunk> getChunks(List<List<WrittenChunk>> rowGroups, int column) {
        return Lists.transform(rowGroups, chunks -> chunks.get(column));
    }
}
