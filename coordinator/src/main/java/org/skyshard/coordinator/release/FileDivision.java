package org.skyshard.coordinator.release;

import java.util.List;
import org.skyshard.ingest.partition.MergePolicy;
import org.skyshard.storage.merge.FileParts;
import org.skyshard.storage.proto.FileEntry;

/**
 * What a load does with the base's files of a chunk's table, an overlap or an index shard.
 *
 * @param kept the oldest files, which stay
 * @param merged the others, whose rows go to the new file
 */
record FileDivision(FileEntry kept, FileEntry merged, long newRowCount) {
    /** See {@link MergePolicy#countKeptFiles}. */
    static FileDivision divideFiles(FileEntry entry, long newRowCount, long staggerKey) {
        List<FileEntry> files = FileParts.listFiles(entry);
        int keptCount = MergePolicy.countKeptFiles(files, newRowCount, staggerKey);
        return new FileDivision(
                FileParts.selectFiles(entry, 0, keptCount),
                FileParts.selectFiles(entry, keptCount, files.size()),
                newRowCount);
    }

    FileDivision mergeAllFiles() {
        return new FileDivision(FileEntry.getDefaultInstance(), FileParts.appendFiles(kept, merged), newRowCount);
    }

    boolean hasNewFile() {
        return newRowCount + merged.getRowCount() > 0;
    }

    long getBaseBytes() {
        return kept.getSize() + merged.getSize();
    }
}
