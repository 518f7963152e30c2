package org.skyshard.executor.operator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import org.junit.jupiter.api.Test;

class ArrayLeaseTest {
    @Test
    void padsArraysOfEverySize() {
        for (int count = 0; count < 70_000; count += count < 66_000 ? 1 : 1000) {
            try (ArrayLease lease = new ArrayLease()) {
                assertThat(lease.takeInts(count).length).isGreaterThanOrEqualTo(count + ArrayLease.PADDING);
            }
        }
    }

    @Test
    void reusesAnArrayOnlyAfterItsLeaseIsClosed() {
        try (ArrayLease outer = new ArrayLease()) {
            long[] returned;
            long[] retained;
            try (ArrayLease inner = new ArrayLease()) {
                returned = inner.takeLongs(1000);
                retained = outer.takeLongs(1000);
                Arrays.fill(returned, 7);
            }
            assertThat(retained).isNotSameAs(returned);
            assertThat(outer.takeZeroLongs(900)).isSameAs(returned).startsWith(new long[900]);
            assertThat(outer.takeLongs(1000)).isNotSameAs(retained).isNotSameAs(returned);
        }
    }

    @Test
    void keepsOnlyASmallPoolBetweenTasks() {
        long[] array = leaseLongArrays(8);
        ArrayLease.trimThreadPool();
        assertThat(leaseLongArrays(1)).isNotSameAs(array);

        array = leaseLongArrays(1);
        ArrayLease.trimThreadPool();
        assertThat(leaseLongArrays(1)).isSameAs(array);
    }

    /** Returns the first of {@code count} arrays of 256 KiB, which the next lease gets first. */
    private static long[] leaseLongArrays(int count) {
        try (ArrayLease lease = new ArrayLease()) {
            long[] first = lease.takeLongs(1 << 15);
            for (int index = 1; index < count; index++) {
                var _ = lease.takeLongs(1 << 15);
            }
            return first;
        }
    }
}
