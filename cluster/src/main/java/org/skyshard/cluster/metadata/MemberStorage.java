package org.skyshard.cluster.metadata;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import java.util.zip.ZipOutputStream;
import org.apache.zookeeper.server.DataTree;
import org.apache.zookeeper.server.ZKDatabase;
import org.apache.zookeeper.server.persistence.FileTxnSnapLog;
import org.skyshard.cluster.concurrent.Subscription;
import org.skyshard.cluster.file.LocalFileStore;
import org.skyshard.cluster.node.DirectoryLock;
import org.skyshard.cluster.proto.MemberState;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A metadata member's directory. {@code current} is ZooKeeper's data directory. During a catch-up the former one is
 * kept as {@code previous}; data that cannot be read is kept as {@code damaged}.
 *
 * <p>A backup is a ZIP file with one ZooKeeper snapshot, which has its own format version and checksum.
 */
public final class MemberStorage {
    private static final Logger LOG = LoggerFactory.getLogger(MemberStorage.class);
    private static final String VERSION_DIRECTORY = "version-2";
    private static final MemberState NO_DATA =
            MemberState.newBuilder().setEpoch(-1).setLastZxid(-1).build();

    static {
        // Without this, ZooKeeper gives an empty member zxid 0, and lets it vote.
        System.setProperty("zookeeper.db.autocreate", "false");
    }

    private final Path root;
    private final Path current;
    private final Path previous;
    private final Path damaged;

    public MemberStorage(Path root) {
        this.root = root;
        current = root.resolve("current");
        previous = root.resolve("previous");
        damaged = root.resolve("damaged");
    }

    Path getDataDirectory() {
        return current;
    }

    /** Keeps the newer side of an interrupted catch-up and returns its position. ZooKeeper must not be running. */
    MemberState recoverState() throws IOException {
        MemberState state = readStateOrQuarantine(current);
        MemberState previousState = readStateOrQuarantine(previous);
        if (StartupPolicy.LOG_ORDER.compare(previousState, state) > 0) {
            deleteTree(current);
            moveDurably(previous, current);
            state = previousState;
        }
        deleteTree(previous);
        return state.toBuilder().setDamaged(Files.exists(damaged)).build();
    }

    /** Leaves an empty data directory, with which ZooKeeper joins an established quorum but never votes. */
    void prepareCatchUp() throws IOException {
        if (Files.exists(current)) {
            moveDurably(current, previous);
        }
        Files.createDirectories(current.resolve(VERSION_DIRECTORY));
        LocalFileStore.syncPath(current);
        LocalFileStore.syncPath(root);
    }

    /** Lets ZooKeeper vote even without data, as the member with the oldest log. */
    void prepareVote(MemberState state) throws IOException {
        if (state.getLastZxid() < 0) {
            deleteTree(current);
            Files.createDirectories(current.resolve(VERSION_DIRECTORY));
            Files.createFile(current.resolve("initialize"));
            LocalFileStore.syncPath(current);
            LocalFileStore.syncPath(root);
        }
    }

    /** Called once the member is synchronized with a leader. */
    void discardOldData() throws IOException {
        syncDataDirectory();
        deleteTree(previous);
        deleteTree(damaged);
    }

    /** Makes the names of ZooKeeper's files durable. */
    private void syncDataDirectory() throws IOException {
        LocalFileStore.syncPath(current.resolve(VERSION_DIRECTORY));
    }

    /**
     * Returns a backup of a running member. ZooKeeper's snapshots are inconsistent without the log that follows them,
     * so the files are copied, snapshots first, and replayed into a new snapshot.
     */
    synchronized byte[] createBackup() throws IOException {
        Path copy = root.resolve("backup");
        deleteTree(copy);
        Path versionDirectory = Files.createDirectories(copy.resolve(VERSION_DIRECTORY));
        try {
            for (String pattern : List.of("snapshot.*", "log.*")) {
                try (var files = Files.newDirectoryStream(current.resolve(VERSION_DIRECTORY), pattern)) {
                    for (Path file : files) {
                        Files.copy(file, versionDirectory.resolve(file.getFileName()));
                    }
                }
            }
            FileTxnSnapLog log = new FileTxnSnapLog(copy.toFile(), copy.toFile());
            ZKDatabase database = new ZKDatabase(log);
            try {
                database.loadDataBase();
                Path snapshot = log.save(database.getDataTree(), database.getSessionWithTimeOuts(), false)
                        .toPath();
                ByteArrayOutputStream backup = new ByteArrayOutputStream();
                try (ZipOutputStream archive = new ZipOutputStream(backup)) {
                    archive.putNextEntry(new ZipEntry(snapshot.getFileName().toString()));
                    Files.copy(snapshot, archive);
                }
                return backup.toByteArray();
            } finally {
                database.close();
            }
        } finally {
            deleteTree(copy);
        }
    }

