package org.skyshard.cluster.file;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;

/** Replaces files outside a {@link FileStore}, so that a power failure leaves either the old or the new contents. */
public final class DurableFiles {
    public static final String TEMPORARY_SUFFIX = ".tmp";

    private DurableFiles() {}

    public static void writeString(Path file, String contents) throws IOException {
        replaceFile(Files.writeString(file.resolveSibling(file.getFileName() + TEMPORARY_SUFFIX), contents), file);
    }

    /** Renames {@code temporaryFile} to {@code file}, which is in the same directory. */
    public static void replaceFile(Path temporaryFile, Path file) throws IOException {
        LocalFileStore.syncPath(temporaryFile);
        Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
        LocalFileStore.syncPath(file.toAbsolutePath().resolveSibling("."));
    }
}
