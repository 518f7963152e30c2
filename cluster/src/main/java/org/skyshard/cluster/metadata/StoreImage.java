package org.skyshard.cluster.metadata;

import com.google.common.io.ByteStreams;
import java.io.DataInputStream;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.ConcurrentHashMap;
import java.util.zip.Adler32;
import java.util.zip.CheckedInputStream;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.server.DataTree;
import org.apache.zookeeper.server.TxnLogEntry;
import org.apache.zookeeper.server.persistence.FileSnap;
import org.apache.zookeeper.server.persistence.FileTxnLog;
import org.apache.zookeeper.server.persistence.FileTxnSnapLog;
import org.apache.zookeeper.server.persistence.Util;
import org.apache.zookeeper.server.util.SerializeUtils;
import org.apache.zookeeper.server.util.ZxidUtils;
import org.jspecify.annotations.Nullable;
import org.skyshard.cluster.metadata.TransactionLogFile.LogRecord;
import org.skyshard.cluster.metadata.database.ReplayableTree;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The newest state that a ZooKeeper data directory holds without a gap: an intact snapshot and the consecutive transactions
 * after it. Loading it changes no file.
 */
final class StoreImage {
    static final String VERSION_DIRECTORY = "version-2";

    private static final Logger LOG = LoggerFactory.getLogger(StoreImage.class);

    /** A snapshot ends with the Adler-32 of all earlier bytes, and the string "/". */
    private static final int SNAPSHOT_SEAL_BYTES = 13;

    private static final long NO_LIMIT = Long.MAX_VALUE;

    private final Path directory;
    private DataTree tree = new ReplayableTree();
    private final ConcurrentHashMap<Long, Integer> sessions = new ConcurrentHashMap<>();
    private @Nullable File snapshot;
    private long lastZxid = -1;
    private long highestZxid = -1;
    private boolean damaged;

    /** Loads the data directory {@code directory}, which must contain {@link #VERSION_DIRECTORY}. */
    StoreImage(Path directory) throws IOException {
        this.directory = directory;
        File[] files = TransactionLogCursor.listFiles(directory.resolve(VERSION_DIRECTORY));
        boolean hasChanges = FileTxnLog.getLogFiles(files, 0).length > 0;
        for (File file : Util.sortDataDir(files, FileSnap.SNAPSHOT_FILE_PREFIX, false)) {
            if (Util.isSnapshotFileName(file.getName())) {
                if (hasValidChecksum(file.toPath()) && loadState(file)) {
                    snapshot = file;
                    return;
                }
                LOG.warn("snapshot {} is damaged, or the log lacks transactions that it needs", file);
                long zxid = parseZxid(file);
                // The counter 0 marks the start of an epoch, and is no transaction.
                highestZxid = Math.max(highestZxid, ZxidUtils.getCounterFromZxid(zxid) == 0 ? -1 : zxid);
                hasChanges |= zxid > 0;
                damaged = true;
            }
        }
        tree = new ReplayableTree();
        lastZxid = -1;
        if (hasChanges) {
            highestZxid = TransactionLogCursor.UNKNOWN_ZXID;
            damaged = true;
        }
    }

    static long parseZxid(File snapshotFile) {
        return Util.getZxidFromName(snapshotFile.getName(), FileSnap.SNAPSHOT_FILE_PREFIX);
    }

    DataTree getTree() {
        return tree;
    }

    /** Returns the snapshot that the state starts from, or null without data. */
    @Nullable
    File getSnapshot() {
        return snapshot;
    }

    /** Returns -1 without data. */
    long getLastZxid() {
        return lastZxid;
    }

    /** Returns the highest zxid that the files mention beyond this state, or 0 if they mention none, as after a torn write. */
    long getMissingZxid() {
        return highestZxid > lastZxid ? highestZxid : 0;
    }

    /** Returns whether ZooKeeper might load another state from these files, or fail. */
    boolean isDamaged() {
        return damaged;
    }

