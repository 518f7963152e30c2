package org.skyshard.ingest.manifest;

import com.google.common.collect.ImmutableListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.errorprone.annotations.MustBeClosed;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.skyshard.cluster.s3.S3Path;
import org.skyshard.ingest.reader.CdsReadMe;
import org.skyshard.ingest.reader.input.DeclaredRowCount;

/** The data files of one {@code files} entry, and the row counts that the metadata files near them declare. */
record FileSelection(List<Path> paths, ListMultimap<Path, DeclaredRowCount> rowCountsByPath) {
    FileSelection(Path... paths) {
        this(List.of(paths), ImmutableListMultimap.of());
    }

    /**
     * Checks that no file is missing that a HATS catalog or a Parquet summary lists, and omits CDS ReadMe files.
     *
     * @param matches the files under {@code directory} that {@code isSelected} accepts
     * @param isWholeDirectory false for a glob pattern
     */
    static FileSelection selectFiles(
            Path directory, List<Path> matches, Predicate<Path> isSelected, boolean isWholeDirectory)
            throws IOException {
        Set<Path> paths = new LinkedHashSet<>(matches);
        List<DeclaredRowCount> rowCounts = new ArrayList<>();
        Set<Path> ancestors = listAncestors(directory, matches);
        Set<Path> summaryDirectories = new LinkedHashSet<>(ancestors);
        for (HatsCatalog catalog : HatsCatalog.findCatalogs(matches)) {
            Path dataDirectory = catalog.getDataDirectory();
            DeclaredRowCount rowCount =
                    catalog.checkPartitions(isSelected, isWholeDirectory && dataDirectory.startsWith(directory));
            if (rowCount != null) {
                rowCounts.add(rowCount);
            }
            summaryDirectories.add(dataDirectory);
        }
        for (Path summaryDirectory : summaryDirectories) {
            rowCounts.addAll(ParquetSummary.checkFiles(summaryDirectory, paths, isSelected));
        }
        for (Path ancestor : ancestors) {
            Path readMePath = ancestor.resolve(CdsReadMe.FILE_NAME);
            CdsReadMe readMe = CdsReadMe.readFile(readMePath);
            if (readMe != null) {
                paths.remove(readMePath);
                rowCounts.addAll(findMultipartRowCounts(readMePath, readMe, paths));
            }
        }
        ImmutableListMultimap.Builder<Path, DeclaredRowCount> rowCountsByPath = ImmutableListMultimap.builder();
        rowCounts.forEach(rowCount -> rowCount.getPaths().forEach(path -> rowCountsByPath.put(path, rowCount)));
        return new FileSelection(List.copyOf(paths), rowCountsByPath.build());
    }

    /** Returns {@code directory} and those of its subdirectories that contain one of {@code matches}, at any depth. */
    private static Set<Path> listAncestors(Path directory, List<Path> matches) {
        Set<Path> ancestors = new LinkedHashSet<>(List.of(directory));
        for (Path path : matches) {
            Path parent = path.getParent();
            while (parent != null && ancestors.add(parent)) {
                parent = parent.getParent();
            }
        }
        return ancestors;
    }

    @MustBeClosed
    private static Stream<Path> listSiblings(Path path) throws IOException {
        Path directory = path.resolveSibling("");
        return directory instanceof S3Path prefix ? prefix.withListing(false).getListedFiles() : Files.list(directory);
    }

    /** Returns the record count of each CDS table of which {@code paths} has every existing part. */
    private static List<DeclaredRowCount> findMultipartRowCounts(Path readMePath, CdsReadMe readMe, Set<Path> paths)
            throws IOException {
        Map<String, List<Path>> partsByName = new TreeMap<>();
        try (Stream<Path> siblings = listSiblings(readMePath)) {
            siblings.sorted().forEach(path -> {
                String name = CdsReadMe.findMultipartName(path);
                if (name != null) {
                    partsByName.computeIfAbsent(name, _ -> new ArrayList<>()).add(path);
                }
            });
        }
        List<DeclaredRowCount> rowCounts = new ArrayList<>();
        partsByName.forEach((name, parts) -> {
            Long recordCount = readMe.findRecordCount(name);
            if (recordCount != null && paths.containsAll(parts)) {
                rowCounts.add(new DeclaredRowCount(readMePath, parts, recordCount));
            }
        });
        return rowCounts;
    }
}
