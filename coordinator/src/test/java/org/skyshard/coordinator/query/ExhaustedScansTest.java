package org.skyshard.coordinator.query;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.skyshard.coordinator.query.ExhaustedScans.Action;

class ExhaustedScansTest {
    private final ExhaustedScans scans = new ExhaustedScans();

    @Test
    @Timeout(60)
    void suspendsYoungerScansUntilAnOlderOneEnds() throws InterruptedException {
        assertThat(LongStream.of(0, 1, 2, 3, 1, 3, 2, 0, 1, 0).mapToObj(scans::reportExhaustion))
                .containsExactly(
                        Action.RETRY_ALONE,
                        Action.RETRY,
                        Action.RETRY,
                        Action.RETRY,
                        Action.RETRY,
                        Action.SUSPEND,
                        Action.SUSPEND,
                        Action.RETRY,
                        Action.SUSPEND,
                        Action.RETRY_ALONE);
        scans.removeScan(0);
        scans.awaitResumption(1);
        scans.awaitResumption(2);
        assertThat(scans.reportExhaustion(2)).isEqualTo(Action.SUSPEND);
        scans.removeScan(2);
        scans.removeScan(1);
        scans.awaitResumption(3);
        assertThat(scans.reportExhaustion(3)).isEqualTo(Action.RETRY_ALONE);
    }
}
