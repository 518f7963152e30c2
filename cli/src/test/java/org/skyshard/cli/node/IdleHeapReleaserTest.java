package org.skyshard.cli.node;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.HotSpotDiagnosticMXBean;
import java.lang.management.ManagementFactory;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class IdleHeapReleaserTest {
    @Test
    void shrinksTheHeapAndRestoresTheOptions() {
        HotSpotDiagnosticMXBean options = ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
        options.setVMOption("MaxHeapFreeRatio", "100");
        assertThat(Stream.generate(() -> new byte[1 << 20]).limit(400).toList()).hasSize(400);
        long committedBytes = Runtime.getRuntime().totalMemory();

        IdleHeapReleaser.releaseHeap();

        assertThat(Runtime.getRuntime().totalMemory()).isLessThan(committedBytes);
        assertThat(options.getVMOption("MaxHeapFreeRatio").getValue()).isEqualTo("100");
    }
}
