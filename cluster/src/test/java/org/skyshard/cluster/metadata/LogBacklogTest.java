package org.skyshard.cluster.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class LogBacklogTest {
    private static final int MEGABYTE = 1 << 20;

    private final LogBacklog backlog = new LogBacklog(320L * MEGABYTE);

    @Test
    void isExceededOnlyByOldTransactionsThatAreNotSynced() {
        for (int zxid = 1; zxid <= 100; zxid++) {
            backlog.addTransaction(zxid, MEGABYTE, zxid - 5, TimeUnit.SECONDS.toNanos(zxid));
        }
        assertThat(backlog.isExceeded()).as("a disk that keeps up").isFalse();
        for (int zxid = 101; zxid <= 120; zxid++) {
            backlog.addTransaction(zxid, MEGABYTE, 100, TimeUnit.SECONDS.toNanos(101));
        }
        assertThat(backlog.isExceeded()).as("a burst").isFalse();
        backlog.addTransaction(121, 0, 100, TimeUnit.SECONDS.toNanos(104));
        assertThat(backlog.isExceeded()).isTrue();
        backlog.clearTransactions();
        assertThat(backlog.isExceeded()).isFalse();
    }
}
