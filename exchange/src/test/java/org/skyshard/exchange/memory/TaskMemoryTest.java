package org.skyshard.exchange.memory;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.skyshard.cluster.setting.Settings;
import org.skyshard.common.chunk.TableData;
import org.skyshard.executor.api.DimensionCache;
import org.skyshard.executor.api.MemoryBudget;

/** The memory of the replicated columns that joins share (FAIL58). */
class TaskMemoryTest {
    private static final long HEAP_BYTES = 1_000_000_000;
    private static final long COLUMN_BYTES = 30_000_000;

    private final TaskMemory memory = new WorkerMemory(HEAP_BYTES, 2, new Settings(Map.of())).tasks;
    private final DimensionCache cache = memory.createDimensionCache();
    private final TableData table = Reflection.newProxy(TableData.class, (_, _, _) -> 0);
    private int loadCount;

    @Test
    void reservesSharedColumnsBeyondTheirPoolOnceFromTheOperators() {
        try (DimensionCache.Lease first = cache.openLease();
                DimensionCache.Lease second = cache.openLease()) {
            for (int column = 0; column < 13; column++) {
                assertThat(acquireColumn(first, column)).isNotNull();
                assertThat(acquireColumn(second, column)).isNotNull();
            }

            assertThat(loadCount).isEqualTo(13);
            assertThat(acquireColumn(first, 13))
                    .as("a column beyond both limits")
                    .isNull();
            assertThat(memory.dimensionTables().getReservedBytes()).isEqualTo(200_000_000);
            assertThat(memory.scanOperators().getReservedBytes()).isEqualTo(190_000_000);
        }

        assertThat(memory.dimensionTables().getReservedBytes()).isZero();
        assertThat(memory.scanOperators().getReservedBytes()).isZero();
    }

    @Test
    void reservesNothingIfTheOverflowIsRefused() {
        MemoryBudget primary = new MemoryBudget(100, null);
        MemoryBudget budget = OverflowMemory.combineBudgets(primary, new MemoryBudget(50, new MemoryBudget(10, null)));

        assertThat(budget.tryReserve(111)).isFalse();
        assertThat(primary.getReservedBytes()).isZero();
        assertThat(budget.tryReserve(110)).isTrue();
    }

    private @Nullable Integer acquireColumn(DimensionCache.Lease lease, int column) {
        return lease.acquireValue(
                table, column, Integer.class, tryResize -> tryResize.test(COLUMN_BYTES) ? ++loadCount : null);
    }
}
