package org.skyshard.cluster.file;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.util.concurrent.Striped;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryNotEmptyException;
import java.nio.file.DirectoryStream;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.NotDirectoryException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.Lock;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import java.util.zip.CheckedInputStream;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.common.io.DiskFiles;
import org.skyshard.common.io.HungDisks;
import org.skyshard.common.io.IoClass;
import org.skyshard.common.io.LoadCalls;
import org.skyshard.common.io.SystemError;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** {@link FileStore} in one or more data directories. Only the {@link DiskBalancer} moves a file to another disk. */
public final class LocalFileStore implements FileStore {
    private static final Logger LOG = LoggerFactory.getLogger(LocalFileStore.class);
    private static final int MAXIMUM_MOVE_ATTEMPT_COUNT = 4;

    private final List<DataDirectory> directories;
    private final long reservedBytes;

    /** Orders the moves of one name. The key includes the responsive disks, so that a move which is blocked on a hung one
     * delays no later move. */
    private final Striped<Lock> nameLocks = Striped.lazyWeakLock(1 << 16);

    /** The names of which a move may delete the other copies. Two moves with different locks would delete each other's file. */
    private final Set<String> movingNames = ConcurrentHashMap.newKeySet();

    /** The disk with the current copy of a file whose outdated copy is on another disk, which hung or was absent at the replacement, or from which it moves. */
    private final Map<String, DataDirectory> currentDirectories = new ConcurrentHashMap<>();

    private final AtomicLong temporaryFileCount = new AtomicLong();

    /** Linux reports a failed write-back once, and then serves the lost pages from its cache, so a second sync proves nothing. */
    private final Set<String> failedSyncNames = ConcurrentHashMap.newKeySet();

    private final UnmarkedDamage unmarkedDamage = new UnmarkedDamage();

    private volatile Consumer<String> writeListener = _ -> {};
    private volatile Consumer<String> moveListener = _ -> {};

    /** Opens a store of one directory, and discards the uncommitted files of an earlier process. */
    public LocalFileStore(Path dataDirectory, long reservedBytes) {
        this(List.of(new DataDirectory(dataDirectory).prepareDirectories()), reservedBytes);
    }

    /** {@code reservedBytes} applies to each directory. */
    public LocalFileStore(List<DataDirectory> directories, long reservedBytes) {
        this.directories = List.copyOf(directories);
        this.reservedBytes = reservedBytes;
    }

    /** {@code listener} must not block. It receives the name of each file that is moved into the store or synced in place. */
    public void setWriteListener(Consumer<String> listener) {
        writeListener = listener;
    }

    /** {@code listener} receives the name of each file that was moved into the store, where it may have replaced another. */
    public void setMoveListener(Consumer<String> listener) {
        moveListener = listener;
    }

    public UnmarkedDamage getUnmarkedDamage() {
        return unmarkedDamage;
    }

    /** Forces a file's contents or a directory's entries to the disk. */
    public static void syncPath(Path path) throws IOException {
        try (FileChannel channel = FileChannel.open(path, StandardOpenOption.READ)) {
            channel.force(true);
        }
    }

    /** Deletes a file or a directory tree, if it exists, tolerating concurrent deletions. */
    public static void deleteTree(Path path) throws IOException {
        if (Files.isDirectory(path, LinkOption.NOFOLLOW_LINKS)) {
            for (Path child : listEntries(path)) {
                deleteTree(child);
            }
        }
        Files.deleteIfExists(path);
    }

    public static boolean isDiskFull(Throwable failure) {
        return failure instanceof IOException
                && (SystemError.ENOSPC.matchesFailure(failure) || SystemError.EDQUOT.matchesFailure(failure));
    }

