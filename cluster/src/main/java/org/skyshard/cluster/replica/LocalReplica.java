package org.skyshard.cluster.replica;

import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import org.skyshard.cluster.proto.PartialReplica;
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
    private volatile boolean assigned;

    LocalReplica(ReplicaFiles sharedFiles, ReleaseManifest manifest, int unit, boolean assigned) {
        this.assigned = assigned;
        this.unit = unit;
        files = (unit == REPLICATED_TABLES ? manifest.getReplicatedFiles() : manifest.getUnitFiles(unit))
                .stream()
                        .map(file -> sharedFiles.getFile(CatalogFiles.describeFile(file)))
                        .toList();
        if (!assigned) {
            files.forEach(ReplicaFile::startSurplusTime);
        }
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

    boolean hasLostFile() {
        return Iterables.any(files, ReplicaFile::isLost);
    }

    /** Returns whether one of the files is, or may prove to be, a source for a repair. */
    boolean hasUsableFile() {
        return hasFile(ReplicaFile.State.VERIFIED) || hasFile(ReplicaFile.State.SUSPECT);
    }

    PartialReplica describePartialReplica() {
        BitSet unverifiedFiles = new BitSet();
        for (int index = 0; index < files.size(); index++) {
            unverifiedFiles.set(index, !files.get(index).isVerified());
        }
        return PartialReplica.newBuilder()
                .setUnit(unit)
                .setIsSurplus(!assigned)
                .setUnverifiedFiles(ByteString.copyFrom(unverifiedFiles.toByteArray()))
                .build();
    }

    boolean isAssigned() {
        return assigned;
    }

    void setAssigned(boolean isAssigned) {
        if (assigned && !isAssigned) {
            files.forEach(ReplicaFile::resetSurplusTime);
        } else if (!assigned && isAssigned) {
            // It replaces a copy, which would have been compared with the checksums.
            for (ReplicaFile file : files) {
                var _ = file.markSuspect();
            }
        }
        assigned = isAssigned;
    }

    /** The time belongs to the stored files, so that a new version of the release does not start it again. */
    boolean isSurplusFor(Duration duration) {
        boolean isAbsent = isAbsent();
        return !assigned
                && Iterables.all(
                        files,
                        file -> file.isSurplusFor(duration)
                                || (!isAbsent && file.getState() == ReplicaFile.State.MISSING));
    }
}
