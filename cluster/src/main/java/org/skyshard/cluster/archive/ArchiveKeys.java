package org.skyshard.cluster.archive;

import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.skyshard.cluster.release.LoadRecord;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;

/**
 * Maps the names of a release's files to keys in an archive. A key has the file's <em>origin</em>, which is the directory of the load that wrote it. A restore
 * writes to a new directory, since the former one may have a tombstone, and puts the origin in the name. A file thus has one key in all versions and clusters.
 */
public final class ArchiveKeys {
    public static final String FILES_DIRECTORY = "files";

    private static final String ORIGIN_SEPARATOR = "_from_";
    private static final Pattern FILE_NAME = Pattern.compile("releases/([^/]+)/(?:@([^/]+)/)?(.+)");

    private ArchiveKeys() {}

    public static String getKey(String fileName) {
        Matcher matcher = matchName(fileName);
        return FILES_DIRECTORY + "/" + getOrigin(matcher) + "/" + matcher.group(3);
    }

    /** Returns the origin of the files in {@code directory}. It has no dot, which would end the ID of a restore's load. */
    public static String getOrigin(String directory) {
        return getOrigin(matchName(directory + "/file"));
    }

    /** Returns the end of the name of a restore's directory, whose files have {@code origin} unless they are in a subdirectory for another. */
    public static String createDirectorySuffix(String origin) {
        return ORIGIN_SEPARATOR + origin;
    }

    /** Returns the directory for the files of {@code origin} in a release that is restored into {@code releaseDirectory}. */
    public static String getRestoredDirectory(String releaseDirectory, String origin) {
        return getOrigin(releaseDirectory).equals(origin) ? releaseDirectory : releaseDirectory + "/@" + origin;
    }

    private static Matcher matchName(String fileName) {
        Matcher matcher = FILE_NAME.matcher(fileName);
        if (!matcher.matches() || fileName.contains("../")) {
            throw new SkyshardException(
                    ErrorCode.INVALID_INPUT, "'" + fileName + "' is not the name of a release's file");
        }
        return matcher;
    }

    private static String getOrigin(Matcher name) {
        if (name.group(2) != null) {
            return name.group(2);
        }
        String directory = name.group(1);
        int index = directory.indexOf(ORIGIN_SEPARATOR);
        return index < 0
                ? directory.replace('.', '_')
                : LoadRecord.getLoadId(directory.substring(index + ORIGIN_SEPARATOR.length()));
    }
}
