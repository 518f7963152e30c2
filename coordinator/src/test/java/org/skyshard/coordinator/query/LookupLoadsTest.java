package org.skyshard.coordinator.query;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import org.junit.jupiter.api.Test;

class LookupLoadsTest {
    private final LookupLoads loads = new LookupLoads(() -> 2);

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
    void keepsTheFirstReplicaWhileAllWorkersAreBusy() {
        beginRequests("first", 100);
        beginRequests("second", 40);
        assertThat(loads.isLoaded("first")).isFalse();
    }
}
