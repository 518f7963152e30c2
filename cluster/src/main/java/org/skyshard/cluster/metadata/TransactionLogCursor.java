package org.skyshard.cluster.metadata;

import java.io.BufferedOutputStream;
import java.io.Closeable;
import java.io.DataOutputStream;
import java.io.File;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Iterator;
import java.util.stream.Stream;
import org.apache.zookeeper.server.persistence.FileTxnLog;
import org.apache.zookeeper.server.util.ZxidUtils;
import org.jspecify.annotations.Nullable;
import org.skyshard.cluster.metadata.TransactionLogFile.LogRecord;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads the consecutive transactions that follow a snapshot, across log files. The zxids of an epoch count up from 1. They do not
 * show whether the end of an epoch, or a whole one, is missing; {@link StoreImage} checks that.
 */
final class TransactionLogCursor implements Closeable {
    /** The value of {@link #getHighestZxid} if a part of the data could not be read at all. */
    static final long UNKNOWN_ZXID = Long.MAX_VALUE;

    private static final Logger LOG = LoggerFactory.getLogger(TransactionLogCursor.class);

    private final Iterator<File> remainingFiles;
    private final long snapshotZxid;
    private @Nullable TransactionLogFile file;
    private long lastZxid;
    private long highestZxid = -1;
    private boolean damaged;

    TransactionLogCursor(Path versionDirectory, long snapshotZxid) throws IOException {
        this.snapshotZxid = snapshotZxid;
        lastZxid = snapshotZxid;
        remainingFiles = Arrays.asList(FileTxnLog.getLogFiles(listFiles(versionDirectory), snapshotZxid + 1))
                .iterator();
    }

    static File[] listFiles(Path directory) throws IOException {
        try (Stream<Path> paths = Files.list(directory)) {
            return paths.map(Path::toFile).toArray(File[]::new);
        }
    }

    /**
     * Writes the transactions after {@code snapshotZxid}, up to {@code endZxid}, as one log file, and returns the zxid of
     * the first. Fails if any is missing.
     */
    static long copyTransactions(Path versionDirectory, long snapshotZxid, long endZxid, OutputStream destination)
            throws IOException {
        DataOutputStream output = new DataOutputStream(new BufferedOutputStream(destination));
        TransactionLogFile.writeFileHeader(output);
        long firstZxid = endZxid;
        try (TransactionLogCursor cursor = new TransactionLogCursor(versionDirectory, snapshotZxid)) {
            while (cursor.lastZxid < endZxid) {
                LogRecord record = cursor.readTransaction();
                if (record == null) {
                    throw new IOException("the log in " + versionDirectory + " lacks the transaction after zxid 0x"
                            + Long.toHexString(cursor.lastZxid));
                }
                firstZxid = Math.min(firstZxid, record.getZxid());
                record.writeRecord(output);
            }
        }
        output.flush();
        return firstZxid;
    }

    /** Returns the next transaction, or null at the end of the log or at its first gap. */
    @Nullable
    LogRecord readTransaction() throws IOException {
        for (LogRecord record = readRecord(); record != null; record = readRecord()) {
            long zxid = record.getZxid();
            if (zxid > lastZxid) {
                // Bytes after damage may be the data of a torn record, even if they look like a record.
                if (record.followsDamage() || (zxid != lastZxid + 1 && ZxidUtils.getCounterFromZxid(zxid) != 1)) {
                    skipRemainder();
                    damaged = true;
                    return null;
                }
                lastZxid = zxid;
                return record;
            }
            damaged |= zxid > snapshotZxid;
        }
        return null;
    }

    /** Reads to the end of the last file, for {@link #getHighestZxid}. */
    void skipRemainder() throws IOException {
        while (readRecord() != null) {
            damaged = true;
        }
    }

    /** Returns the highest zxid of a change among the records that were read or skipped, or -1. */
    long getHighestZxid() {
        return highestZxid;
    }

    /** Returns whether the files hold anything but the returned transactions, earlier ones and padding. */
    boolean isDamaged() {
        return damaged;
    }

    @Override
    public void close() throws IOException {
        if (file != null) {
            file.close();
        }
    }

    /** A file that cannot be opened is a failure of the process; one that cannot be read is damaged. */
    private @Nullable LogRecord readRecord() throws IOException {
        while (file != null || remainingFiles.hasNext()) {
            if (file == null) {
                file = new TransactionLogFile(remainingFiles.next().toPath());
            }
            try {
                LogRecord record = file.readRecord();
                if (record != null) {
                    highestZxid = Math.max(highestZxid, record.isRejectedRequest() ? -1 : record.getZxid());
                    return record;
                }
                damaged |= file.isDamaged();
            } catch (IOException failure) {
                LOG.error("cannot read a transaction log: {}", failure.toString());
                highestZxid = UNKNOWN_ZXID;
                damaged = true;
            }
            file.close();
            file = null;
        }
        return null;
    }
}
