package org.skyshard.cluster.replica;

import com.google.common.collect.Iterables;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.skyshard.cluster.release.CatalogFiles;
import org.skyshard.storage.release.ReleaseManifest;

/**
 * The files of one unit on this worker. A replica is <em>assigned</em> while the current or the target placement has it
 * here, and <em>surplus</em> afterwards. Thread-safe.
 */
final class LocalReplica {
    /** The unit number that stands for a release's replicated tables, which are assigned to every worker. */
    static final int REPLICATED_TABLES = -1;

    private final int unit;
    private final List<ReplicaFile> files;
    private volatile @Nullable Long surplusSinceNanos;

    LocalReplica(ReplicaFiles sharedFiles, ReleaseManifest manifest, int unit) {
        this.unit = unit;
        files = (unit == REPLICATED_TABLES ? manifest.getReplicatedFiles() : manifest.getUnitFiles(unit))
                .stream()
                        .map(file -> sharedFiles.getFile(CatalogFiles.describeFile(file)))
                        .toList();
    }

    int getUnit() {
        return unit;
    }

    List<ReplicaFile> getFiles() {
        return files;
    }

    boolean isVerified() {
        return Iterables.all(files, ReplicaFile::isVerified);
    }

    boolean hasFile(ReplicaFile.State state) {
        return Iterables.any(files, file -> file.getState() == state);
    }

    boolean isAbsent() {
        return Iterables.all(files, file -> file.getState() == ReplicaFile.State.MISSING);
    }

    boolean isAssigned() {
        return surplusSinceNanos == null;
    }

    void setAssigned(boolean assigned) {
        if (assigned != isAssigned()) {
            surplusSinceNanos = assigned ? null : System.nanoTime();
        }
    }

    boolean isSurplusFor(Duration duration) {
        Long sinceNanos = surplusSinceNanos;
        return sinceNanos != null && System.nanoTime() - sinceNanos >= duration.toNanos();
    }
}
