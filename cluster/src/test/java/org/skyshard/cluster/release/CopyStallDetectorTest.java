package org.skyshard.cluster.release;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.skyshard.cluster.membership.NodeInfo;
import org.skyshard.cluster.node.NodeRole;
import org.skyshard.cluster.proto.ReplicaStatus;

class CopyStallDetectorTest {
    private static final NodeInfo WORKER = new NodeInfo("worker-0", NodeRole.WORKER, 0, "", 0, "host", 1, 0, "");

    private final CopyStallDetector detector = new CopyStallDetector(Duration.ofSeconds(60));

    private boolean isReceiver(long second, boolean hasPendingCopies, long copiedBytes) {
        ReplicaStatus status = ReplicaStatus.newBuilder()
                .setHasPendingCopies(hasPendingCopies)
                .setCopiedBytes(copiedBytes)
                .build();
        return detector.selectReceivers(Map.of(WORKER, status), SECONDS.toNanos(second))
                .containsKey(WORKER);
    }

    @Test
    void excludesWorkerTemporarilyAfterTimeoutWithoutProgress() {
        assertThat(isReceiver(0, false, 0)).isTrue();
        assertThat(isReceiver(100, true, 0)).isTrue();
        assertThat(isReceiver(200, true, 1)).isTrue();
        assertThat(isReceiver(261, true, 1)).isFalse();
        assertThat(isReceiver(380, false, 1)).isFalse();
        assertThat(isReceiver(382, false, 1)).isTrue();
    }
}
