package org.skyshard.worker.schedule;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class OutlierDetectorTest {
    private static final long WINDOW_NANOS = 500_000_000;
    private static final int THREAD_COUNT = 4;

    private final OutlierDetector detector = new OutlierDetector(THREAD_COUNT, 0);
    private final List<TaskCost> costs =
            Stream.generate(TaskCost::new).limit(20).toList();
    private long nanos;

    @Test
    void findsATaskThatStaysExpensive() {
        assertThat(runWindow(3, 100, 1, true)).isEqualTo(-1);
        assertThat(runWindow(3, 100, 1, true)).isEqualTo(3);
    }

    @Test
    void ignoresTasksThatAreExpensiveForOneWindow() {
        for (int index = 0; index < costs.size(); index++) {
            assertThat(runWindow(index, 100, 1, true)).isEqualTo(-1);
        }
    }

    @Test
    void waitsLongerWhenChunksAreNotCached() {
        for (int window = 1; window < 10; window++) {
            assertThat(runWindow(3, 100, 1, false)).isEqualTo(-1);
        }
        assertThat(runWindow(3, 100, 1, false)).isEqualTo(3);
    }

    @Test
    void ignoresModerateCostsAndIdleThreads() {
        for (int window = 0; window < 20; window++) {
            assertThat(runWindow(3, 8, 1, true)).isEqualTo(-1);
        }
        for (int window = 0; window < 20; window++) {
            assertThat(runWindow(3, 100, 0.1, true)).isEqualTo(-1);
        }
    }

    private int runWindow(int expensiveIndex, int costRatio, double utilization, boolean cached) {
        long unitNanos = Math.round(utilization * THREAD_COUNT * WINDOW_NANOS / (costs.size() - 1 + costRatio));
        for (int index = 0; index < costs.size(); index++) {
            costs.get(index).addSlice(index == expensiveIndex ? costRatio * unitNanos : unitNanos, 1000);
        }
        nanos += WINDOW_NANOS;
        return detector.findOutlier(costs, cached, nanos);
    }
}
