package org.skyshard.coordinator.schedule;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.entry;

import java.util.Map;
import org.junit.jupiter.api.Test;
import org.skyshard.common.client.ScanTail;

class ChunkTimelineTest {
    private final ChunkTimeline timeline = new ChunkTimeline();

    @Test
    void recordsTheSharesOfChunksAndTheSlowestWorkers() {
        timeline.recordPartial("a", 49, 100, 10);
        timeline.recordPartial("b", 50, 100, 20);
        timeline.recordPartial("c", 89, 100, 30);
        timeline.recordPartial("d", 90, 100, 40);
        timeline.recordPartial("e", 99, 100, 50);
        timeline.recordPartial("a", 100, 100, 900);

        Map<String, Long> counters = timeline.createCounters();

        assertThat(counters)
                .contains(
                        entry("half_chunks_millis", 20L),
                        entry("ninety_percent_chunks_millis", 40L),
                        entry("first_worker_millis", 20L),
                        entry("last_worker_millis", 900L));
        assertThat(ScanTail.readSlowestWorkers(counters))
                .containsExactly(entry("a", 900L), entry("e", 50L), entry("d", 40L));
    }

    @Test
    void usesTheEndOfAStageThatARowLimitStopped() {
        timeline.recordPartial("a", 1, 100, 7);

        assertThat(timeline.createCounters().values()).containsOnly(7L);
    }
}
