package org.skyshard.ingest.manifest;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.FileSystems;
import java.nio.file.FileVisitOption;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.PathMatcher;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.skyshard.cluster.s3.S3Path;
import org.skyshard.ingest.reader.input.DeclaredRowCount;
import org.skyshard.ingest.reader.input.TableFile;

/** Expands the {@code files} entries of a manifest: paths, glob patterns and directories, including HATS catalogs. */
final class FilePatterns {
    private static final Pattern GLOB_CHARACTER = Pattern.compile("[*?\\[{]");

    private final Path baseDirectory;

    FilePatterns(Path baseDirectory) {
        this.baseDirectory = baseDirectory.normalize();
    }

    /** Returns one table's files in pattern order, and in name order for each pattern. No file may occur twice. */
    List<TableFile> findFiles(List<ManifestValue> patterns) {
        Map<Object, TableFile> files = new LinkedHashMap<>();
        for (ManifestValue pattern : patterns) {
            try {
                FileSelection selection = expandPattern(pattern.text());
                if (selection.paths().isEmpty()) {
                    throw pattern.createError("no file matches '" + pattern.text() + "'"
                            + (S3Path.isUrl(pattern.text()) ? "" : " in " + baseDirectory));
                }
                for (Path path : selection.paths()) {
                    TableFile file = new TableFile(
                                    path,
                                    (path.startsWith(baseDirectory) ? baseDirectory.relativize(path) : path).toString())
                            .withDeclaredRowCounts(selection.rowCountsByPath().get(path));
                    Object identity = Files.readAttributes(path, BasicFileAttributes.class)
                            .fileKey();
                    TableFile previous = files.put(Objects.requireNonNullElse(identity, path.toRealPath()), file);
                    if (previous != null) {
                        throw pattern.createError("the file " + file.name() + " is listed twice"
                                + (previous.name().equals(file.name())
                                        ? ""
                                        : ", the first time as " + previous.name()));
                    }
                }
            } catch (IOException | UncheckedIOException | IllegalArgumentException e) {
                throw pattern.createError("cannot list '" + pattern.text() + "': "
                        + e.toString().lines().findFirst().orElse(""));
            }
        }
        HatsCatalog.checkRepeatedRows(
                patterns.getFirst(),
                files.values().stream().map(TableFile::path).toList());
        return List.copyOf(files.values());
    }

    private FileSelection expandPattern(String pattern) throws IOException {
        Path path = resolveLocation(pattern);
        if (Files.exists(path)) {
            return Files.isDirectory(path) ? expandDirectory(path) : new FileSelection(path);
        }
        Matcher wildcard = GLOB_CHARACTER.matcher(pattern);
        if (!wildcard.find()) {
            // The caller's access to an object whose existence is unknown gives the store's error.
            return path instanceof S3Path && !Files.notExists(path) ? new FileSelection(path) : new FileSelection();
        }
        int globStart = pattern.lastIndexOf('/', wildcard.start()) + 1;
        return findMatches(resolveLocation(pattern.substring(0, globStart)), pattern.substring(globStart), false);
    }

    private Path resolveLocation(String text) {
        return S3Path.isUrl(text) ? S3Path.parsePath(text) : baseDirectory.resolve(text);
    }

    private static FileSelection expandDirectory(Path directory) throws IOException {
        Path collectionFile = directory.resolve("collection.properties");
        if (Files.isRegularFile(collectionFile)) {
            String catalog = HatsCatalog.readProperties(collectionFile).getProperty("hats_primary_table_url", "");
            return findMatches(directory.resolve(catalog), "dataset/Norder=*/**", true);
        }
        FileSelection hatsFiles = findMatches(directory, "{dataset/,}Norder=*/**", true);
        if (!hatsFiles.paths().isEmpty()) {
            return hatsFiles;
        }
        Path partitionList = directory.resolve(HatsCatalog.PARTITION_LIST_NAME);
        if (Files.isRegularFile(partitionList)) {
            throw DeclaredRowCount.createError(
                    partitionList, "belongs to a HATS catalog whose partitions are all missing");
        }
        return findMatches(directory, "**", true);
    }

    /** Skips names that start with a dot or an underscore, which hold metadata, unless the pattern asks for them, and the metadata of HATS catalogs. */
    private static FileSelection findMatches(Path location, String glob, boolean isWholeDirectory) throws IOException {
        if (!(location instanceof S3Path) && !Files.isDirectory(location)) {
            return new FileSelection();
        }
        int depth = glob.contains("**") ? Integer.MAX_VALUE : glob.split("/").length;
        Path directory = location instanceof S3Path prefix ? prefix.withListing(depth > 1) : location;
        // As in shells, "**/" also matches no directory at all.
        PathMatcher matcher = FileSystems.getDefault().getPathMatcher("glob:" + glob.replace("**/", "{**/,}"));
        Predicate<Path> isSelected = path -> {
            Path relativePath = directory.relativize(path);
            return path.startsWith(directory)
                    && matcher.matches(relativePath)
                    && (isHidden(glob) || !isHidden(relativePath.toString()));
        };
        try (Stream<Path> paths = directory instanceof S3Path listed
                ? listed.getListedFiles()
                : Files.walk(directory, depth, FileVisitOption.FOLLOW_LINKS).filter(path -> !Files.isDirectory(path))) {
            List<Path> matches = paths.filter(isSelected)
                    .filter(path -> !HatsCatalog.isMetadataFile(path))
                    .sorted()
                    .toList();
            return FileSelection.selectFiles(directory, matches, isSelected, isWholeDirectory);
        }
    }

    private static boolean isHidden(String path) {
        return Arrays.stream(path.split("/")).anyMatch(name -> name.startsWith(".") || name.startsWith("_"));
    }
}
