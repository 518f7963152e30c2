package org.skyshard.storage.merge;

import org.skyshard.storage.proto.ChunkTableEntry;
import org.skyshard.storage.proto.FileEntry;

/** Adds files to a table's part of a chunk and removes them, keeping its orphan count exact and its distances upper bounds. */
public final class ChunkParts {
    private ChunkParts() {}

    /** Returns the orphans in the {@code fileCount} oldest files of a child table. */
    public static int countOrphans(ChunkTableEntry part, int fileCount) {
        return fileCount == 0
                ? 0
                : part.getOrphanCount()
                        - FileParts.listFiles(part.getRows()).stream()
                                .skip(fileCount)
                                .mapToInt(FileEntry::getOrphanCount)
                                .sum();
    }

    public static ChunkTableEntry removeNewestFiles(ChunkTableEntry part, int rowFileCount, int overlapFileCount) {
        int keptCount = FileParts.listFiles(part.getRows()).size() - rowFileCount;
        return setFiles(
                part.toBuilder().setOrphanCount(countOrphans(part, keptCount)),
                FileParts.selectFiles(part.getRows(), 0, keptCount),
                FileParts.selectFiles(
                        part.getOverlap(),
                        0,
                        FileParts.listFiles(part.getOverlap()).size() - overlapFileCount));
    }

    /** {@code written} is the result of a writer whose files follow those of {@code kept}. */
    public static ChunkTableEntry appendPart(ChunkTableEntry kept, ChunkTableEntry written) {
        ChunkTableEntry.Builder part = (kept.hasRows() ? kept : written).toBuilder();
        FileEntry file = written.getRows();
        if (kept.hasRows() && written.hasRows()) {
            file = file.toBuilder().setOrphanCount(written.getOrphanCount()).build();
            part.setDisplacement(Math.max(kept.getDisplacement(), written.getDisplacement()))
                    .setOrphanCount(kept.getOrphanCount() + written.getOrphanCount())
                    .setOrphanRadius(Math.max(kept.getOrphanRadius(), written.getOrphanRadius()));
        }
        return setFiles(
                part,
                FileParts.appendFiles(kept.getRows(), file),
                FileParts.appendFiles(kept.getOverlap(), written.getOverlap()));
    }

    private static ChunkTableEntry setFiles(ChunkTableEntry.Builder part, FileEntry rows, FileEntry overlap) {
        part.clearRows().clearOverlap();
        if (rows.getRowCount() > 0) {
            part.setRows(rows);
        }
        if (overlap.getRowCount() > 0) {
            part.setOverlap(overlap);
        }
        return part.build();
    }
}
