package org.skyshard.cluster.file;

import static java.util.Objects.requireNonNull;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.ConcurrentMap;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Writes the small results of one disk, and reuses the three inodes of {@code jobs/ID/KIND/NAME} after a job's deletion. Allocating
 * and freeing them costs several times as much as writing and syncing the result; see journal/job-bursts.md.
 *
 * <p>A file is reused only if this process has finished writing it and has never given its path to a reader. No open descriptor can
 * therefore read or overwrite the result of a later job. Thread-safe.
 */
final class ResultDirectoryPool {
    static final String DIRECTORY_NAME = "skyshard-result-pool";

    /** A pooled tree occupies two directory blocks. */
    static final int MAXIMUM_POOLED_COUNT = 512;

    private static final Logger LOG = LoggerFactory.getLogger(ResultDirectoryPool.class);
    private static final int MAXIMUM_TRACKED_COUNT = 2048;

    private final DataDirectory disk;
    private final Path jobsDirectory;
    private final Path poolDirectory;
    private final AtomicLong treeCount = new AtomicLong();

    /** The empty file of each pooled tree. */
    private final Queue<Path> pooledFiles = new ArrayBlockingQueue<>(MAXIMUM_POOLED_COUNT);

    private final ConcurrentMap<Path, TrackedFile> filesByJobDirectory = Caffeine.newBuilder()
            .executor(Runnable::run)
            .maximumSize(MAXIMUM_TRACKED_COUNT)
            .<Path, TrackedFile>build()
            .asMap();

    private record TrackedFile(Path path, boolean isWritten) {}

    ResultDirectoryPool(DataDirectory disk, Path jobsDirectory) {
        this.disk = disk;
        this.jobsDirectory = jobsDirectory;
        this.poolDirectory = disk.getPath().resolve(DIRECTORY_NAME);
    }

    /** Deletes the pool of an earlier process. */
    void deletePool() throws IOException {
        LocalFileStore.deleteTree(poolDirectory);
    }

    /** Creates {@code file} in place, and syncs it and its ancestors. A failure can leave it incomplete. */
    void writeFile(Path file, byte[] data) throws IOException {
        TrackedFile unwritten = new TrackedFile(file, false);
        boolean isTracked = isJobFile(file) && filesByJobDirectory.putIfAbsent(getTreeRoot(file), unwritten) == null;
        FileChannel reusedChannel = isTracked ? tryReuseTree(file) : null;
        try (FileChannel channel = reusedChannel == null ? createFile(file) : reusedChannel) {
            Channels.newOutputStream(channel).write(data);
            channel.force(true);
        }
        disk.syncAncestors(file);
        if (reusedChannel != null) {
            // Without a journal, the tree could otherwise reappear in the pool, which the next process deletes.
            LocalFileStore.syncPath(poolDirectory);
        }
        if (isTracked) {
            filesByJobDirectory.replace(getTreeRoot(file), unwritten, new TrackedFile(file, true));
        }
    }

    private FileChannel createFile(Path file) throws IOException {
        disk.createParents(file);
        return FileChannel.open(file, StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE);
    }

    /**
     * Renames a pooled tree so that its file is {@code file}. The channel is opened before the last rename, after which a repeated
     * request may replace the file. Returns null if the pool is empty or the job has a directory.
     */
    private @Nullable FileChannel tryReuseTree(Path file) throws IOException {
        Path pooledFile = Files.exists(getTreeRoot(file)) ? null : pooledFiles.poll();
        if (pooledFile == null) {
            return null;
        }
        Path tree = getTreeRoot(pooledFile);
        Path renamedFile = tree.resolve(getTreeRoot(file).relativize(file));
        FileChannel channel = null;
        try {
            renamePath(pooledFile, pooledFile.resolveSibling(file.getFileName()));
            renamePath(requireNonNull(pooledFile.getParent()), requireNonNull(renamedFile.getParent()));
            channel = FileChannel.open(renamedFile, StandardOpenOption.TRUNCATE_EXISTING, StandardOpenOption.WRITE);
            // After a restart, the collector visits the newest directories first.
            Files.setLastModifiedTime(tree, FileTime.from(Instant.now()));
            renamePath(tree, getTreeRoot(file));
            return channel;
        } catch (IOException failure) {
            LOG.debug("cannot reuse {} for {}: {}", tree, file, failure.toString());
            if (channel != null) {
                channel.close();
            }
            LocalFileStore.deleteTree(tree);
            return null;
        }
    }

    /** Must precede every opening of {@code file} whose bytes are not compared with a checksum. */
    void excludeFromReuse(Path file) {
        if (isJobFile(file)) {
            filesByJobDirectory.remove(getTreeRoot(file));
        }
    }

    /** Deletes a file or a directory tree of this disk, or moves it into the pool. */
    void deleteTree(Path path) throws IOException {
        TrackedFile file = filesByJobDirectory.get(path);
        if (file == null || !file.isWritten() || !tryPoolTree(file)) {
            filesByJobDirectory.remove(path);
            LocalFileStore.deleteTree(path);
        }
    }

    /** Returns false if the job's directory may still exist. */
    private boolean tryPoolTree(TrackedFile file) throws IOException {
        Path jobDirectory = getTreeRoot(file.path());
        Path kindDirectory = requireNonNull(file.path().getParent());
        Path tree = poolDirectory.resolve(Long.toString(treeCount.incrementAndGet()));
        Path pooledFile = tree.resolve(jobDirectory.relativize(file.path()));
        try {
            if (!MoreFiles.listFiles(jobDirectory).equals(List.of(kindDirectory))
                    || !MoreFiles.listFiles(kindDirectory).equals(List.of(file.path()))) {
                return false;
            }
            if (!Files.isDirectory(poolDirectory)) {
                Files.createDirectory(poolDirectory);
            }
            renamePath(jobDirectory, tree);
            // A reader that opened the file before the rename has removed the entry.
            if (filesByJobDirectory.remove(jobDirectory, file)) {
                Files.write(pooledFile, new byte[0], StandardOpenOption.TRUNCATE_EXISTING);
                if (pooledFiles.offer(pooledFile)) {
                    return true;
                }
            }
        } catch (IOException failure) {
            LOG.debug("cannot move {} into the pool: {}", jobDirectory, failure.toString());
        }
        LocalFileStore.deleteTree(tree);
        return false;
    }

    private boolean isJobFile(Path file) {
        return file.startsWith(jobsDirectory) && file.getNameCount() == jobsDirectory.getNameCount() + 3;
    }

    private static Path getTreeRoot(Path file) {
        return requireNonNull(requireNonNull(file.getParent()).getParent());
    }

    private static void renamePath(Path source, Path destination) throws IOException {
        if (!source.equals(destination)) {
            Files.move(source, destination, StandardCopyOption.ATOMIC_MOVE);
        }
    }
}
