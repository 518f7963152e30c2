package org.skyshard.cluster.metadata;

import static org.skyshard.cluster.metadata.DataDirectoryRecovery.MISSING_ZXID_FILE;
import static org.skyshard.cluster.metadata.DataDirectoryRecovery.RESTORED_FILE;
import static org.skyshard.cluster.metadata.StoreImage.VERSION_DIRECTORY;

import com.google.protobuf.InvalidProtocolBufferException;
import java.io.File;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.apache.zookeeper.server.quorum.QuorumPeer;
import org.skyshard.cluster.concurrent.Subscription;
import org.skyshard.cluster.file.DurableFiles;
import org.skyshard.cluster.file.LocalFileStore;
import org.skyshard.cluster.node.DirectoryLock;
import org.skyshard.cluster.proto.MemberState;
import org.skyshard.cluster.proto.VoteHistory;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;

/**
 * A metadata member's directory. {@code current} is ZooKeeper's data directory. During a catch-up the former one is kept as
 * {@code previous}. Data that may hold the last copy of a write is never deleted: {@code damaged} keeps files with a gap, and
 * {@code replaced} keeps a log that a leader's may not contain.
 */
public final class MemberStorage {
    private static final String VOTE_HISTORY_FILE = "vote-history";
    private static final Set<String> DATA_DIRECTORY_ENTRIES = Set.of(
            VERSION_DIRECTORY, "myid", "initialize", RESTORED_FILE, MISSING_ZXID_FILE, MISSING_ZXID_FILE + ".tmp");

    static {
        ZooKeeperProperties.setSystemProperties();
    }

    private final Path root;
    private final Path current;
    private final Path previous;
    private final Path damaged;
    private final Path forceIdFile;
    private final Path addressesFile;
    private final Path backupScratch;

    public MemberStorage(Path root) {
        this.root = root;
        current = root.resolve("current");
        previous = root.resolve("previous");
        damaged = root.resolve("damaged");
        forceIdFile = root.resolve("force-start-id");
        addressesFile = root.resolve("skyshard-members");
        backupScratch = root.resolve("skyshard-backup.tmp");
    }

    Path getDataDirectory() {
        return current;
    }

    /** Keeps the newer side of an interrupted catch-up and returns its position. ZooKeeper must not be running. */
    MemberState recoverState() throws IOException {
        checkOwnership();
        LocalFileStore.syncPath(root.resolve(".."));
        LocalFileStore.deleteTree(backupScratch);
        MemberState state = DataDirectoryRecovery.recoverDirectory(current, damaged);
        if (state.getLastZxid() < 0 && !state.getDamaged() && !Files.exists(previous)) {
            reclaimQuarantinedData();
        }
        MemberState previousState = DataDirectoryRecovery.recoverDirectory(previous, damaged);
        if (StartupPolicy.LOG_ORDER.thenComparing(MemberState::getDamaged).compare(previousState, state) > 0) {
            deleteTree(current);
            moveDurably(previous, current);
            state = previousState;
        }
        deleteTree(previous);
        return state;
    }

    /** Returns the ID of the last forced start that this member's data follows, or 0. */
    long readForceId() throws IOException {
        return DataDirectoryRecovery.readNumber(forceIdFile, 0);
    }

    void writeForceId(long forceId) throws IOException {
        DataDirectoryRecovery.writeNumber(forceIdFile, forceId);
    }

    /** Returns an empty history if the file is absent or damaged, with which the member keeps its log at the next start. */
    VoteHistory readVoteHistory() throws IOException {
        Path file = current.resolve(VOTE_HISTORY_FILE);
        try {
            return VoteHistory.parseFrom(Files.exists(file) ? Files.readAllBytes(file) : new byte[0]);
        } catch (InvalidProtocolBufferException _) {
            return VoteHistory.getDefaultInstance();
        }
    }

    void writeVoteHistory(VoteHistory history) throws IOException {
        DurableFiles.replaceFile(
                Files.write(current.resolve(VOTE_HISTORY_FILE + DurableFiles.TEMPORARY_SUFFIX), history.toByteArray()),
                current.resolve(VOTE_HISTORY_FILE));
    }

    /** Returns whether the last quorum of this directory had another address for most members. */
    boolean isRelocated(List<String> addresses) throws IOException {
        if (!Files.exists(addressesFile)) {
            return false;
        }
        List<String> recorded = Files.readAllLines(addressesFile, StandardCharsets.ISO_8859_1);
        return addresses.stream().filter(recorded::contains).count() <= addresses.size() / 2;
    }

    void recordAddresses(List<String> addresses) throws IOException {
        DurableFiles.writeString(addressesFile, String.join("\n", addresses) + "\n");
    }

