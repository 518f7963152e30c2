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
    private final RenameBatcher renames;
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
        this.renames = new RenameBatcher(disk);
    }

    /** Deletes the pool of an earlier process. */
    void deletePool() throws IOException {
        LocalFileStore.deleteTree(poolDirectory);
    }

    /** Creates {@code file}, and syncs it and its ancestors. A failure can leave it incomplete. */
    void writeFile(Path file, byte[] data) throws IOException {
        TrackedFile unwritten = new TrackedFile(file, false);
        boolean isTracked = isJobFile(file) && filesByJobDirectory.putIfAbsent(getTreeRoot(file), unwritten) == null;
        if (!isTracked || !tryReuseTree(file, data)) {
            disk.createParents(file);
            writeAndSync(file, data, StandardOpenOption.CREATE_NEW);
            disk.syncAncestors(file);
        }
        if (isTracked) {
            filesByJobDirectory.replace(getTreeRoot(file), unwritten, new TrackedFile(file, true));
        }
    }

    private static void writeAndSync(Path file, byte[] data, StandardOpenOption option) throws IOException {
        try (FileChannel channel = FileChannel.open(file, option, StandardOpenOption.WRITE)) {
            Channels.newOutputStream(channel).write(data);
            channel.force(true);
        }
    }

    /** Completes a pooled tree, and makes it the job's directory. Returns false if no tree is usable or the job has a directory. */
    private boolean tryReuseTree(Path file, byte[] data) throws IOException {
        Path pooledFile = Files.exists(getTreeRoot(file)) ? null : pooledFiles.poll();
        if (pooledFile == null) {
            return false;
        }
        Path tree = getTreeRoot(pooledFile);
        boolean isReused =
                tryReplaceFile(pooledFile, tree.resolve(getTreeRoot(file).relativize(file)), data)
                        && renames.tryRenameDurably(tree, getTreeRoot(file));
        if (!isReused) {
            LocalFileStore.deleteTree(tree);
        }
        return isReused;
    }

    private static boolean tryReplaceFile(Path pooledFile, Path renamedFile, byte[] data) {
        Path pooledDirectory = requireNonNull(pooledFile.getParent());
        Path kindDirectory = requireNonNull(renamedFile.getParent());
        try {
            if (!kindDirectory.equals(pooledDirectory)) {
                Files.move(pooledDirectory, kindDirectory, StandardCopyOption.ATOMIC_MOVE);
                LocalFileStore.syncPath(getTreeRoot(renamedFile));
            }
            Files.move(kindDirectory.resolve(pooledFile.getFileName()), renamedFile, StandardCopyOption.ATOMIC_MOVE);
            writeAndSync(renamedFile, data, StandardOpenOption.TRUNCATE_EXISTING);
            LocalFileStore.syncPath(kindDirectory);
            // After a restart, the collector visits the newest directories first.
            Files.setLastModifiedTime(getTreeRoot(renamedFile), FileTime.from(Instant.now()));
            return true;
        } catch (IOException failure) {
            LOG.debug("cannot reuse {}: {}", pooledFile, failure.toString());
            return false;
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
            // Linux runs one rename between directories at a time, and its other callers spin.
            synchronized (this) {
                Files.move(jobDirectory, tree, StandardCopyOption.ATOMIC_MOVE);
            }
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
}
