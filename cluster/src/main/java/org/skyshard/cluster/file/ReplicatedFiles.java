package org.skyshard.cluster.file;

import java.io.InputStream;
import java.util.Collection;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.skyshard.cluster.concurrent.Subscription;
import org.skyshard.cluster.membership.NodeInfo;
import org.skyshard.cluster.proto.FileListing;

/**
 * Write-once files replicated on workers in distinct failure domains. Methods block. Thread-safe.
 *
 * <p>A write returns once the file is fsynced in {@code replicaCount} failure domains, or in all that have a usable
 * worker if there are fewer. If the cluster has two failure domains, a write with {@code replicaCount >= 2}
 * that reaches only one fails with UNAVAILABLE. So does a write that reaches only draining workers.
 */
public interface ReplicatedFiles extends WholeFileAccess {
    /** Writes a file that may use the disks' reserves, such as a checkpoint. */
    FileReference writeFile(String name, byte[] data, int replicaCount);

    /** As {@link #writeFile(String, byte[], int)} for a small file with a fresh name, but cheaper. A failure can leave incomplete replicas. */
    default FileReference writeUnreferencedFile(String name, byte[] data, int replicaCount) {
        return writeFile(name, data, replicaCount);
    }

    /** Writes a file only to disks that have room for it outside their reserves. */
    FileReference writeOutsideReserve(String name, byte[] data, int replicaCount);

    /** Replicates a file that worker {@code holderId} has committed to its {@link FileStore}, outside the reserves. */
    FileReference replicateFile(FileInfo file, String holderId, int replicaCount);

    /**
     * Streams a file, continuing on another holder when one fails. Each holder verifies the checksum before it sends
     * the first byte, and the stream verifies it again at the end.
     */
    InputStream openFile(FileReference reference);

    /** As {@link #openFile}, for the bytes at {@code offset} whose size and checksum {@code range} gives. */
    default InputStream openRange(FileReference range, long offset) {
        return openRange(range, offset, range::holderIds);
    }

    /** {@code currentHolderIds} is asked when the holders of {@code range} have failed. */
    InputStream openRange(FileReference range, long offset, Supplier<List<String>> currentHolderIds);

    /**
     * Checks the replicas, and repairs them as far as possible. Unless {@code verifyChecksums} is set, it reads contents only
     * if a replica must be added or replaced.
     */
    RepairOutcome maintainFile(FileReference reference, int replicaCount, boolean verifyChecksums);

    /**
     * Checksums one replica at the lowest disk priority and returns whether it is intact. Reports damage to the listeners,
     * and fails with UNAVAILABLE if {@code holderId} is down.
     */
    boolean scrubReplica(FileInfo file, String holderId);

    /**
     * Restores {@code replicaCount} intact replicas on live workers. Returns an equal reference if nothing changed;
     * otherwise the caller stores the new one.
     */
    FileReference repairFile(FileReference reference, int replicaCount);

    /** Calls {@code listener}, which must not block, with the name of a file whenever a read finds a replica damaged or missing. */
    Subscription addDamageListener(Consumer<String> listener);

    /** Lists the files that a worker has in a directory and its subdirectories. */
    FileListing listFiles(NodeInfo worker, String directory);

    /** Deletes a prefix on the live workers among {@code workerIds}; returns whether all of them confirmed it. */
    boolean deleteByPrefix(String prefix, Collection<String> workerIds);

    /** Deletes a prefix on all live workers; returns whether all of them confirmed it. */
    boolean deleteByPrefix(String prefix);
}