    /** Classifies an I/O error on the file {@code name}. */
    public static SkyshardException convertFailure(String name, IOException failure) {
        if (failure instanceof NoSuchFileException) {
            return new SkyshardException(ErrorCode.CORRUPT_DATA, "file " + name + " is missing", failure);
        }
        return new SkyshardException(
                isDiskFull(failure) ? ErrorCode.RESOURCE_EXHAUSTED : ErrorCode.UNAVAILABLE,
                "I/O error on file " + name + ": " + failure,
                failure);
    }

    /** Registers {@code disk_N_capacity_bytes} and {@code disk_N_free_bytes}, which are 0 for a disk that has failed. */
    public void registerDiskGauges(BiConsumer<String, LongSupplier> registry) {
        for (int index = 0; index < directories.size(); index++) {
            DataDirectory directory = directories.get(index);
            registry.accept(
                    "disk_" + index + "_capacity_bytes",
                    () -> listHealthyDirectories().contains(directory) ? directory.getCapacityBytes() : 0);
            registry.accept(
                    "disk_" + index + "_free_bytes",
                    () -> listHealthyDirectories().contains(directory) ? directory.getUsableBytes() : 0);
        }
    }

    @Override
    public int getDiskCount() {
        return directories.size();
    }

    @Override
    public Path resolvePath(String name) {
        Path path = findPath(name);
        directories.forEach(directory -> directory.resultPool.excludeFromReuse(path));
        return path;
    }

    /** Prefers a healthy disk, where the replacement of a failed disk's file is. */
    private Path findPath(String name) {
        if (directories.size() > 1) {
            for (DataDirectory directory : Iterables.concat(
                    listCurrentDirectory(name), listHealthyDirectories(), listResponsiveDirectories())) {
                Path path = resolvePath(directory, name);
                if (Files.exists(path)) {
                    return path;
                }
            }
        }
        return resolvePath(listHealthyDirectories().getFirst(), name);
    }

    private List<DataDirectory> listCurrentDirectory(String name) {
        DataDirectory current = currentDirectories.get(name);
        return current == null || current.isHung() ? List.of() : List.of(current);
    }

    static Path resolvePath(DataDirectory directory, String name) {
        Path path = directory.root.resolve(name).normalize();
        if (!path.startsWith(directory.root)) {
            throw new SkyshardException(ErrorCode.INVALID_INPUT, "file name '" + name + "' is outside the file store");
        }
        return path;
    }

    @Override
    public boolean containsFile(String name) {
        return Files.isRegularFile(findPath(name));
    }

    @Override
    public PendingFile createFile(String name) {
        return createFile(name, IoClass.RESULT);
    }

    public PendingFile createFile(String name, IoClass ioClass) {
        try {
            var _ = resolvePath(directories.getFirst(), name);
            return new LocalPendingFile(name, createTemporaryPath(), ioClass);
        } catch (IOException failure) {
            throw convertFailure(name, failure);
        }
    }

    @Override
    public FileInfo writeFile(String name, byte[] data) {
        try (PendingFile file = createFile(name)) {
            file.write(data);
            return file.commit();
        } catch (IOException failure) {
            throw convertFailure(name, failure);
        }
    }

    /**
     * As {@link #writeFile}, but a new file is created in place, without a rename. A failure can leave it incomplete, so it suits only a name that
     * nothing refers to before the write has returned.
     */
    public FileInfo writeUnreferencedFile(String name, byte[] data) {
        DataDirectory disk = chooseDirectory();
        // The directories of an absent disk must not be created under its mount point.
        if (containsFile(name) || !disk.isPresent()) {
            return writeFile(name, data);
        }
        try {
            HungDisks.executeWrite(disk.getPath(), () -> disk.resultPool.writeFile(resolvePath(disk, name), data));
            return FileInfo.describeBytes(name, data);
        } catch (FileAlreadyExistsException | NoSuchFileException _) {
            // Another attempt has created the file, or the collector has deleted an empty directory.
            return writeFile(name, data);
        } catch (IOException failure) {
            failedSyncNames.add(name);
            throw convertFailure(name, failure);
        } finally {
            writeListener.accept(name);
        }
    }

