package org.skyshard.coordinator.query;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Collections;
import org.junit.jupiter.api.Test;

class LookupLoadsTest {
    private final LookupLoads loads = new LookupLoads(() -> 2);
    private final HedgeDelay hedgeDelay = new HedgeDelay(Duration.ofMillis(40));

    private void recordAnswers(int count, Duration firstLatency, Duration secondLatency) {
        for (int index = 0; index < count; index++) {
            loads.recordAnswer("first", firstLatency.toNanos(), hedgeDelay);
            loads.recordAnswer("second", secondLatency.toNanos(), hedgeDelay);
        }
    }

    private void beginRequests(String workerId, int count) {
        Collections.nCopies(count, workerId).forEach(loads::beginRequest);
    }

    @Test
    void avoidsAWorkerOnlyWhileItsRequestsPileUp() {
        beginRequests("first", 8);
        assertThat(loads.isLoaded("first")).isTrue();
        assertThat(loads.isLoaded("second")).isFalse();
        loads.endRequest("first");
        assertThat(loads.isLoaded("first")).isFalse();
    }

    @Test
    void sendsAColdWorkerOneRequestAtATimeUntilItIsWarm() {
        recordAnswers(8, Duration.ofMillis(300), Duration.ofMillis(1));
        assertThat(loads.isLoaded("first")).isFalse();
        beginRequests("first", 1);
        beginRequests("second", 1);
        assertThat(loads.isLoaded("first")).isTrue();
        assertThat(loads.isLoaded("second")).isFalse();
        recordAnswers(8, Duration.ofMillis(1), Duration.ofMillis(1));
        assertThat(loads.isLoaded("first")).isFalse();
    }

    @Test
    void detectsAColdWorkerWhoseRequestsLoseToHedges() {
        beginRequests("first", 1);
        beginRequests("second", 1);
        for (int index = 0; index < 8; index++) {
            loads.recordCancellation("first", Duration.ofMillis(45).toNanos(), hedgeDelay);
            loads.recordCancellation("second", Duration.ofMillis(1).toNanos(), hedgeDelay);
        }
        assertThat(loads.isLoaded("first")).isTrue();
        assertThat(loads.isLoaded("second")).isFalse();
    }

    @Test
    void reportsSaturationOnlyForAMajorityOfTheWorkers() {
        beginRequests("first", 5000);
        assertThat(loads.areMostWorkersSaturated()).isFalse();
        beginRequests("second", 64);
        assertThat(loads.areMostWorkersSaturated()).isTrue();
        loads.endRequest("second");
        assertThat(loads.areMostWorkersSaturated()).isFalse();
    }

    @Test
    void keepsTheFirstReplicaWhileAllWorkersAreLate() {
        recordAnswers(500, Duration.ofMillis(300), Duration.ofMillis(100));
        beginRequests("first", 4);
        assertThat(loads.isLoaded("first")).isFalse();
    }

    @Test
    void keepsTheFirstReplicaWhileAllWorkersAreBusy() {
        beginRequests("first", 100);
        beginRequests("second", 40);
        assertThat(loads.isLoaded("first")).isFalse();
    }
}