    /** Installs a backup in a stopped member that has no data. */
    public void restoreBackup(Path backupFile) throws IOException {
        try (Subscription _ = DirectoryLock.lockDirectory(root);
                ZipInputStream archive = new ZipInputStream(Files.newInputStream(backupFile))) {
            if (Files.exists(current) || Files.exists(previous)) {
                throw new SkyshardException(
                        ErrorCode.CONFLICT, root + " contains metadata; restore into an empty directory");
            }
            ZipEntry entry = archive.getNextEntry();
            if (entry == null || !entry.getName().matches("snapshot\\.[0-9a-f]+")) {
                throw new SkyshardException(ErrorCode.INVALID_INPUT, backupFile + " is not a metadata backup");
            }
            Path staging = root.resolve("backup");
            deleteTree(staging);
            Path versionDirectory = Files.createDirectories(staging.resolve(VERSION_DIRECTORY));
            Path snapshot = versionDirectory.resolve(entry.getName());
            Files.copy(archive, snapshot);
            readState(staging);
            LocalFileStore.syncPath(snapshot);
            LocalFileStore.syncPath(versionDirectory);
            moveDurably(staging, current);
        }
    }

    private MemberState readStateOrQuarantine(Path directory) throws IOException {
        try {
            return readState(directory);
        } catch (IOException | IllegalArgumentException failure) {
            Path destination =
                    Files.createDirectories(damaged).resolve(UUID.randomUUID().toString());
            LOG.error("cannot read {}; moving it to {}: {}", directory, destination, failure.toString());
            moveDurably(directory, destination);
            return NO_DATA;
        }
    }

    private static MemberState readState(Path directory) throws IOException {
        if (!Files.isDirectory(directory.resolve(VERSION_DIRECTORY))) {
            return NO_DATA;
        }
        Files.deleteIfExists(directory.resolve("initialize"));
        FileTxnSnapLog log = new FileTxnSnapLog(directory.toFile(), directory.toFile());
        try {
            long lastZxid = replayLog(log);
            if (lastZxid < 0) {
                return NO_DATA;
            }
            Path epochFile = directory.resolve(VERSION_DIRECTORY).resolve("currentEpoch");
            long epoch = lastZxid >> 32;
            if (Files.exists(epochFile)) {
                long storedEpoch = Long.parseLong(Files.readString(epochFile).strip());
                if (storedEpoch < epoch) {
                    // A crash between receiving a snapshot and recording its epoch; ZooKeeper would refuse to start.
                    Files.delete(epochFile);
                }
                epoch = Math.max(epoch, storedEpoch);
            }
            return MemberState.newBuilder()
                    .setEpoch(epoch)
                    .setLastZxid(lastZxid)
                    .build();
        } finally {
            log.close();
        }
    }

    /**
     * Returns the last zxid, or -1 without data. ZooKeeper silently skips a damaged snapshot and the rest of a damaged log file.
     * The zxids also jump at each epoch, so a jump proves missing transactions only if the tree's digest first differs there.
     */
    private static long replayLog(FileTxnSnapLog log) throws IOException {
        DataTree tree = new DataTree();
        AtomicLong firstMismatchZxid = new AtomicLong(-1);
        AtomicLong previousZxid = new AtomicLong(-1);
        Set<Long> zxidsAfterJumps = new HashSet<>();
        tree.addDigestWatcher(zxid -> firstMismatchZxid.compareAndSet(-1, zxid));
        long lastZxid = log.restore(tree, new ConcurrentHashMap<>(), (header, _, _) -> {
            long zxid = header.getZxid();
            if (zxid > Math.max(previousZxid.getAndSet(zxid), log.getLastSnapshotInfo().zxid) + 1) {
                zxidsAfterJumps.add(zxid);
            }
        });
        if (zxidsAfterJumps.contains(firstMismatchZxid.get())) {
            throw new IOException(
                    "transactions are missing before zxid 0x" + Long.toHexString(firstMismatchZxid.get()));
        }
        return lastZxid;
    }

    private void moveDurably(Path source, Path destination) throws IOException {
        Files.move(source, destination, StandardCopyOption.ATOMIC_MOVE);
        LocalFileStore.syncPath(root);
    }

    /** Renames first, so that a crash cannot leave a part of the tree under its name. */
    private void deleteTree(Path directory) throws IOException {
        Path deleted = root.resolve("deleted");
        LocalFileStore.deleteTree(deleted);
        if (Files.exists(directory)) {
            moveDurably(directory, deleted);
            LocalFileStore.deleteTree(deleted);
        }
    }
}
