package org.skyshard.storage.merge;

import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.skyshard.storage.proto.FileEntry;

/** Converts between a list of files and one {@link FileEntry}, which is composite if there are several. */
public final class FileParts {
    private FileParts() {}

    /** Returns the entry's files, oldest first; none for the default instance. */
    public static List<FileEntry> listFiles(FileEntry entry) {
        return entry.getName().isEmpty() ? entry.getPartsList() : List.of(entry);
    }

    /** The inverse of {@link #listFiles}. */
    public static FileEntry combineFiles(List<FileEntry> files) {
        if (files.size() == 1) {
            return files.getFirst();
        }
        return FileEntry.newBuilder()
                .setRowCount(Math.toIntExact(
                        files.stream().mapToLong(FileEntry::getRowCount).sum()))
                .setSize(files.stream().mapToLong(FileEntry::getSize).sum())
                .addAllParts(files)
                .build();
    }

    /** Either argument may be the default instance. */
    public static FileEntry appendFiles(FileEntry entry, FileEntry file) {
        return combineFiles(Stream.concat(listFiles(entry).stream(), listFiles(file).stream())
                .toList());
    }

    public static FileEntry mapFiles(FileEntry entry, UnaryOperator<FileEntry> mapper) {
        return combineFiles(listFiles(entry).stream().map(mapper).toList());
    }

    /** Returns the entry of the files with the indexes {@code [firstFile, endFile)}. */
    public static FileEntry selectFiles(FileEntry entry, int firstFile, int endFile) {
        return combineFiles(listFiles(entry).subList(firstFile, endFile));
    }
}
