package org.skyshard.cluster;

import com.google.common.collect.Comparators;
import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.apache.zookeeper.server.ExitCode;
import org.skyshard.cluster.concurrent.Subscription;
import org.skyshard.cluster.file.DataDirectory;
import org.skyshard.cluster.metadata.MemberConfiguration;
import org.skyshard.cluster.metadata.MetadataMember;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Detects a hung disk of a metadata member, whose ZooKeeper keeps its phase meanwhile. The member first reports itself as unreachable,
 * and exits after {@code disk.timeout}, so that a leader is replaced. The only member of a store keeps waiting for its disk.
 */
public final class MemberDiskMonitor implements Subscription {
    private static final Logger LOG = LoggerFactory.getLogger(MemberDiskMonitor.class);

    /** Several times the delay after which a leader drops a follower. */
    private static final Duration STALL_TIMEOUT = Duration.ofSeconds(10);

    /** The log may be on the hung disk. */
    private static final Duration LOGGING_TIMEOUT = Duration.ofSeconds(1);

    private final List<DiskWatchdog> watchdogs = new ArrayList<>();

    public MemberDiskMonitor(MetadataMember member, MemberConfiguration configuration, Duration diskTimeout) {
        DataDirectory directory =
                new DataDirectory(configuration.dataDirectory().resolve("skyshard-probe")).prepareDirectories();
        watchdogs.add(new DiskWatchdog(directory, Comparators.min(STALL_TIMEOUT, diskTimeout), member::setDiskStalled));
        if (configuration.members().size() > 1) {
            watchdogs.add(new DiskWatchdog(directory, diskTimeout, _ -> haltProcess(configuration)));
        }
    }

    private static void haltProcess(MemberConfiguration configuration) {
        Thread logger = Thread.ofPlatform()
                .daemon()
                .start(() ->
                        LOG.error("a write to {} has exceeded disk.timeout; exiting", configuration.dataDirectory()));
        Uninterruptibles.joinUninterruptibly(logger, LOGGING_TIMEOUT);
        Runtime.getRuntime().halt(ExitCode.UNEXPECTED_ERROR.getValue());
    }

    @Override
    public void close() {
        watchdogs.forEach(DiskWatchdog::close);
    }
}
