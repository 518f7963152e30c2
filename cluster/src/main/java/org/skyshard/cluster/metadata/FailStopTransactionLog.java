package org.skyshard.cluster.metadata;

import java.io.IOException;
import java.nio.file.Path;
import org.apache.zookeeper.server.ExitCode;
import org.apache.zookeeper.server.Request;
import org.apache.zookeeper.server.persistence.FileTxnSnapLog;
import org.apache.zookeeper.util.ServiceUtils;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Ends the process when a write of the transaction log fails. ZooKeeper would rejoin the quorum and append after the torn
 * record, at which every replay stops, and so acknowledge transactions that are not durable.
 */
final class FailStopTransactionLog extends FileTxnSnapLog {
    private static final Logger LOG = LoggerFactory.getLogger(FailStopTransactionLog.class);

    FailStopTransactionLog(Path dataDirectory) throws IOException {
        super(dataDirectory.toFile(), dataDirectory.toFile());
    }

    @Override
    public boolean append(Request request) throws IOException {
        try {
            return super.append(request);
        } catch (IOException failure) {
            throw haltProcess(failure);
        }
    }

    @Override
    public void commit() throws IOException {
        try {
            super.commit();
        } catch (IOException failure) {
            throw haltProcess(failure);
        }
    }

    @Override
    public void rollLog() throws IOException {
        try {
            super.rollLog();
        } catch (IOException failure) {
            throw haltProcess(failure);
        }
    }

    private IOException haltProcess(IOException failure) {
        LOG.error("cannot write the transaction log in {}; exiting: {}", getDataLogDir(), failure.toString());
        ServiceUtils.requestSystemExit(ExitCode.UNEXPECTED_ERROR.getValue());
        return failure;
    }
}
