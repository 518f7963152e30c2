package org.skyshard.coordinator.release;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.roaringbitmap.RoaringBitmap;
import org.skyshard.ingest.proto.UnitRequest;

class UnitQueuesTest {
    @Test
    void runsAFailingUnitOnceOnEachOfItsReplicas() {
        UnitQueues queues = createQueues("a", "b", "c");

        assertThat(queues.takeUnit("a")).isZero();
        assertThat(queues.takeUnit("b")).isNull();
        assertThat(queues.requeueUnit(0, "a")).isTrue();
        assertThat(queues.takeUnit("a")).isNull();
        assertThat(queues.takeUnit("d")).isNull();
        assertThat(queues.takeUnit("c")).isZero();
        assertThat(queues.takeUnit("b")).isNull();
        assertThat(queues.requeueUnit(0, "c")).isTrue();
        assertThat(queues.takeUnit("c")).isNull();
        assertThat(queues.takeUnit("b")).isZero();
        assertThat(queues.requeueUnit(0, "b")).isFalse();
    }

    @Test
    void doesNotRequeueAUnitWithoutReplicas() {
        UnitQueues queues = createQueues();

        assertThat(queues.takeUnit("a")).isZero();
        assertThat(queues.requeueUnit(0, "a")).isFalse();
    }

    private static UnitQueues createQueues(String... replicaIds) {
        UnitRequest.Builder unit = UnitRequest.newBuilder();
        List.of(replicaIds).forEach(id -> unit.addReplicasBuilder().setId(id));
        return new UnitQueues(
                List.of(unit.build()),
                new int[] {0},
                Maps.toMap(List.of("a", "b", "c", "d"), _ -> new RoaringBitmap()));
    }
}
