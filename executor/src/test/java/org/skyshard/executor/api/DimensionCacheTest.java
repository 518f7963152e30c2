package org.skyshard.executor.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.skyshard.common.DataType;
import org.skyshard.common.chunk.MemoryTableData;
import org.skyshard.common.chunk.TableData;

class DimensionCacheTest {
    private final MemoryBudget memory = new MemoryBudget(250, null);
    private final DimensionCache cache = new DimensionCache(memory, 300);
    private final TableData table = new MemoryTableData(List.of(DataType.BIGINT), List.of());
    private int loadCount;

    @Test
    void reservesAValueOnceWhileAnyLeaseHoldsIt() {
        try (DimensionCache.Lease first = cache.openLease()) {
            assertThat(acquireColumn(first, 0)).isEqualTo("column 0");
            try (DimensionCache.Lease second = cache.openLease()) {
                assertThat(acquireColumn(second, 0)).isEqualTo("column 0");
                assertThat(acquireColumn(second, 1)).isEqualTo("column 1");
                assertThat(acquireColumn(second, 2)).isNull();
                assertThat(memory.getReservedBytes()).isEqualTo(200);
            }
            assertThat(memory.getReservedBytes()).isEqualTo(100);
            assertThat(acquireColumn(first, 1)).isEqualTo("column 1");
        }
        assertThat(memory.getReservedBytes()).isZero();
        assertThat(loadCount).isEqualTo(3);
    }

    @Test
    void evictsIdleValuesBeyondItsLimit() {
        for (int column = 0; column < 40; column++) {
            try (DimensionCache.Lease lease = cache.openLease()) {
                assertThat(acquireColumn(lease, column)).isNotNull();
            }
        }
        assertThat(cache.getIdleEntries().estimatedSize()).isBetween(1L, 3L);
    }

    @Test
    void releasesTheMemoryOfAFailedLoad() {
        try (DimensionCache.Lease lease = cache.openLease()) {
            assertThatThrownBy(() -> lease.acquireValue(table, 0, String.class, tryResize -> {
                        throw new IllegalStateException("reserved=" + tryResize.test(200));
                    }))
                    .hasMessage("reserved=true");
            assertThat(memory.getReservedBytes()).isZero();
            assertThat(acquireColumn(lease, 0)).isEqualTo("column 0");
        }
    }

    private @Nullable String acquireColumn(DimensionCache.Lease lease, int column) {
        return lease.acquireValue(table, column, String.class, tryResize -> {
            loadCount++;
            return tryResize.test(100) ? "column " + column : null;
        });
    }
}