    @Override
    public Path createTemporaryPath() {
        return createTemporaryPath(chooseDirectory());
    }

    Path createTemporaryPath(DataDirectory disk) {
        return disk.resolveTemporaryPath(Long.toString(temporaryFileCount.incrementAndGet()));
    }

    @Override
    public Path chooseDataDirectory() {
        return chooseDirectory().getPath();
    }

    @Override
    public List<Path> listDataDirectories() {
        return Lists.transform(listResponsiveDirectories(), DataDirectory::getPath);
    }

    @Override
    public void moveFile(Path temporaryPath, String name) throws IOException {
        Lock lock = nameLocks.get(List.of(name, listResponsiveDirectories()));
        lock.lock();
        boolean deletesCopies = movingNames.add(name);
        try {
            replaceFile(temporaryPath, name, deletesCopies);
        } finally {
            if (deletesCopies) {
                movingNames.remove(name);
            }
            lock.unlock();
            writeListener.accept(name);
            moveListener.accept(name);
        }
    }

    /** Returns the disk from which the file is read. */
    DataDirectory findDisk(String name) {
        return findDirectory(findPath(name));
    }

    interface CopyChange {
        void applyChange() throws IOException;
    }

    /** Runs {@code change} while no move replaces the file or deletes a copy of it. Does nothing if such a move is blocked. */
    void changeCopies(String name, CopyChange change) throws IOException {
        Lock lock = nameLocks.get(List.of(name, listResponsiveDirectories()));
        lock.lock();
        boolean isExclusive = movingNames.add(name);
        try {
            if (isExclusive) {
                change.applyChange();
            }
        } finally {
            if (isExclusive) {
                movingNames.remove(name);
            }
            lock.unlock();
        }
    }

    /** Makes a synced temporary file the copy that is read, and keeps those on other disks. Call it within {@link #changeCopies}. */
    void addCurrentCopy(Path temporaryPath, String name) throws IOException {
        replaceFile(temporaryPath, name, false);
    }

    /** Repeats the move if {@link #deleteEmptyDirectories} removes a parent directory first. */
    private static void moveWithParents(DataDirectory disk, Path source, Path destination) throws IOException {
        for (int attempt = 1; ; attempt++) {
            try {
                disk.createParents(destination);
                Files.move(source, destination, StandardCopyOption.ATOMIC_MOVE);
                return;
            } catch (NoSuchFileException | FileAlreadyExistsException failure) {
                if (attempt == MAXIMUM_MOVE_ATTEMPT_COUNT) {
                    throw failure;
                }
            }
        }
    }

    private void replaceFile(Path temporaryPath, String name, boolean deletesCopies) throws IOException {
        if (deletesCopies) {
            currentDirectories.remove(name);
        }
        DataDirectory disk = findDirectory(temporaryPath);
        Path destination = resolvePath(disk, name);
        moveWithParents(disk, temporaryPath, destination);
        if (!deletesCopies) {
            currentDirectories.put(name, disk);
            return;
        }
        for (DataDirectory other : listHealthyDirectories()) {
            Path replaced = resolvePath(other, name);
            if (other != disk && Files.exists(replaced)) {
                syncAncestors(destination);
                // A later move may have overtaken this one.
                if (other != currentDirectories.get(name)) {
                    Files.deleteIfExists(replaced);
                    syncAncestors(replaced);
                }
            }
        }
    }

    @Override
    public void moveFileDurably(Path temporaryPath, String name) throws IOException {
        HungDisks.executeWrite(temporaryPath, () -> syncPath(temporaryPath));
        moveDurably(temporaryPath, name);
    }

    @Override
    public FileInfo commitFile(Path temporaryPath, String name) {
        try {
            FileInfo file = readFileInfo(name, temporaryPath, IoClass.RESULT, _ -> {});
            moveFileDurably(temporaryPath, name);
            return file;
        } catch (IOException failure) {
            throw convertFailure(name, failure);
        }
    }

