package org.skyshard.cluster.metadata;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNullElse;
import static org.skyshard.cluster.file.DurableFiles.TEMPORARY_SUFFIX;
import static org.skyshard.cluster.metadata.StoreImage.VERSION_DIRECTORY;

import com.google.common.primitives.Longs;
import java.io.File;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.HashSet;
import java.util.Set;
import org.apache.zookeeper.server.persistence.Util;
import org.apache.zookeeper.server.quorum.QuorumPeer;
import org.apache.zookeeper.server.util.ZxidUtils;
import org.skyshard.cluster.file.DurableFiles;
import org.skyshard.cluster.file.LocalFileStore;
import org.skyshard.cluster.proto.MemberState;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reduces a ZooKeeper data directory to its {@link StoreImage}, so that a damaged member is like one with an old disk. Each step
 * may be interrupted and repeated.
 */
final class DataDirectoryRecovery {
    /** Holds {@link StoreImage#getMissingZxid} until the member has joined a quorum. */
    static final String MISSING_ZXID_FILE = "missing-zxid";

    /** Exists from a restore until the member has joined a quorum. */
    static final String RESTORED_FILE = "restored";

    static final MemberState NO_DATA = MemberState.newBuilder()
            .setEpoch(-1)
            .setLastZxid(-1)
            .setStoreId(StoreIdentity.UNUSED)
            .build();

    private static final Logger LOG = LoggerFactory.getLogger(DataDirectoryRecovery.class);

    private DataDirectoryRecovery() {}

    /** Returns the position of {@code directory}. If it has lost transactions, its files are first kept in {@code copyRoot}. */
    static MemberState recoverDirectory(Path directory, Path copyRoot) throws IOException {
        Path versionDirectory = directory.resolve(VERSION_DIRECTORY);
        if (!Files.isDirectory(versionDirectory)) {
            return NO_DATA;
        }
        Files.deleteIfExists(directory.resolve("initialize"));
        for (File file : TransactionLogCursor.listFiles(versionDirectory)) {
            if (file.getName().endsWith(TEMPORARY_SUFFIX)) {
                Files.delete(file.toPath());
            }
        }
        StoreImage image = new StoreImage(directory);
        Path missingZxidFile = directory.resolve(MISSING_ZXID_FILE);
        long missingZxid = Math.max(
                image.getMissingZxid(),
                Files.exists(missingZxidFile) ? readNumber(missingZxidFile, TransactionLogCursor.UNKNOWN_ZXID) : 0);
        if (image.getMissingZxid() > 0) {
            LOG.error(
                    "{} lacks transactions after zxid 0x{}; its files are kept in {}",
                    directory,
                    Long.toHexString(Math.max(0, image.getLastZxid())),
                    keepCopy(directory, copyRoot, false));
            writeNumber(missingZxidFile, missingZxid);
        }
        if (image.isDamaged()) {
            LOG.warn("removing torn or damaged data from {}", directory);
            rewriteFiles(versionDirectory, image);
        }
        MemberState.Builder state =
                NO_DATA.toBuilder().setDamaged(missingZxid > 0).setMissingZxid(missingZxid);
        if (image.getLastZxid() >= 0) {
            state.setEpoch(recoverEpoch(versionDirectory, image.getLastZxid(), missingZxid == 0))
                    .setLastZxid(image.getLastZxid())
                    .setStoreId(StoreIdentity.readStoreId(image.getTree()))
                    .setRestored(Files.exists(directory.resolve(RESTORED_FILE)));
        }
        return state.build();
    }

    /** Keeps a log that a leader may be about to truncate or replace, and returns the directory of the copy. */
    static Path keepReplacedCopy(Path directory) throws IOException {
        return keepCopy(directory, directory.resolveSibling("replaced"), true);
    }

