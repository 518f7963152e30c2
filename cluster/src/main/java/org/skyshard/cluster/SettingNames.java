package org.skyshard.cluster;

import java.util.Collection;
import java.util.List;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;

/** The names that {@code --set} accepts. Every role accepts all of them, so one list of options serves a cluster. */
public final class SettingNames {
    static final List<String> NAMES = List.of(
            "admission.scan_slots",
            "admission.user_scan_slots",
            "disk.extra_directories",
            "disk.repair_reserve_percent",
            "disk.reserved_bytes",
            "disk.timeout",
            "http.configuration",
            "http.url",
            "job.replication",
            "job.retention",
            "job.scrub_bytes_per_second",
            "job.sweep_interval",
            "job.time_limit",
            "job.verification_interval",
            "load.segment_bytes",
            "log.format",
            "log.level",
            "log.library_level",
            "memory.idle_timeout",
            "metadata.session_timeout",
            "planner.exchange_bytes",
            "query.direct_producers",
            "query.disk_quota",
            "query.duplicated_percent",
            "query.heartbeat_timeout",
            "query.hedge_delay",
            "query.holder_timeout",
            "query.partial_lease",
            "query.progress_timeout",
            "query.replication_age",
            "query.scan_memory",
            "query.sync_time_limit",
            "query.unavailable_grace",
            "release.lease",
            "repair.bytes_per_second",
            "repair.delay",
            "repair.deletion_delay",
            "repair.stall_timeout",
            "scan.bytes_per_second",
            "scan.idle_priority",
            "scan.mode",
            "scan.page_cache",
            "scan.read_ahead",
            "scan.reads_per_second",
            "scan.sharing",
            "scan.threads",
            "scan.warm_up",
            "scrub.bytes_per_second",
            "scrub.interval",
            "storage.directory_cache");

    private SettingNames() {}

    /** Fails with INVALID_INPUT on an unknown name; the message lists the names with its prefix, or else all names. */
    public static void validateNames(Collection<String> names) {
        for (String name : names) {
            if (!NAMES.contains(name)) {
                String prefix = name.substring(0, name.indexOf('.') + 1);
                List<String> candidates =
                        NAMES.stream().filter(known -> known.startsWith(prefix)).toList();
                throw new SkyshardException(
                        ErrorCode.INVALID_INPUT,
                        "unknown setting '" + name + "' in --set; expected one of "
                                + String.join(", ", candidates.isEmpty() ? NAMES : candidates));
            }
        }
    }
}