    @Override
    public FileInfo computeFileInfo(String name) {
        return computeFileInfo(name, _ -> {});
    }

    /** {@code progressListener} receives each read's size. */
    public FileInfo computeFileInfo(String name, IntConsumer progressListener) {
        try {
            return readFileInfo(name, findPath(name), IoClass.RESULT, progressListener);
        } catch (IOException failure) {
            throw convertFailure(name, failure);
        }
    }

    /** Returns whether a {@linkplain #listReplicaDirectories working disk} has the file with the expected size. */
    @Override
    public boolean hasExpectedSize(FileInfo expected) {
        return selectCopy(expected.name(), path -> hasSize(path, expected.sizeBytes()));
    }

    @Override
    public boolean isIntact(FileInfo expected, IoClass ioClass, IntConsumer throttle) {
        return isIntact(expected, ioClass, throttle, () -> {});
    }

    /** Also calls {@code readErrorListener} for each copy of the file that has the expected size but cannot be read. */
    public boolean isIntact(FileInfo expected, IoClass ioClass, IntConsumer throttle, Runnable readErrorListener) {
        return selectCopy(expected.name(), path -> {
            try {
                return hasSize(path, expected.sizeBytes())
                        && readFileInfo(expected.name(), path, ioClass, throttle)
                                .equals(expected);
            } catch (IOException _) {
                readErrorListener.run();
                return false;
            }
        });
    }

    private static boolean hasSize(Path path, long sizeBytes) {
        try {
            return Files.size(path) == sizeBytes;
        } catch (IOException _) {
            return false;
        }
    }

    /** Returns whether a disk has a copy of {@code name} that {@code isExpected} accepts, and makes it the one that is read. */
    private boolean selectCopy(String name, Predicate<Path> isExpected) {
        List<DataDirectory> candidates = listReplicaDirectories();
        Path preferredPath = findPath(name);
        if (candidates.contains(findDirectory(preferredPath)) && isExpected.test(preferredPath)) {
            return true;
        }
        for (DataDirectory directory : candidates) {
            Path path = resolvePath(directory, name);
            if (!path.equals(preferredPath) && isExpected.test(path)) {
                currentDirectories.put(name, directory);
                return true;
            }
        }
        return false;
    }

    /** Makes files durable that were written in place, and their directories. A file whose sync has failed is written again. */
    public void syncFiles(Collection<FileInfo> files) {
        Set<Path> paths = new LinkedHashSet<>();
        for (FileInfo file : files) {
            writeListener.accept(file.name());
            syncContents(file);
            paths.addAll(listAncestors(findPath(file.name())));
        }
        for (Path path : paths) {
            try {
                syncPath(path);
            } catch (IOException failure) {
                throw convertFailure(findDirectory(path).root.relativize(path).toString(), failure);
            }
        }
    }

    private void syncContents(FileInfo file) {
        try {
            if (failedSyncNames.contains(file.name())) {
                rewriteFile(file, findPath(file.name()), IoClass.LOAD);
                failedSyncNames.remove(file.name());
            } else {
                Path path = findPath(file.name());
                var _ = LoadCalls.executeCall(IoClass.LOAD, path, () -> {
                    syncPath(path);
                    return path;
                });
            }
        } catch (IOException failure) {
            failedSyncNames.add(file.name());
            throw convertFailure(file.name(), failure);
        }
    }

    /** Copies a file from a disk that has become read-only to a healthy one. Returns false if no such disk has it intact. */
    public boolean restoreFromReadOnlyDisk(FileInfo file, IoClass ioClass) {
        for (DataDirectory directory : listReadOnlyDirectories()) {
            Path source = resolvePath(directory, file.name());
            try {
                if (hasSize(source, file.sizeBytes()) && getRepairBytes() >= file.sizeBytes()) {
                    rewriteFile(file, source, ioClass);
                    return true;
                }
            } catch (IOException | SkyshardException failure) {
                LOG.warn("cannot copy {} to another disk: {}", source, failure.toString());
            }
        }
        return false;
    }

