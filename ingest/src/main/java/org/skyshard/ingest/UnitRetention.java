package org.skyshard.ingest;

import java.net.URLDecoder;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.Instant;
import java.util.function.Consumer;
import org.skyshard.cluster.file.FileStore;
import org.skyshard.cluster.replica.WorkerReleases;
import org.skyshard.ingest.shuffle.UnitStore;

/**
 * Decides how long a worker keeps the units of a load. They are needed while a marker exists in the release's directory,
 * which the worker deletes when the release is staged or dropped, even if it was down at the time. After invalid input
 * they are retained for a corrected load, until {@link #RETENTION} has passed or another release is loaded. Thread-safe.
 */
final class UnitRetention {
    private static final Duration RETENTION = Duration.ofDays(3);
    private static final String MARKER = WorkerReleases.LOAD_MARKER;

    /** Holds an empty file named after each release directory that uses the units; it has no contents to be damaged. */
    private static final String OWNERS = "/owners";

    private static final String RETAINED = "/retained";

    /** Where version 0.1.0 kept its units, which are not reused. */
    private static final String VERSION_1_UNITS = "/.staging";

    private final FileStore files;
    private final Consumer<String> expiryListener;

    /** {@code expiryListener} receives a release's name before its units are deleted. */
    UnitRetention(FileStore files, Consumer<String> expiryListener) {
        this.files = files;
        this.expiryListener = expiryListener;
    }

    synchronized void registerLoad(String release, String directory) {
        String owner =
                UnitStore.getPrefix(release) + OWNERS + "/" + URLEncoder.encode(directory, StandardCharsets.UTF_8);
        if (!files.containsFile(owner) || !files.containsFile(directory + MARKER)) {
            files.deleteByPrefix(directory + VERSION_1_UNITS);
            files.writeFile(directory + MARKER, new byte[0]);
            files.writeFile(owner, new byte[0]);
            files.listDirectory(UnitStore.ROOT).forEach(other -> setRetained(other, false));
        }
    }

    /** Returns the previous value. */
    synchronized boolean setRetained(String release, boolean isRetained) {
        String name = UnitStore.getPrefix(release) + RETAINED;
        boolean wasRetained = files.containsFile(name);
        if (isRetained) {
            files.writeFile(name, new byte[0]);
        } else {
            files.deleteByPrefix(name);
        }
        return wasRetained;
    }

    /** Returns whether any release is loading. */
    synchronized boolean deleteExpiredUnits() {
        boolean isAnyLoading = false;
        for (String release : files.listDirectory(UnitStore.ROOT)) {
            boolean isLoading = files.listDirectory(UnitStore.getPrefix(release) + OWNERS).stream()
                    .anyMatch(owner -> files.containsFile(URLDecoder.decode(owner, StandardCharsets.UTF_8) + MARKER));
            Instant retainedAt = Instant.ofEpochMilli(files.resolvePath(UnitStore.getPrefix(release) + RETAINED)
                    .toFile()
                    .lastModified());
            if (!isLoading && retainedAt.plus(RETENTION).isBefore(Instant.now())) {
                expiryListener.accept(release);
                files.deleteByPrefix(UnitStore.getPrefix(release));
            }
            isAnyLoading |= isLoading;
        }
        return isAnyLoading;
    }
}
