package org.skyshard.coordinator.job;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.skyshard.cluster.metadata.MetadataOperation;
import org.skyshard.cluster.metadata.MetadataStore;
import org.skyshard.coordinator.job.store.StoreGeneration;
import org.skyshard.coordinator.protocol.GenerationState;

class RecoveryPeriodTest {
    private static final long DAY_MILLIS = Duration.ofDays(1).toMillis();
    private static final long NOW_MILLIS = 1000 * DAY_MILLIS;

    private static StoreGeneration startPeriod(GenerationState.Builder state, long startMillis) {
        MetadataStore metadata = new SimulatedMetadataStore(new Random(1));
        metadata.commit(new MetadataOperation.Create(
                "/job-generation-state", state.build().toByteArray()));
        StoreGeneration generation = new StoreGeneration(metadata);
        var _ = generation.fetchUndoEndTime(startMillis);
        return generation;
    }

    @Test
    void shortensTheRestartPeriodOfAFastClock() {
        StoreGeneration generation =
                startPeriod(GenerationState.newBuilder().setStartsRestartPeriod(true), NOW_MILLIS + 30 * DAY_MILLIS);

        generation.limitPeriods(NOW_MILLIS);

        assertThat(generation.fetchExpiryEndTime(NOW_MILLIS, NOW_MILLIS + 1)).isZero();
        assertThat(generation.fetchExpiryEndTime(NOW_MILLIS, NOW_MILLIS)).isEqualTo(NOW_MILLIS + DAY_MILLIS);
    }

    @Test
    void shortensAnUndoPeriodOnlyBeyondAnOrdinaryClockDifference() {
        StoreGeneration generation = startPeriod(GenerationState.newBuilder().setStartsUndoPeriod(true), NOW_MILLIS);

        generation.limitPeriods(NOW_MILLIS - 1000);
        assertThat(generation.fetchUndoEndTime(0)).isEqualTo(NOW_MILLIS + DAY_MILLIS);

        generation.limitPeriods(NOW_MILLIS - DAY_MILLIS);
        assertThat(generation.fetchUndoEndTime(0)).isEqualTo(NOW_MILLIS);
    }
}