    /** Returns whether {@link #restoreFromReadOnlyDisk} has a disk to read from. */
    public boolean hasReadOnlyDisk() {
        return !listReadOnlyDirectories().isEmpty();
    }

    private void rewriteFile(FileInfo file, Path source, IoClass ioClass) throws IOException {
        try (CheckedInputStream input =
                        new CheckedInputStream(DiskFiles.newInputStream(source, ioClass), new CRC32C());
                PendingFile copy = createFile(file.name(), ioClass)) {
            long sizeBytes = input.transferTo(copy);
            file.checkContent(new FileInfo(
                    file.name(), sizeBytes, (int) input.getChecksum().getValue()));
            copy.commit();
        }
    }

    @Override
    public List<String> listDirectory(String directory) {
        try {
            Set<String> names = new TreeSet<>();
            visitCopies(
                    directory,
                    path -> listEntries(path)
                            .forEach(entry -> names.add(entry.getFileName().toString())));
            return List.copyOf(names);
        } catch (IOException failure) {
            throw convertFailure(directory, failure);
        }
    }

    @Override
    public List<String> listFiles(String directory) {
        return listDirectory(directory).stream()
                .map(child -> directory + "/" + child)
                .flatMap(name -> containsFile(name) ? Stream.of(name) : listFiles(name).stream())
                .toList();
    }

    /** Deletes those of {@code directory} and its subdirectories that hold no file. It is safe during writes. */
    public void deleteEmptyDirectories(String directory) {
        try {
            visitCopies(directory, LocalFileStore::deleteEmptyTree);
        } catch (IOException failure) {
            throw convertFailure(directory, failure);
        }
    }

    private static void deleteEmptyTree(Path path) throws IOException {
        if (Files.isDirectory(path, LinkOption.NOFOLLOW_LINKS)) {
            for (Path child : listEntries(path)) {
                deleteEmptyTree(child);
            }
            try {
                Files.deleteIfExists(path);
            } catch (DirectoryNotEmptyException _) {
                // The directory is in use.
            }
        }
    }

    @Override
    public void deleteByPrefix(String prefix) {
        if (resolvePath(directories.getFirst(), prefix).equals(directories.getFirst().root)) {
            throw new SkyshardException(ErrorCode.INVALID_INPUT, "prefix '" + prefix + "' names the whole file store");
        }
        try {
            visitCopies(
                    prefix,
                    path -> HungDisks.executeWrite(
                            path, () -> findDirectory(path).resultPool.deleteTree(path)));
        } catch (IOException failure) {
            throw convertFailure(prefix, failure);
        }
    }

    @Override
    public long getAvailableBytes() {
        return listHealthyDirectories().stream()
                .mapToLong(this::getAvailableBytes)
                .sum();
    }

    @Override
    public long getReplicaBytes() {
        return listHealthyDirectories().stream()
                .mapToLong(this::getReplicaBytes)
                .sum();
    }

    @Override
    public SkyshardException createSpaceError(String name, long requiredBytes, long availableBytes) {
        return new SkyshardException(
                ErrorCode.RESOURCE_EXHAUSTED,
                "the disk is full: " + name + " needs " + requiredBytes + " bytes, and " + availableBytes
                        + " are free outside the reserves of "
                        + Lists.transform(listHealthyDirectories(), DataDirectory::getPath));
    }

    /** Returns the size of the healthy disks. Directories of one file system count once. */
    public long getCapacityBytes() {
        Map<Object, Long> bytesByDevice = new HashMap<>();
        listHealthyDirectories()
                .forEach(directory -> bytesByDevice.put(directory.getDevice(), directory.getCapacityBytes()));
        return bytesByDevice.values().stream().mapToLong(Long::longValue).sum();
    }

