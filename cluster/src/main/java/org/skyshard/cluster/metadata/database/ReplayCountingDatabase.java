package org.skyshard.cluster.metadata.database;

import java.util.concurrent.atomic.AtomicInteger;
import org.apache.zookeeper.server.DataTree;
import org.apache.zookeeper.server.Request;
import org.apache.zookeeper.server.ZKDatabase;
import org.apache.zookeeper.server.persistence.FileTxnSnapLog;

/**
 * Counts replayed transactions toward the next periodic snapshot. ZooKeeper counts only those that this process has appended, so the
 * log of a member that restarts often would grow without a limit.
 */
public class ReplayCountingDatabase extends ZKDatabase {
    private final AtomicInteger appliedTransactionCount = new AtomicInteger();

    public ReplayCountingDatabase(FileTxnSnapLog log) {
        super(log);
    }

    @Override
    public DataTree createDataTree() {
        return new ReplayableTree();
    }

    @Override
    public void addCommittedProposal(Request request) {
        super.addCommittedProposal(request);
        appliedTransactionCount.incrementAndGet();
    }

    @Override
    public int getTxnCount() {
        return Math.max(super.getTxnCount(), appliedTransactionCount.get());
    }

    @Override
    public void resetTxnCount() {
        super.resetTxnCount();
        appliedTransactionCount.set(0);
    }

    @Override
    public void clear() {
        super.clear();
        appliedTransactionCount.set(0);
    }
}