    /**
     * Links the files of a data directory into a new subdirectory of {@code copyRoot}, named by the time, and returns that.
     *
     * @param copiesLogs whether ZooKeeper may still truncate the log files, which would change a link too
     */
    private static Path keepCopy(Path directory, Path copyRoot, boolean copiesLogs) throws IOException {
        Path copy = copyRoot.resolve(Instant.now().toString());
        Path versionCopy = Files.createDirectories(copy.resolve(VERSION_DIRECTORY));
        try {
            for (File file : TransactionLogCursor.listFiles(directory.resolve(VERSION_DIRECTORY))) {
                Path destination = versionCopy.resolve(file.getName());
                if (copiesLogs && Util.isLogFileName(file.getName())) {
                    LocalFileStore.syncPath(Files.copy(file.toPath(), destination));
                } else {
                    Files.createLink(destination, file.toPath());
                }
            }
        } catch (IOException failure) {
            LocalFileStore.deleteTree(copy);
            throw failure;
        }
        for (Path path : new Path[] {versionCopy, copy, copyRoot, copyRoot.resolve("..")}) {
            LocalFileStore.syncPath(path);
        }
        return copy;
    }

    /** Returns {@code fallback} if the file is absent or holds no number. */
    static long readNumber(Path file, long fallback) throws IOException {
        return Files.exists(file)
                ? requireNonNullElse(Longs.tryParse(Files.readString(file, ISO_8859_1)), fallback)
                : fallback;
    }

    static void writeNumber(Path file, long value) throws IOException {
        DurableFiles.writeString(file, Long.toString(value));
    }

    /** The transactions stay in a log instead of a new snapshot, because a leader may truncate the uncommitted ones. */
    private static void rewriteFiles(Path versionDirectory, StoreImage image) throws IOException {
        Set<String> keptNames = new HashSet<>();
        File snapshot = image.getSnapshot();
        if (snapshot != null) {
            keptNames.add(snapshot.getName());
            long snapshotZxid = StoreImage.parseZxid(snapshot);
            if (image.getLastZxid() > snapshotZxid) {
                Path temporaryFile = versionDirectory.resolve("rewritten" + TEMPORARY_SUFFIX);
                String logName;
                try (OutputStream output = Files.newOutputStream(temporaryFile)) {
                    logName = Util.makeLogName(TransactionLogCursor.copyTransactions(
                            versionDirectory, snapshotZxid, image.getLastZxid(), output));
                }
                DurableFiles.replaceFile(temporaryFile, versionDirectory.resolve(logName));
                keptNames.add(logName);
            }
        }
        for (File file : TransactionLogCursor.listFiles(versionDirectory)) {
            String name = file.getName();
            if ((Util.isLogFileName(name) || Util.isSnapshotFileName(name)) && !keptNames.contains(name)) {
                Files.delete(file.toPath());
            }
        }
        LocalFileStore.syncPath(versionDirectory);
    }

    /**
     * The two epoch files have no checksum, and claim that the log is complete up to their epoch. The claim counts only if they agree
     * and no transaction is missing. Otherwise the last transaction gives the epoch, which orders all acknowledged writes too.
     */
    private static long recoverEpoch(Path versionDirectory, long lastZxid, boolean isComplete) throws IOException {
        Path currentFile = versionDirectory.resolve(QuorumPeer.CURRENT_EPOCH_FILENAME);
        Path acceptedFile = versionDirectory.resolve(QuorumPeer.ACCEPTED_EPOCH_FILENAME);
        long currentEpoch = readNumber(currentFile, -1);
        long acceptedEpoch = readNumber(acceptedFile, -1);
        long epoch = Math.max(
                ZxidUtils.getEpochFromZxid(lastZxid), isComplete && currentEpoch == acceptedEpoch ? currentEpoch : 0);
        if (currentEpoch != epoch) {
            writeNumber(currentFile, epoch);
        }
        if (acceptedEpoch < epoch) {
            writeNumber(acceptedFile, epoch);
        }
        return epoch;
    }
}
