package org.skyshard.cluster.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.FutureTask;
import org.apache.zookeeper.ZooDefs;
import org.apache.zookeeper.server.DataTree;
import org.apache.zookeeper.server.Request;
import org.apache.zookeeper.txn.CreateSessionTxn;
import org.apache.zookeeper.txn.TxnHeader;
import org.apache.zookeeper.util.ServiceUtils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FailStopTransactionLogTest {
    @AfterEach
    void restoreExitProcedure() {
        ServiceUtils.setSystemExitProcedure(Runtime.getRuntime()::halt);
    }

    @Test
    void completesTheWritesOfAnInterruptedPeerThread(@TempDir Path directory) throws Exception {
        List<Integer> exitStatuses = new CopyOnWriteArrayList<>();
        ServiceUtils.setSystemExitProcedure(exitStatuses::add);
        FailStopTransactionLog log = new FailStopTransactionLog(directory);
        TxnHeader header = new TxnHeader(1, 1, 7, 0, ZooDefs.OpCode.createSession);
        FutureTask<Boolean> writes = new FutureTask<>(() -> {
            Thread.currentThread().interrupt();
            log.append(new Request(1, 1, header.getType(), header, new CreateSessionTxn(1000), header.getZxid()));
            log.commit();
            log.save(new DataTree(), new ConcurrentHashMap<>(), true);
            return Thread.interrupted();
        });
        try {
            Thread.ofPlatform().start(writes);
            assertThat(writes).succeedsWithin(Duration.ofMinutes(1)).isEqualTo(true);
            assertThat(exitStatuses).isEmpty();
            assertThat(log.getLastLoggedZxid()).isEqualTo(header.getZxid());
        } finally {
            log.close();
        }
    }
}
