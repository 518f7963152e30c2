package org.skyshard.ingest.reader;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.PathMatcher;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.regex.PatternSyntaxException;
import org.apache.commons.io.FilenameUtils;
import org.jspecify.annotations.Nullable;
import org.skyshard.ingest.reader.input.TableFile;

/** The file {@code ReadMe} of a CDS catalog, which gives the columns and record counts of the data files in its directory. */
public final class CdsReadMe {
    public static final String FILE_NAME = "ReadMe";

    /** Captures the file names, which may continue up to the rule. */
    private static final Pattern DESCRIPTION =
            Pattern.compile("(?m)^" + MrtDescription.TITLE + "((?s:.){0,2000}?)^ *-{11}");

    private static final Splitter NAME_SPLITTER = Splitter.onPattern("[\\s,:]+");
    private static final long MAXIMUM_BYTES = 16 << 20;

    private final String text;

    private CdsReadMe(String text) {
        this.text = text;
    }

    /** Returns the path of the ReadMe that may describe {@code file}, or null. An upload has none. */
    public static @Nullable Path findPath(TableFile file) {
        if (file.contents() != null
                || file.hasExtension("csv|tsv|parquet|fits")
                || !file.path().toString().endsWith(file.name())) {
            return null;
        }
        Path path = file.path().resolveSibling(FILE_NAME);
        return Files.isRegularFile(path) ? path : null;
    }

    /** Returns null unless {@code path} is a file with a byte-by-byte description. */
    public static @Nullable CdsReadMe readFile(@Nullable Path path) throws IOException {
        if (path == null || !Files.isRegularFile(path) || Files.size(path) > MAXIMUM_BYTES) {
            return null;
        }
        String text = new String(Files.readAllBytes(path), StandardCharsets.UTF_8);
        return DESCRIPTION.matcher(text).find() ? new CdsReadMe(text) : null;
    }

    /** Returns the name of the table that {@code path} is a part of, as {@code t.dat} for {@code t.dat.01.gz}, or null. */
    public static @Nullable String findMultipartName(Path path) {
        String name = getDataName(path);
        return name.matches(".+\\.\\d+") ? FilenameUtils.removeExtension(name) : null;
    }

    /** A ReadMe lists a compressed file by its uncompressed name. */
    static String getDataName(Path path) {
        return String.valueOf(path.getFileName()).replaceFirst(TableFile.COMPRESSION_SUFFIX + "$", "");
    }

    /** Returns the column Records of the File Summary, or null. */
    public @Nullable Long findRecordCount(String name) {
        Matcher entry = Pattern.compile("(?m)^ ?" + Pattern.quote(name) + " +\\d+ +(\\d{1,18})(?!\\d)")
                .matcher(text);
        return entry.find() ? Long.valueOf(entry.group(1)) : null;
    }

    /** Returns null if no description names {@code file}. An exact name takes precedence over a wildcard. */
    @Nullable
    MrtDescription findDescription(TableFile file) throws IOException {
        String name = getDataName(file.path());
        String multipartName = findMultipartName(file.path());
        List<String> names = multipartName == null ? List.of(name) : List.of(name, multipartName);
        int offset = -1;
        for (Matcher title = DESCRIPTION.matcher(text); title.find(); ) {
            for (String pattern : NAME_SPLITTER.split(title.group(1))) {
                if (names.contains(pattern)
                        || offset < 0 && names.stream().anyMatch(other -> matchesPattern(other, pattern))) {
                    offset = title.start();
                }
            }
        }
        if (offset < 0) {
            return null;
        }
        TableFile section = TableFile.wrapBytes(
                text.substring(offset).getBytes(StandardCharsets.UTF_8), "the ReadMe of " + file.name());
        try (FixedWidthLines lines = new FixedWidthLines(section)) {
            return new MrtDescription(section, lines);
        }
    }

    /** {@code pattern} may have {@code *}, {@code ?}, {@code [1-4]} and a compressor's extension, and may lack {@code .dat}. */
    private static boolean matchesPattern(String name, String pattern) {
        String glob = pattern.replaceFirst(TableFile.COMPRESSION_SUFFIX + "$", "");
        try {
            PathMatcher matcher = FileSystems.getDefault().getPathMatcher("glob:" + glob);
            // The words of the title, such as "file", are among the patterns.
            return matcher.matches(Path.of(name))
                    || !glob.matches("of|files?") && matcher.matches(Path.of(name.replaceFirst("(?<=.)\\.dat$", "")));
        } catch (PatternSyntaxException _) {
            return false;
        }
    }
}
