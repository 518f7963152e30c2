package org.skyshard.cluster.transfer;

import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.BooleanSupplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.skyshard.cluster.file.LocalFileStore;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Repeats the deletions of jobs' directories that have skipped a hung or absent disk. That is safe at any later time, because a
 * coordinator requests one only after the job's tombstone is committed, and no ID is used again. Each is recorded as an empty file
 * that has the job's ID as its name; it is not synced, since its loss costs only disk space. Thread-safe.
 */
record PendingDeletions(LocalFileStore store, BooleanSupplier hasFailedDisk) {
    private static final Logger LOG = LoggerFactory.getLogger(PendingDeletions.class);
    private static final String DIRECTORY_NAME = "skyshard-deleted-jobs";
    private static final String JOBS_PREFIX = "jobs/";
    private static final Pattern JOB_DIRECTORY = Pattern.compile(JOBS_PREFIX + "([^/]+)");

    void deleteByPrefix(String prefix) {
        Matcher matcher = JOB_DIRECTORY.matcher(prefix);
        if (!deleteOnAllDisks(prefix) && matcher.matches()) {
            try {
                Files.write(
                        Files.createDirectories(store.chooseDataDirectory().resolve(DIRECTORY_NAME))
                                .resolve(matcher.group(1)),
                        new byte[0]);
            } catch (IOException failure) {
                LOG.warn("{} may stay on a failed disk: {}", prefix, failure.toString());
            }
        }
    }

    /** Does nothing while a disk has failed. */
    void repeatDeletions() {
        for (Path dataDirectory : store.listDataDirectories()) {
            Path directory = dataDirectory.resolve(DIRECTORY_NAME);
            if (hasFailedDisk.getAsBoolean() || !Files.isDirectory(directory)) {
                continue;
            }
            try {
                for (Path marker : MoreFiles.listFiles(directory)) {
                    if (!deleteOnAllDisks(JOBS_PREFIX + marker.getFileName())) {
                        return;
                    }
                    Files.delete(marker);
                }
            } catch (IOException failure) {
                throw LocalFileStore.convertFailure(directory.toString(), failure);
            }
        }
    }

    /** Returns false if the deletion may have skipped a disk. */
    private boolean deleteOnAllDisks(String prefix) {
        boolean hadFailedDisk = hasFailedDisk.getAsBoolean();
        store.deleteByPrefix(prefix);
        return !hadFailedDisk && !hasFailedDisk.getAsBoolean();
    }
}
