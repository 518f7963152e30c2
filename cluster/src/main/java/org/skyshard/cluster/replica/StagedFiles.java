package org.skyshard.cluster.replica;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import org.skyshard.cluster.file.FileInfo;

/** The files that an attempt to stage a release has checksummed and synced on this worker, and that nothing has replaced since. Thread-safe. */
final class StagedFiles {
    private static final int MAX_REMEMBERED_LOADS = 4;

    /** A value is the file's {@link FileInfo}, or a unique object during its verification. */
    private final LoadingCache<String, Map<String, Object>> filesByDirectory =
            Caffeine.newBuilder().maximumSize(MAX_REMEMBERED_LOADS).build(_ -> new ConcurrentHashMap<>());

    boolean containsFile(FileInfo file) {
        return filesByDirectory.asMap().values().stream().anyMatch(files -> file.equals(files.get(file.name())));
    }

    /** Returns the result of {@code verification}, and adds the file if that is true and the file was not replaced meanwhile. */
    boolean addIfVerified(String directory, FileInfo file, BooleanSupplier verification) {
        Map<String, Object> files = filesByDirectory.get(directory);
        Object pending = new Object();
        files.put(file.name(), pending);
        boolean isVerified = verification.getAsBoolean();
        if (isVerified) {
            files.replace(file.name(), pending, file);
        }
        return isVerified;
    }

    void removeFile(String name) {
        filesByDirectory.asMap().values().forEach(files -> files.remove(name));
    }
}
