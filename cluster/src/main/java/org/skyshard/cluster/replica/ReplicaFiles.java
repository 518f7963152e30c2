package org.skyshard.cluster.replica;

import com.google.common.collect.MapMaker;
import java.util.concurrent.ConcurrentMap;
import org.skyshard.cluster.file.FileInfo;
import org.skyshard.cluster.file.LocalFileStore;

/** Gives all releases that list a file the same {@link ReplicaFile}, so that its damage and its repair count for each. Thread-safe. */
final class ReplicaFiles {
    private final LocalFileStore store;
    private final ConcurrentMap<String, ReplicaFile> filesByName =
            new MapMaker().weakValues().makeMap();

    ReplicaFiles(LocalFileStore store) {
        this.store = store;
    }

    ReplicaFile getFile(FileInfo info) {
        ReplicaFile created = new ReplicaFile(store, info);
        ReplicaFile existing = filesByName.putIfAbsent(info.name(), created);
        if (existing == null) {
            return created;
        }
        if (existing.isVerified() != created.isVerified()) {
            existing.checkSize();
        }
        return existing;
    }
}