    /** Returns the directory of a permanent copy of the data. */
    Path keepReplacedData() throws IOException {
        return DataDirectoryRecovery.keepReplacedCopy(current);
    }

    /** For data that {@link StartupPolicy#isDataRedundant} accepts, or of which {@link #keepReplacedData} has made a copy. */
    void deleteRedundantData() throws IOException {
        deleteTree(current);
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

    /** Makes the next leader's epoch greater than {@code epoch}. */
    void raiseAcceptedEpoch(long epoch) throws IOException {
        Path file = current.resolve(VERSION_DIRECTORY).resolve(QuorumPeer.ACCEPTED_EPOCH_FILENAME);
        DataDirectoryRecovery.writeNumber(file, Math.max(epoch, DataDirectoryRecovery.readNumber(file, 0)));
    }

    /** Called once the member is synchronized with a leader. */
    void discardOldData() throws IOException {
        LocalFileStore.syncPath(current.resolve(VERSION_DIRECTORY));
        Files.deleteIfExists(current.resolve(MISSING_ZXID_FILE));
        Files.deleteIfExists(current.resolve(RESTORED_FILE));
        LocalFileStore.syncPath(current);
        deleteTree(previous);
    }

    /** Writes a backup of the running leader {@code zooKeeper}, without a second copy of the store in memory. */
    synchronized void writeBackup(EmbeddedZooKeeper zooKeeper, OutputStream output) throws IOException {
        try {
            EmbeddedZooKeeper.LeaderSnapshot snapshot = zooKeeper.saveLeaderSnapshot(backupScratch);
            MetadataBackup.writeArchive(snapshot.file(), current, snapshot.endZxid(), output);
        } finally {
            LocalFileStore.deleteTree(backupScratch);
        }
    }

    /** Installs a backup, as a store with a new ID, in a stopped member that has no data. */
    public void restoreBackup(Path backupFile) throws IOException {
        try (Subscription _ = DirectoryLock.lockDirectory(root)) {
            if (Files.exists(current) || Files.exists(previous)) {
                throw new SkyshardException(
                        ErrorCode.CONFLICT, root + " contains metadata; restore into an empty directory");
            }
            LocalFileStore.deleteTree(backupScratch);
            try {
                StoreImage image = MetadataBackup.readArchive(backupFile, backupScratch.resolve("extracted"));
                StoreIdentity.renewStoreId(image.getTree());
                Path staging = backupScratch.resolve("restored");
                image.saveSnapshot(staging);
                Files.createFile(staging.resolve(RESTORED_FILE));
                LocalFileStore.syncPath(staging);
                moveDurably(staging, current);
                LocalFileStore.syncPath(root.resolve(".."));
            } finally {
                LocalFileStore.deleteTree(backupScratch);
            }
        }
    }

    /** Refuses a directory in which another program uses the names that this class deletes. */
    private void checkOwnership() throws IOException {
        for (Path directory : List.of(current, previous)) {
            if (Files.exists(directory)
                    && !Files.isDirectory(directory.resolve(VERSION_DIRECTORY))
                    && !(Files.isDirectory(directory)
                            && Arrays.stream(TransactionLogCursor.listFiles(directory))
                                    .allMatch(file -> DATA_DIRECTORY_ENTRIES.contains(file.getName())))) {
                throw new SkyshardException(
                        ErrorCode.CONFLICT,
                        directory + " was not created by Skyshard, which needs that name; choose another --dir");
            }
        }
    }

    /** Earlier versions moved the whole data directory to {@code damaged/UUID}, also for a torn or a large record. */
    private void reclaimQuarantinedData() throws IOException {
        if (Files.isDirectory(damaged)) {
            Optional<File> newest = Arrays.stream(TransactionLogCursor.listFiles(damaged))
                    .filter(file ->
                            file.getName().matches("[0-9a-f-]{36}") && new File(file, VERSION_DIRECTORY).exists())
                    .max(Comparator.comparingLong(File::lastModified));
            if (newest.isPresent()) {
                moveDurably(newest.get().toPath(), previous);
            }
        }
    }

    private void moveDurably(Path source, Path destination) throws IOException {
        Files.move(source, destination, StandardCopyOption.ATOMIC_MOVE);
        LocalFileStore.syncPath(root);
    }

    /** Renames first, so that a crash cannot leave a part of the tree under its name. */
    private void deleteTree(Path directory) throws IOException {
        Path deleted = root.resolve("skyshard-deleted.tmp");
        LocalFileStore.deleteTree(deleted);
        if (Files.exists(directory)) {
            moveDurably(directory, deleted);
            LocalFileStore.deleteTree(deleted);
        }
    }
}