    /** Returns a file of this store on which a system call of a load has lasted for {@code timeout}. */
    public Optional<Path> findHungFile(Duration timeout) {
        return LoadCalls.listHungFiles(timeout).stream()
                .filter(path -> directories.stream().anyMatch(directory -> path.startsWith(directory.getPath())))
                .sorted()
                .findFirst();
    }

    /** Returns whether every disk has failed a write for another reason than lack of space. */
    public boolean isReadOnly() {
        return directories.stream().noneMatch(DataDirectory::isWritable);
    }

    /** As {@link #getAvailableBytes()}, with the repair reserve. */
    public long getRepairBytes() {
        return listHealthyDirectories().stream().mapToLong(this::getRepairBytes).sum();
    }

    long getReplicaBytes(DataDirectory directory) {
        return Math.max(0, getAvailableBytes(directory) - directory.getJobReserveBytes());
    }

    private long getAvailableBytes(DataDirectory directory) {
        return Math.max(0, getRepairBytes(directory) - directory.getRepairReserveBytes());
    }

    private long getRepairBytes(DataDirectory directory) {
        return Math.max(0, directory.getUsableBytes() - reservedBytes);
    }

    /** Chooses in proportion to the available bytes, so that the disks fill together. */
    private DataDirectory chooseDirectory() {
        List<DataDirectory> candidates = listHealthyDirectories();
        DataDirectory chosen = candidates.getFirst();
        boolean hasReplicaSpace = candidates.size() > 1 && getReplicaBytes() > 0;
        long totalBytes = 0;
        for (int index = 0; index < candidates.size() && candidates.size() > 1; index++) {
            long bytes =
                    hasReplicaSpace ? getReplicaBytes(candidates.get(index)) : getRepairBytes(candidates.get(index));
            totalBytes += bytes;
            if (bytes > 0 && ThreadLocalRandom.current().nextLong(totalBytes) < bytes) {
                chosen = candidates.get(index);
            }
        }
        return chosen;
    }

    /** Detects a failed device now, instead of at the next periodic probe. */
    public void probeDisks() {
        directories.stream().filter(directory -> !directory.isHung()).forEach(DataDirectory::readProbe);
    }

    /** Returns the disks whose files count as replicas: the healthy ones, or if there is none, those that can still be read. */
    public List<DataDirectory> listReplicaDirectories() {
        return listHealthyDirectories().stream()
                .filter(DataDirectory::isReadable)
                .toList();
    }

    /** Returns the readable disks whose files do not count, because another disk is healthy. */
    private List<DataDirectory> listReadOnlyDirectories() {
        List<DataDirectory> healthy = listHealthyDirectories();
        return listResponsiveDirectories().stream()
                .filter(directory -> directory.isReadable() && !healthy.contains(directory))
                .toList();
    }

    private List<DataDirectory> listHealthyDirectories() {
        return preferDirectories(listResponsiveDirectories(), DataDirectory::isHealthy);
    }

    private List<DataDirectory> listResponsiveDirectories() {
        return preferDirectories(directories, directory -> !directory.isHung());
    }

    /** Returns all if none is preferred, so that each operation reports its own failure. */
    private static List<DataDirectory> preferDirectories(
            List<DataDirectory> all, Predicate<DataDirectory> isPreferred) {
        List<DataDirectory> preferred = all.stream().filter(isPreferred).toList();
        return preferred.isEmpty() ? all : preferred;
    }

    private DataDirectory findDirectory(Path path) {
        return directories.stream()
                .filter(directory -> path.startsWith(directory.getPath()))
                // One data directory can be mounted inside another.
                .max(Comparator.comparing(DataDirectory::getPath))
                .orElseThrow(() -> new IllegalArgumentException(path + " is in no data directory"));
    }

    private interface PathVisitor {
        void visitPath(Path path) throws IOException;
    }

    /** Visits a name on every disk, and ignores the errors of those that are known to have failed. */
    private void visitCopies(String name, PathVisitor visitor) throws IOException {
        for (DataDirectory directory : listResponsiveDirectories()) {
            try {
                visitor.visitPath(resolvePath(directory, name));
            } catch (IOException failure) {
                if (listHealthyDirectories().contains(directory)) {
                    throw failure;
                }
            }
        }
    }

