package org.skyshard.storage.parquet;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.parquet.format.ColumnMetaData;
import org.skyshard.common.schema.ColumnSchema;
import org.skyshard.storage.ColumnSummary;
import org.skyshard.storage.parquet.ColumnChunkWriter.WrittenChunk;

/** Derives a file's page directory and column summaries from the column chunks of each of its row groups. */
record PageDirectoryBuilder(List<ColumnSchema> columns, int pageRowCount, List<List<WrittenChunk>> rowGroups) {
    PageDirectory build(int[] childOffsets) {
        IntStream.Builder pageFirstRows = IntStream.builder().add(0);
        int[] rowGroupFirstPages = new int[rowGroups.size() + 1];
        int rowCount = 0;
        for (int rowGroup = 0; rowGroup < rowGroups.size(); rowGroup++) {
            WrittenChunk chunk = rowGroups.get(rowGroup).getFirst();
            int endRow =
                    Math.toIntExact(rowCount + chunk.metadata().getMeta_data().getNum_values());
            while (rowCount < endRow) {
                rowCount += Math.min(pageRowCount, endRow - rowCount);
                pageFirstRows.add(rowCount);
            }
            rowGroupFirstPages[rowGroup + 1] =
                    rowGroupFirstPages[rowGroup] + chunk.pages().size();
        }
        List<PageEntry> entries = new ArrayList<>();
        for (int column = 0; column < columns.size(); column++) {
            List<WrittenChunk> chunks = getChunks(column);
            chunks.forEach(chunk -> entries.addAll(chunk.pages()));
            chunks.forEach(chunk -> entries.add(chunk.dictionary()));
        }
        return PageDirectory.create(
                columns.stream().mapToInt(column -> column.type().ordinal()).toArray(),
                pageFirstRows.build().toArray(),
                rowGroupFirstPages,
                childOffsets,
                entries);
    }

    List<ColumnSummary> summarizeColumns() {
        return IntStream.range(0, columns.size())
                .mapToObj(this::summarizeColumn)
                .toList();
    }

    private ColumnSummary summarizeColumn(int column) {
        ColumnSummary.Builder summary =
                ColumnSummary.newBuilder().setMinimum(Double.POSITIVE_INFINITY).setMaximum(Double.NEGATIVE_INFINITY);
        for (WrittenChunk chunk : getChunks(column)) {
            ColumnMetaData metadata = chunk.metadata().getMeta_data();
            summary.setNullCount(
                            summary.getNullCount() + metadata.getStatistics().getNull_count())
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

    private List<WrittenChunk> getChunks(int column) {
        return rowGroups.stream().map(chunks -> chunks.get(column)).toList();
    }
}
