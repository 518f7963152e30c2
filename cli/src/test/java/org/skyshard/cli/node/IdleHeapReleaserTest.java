package org.skyshard.cli.node;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.HotSpotDiagnosticMXBean;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.skyshard.cluster.node.NodeConfiguration;
import org.skyshard.cluster.node.NodeRole;
import org.skyshard.cluster.setting.Settings;

class IdleHeapReleaserTest {
    @Test
    void ignoresPeriodicMaintenanceButNotQueries() {
        IdleHeapReleaser releaser = new IdleHeapReleaser(
                NodeConfiguration.createLocal("worker", NodeRole.WORKER, Path.of(""), "", Settings.EMPTY));
        releaser.close();
        // The timeout is 24 checks. Maintenance allocates 10 MB at every sixth, and a scan 1 GB at check 60.
        IntStream releaseChecks = IntStream.rangeClosed(1, 100)
                .filter(check ->
                        releaser.hasIdleTimeoutElapsed(check / 6 * (10L << 20) + (check >= 60 ? 1L << 30 : 0)));
        assertThat(releaseChecks).containsExactly(24, 48, 84);
    }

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
