package org.skyshard.cluster.s3;

import java.util.NavigableMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The objects in a directory, by location. Unless {@code isRecursive}, each subdirectory is one entry that ends with a slash. */
record S3Listing(String directory, boolean isRecursive, NavigableMap<String, S3Object> objects) {
    /** Returns whether this listing decides what is at {@code location}. */
    boolean coversLocation(String location) {
        return location.startsWith(directory + "/")
                && (isRecursive || location.indexOf('/', directory.length() + 1) < 0);
    }

    @Nullable
    S3Object findFile(String location) {
        S3Object object = objects.get(location);
        return object == null || isDirectoryMarker(object) ? null : object;
    }

    boolean containsDirectory(String location) {
        String next = objects.ceilingKey(location + "/");
        return next != null && next.startsWith(location + "/");
    }

    Stream<S3Object> listFiles() {
        return objects.values().stream().filter(object -> !isDirectoryMarker(object));
    }

    /** Consoles, Hadoop and file system gateways create empty objects for directories. */
    private boolean isDirectoryMarker(S3Object object) {
        String location = object.location();
        return object.size() == 0
                && (location.endsWith("/") || location.endsWith("_$folder$") || containsDirectory(location));
    }
}
