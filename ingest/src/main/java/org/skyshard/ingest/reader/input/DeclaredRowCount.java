package org.skyshard.ingest.reader.input;

import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.function.ToLongFunction;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;

/** The total number of rows that a metadata file declares for some data files. Compared by identity, as it may list millions. */
public final class DeclaredRowCount {
    private final Path metadataPath;
    private final List<Path> paths;
    private final long rowCount;

    public DeclaredRowCount(Path metadataPath, List<Path> paths, long rowCount) {
        this.metadataPath = metadataPath;
        this.paths = List.copyOf(paths);
        this.rowCount = rowCount;
    }

    public List<Path> getPaths() {
        return paths;
    }

    /** Throws INVALID_INPUT if {@code getRowCount} contradicts a declaration of {@code files}. */
    public static void checkFiles(List<TableFile> files, ToLongFunction<Path> getRowCount) {
        files.stream()
                .flatMap(file -> file.declaredRowCounts().stream())
                .distinct()
                // The declaration of a single file gives the more precise error.
                .sorted(Comparator.comparingInt(declaration -> declaration.paths.size()))
                .forEach(declaration -> declaration.checkRowCount(getRowCount));
    }

    private void checkRowCount(ToLongFunction<Path> getRowCount) {
        long actualRowCount = paths.stream().mapToLong(getRowCount).sum();
        if (actualRowCount != rowCount) {
            throw createError(
                    metadataPath,
                    "declares " + rowCount + " rows, but " + paths.getFirst()
                            + (paths.size() == 1 ? " holds " : " and " + (paths.size() - 1) + " more hold ")
                            + actualRowCount);
        }
    }

    public static SkyshardException createError(Path metadataPath, String problem) {
        return new SkyshardException(
                ErrorCode.INVALID_INPUT,
                metadataPath + " " + problem + "; copy the data again or, if it was changed on purpose, update "
                        + metadataPath.getFileName());
    }
}
