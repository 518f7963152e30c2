package org.skyshard.storage.scan;

import com.google.common.base.CharMatcher;
import com.sun.management.OperatingSystemMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.OptionalLong;

/** Estimates the memory that the page cache can use for this process's files, on the machine and in its cgroup. */
final class PageCacheCapacity {
    private PageCacheCapacity() {}

    static long estimateBytes() {
        long limitBytes =
                ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
        long processBytes = readBytes("/proc/self/status", "RssAnon:")
                .orElse(Runtime.getRuntime().maxMemory());
        return Math.clamp(
                limitBytes - processBytes,
                0,
                readBytes("/proc/meminfo", "MemAvailable:").orElse(limitBytes));
    }

    /** Returns nothing on a system other than Linux. */
    private static OptionalLong readBytes(String file, String label) {
        try {
            return Files.readAllLines(Path.of(file)).stream()
                    .filter(line -> line.startsWith(label))
                    .mapToLong(
                            line -> Long.parseLong(CharMatcher.inRange('0', '9').retainFrom(line)) << 10)
                    .findFirst();
        } catch (IOException _) {
            return OptionalLong.empty();
        }
    }
}