    /** Durably writes this state as a snapshot of the data directory {@code destination}. */
    void saveSnapshot(Path destination) throws IOException {
        FileTxnSnapLog log = new FailStopTransactionLog(destination);
        try {
            log.save(tree, sessions, true);
        } finally {
            log.close();
        }
    }

    /** Returns false if the snapshot is unusable. One taken under writes needs the log up to the zxid of its digest. */
    private boolean loadState(File snapshotFile) throws IOException {
        if (!loadSnapshot(snapshotFile)) {
            return false;
        }
        long verifiedZxid = replayLog(NO_LIMIT);
        if (verifiedZxid < lastZxid) {
            damaged = true;
            if (!loadSnapshot(snapshotFile)) {
                return false;
            }
            replayLog(verifiedZxid);
        }
        DataTree.ZxidDigest pendingDigest = tree.getDigestFromLoadedSnapshot();
        if (pendingDigest != null) {
            highestZxid = Math.max(highestZxid, pendingDigest.getZxid());
        }
        return pendingDigest == null;
    }

    private boolean loadSnapshot(File snapshotFile) {
        tree = new ReplayableTree();
        sessions.clear();
        FileSnap reader = new FileSnap(snapshotFile.getParentFile()) {
            @Override
            protected List<File> findNValidSnapshots(int count) {
                return List.of(snapshotFile);
            }
        };
        try {
            lastZxid = reader.deserialize(tree, sessions);
            return true;
        } catch (IOException failure) {
            LOG.error("cannot load {}: {}", snapshotFile, failure.toString());
            return false;
        }
    }

    /**
     * Applies the transactions up to {@code limitZxid}, and returns the last zxid before which none is missing. The zxids jump
     * at each epoch, so a jump is verified only when a later transaction has the digest of the replayed tree. A mismatch alone
     * proves nothing: the snapshot may contain the effects of transactions that follow it.
     */
    private long replayLog(long limitZxid) throws IOException {
        FileTxnSnapLog processor = new FileTxnSnapLog(directory.toFile(), directory.toFile());
        long verifiedZxid = lastZxid;
        try (TransactionLogCursor cursor = new TransactionLogCursor(directory.resolve(VERSION_DIRECTORY), lastZxid)) {
            for (LogRecord record = cursor.readTransaction();
                    record != null && record.getZxid() <= limitZxid;
                    record = cursor.readTransaction()) {
                TxnLogEntry entry = SerializeUtils.deserializeTxn(record.body());
                processor.processTransaction(entry.getHeader(), tree, sessions, entry.getTxn());
                boolean digestMatches = entry.getDigest() == null
                        ? !record.isRejectedRequest()
                        : entry.getDigest().getTreeDigest() == tree.getTreeDigest();
                if (digestMatches || (verifiedZxid == lastZxid && record.getZxid() == lastZxid + 1)) {
                    verifiedZxid = record.getZxid();
                }
                lastZxid = record.getZxid();
            }
            highestZxid = Math.max(highestZxid, cursor.getHighestZxid());
            damaged |= cursor.isDamaged();
            return verifiedZxid;
        } catch (KeeperException failure) {
            throw new IOException("cannot replay the log in " + directory + ": " + failure.getMessage(), failure);
        } finally {
            processor.close();
        }
    }

    /** ZooKeeper compares the checksum only after it has allocated whatever the damaged lengths say. */
    private static boolean hasValidChecksum(Path snapshotFile) throws IOException {
        long bodyBytes = Files.size(snapshotFile) - SNAPSHOT_SEAL_BYTES;
        try (InputStream input = Files.newInputStream(snapshotFile)) {
            try {
                CheckedInputStream body =
                        new CheckedInputStream(ByteStreams.limit(input, Math.max(0, bodyBytes)), new Adler32());
                body.transferTo(OutputStream.nullOutputStream());
                DataInputStream seal = new DataInputStream(input);
                return seal.readLong() == body.getChecksum().getValue()
                        && seal.readInt() == 1
                        && seal.readByte() == '/';
            } catch (IOException _) {
                return false;
            }
        }
    }
}
