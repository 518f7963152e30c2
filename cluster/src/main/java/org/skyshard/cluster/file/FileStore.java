package org.skyshard.cluster.file;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.function.IntConsumer;
import org.skyshard.common.SkyshardException;
import org.skyshard.common.io.IoClass;

/**
 * A node's immutable files, addressed by relative names such as {@code results/3f81/part-0}. Thread-safe.
 *
 * <p>A full disk is RESOURCE_EXHAUSTED; a missing or damaged file is CORRUPT_DATA. The prefix {@code releases/} is
 * reconciled with the release catalog; every other prefix belongs to its writer.
 */
public interface FileStore {
    String RELEASES_PREFIX = "releases/";

    /** Returns the location of a file for reading, whether or not it exists. */
    Path resolvePath(String name);

    int getDiskCount();

    boolean containsFile(String name);

    PendingFile createFile(String name);

    FileInfo writeFile(String name, byte[] data);

    /** Returns an unused path for a library that writes by path; pass it to {@link #commitFile} or delete it. */
    Path createTemporaryPath();

    /** Renames a file at or under a temporary path to {@code name}, without making it durable. */
    void moveFile(Path temporaryPath, String name) throws IOException;

    /** As {@link #moveFile}, but syncs the contents before the rename, and the directories after it. */
    void moveFileDurably(Path temporaryPath, String name) throws IOException;

    /** Checksums a file written at a temporary path and commits it under {@code name}. */
    FileInfo commitFile(Path temporaryPath, String name);

    /** Reads a whole file to compute its size and checksum. */
    FileInfo computeFileInfo(String name);

    /** Returns whether a working disk has the file with the expected size. */
    boolean hasExpectedSize(FileInfo expected);

    /** Returns whether the file is readable and has the expected checksum; {@code throttle} receives each read's size. */
    boolean isIntact(FileInfo expected, IoClass ioClass, IntConsumer throttle);

    /** Returns the sorted names of the files and directories directly inside {@code directory}. */
    List<String> listDirectory(String directory);

    /** Returns the full names of the files in {@code directory} and its subdirectories. */
    List<String> listFiles(String directory);

    /** Deletes the file or directory tree named {@code prefix}, if any. The prefix consists of whole path segments. */
    void deleteByPrefix(String prefix);

    /** Returns the free bytes of the healthy disks, less the headroom reserved for checkpoints and repair. */
    long getAvailableBytes();

    /** As {@link #getAvailableBytes}, less the space that the replicas of releases leave for the results and spills of jobs. */
    long getReplicaBytes();

    /** Returns the RESOURCE_EXHAUSTED error, which names the disks, for a file that has no room. */
    SkyshardException createSpaceError(String name, long requiredBytes, long availableBytes);

    /** Returns the data directory for a new file that a component keeps outside the store: a healthy one, chosen by free space. */
    Path chooseDataDirectory();

    /** Returns the data directories that are not hung. */
    List<Path> listDataDirectories();
}
