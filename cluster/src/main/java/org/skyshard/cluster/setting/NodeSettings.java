package org.skyshard.cluster.setting;

import static org.skyshard.cluster.setting.SettingType.BOOLEAN;
import static org.skyshard.cluster.setting.SettingType.TEXT;
import static org.skyshard.cluster.setting.SettingType.ofChoices;
import static org.skyshard.cluster.setting.SettingType.ofDurations;
import static org.skyshard.cluster.setting.SettingType.ofIntegers;
import static org.skyshard.cluster.setting.SettingType.ofNumbers;
import static org.skyshard.cluster.setting.SettingType.ofSizes;

import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;

/** Every setting of a node. SettingsTest generates docs/settings.md from these definitions. */
public final class NodeSettings {
    private static final Map<String, Setting<?>> SETTINGS = new TreeMap<>();
    private static final String COORDINATOR = "coordinator";
    private static final String WORKER = "worker";
    private static final String BOTH = "coordinator, worker";
    private static final String ALL = "all";
    private static final SettingType<String> LOG_LEVELS =
            ofChoices("all", "trace", "debug", "info", "warn", "error", "off");

    public static final Setting<Integer> ADMISSION_SCAN_SLOTS = defineSetting(
            "admission.scan_slots", ofIntegers(1), COORDINATOR, "600", "Scans that run at once in the cluster.");
    public static final Setting<Integer> ADMISSION_USER_SCAN_SLOTS = defineSetting(
            "admission.user_scan_slots",
            ofIntegers(1),
            COORDINATOR,
            "none",
            "Scans that one user runs at once on one coordinator.");
    public static final Setting<Duration> ARCHIVE_CHECK_INTERVAL = defineSetting(
            "archive.check_interval",
            ofDurations("1ms"),
            COORDINATOR,
            "1h",
            "The pause between the listings of the archives that update `archives_damaged`.");
    public static final Setting<String> DISK_EXTRA_DIRECTORIES = defineSetting(
            "disk.extra_directories",
            TEXT,
            WORKER,
            "none",
            "Comma-separated absolute paths of existing directories, one on each further disk. The worker uses a subdirectory named by its ID, and spreads its files over these and `--dir` by free space.");
    public static final Setting<Double> DISK_JOB_RESERVE_PERCENT = defineSetting(
            "disk.job_reserve_percent",
            ofNumbers(0, 100),
            WORKER,
            "5",
            "Space beyond `disk.repair_reserve_percent`, measured alike, that the loads, repairs and moves of releases leave for results and spills.");
    public static final Setting<Double> DISK_REPAIR_RESERVE_PERCENT = defineSetting(
            "disk.repair_reserve_percent",
            ofNumbers(0, 100),
            BOTH,
            "5",
            "Space beyond `disk.reserved_bytes` that results and spills leave for checkpoints, uploads and the repair of results and damaged files. It is a share of the node's files plus the disk's free space at the node's start, so other programs' files do not count.");
    public static final Setting<Long> DISK_RESERVED_BYTES = defineSetting(
            "disk.reserved_bytes",
            ofSizes(0),
            BOTH,
            "128m",
            "Free space on each disk that only checkpoints and results under 64 KiB may use.");
    public static final Setting<Duration> DISK_TIMEOUT = defineSetting(
            "disk.timeout",
            ofDurations("1ms"),
            ALL,
            "60s",
            "How long a small synchronous write may take before the node stops using that disk. Without another, it leaves the membership. A metadata member leaves its quorum until the write returns. A load's access to a file may hang for five times as long.");
    public static final Setting<Long> DOWNLOAD_BYTES_PER_SECOND = defineSetting(
            "download.bytes_per_second",
            ofSizes(0),
            WORKER,
            "50m, or no limit on loopback without `download.url`",
            "The rate of all downloads from `download.port`; 0 for no limit.");
    public static final Setting<Integer> DOWNLOAD_PORT = defineSetting(
            "download.port",
            ofIntegers(0, 65_535),
            WORKER,
            "none",
            "The port on which clients download results with signed links; 0 for any free port.");
    public static final Setting<String> DOWNLOAD_URL = defineSetting(
            "download.url",
            TEXT,
            WORKER,
            "from the advertised host and `download.port`",
            "The HTTPS base URL under which clients reach `download.port`.");
    public static final Setting<String> HTTP_CONFIGURATION = defineSetting(
            "http.configuration",
            TEXT,
            BOTH,
            "`http.yaml` in `--credentials`",
            "Users, TLS and quotas. A worker uses only `tls`, for `download.port`.");
    public static final Setting<String> HTTP_URL = defineSetting(
            "http.url",
            TEXT,
            COORDINATOR,
            "from the advertised host and `--port`",
            "The base URL to which other coordinators redirect clients, and from which they [fetch results during an upgrade](tap.md#large-downloads).");
    public static final Setting<Duration> JOB_PREVIEW_RETENTION = defineSetting(
            "job.preview_retention",
            ofDurations("0s"),
            COORDINATOR,
            "1h",
            "How long an aborted job keeps the partial results for its preview, if they have at most 64 MiB for each worker.");
    public static final Setting<Integer> JOB_REPLICATION = defineSetting(
            "job.replication",
            ofIntegers(1),
            COORDINATOR,
            "3",
            "Failure domains that hold each result, upload and checkpoint; 1 counts as 2.");
    public static final Setting<Duration> JOB_RETENTION = defineSetting(
            "job.retention", ofDurations("1ms"), COORDINATOR, "7d", "The lifetime of a job and its result.");
    public static final Setting<Long> JOB_SCRUB_BYTES_PER_SECOND = defineSetting(
            "job.scrub_bytes_per_second",
            ofSizes(1),
            COORDINATOR,
            "1m",
            "The least mean rate at which each worker's stored results are checksummed. The default covers 90 GB a day.");
    public static final Setting<Duration> JOB_SWEEP_INTERVAL = defineSetting(
            "job.sweep_interval",
            ofDurations("1ms"),
            COORDINATOR,
            "15s",
            "The pause between passes that expire jobs and repair their files.");
    public static final Setting<Duration> JOB_TIME_LIMIT = defineSetting(
            "job.time_limit",
            ofDurations("0s"),
            COORDINATOR,
            "none",
            "The longest execution of a job, without its time in the queue.");
    public static final Setting<Duration> JOB_VERIFICATION_INTERVAL = defineSetting(
            "job.verification_interval",
            ofDurations("0s"),
            COORDINATOR,
            "30m",
            "The interval of the passes that checksum each worker's stored results, at the lowest disk priority.");
    public static final Setting<Boolean> LOAD_CHECK_SPACE = defineSetting(
            "load.check_space",
            BOOLEAN,
            COORDINATOR,
            "true",
            "Whether a new load is refused if a low estimate of its size does not fit. Turn it off for rows that compress to under 40% of their files and values.");
    public static final Setting<Long> LOAD_SEGMENT_BYTES = defineSetting(
            "load.segment_bytes",
            ofSizes(1),
            COORDINATOR,
            "from the workers' memory",
            "The rows that one load thread buffers before it writes them.");
    public static final Setting<String> LOG_FORMAT = defineSetting(
            "log.format",
            ofChoices("text", "json"),
            ALL,
            "text",
            "`json` writes one object per line. Logs go to standard error.");
    public static final Setting<String> LOG_LEVEL =
            defineSetting("log.level", LOG_LEVELS, ALL, "info", "For Skyshard's messages.");
    public static final Setting<String> LOG_LIBRARY_LEVEL =
            defineSetting("log.library_level", LOG_LEVELS, ALL, "warn", "For the messages of libraries.");
    public static final Setting<Duration> MEMORY_IDLE_TIMEOUT = defineSetting(
            "memory.idle_timeout",
            ofDurations("1ms"),
            BOTH,
            "2m if bound to loopback, otherwise 12h",
            "How long a node is idle before it returns its heap to the operating system.");
    public static final Setting<Duration> METADATA_SESSION_TIMEOUT = defineSetting(
            "metadata.session_timeout",
            ofDurations("1s", "2m"),
            BOTH,
            "6s",
            "The silence after which a node leaves the membership.");
    public static final Setting<Long> MYDB_BYTES_PER_USER = defineSetting(
            "mydb.bytes_per_user",
            ofSizes(0),
            COORDINATOR,
            "10g",
            "The size of one replica of a user's personal tables, unless the quota `max_table_bytes` is set.");
    public static final Setting<Integer> MYDB_PARTITIONED_TABLES = defineSetting(
            "mydb.partitioned_tables",
            ofIntegers(0),
            COORDINATOR,
            "400",
            "Personal tables with a parent or an ID, of all users together.");
    public static final Setting<Integer> MYDB_PARTITIONED_TABLES_PER_USER = defineSetting(
            "mydb.partitioned_tables_per_user",
            ofIntegers(0),
            COORDINATOR,
            "20",
            "Personal tables with a parent or an ID, of one user.");
    public static final Setting<Integer> MYDB_TABLES_PER_USER =
            defineSetting("mydb.tables_per_user", ofIntegers(0), COORDINATOR, "200", "Personal tables of one user.");
    public static final Setting<Double> PLACEMENT_WEIGHT = defineSetting(
            "placement.weight",
            SettingType.WEIGHT,
            WORKER,
            "the disks' capacity",
            "The worker's share of the replicas, also given by `--weight`. A weight of 1 equals disks of 1 TiB.");
    public static final Setting<Long> PLANNER_EXCHANGE_BYTES = defineSetting(
            "planner.exchange_bytes",
            ofSizes(1),
            COORDINATOR,
            "64m",
            "The largest input that is broadcast or merged on one node, and the size of an exchange partition.");
    public static final Setting<Integer> QUERY_DIRECT_PRODUCERS = defineSetting(
            "query.direct_producers",
            ofIntegers(0),
            BOTH,
            "100",
            "With more producers than this, a task reads small inputs through relays.");
    public static final Setting<Long> QUERY_DISK_QUOTA = defineSetting(
            "query.disk_quota", ofSizes(1), BOTH, "1t", "Spill files and partial results of one query on one node.");
    public static final Setting<Integer> QUERY_DUPLICATED_PERCENT = defineSetting(
            "query.duplicated_percent",
            ofIntegers(0, 100),
            COORDINATOR,
            "3",
            "The last share of a scan's chunks, which idle replicas may duplicate.");
    public static final Setting<Duration> QUERY_HEARTBEAT_TIMEOUT = defineSetting(
            "query.heartbeat_timeout",
            ofDurations("1ms"),
            COORDINATOR,
            "6s",
            "The silence after which a task is moved.");
    public static final Setting<Duration> QUERY_HEDGE_DELAY = defineSetting(
            "query.hedge_delay",
            ofDurations("0s"),
            COORDINATOR,
            "40ms",
            "The longest delay before an interactive request is duplicated.");
    public static final Setting<Duration> QUERY_HOLDER_TIMEOUT = defineSetting(
            "query.holder_timeout",
            ofDurations("0s"),
            COORDINATOR,
            "5m",
            "The longest wait for an unreachable worker that has a scan's output ([recovery.md](recovery.md)).");
    public static final Setting<Duration> QUERY_PARTIAL_LEASE = defineSetting(
            "query.partial_lease",
            ofDurations("1ms"),
            BOTH,
            "2m",
            "How long a node keeps the files of a query whose owner is silent. Those of a job stay until it has ended.");
    public static final Setting<Duration> QUERY_PROGRESS_TIMEOUT = defineSetting(
            "query.progress_timeout",
            ofDurations("1ms"),
            COORDINATOR,
            "60s",
            "How long a worker may answer without progress before its tasks are moved.");
    public static final Setting<Duration> QUERY_REPLICATION_AGE = defineSetting(
            "query.replication_age",
            ofDurations("0s"),
            COORDINATOR,
            "30m",
            "The age from which a query keeps a replica of all its output.");
    public static final Setting<Long> QUERY_SCAN_MEMORY =
            defineSetting("query.scan_memory", ofSizes(1), BOTH, "40% of the heap", "Operator memory of all scans.");
    public static final Setting<Duration> QUERY_SYNC_TIME_LIMIT = defineSetting(
            "query.sync_time_limit",
            ofDurations("0s"),
            COORDINATOR,
            "none",
            "The longest execution of a synchronous query, without its time in the queue.");
    public static final Setting<Duration> QUERY_UNAVAILABLE_GRACE = defineSetting(
            "query.unavailable_grace",
            ofDurations("0s"),
            COORDINATOR,
            "15s",
            "How long a chunk may have no reachable replica before its query fails. For a scan the default is at least 120ms for each worker, and grows with its age.");
    public static final Setting<Boolean> QUERY_WARM_UP = defineSetting(
            "query.warm_up",
            BOOLEAN,
            COORDINATOR,
            "true, unless bound to loopback",
            "Runs small lookups on the current release for up to 30 s after a start, which compiles their code and opens connections.");
    public static final Setting<Duration> RELEASE_LEASE = defineSetting(
            "release.lease",
            ofDurations("1ms", "50s"),
            COORDINATOR,
            "10s",
            "How long the current release is known without a quorum, and how long a publish waits for a dead coordinator.");
    public static final Setting<Long> REPAIR_BYTES_PER_SECOND = defineSetting(
            "repair.bytes_per_second",
            ofSizes(1),
            WORKER,
            "none",
            "A limit on the rate at which a worker fetches replicas, for a network that is slower than the disks.");
    public static final Setting<Duration> REPAIR_DELAY = defineSetting(
            "repair.delay",
            ofDurations("0s"),
            COORDINATOR,
            "60s",
            "How long a worker may be down, or lack replicas, before they are restored elsewhere. Set it above the time of a reboot.");
    public static final Setting<Duration> REPAIR_DELETION_DELAY = defineSetting(
            "repair.deletion_delay",
            ofDurations("0s"),
            WORKER,
            "10m",
            "How long a moved replica stays for running queries.");
    public static final Setting<Duration> REPAIR_OUTAGE_DELAY = defineSetting(
            "repair.outage_delay",
            ofDurations("0s"),
            COORDINATOR,
            "30m",
            "How long after the start of an outage only units with one replica left are restored.");
    public static final Setting<Integer> REPAIR_OUTAGE_WORKERS = defineSetting(
            "repair.outage_workers",
            ofIntegers(1),
            COORDINATOR,
            "3",
            "How many workers that are down together are an outage.");
    public static final Setting<Duration> REPAIR_STALL_TIMEOUT = defineSetting(
            "repair.stall_timeout",
            ofDurations("1ms"),
            COORDINATOR,
            "60s",
            "How long a worker's copies may make no progress before its moves go to other workers.");
    public static final Setting<Integer> S3_ATTEMPTS = defineSetting(
            "s3.attempts",
            ofIntegers(1),
            BOTH,
            "10",
            "Attempts of one request, with exponential backoff of up to 20 s.");
    public static final Setting<Double> S3_CACHE_PERCENT = defineSetting(
            "s3.cache_percent",
            ofNumbers(0, 50),
            WORKER,
            "25",
            "The share of the free disk space that caches a load's input objects.");
    public static final Setting<String> S3_CREDENTIALS = defineSetting(
            "s3.credentials",
            ofChoices("standard", "anonymous", "instance"),
            BOTH,
            "standard",
            "`standard` reads the AWS environment variables or credentials file. Only `instance` asks the EC2 instance metadata service.");
    public static final Setting<URI> S3_ENDPOINT = defineSetting(
            "s3.endpoint", SettingType.SERVER_URL, BOTH, "none", "The object store of `s3://` locations.");
    public static final Setting<Boolean> S3_PATH_STYLE = defineSetting(
            "s3.path_style",
            BOOLEAN,
            BOTH,
            "true",
            "Whether the bucket is in the URL's path, and not in its host name.");
    public static final Setting<String> S3_REGION =
            defineSetting("s3.region", TEXT, BOTH, "us-east-1", "The region for which requests are signed.");
    public static final Setting<Duration> S3_TIMEOUT = defineSetting(
            "s3.timeout",
            ofDurations("1ms", "1h"),
            BOTH,
            "20s",
            "How long one attempt waits for a connection or for more bytes.");
    public static final Setting<Long> SCAN_BYTES_PER_SECOND = defineSetting(
            "scan.bytes_per_second",
            ofSizes(0),
            WORKER,
            "none",
            "A limit on all scan reads, cached or not; 0 is none.");
    // Halves the lookups' p99 where coordinators share the workers' cores (journal/peak-day-tail.md). It is off
    // elsewhere, because on
    // few cores a scan thread that holds a lock of the JVM can stall lookups for a second
    // (journal/interactive-lane.md).
    public static final Setting<Boolean> SCAN_IDLE_PRIORITY = defineSetting(
            "scan.idle_priority",
            BOOLEAN,
            WORKER,
            "true from 4 cores if bound to loopback",
            "Runs scan threads only on otherwise idle cores (Linux). Lookups can then stall behind them while other threads are busy.");
    public static final Setting<String> SCAN_MODE = defineSetting(
            "scan.mode",
            ofChoices("auto", "mapped", "buffered", "direct"),
            WORKER,
            "auto",
            "`mapped`, `buffered` or `direct` fixes the way of reading.");
    public static final Setting<Long> SCAN_PAGE_CACHE = defineSetting(
            "scan.page_cache",
            ofSizes(0),
            WORKER,
            "estimated",
            "The page cache that this worker can use ([scans.md](scans.md#the-page-cache)).");
    public static final Setting<Long> SCAN_READ_AHEAD = defineSetting(
            "scan.read_ahead",
            ofSizes(0),
            WORKER,
            "128m for each disk + 1/16 of the heap, at most 1/4",
            "The read buffers of all scans, outside the heap.");
    public static final Setting<Integer> SCAN_READS_PER_SECOND = defineSetting(
            "scan.reads_per_second", ofIntegers(0), WORKER, "none", "A limit on the number of scan reads; 0 is none.");
    public static final Setting<Boolean> SCAN_SHARING = defineSetting(
            "scan.sharing",
            BOOLEAN,
            WORKER,
            "true",
            "`false` gives each scan its own pass, to measure what sharing gains.");
    public static final Setting<Integer> SCAN_THREADS =
            defineSetting("scan.threads", ofIntegers(1), WORKER, "the core count", "The threads that execute scans.");
    public static final Setting<Boolean> SCAN_WARM_UP = defineSetting(
            "scan.warm_up",
            BOOLEAN,
            BOTH,
            "true from 1 GB of heap and 2 cores, or 2 GB and 4 cores if bound to loopback",
            "Runs jobs and lookups on generated data for up to 40 s, once the node has a release, which compiles their code.");
    public static final Setting<Long> SCRUB_BYTES_PER_SECOND = defineSetting(
            "scrub.bytes_per_second",
            ofSizes(1),
            WORKER,
            "8m",
            "The least read rate of the passes that checksum stored files.");
    public static final Setting<Duration> SCRUB_INTERVAL = defineSetting(
            "scrub.interval",
            ofDurations("1ms"),
            WORKER,
            "1h",
            "The pause between passes that checksum every replica.");
    public static final Setting<Duration> SCRUB_PERIOD = defineSetting(
            "scrub.period",
            ofDurations("1ms"),
            BOTH,
            "14d",
            "The longest time from the end of one pass to the end of the next. The rate rises to keep it.");
    public static final Setting<Long> STORAGE_DIRECTORY_CACHE = defineSetting(
            "storage.directory_cache",
            ofSizes(0),
            WORKER,
            "1/10 of the heap",
            "Cached roots of page directories, and as much again for their blocks.");

    private NodeSettings() {}

    static List<Setting<?>> listSettings() {
        return List.copyOf(SETTINGS.values());
    }

    /** The error for an unknown name lists the names with its prefix, or else all names. */
    static Setting<?> getSetting(String name) {
        Setting<?> setting = SETTINGS.get(name);
        if (setting != null) {
            return setting;
        }
        String prefix = name.substring(0, name.indexOf('.') + 1);
        List<String> candidates = SETTINGS.keySet().stream()
                .filter(known -> known.startsWith(prefix))
                .toList();
        throw new SkyshardException(
                ErrorCode.INVALID_INPUT,
                "unknown setting '" + name + "' in --set; expected one of "
                        + String.join(", ", candidates.isEmpty() ? SETTINGS.keySet() : candidates));
    }

    private static <T> Setting<T> defineSetting(
            String name, SettingType<T> type, String nodes, String defaultValue, String description) {
        Setting<T> setting = new Setting<>(name, type, nodes, defaultValue, description);
        SETTINGS.put(name, setting);
        return setting;
    }
}
