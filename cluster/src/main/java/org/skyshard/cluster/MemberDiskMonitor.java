package org.skyshard.cluster;

import com.google.common.collect.Comparators;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.skyshard.cluster.concurrent.Subscription;
import org.skyshard.cluster.file.DataDirectory;
import org.skyshard.cluster.metadata.MemberConfiguration;
import org.skyshard.cluster.metadata.MetadataMember;

/**
 * Detects a hung disk of a metadata member, whose ZooKeeper keeps its phase meanwhile. The member first reports itself as unreachable,
 * and after {@code disk.timeout} leaves its quorum until the disk responds, so that a leader is replaced. It does not exit, because a
 * restarted member cannot vote while another is down. The only member of a store keeps its role.
 */
public final class MemberDiskMonitor implements Subscription {
    /** Several times the delay after which a leader drops a follower. */
    private static final Duration STALL_TIMEOUT = Duration.ofSeconds(10);

    private final List<DiskWatchdog> watchdogs = new ArrayList<>();

    public MemberDiskMonitor(MetadataMember member, MemberConfiguration configuration, Duration diskTimeout) {
        DataDirectory directory =
                new DataDirectory(configuration.dataDirectory().resolve("skyshard-probe")).prepareDirectories();
        watchdogs.add(new DiskWatchdog(directory, Comparators.min(STALL_TIMEOUT, diskTimeout), member::setDiskStalled));
        if (configuration.members().size() > 1) {
            watchdogs.add(new DiskWatchdog(directory, diskTimeout, member::setSuspended));
        }
    }

    @Override
    public void close() {
        watchdogs.forEach(DiskWatchdog::close);
    }
}