    private static List<Path> listEntries(Path directory) throws IOException {
        try (DirectoryStream<Path> entries = Files.newDirectoryStream(directory)) {
            return ImmutableList.copyOf(entries);
        } catch (NoSuchFileException | NotDirectoryException _) {
            return List.of();
        }
    }

    static FileInfo readFileInfo(String name, Path path, IoClass ioClass, IntConsumer throttle) throws IOException {
        try (InputStream input = DiskFiles.newInputStream(path, ioClass)) {
            CRC32C checksum = new CRC32C();
            byte[] buffer = new byte[Math.clamp(Files.size(path), 1, FileBlocks.BLOCK_BYTES)];
            long sizeBytes = 0;
            for (int count = input.read(buffer); count > 0; count = input.read(buffer)) {
                checksum.update(buffer, 0, count);
                sizeBytes += count;
                throttle.accept(count);
            }
            return new FileInfo(name, sizeBytes, (int) checksum.getValue());
        }
    }

    private void moveDurably(Path source, String name) throws IOException {
        HungDisks.executeWrite(source, () -> {
            moveFile(source, name);
            syncAncestors(resolvePath(findDirectory(source), name));
        });
    }

    private void syncAncestors(Path path) throws IOException {
        findDirectory(path).syncAncestors(path);
    }

    private List<Path> listAncestors(Path path) {
        Path root = findDirectory(path).root;
        List<Path> ancestors = new ArrayList<>();
        for (Path directory = path.getParent();
                directory != null && directory.startsWith(root);
                directory = directory.getParent()) {
            ancestors.add(directory);
        }
        return ancestors;
    }

    private final class LocalPendingFile extends PendingFile {
        private final String name;

        private final Path temporaryPath;
        private final FileChannel channel;
        private final CRC32C checksum = new CRC32C();

        /** After a failed write the file has a gap, so it must not be committed. */
        private boolean writeFailed;

        LocalPendingFile(String name, Path temporaryPath, IoClass ioClass) throws IOException {
            this.name = name;

            this.temporaryPath = temporaryPath;
            channel = DiskFiles.openChannel(
                    temporaryPath, ioClass, StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE);
        }

        @Override
        public void write(int value) {
            write(new byte[] {(byte) value}, 0, 1);
        }

        @Override
        public void write(byte[] data, int offset, int length) {
            checksum.update(data, offset, length);
            try {
                // Bounded writes, because the channel allocates a direct buffer of each write's size.
                for (int written = 0; written < length; ) {
                    written += channel.write(ByteBuffer.wrap(
                            data, offset + written, Math.min(length - written, FileBlocks.BLOCK_BYTES)));
                }
            } catch (IOException failure) {
                writeFailed = true;
                throw convertFailure(name, failure);
            }
        }

        @Override
        public FileInfo commit(BooleanSupplier isCancelled) {
            if (writeFailed) {
                throw new SkyshardException(
                        ErrorCode.UNAVAILABLE, "cannot commit file " + name + " after a failed write");
            }
            try {
                FileInfo file = new FileInfo(name, channel.size(), (int) checksum.getValue());
                channel.force(true);
                channel.close();
                if (isCancelled.getAsBoolean()) {
                    throw new SkyshardException(ErrorCode.CANCELLED, "the write of file " + name + " was cancelled");
                }
                moveDurably(temporaryPath, name);
                return file;
            } catch (IOException failure) {
                throw convertFailure(name, failure);
            }
        }

        @Override
        public void close() {
            try {
                HungDisks.executeWrite(temporaryPath, () -> {
                    channel.close();
                    Files.deleteIfExists(temporaryPath);
                });
            } catch (IOException failure) {
                throw convertFailure(name, failure);
            }
        }
    }
}
