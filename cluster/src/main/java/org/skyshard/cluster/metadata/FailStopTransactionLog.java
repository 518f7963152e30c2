package org.skyshard.cluster.metadata;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Throwables;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import org.apache.zookeeper.server.DataTree;
import org.apache.zookeeper.server.ExitCode;
import org.apache.zookeeper.server.Request;
import org.apache.zookeeper.server.SyncRequestProcessor;
import org.apache.zookeeper.server.persistence.FileTxnSnapLog;
import org.apache.zookeeper.util.ServiceUtils;
import org.skyshard.cluster.file.LocalFileStore;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Ends the process when a write of the transaction log fails. ZooKeeper would rejoin the quorum and append after the torn
 * record, at which every replay stops, and so acknowledge transactions that are not durable.
 *
 * <p>It also syncs every snapshot and the name of every new file, which ZooKeeper does not.
 */
final class FailStopTransactionLog extends FileTxnSnapLog {
    private static final Logger LOG = LoggerFactory.getLogger(FailStopTransactionLog.class);
    private static final ExecutorService WRITE_EXECUTOR = Executors.newCachedThreadPool(
            Thread.ofPlatform().daemon().name("metadata-log-", 0).factory());

    private interface Write {
        boolean runWrite() throws IOException;
    }

    /** Whether the next append creates a file. */
    private volatile boolean logClosed = true;

    private volatile boolean directorySyncNeeded;
    private volatile boolean syncsBlocked;
    private volatile long appendedZxid = -1;
    private volatile long syncedZxid = -1;
    private volatile long snapshotZxid = -1;

    FailStopTransactionLog(Path dataDirectory) throws IOException {
        super(dataDirectory.toFile(), dataDirectory.toFile());
    }

    @Override
    public boolean append(Request request) throws IOException {
        try {
            boolean appended = writeUninterruptibly(() -> super.append(request));
            if (appended) {
                appendedZxid = request.getHdr().getZxid();
                if (logClosed) {
                    logClosed = false;
                    directorySyncNeeded = true;
                }
            }
            return appended;
        } catch (IOException failure) {
            throw haltProcess(failure);
        }
    }

    @Override
    public void commit() throws IOException {
        try {
            long zxid = appendedZxid;
            var _ = writeUninterruptibly(() -> {
                super.commit();
                return true;
            });
            if (directorySyncNeeded) {
                directorySyncNeeded = false;
                syncDirectory();
            }
            syncedZxid = zxid;
            awaitExitIfBlocked();
        } catch (IOException failure) {
            throw haltProcess(failure);
        }
    }

    @Override
    public void rollLog() throws IOException {
        try {
            super.rollLog();
            logClosed = true;
        } catch (IOException failure) {
            throw haltProcess(failure);
        }
    }

    @Override
    public boolean truncateLog(long zxid) {
        logClosed = true;
        appendedZxid = Math.min(appendedZxid, zxid);
        syncedZxid = Math.min(syncedZxid, zxid);
        snapshotZxid = Math.min(snapshotZxid, zxid);
        return super.truncateLog(zxid);
    }

    /** An unsynced snapshot would be written in place, over an intact one of the same zxid. */
    @Override
    public File save(DataTree tree, ConcurrentHashMap<Long, Integer> sessions, boolean sync) throws IOException {
        long zxid = tree.lastProcessedZxid;
        File snapshot = super.save(tree, sessions, true);
        snapshotZxid = zxid;
        syncDirectory();
        return snapshot;
    }

    /** Returns the last transaction that this process has made durable, or -1. */
    long getSyncedZxid() {
        return syncedZxid;
    }

    /** Like {@link #getSyncedZxid}, but includes the transactions that this process has stored only in a snapshot. */
    long getStoredZxid() {
        return Math.max(syncedZxid, snapshotZxid);
    }

    void syncDirectory() throws IOException {
        var _ = writeUninterruptibly(() -> {
            LocalFileStore.syncPath(getDataLogDir().toPath());
            return true;
        });
        awaitExitIfBlocked();
    }

    /** Keeps every later sync from returning, so that nothing beyond a later {@link #getSyncedZxid} is ever acknowledged. */
    void blockSyncs() {
        syncsBlocked = true;
    }

    private void awaitExitIfBlocked() {
        if (syncsBlocked) {
            new Semaphore(0).acquireUninterruptibly();
        }
    }

    /**
     * ZooKeeper stops its peer thread by an interrupt, which would close the {@code FileChannel} in use and so end the process.
     * It never interrupts the {@link SyncRequestProcessor}, which writes the log of a serving member.
     */
    private static boolean writeUninterruptibly(Write write) throws IOException {
        if (Thread.currentThread() instanceof SyncRequestProcessor) {
            return write.runWrite();
        }
        try {
            return requireNonNull(Uninterruptibles.getUninterruptibly(WRITE_EXECUTOR.submit(write::runWrite)));
        } catch (ExecutionException failure) {
            Throwable cause = requireNonNull(failure.getCause());
            Throwables.throwIfUnchecked(cause);
            throw (IOException) cause;
        }
    }

    private IOException haltProcess(IOException failure) {
        LOG.error("cannot write the transaction log in {}; exiting: {}", getDataLogDir(), failure.toString());
        ServiceUtils.requestSystemExit(ExitCode.UNEXPECTED_ERROR.getValue());
        return failure;
    }
}
