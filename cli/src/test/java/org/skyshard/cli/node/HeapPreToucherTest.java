package org.skyshard.cli.node;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class HeapPreToucherTest {
    @Test
    void growsTheHeapOnlyOnceTheOldGenerationGrows() {
        Runtime runtime = Runtime.getRuntime();
        IdleHeapReleaser.releaseHeap();
        try (HeapPreToucher toucher = new HeapPreToucher()) {
            toucher.checkHeap();
            toucher.checkHeap();
            assertThat(runtime.totalMemory()).isLessThan(runtime.maxMemory() / 4);

            byte[] retained = new byte[(int) (runtime.maxMemory() / 32)];
            toucher.checkHeap();

            assertThat(runtime.totalMemory()).isGreaterThan(runtime.maxMemory() / 4 + retained.length);
        }
    }
}
