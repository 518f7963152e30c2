package org.skyshard.cluster.transfer;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import org.skyshard.cluster.concurrent.BackgroundTask;
import org.skyshard.cluster.concurrent.Subscription;
import org.skyshard.cluster.file.LocalFileStore;
import org.skyshard.cluster.membership.Membership;
import org.skyshard.cluster.membership.NodeInfo;
import org.skyshard.cluster.proto.JobFileReport;
import org.skyshard.cluster.proto.JobFileServiceGrpc;
import org.skyshard.cluster.proto.JobFileVerdict;
import org.skyshard.cluster.rpc.PriorityClass;
import org.skyshard.cluster.rpc.RpcChannels;
import org.skyshard.cluster.rpc.RpcErrors;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The garbage collector for the files of jobs on one worker. It reports file names in batches, and deletes those that a coordinator
 * declares obsolete. A job is reported from a write until all its files are final, at growing intervals, and by a slow pass over all
 * directories. The rates of the requests and of the passes are limits for the whole cluster. Thread-safe.
 */
public final class JobFileCollector {
    private static final Logger LOG = LoggerFactory.getLogger(JobFileCollector.class);
    private static final String ROOT = "jobs";
    private static final Duration MINIMUM_INTERVAL = Duration.ofSeconds(1);
    private static final Duration MAXIMUM_INTERVAL = Duration.ofMinutes(10);
    private static final Duration ROUND_TIMEOUT = Duration.ofMinutes(10);
    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(20);
    private static final Duration VERIFYING_CALL_TIMEOUT = Duration.ofMinutes(5);
    private static final int AGE_PER_INTERVAL = 8;
    private static final int CLUSTER_ROUNDS_PER_SECOND = 50;
    private static final int CLUSTER_PASS_DIRECTORIES_PER_SECOND = 200;
    private static final int PASS_DIRECTORIES_PER_ROUND = 64;
    private static final int NAMES_PER_REPORT = 2000;

    private static final class TrackedDirectory {
        final long startNanos;
        final AtomicLong writeCount = new AtomicLong();

        /** When each replica was first declared surplus. A write removes the entry, since a repair may be adopting the replica. */
        final Map<String, Long> surplusNanosByName = new ConcurrentHashMap<>();

        volatile long dueNanos;

        TrackedDirectory(long startNanos) {
            this.startNanos = startNanos;
            this.dueNanos = startNanos;
        }
    }

    private final LocalFileStore store;
    private final Duration deletionDelay;
    private final IntSupplier workerCount;
    private final Function<JobFileReport.Builder, JobFileVerdict> classifier;
    private final LongSupplier nanoClock;
    private final Map<String, TrackedDirectory> trackedDirectories = new ConcurrentHashMap<>();
    private final Queue<String> passDirectories = new ConcurrentLinkedQueue<>();
    private volatile long passDueNanos;
    private volatile long roundDueNanos;

    JobFileCollector(
            LocalFileStore store,
            Duration deletionDelay,
            IntSupplier workerCount,
            Function<JobFileReport.Builder, JobFileVerdict> classifier,
            LongSupplier nanoClock) {
        this.store = store;
        this.deletionDelay = deletionDelay;
        this.workerCount = workerCount;
        this.classifier = classifier;
        this.nanoClock = nanoClock;
        passDueNanos = nanoClock.getAsLong();
        roundDueNanos = passDueNanos;
        store.setWriteListener(this::recordWrite);
    }

    /** Collects in the background until the result is closed. */
    public static Subscription startCollector(
            String workerId,
            Path dataDirectory,
            LocalFileStore store,
            Duration deletionDelay,
            Membership membership,
            RpcChannels channels) {
        ReceiptFile receiptFile = new ReceiptFile(dataDirectory);
        JobFileCollector collector = new JobFileCollector(
                store,
                deletionDelay,
                () -> membership.getWorkers().size(),
                report -> {
                    report.setWorkerId(workerId).setReceipt(receiptFile.getReceipt());
                    JobFileVerdict verdict = sendReport(membership, channels, report.build());
                    receiptFile.saveReceipt(verdict.getReceipt());
                    return verdict;
                },
                System::nanoTime);
        // A round that blocks on a hung disk keeps its thread, and later rounds skip that disk.
        ExecutorService threads = Executors.newCachedThreadPool(
                Thread.ofPlatform().daemon().name("job-file-round").factory());
        BackgroundTask task = new BackgroundTask("job-file-collector", MINIMUM_INTERVAL, () -> {
            try {
                threads.submit(collector::collectFiles).get(ROUND_TIMEOUT.toNanos(), TimeUnit.NANOSECONDS);
            } catch (InterruptedException | ExecutionException | TimeoutException failure) {
                throw SkyshardException.classify(failure);
            }
        });
        task.start();
        return () -> {
            task.close();
            threads.shutdownNow();
        };
    }

    private static JobFileVerdict sendReport(Membership membership, RpcChannels channels, JobFileReport report) {
        List<NodeInfo> coordinators = new ArrayList<>(membership.getCoordinators());
        Collections.shuffle(coordinators);
        for (NodeInfo coordinator : Iterables.limit(coordinators, 2)) {
            try {
                return RpcErrors.invokeCall(() -> JobFileServiceGrpc.newBlockingStub(
                                channels.getChannel(coordinator, PriorityClass.BULK))
                        .withDeadlineAfter(report.getExpiredNamesCount() == 0 ? CALL_TIMEOUT : VERIFYING_CALL_TIMEOUT)
                        .classifyFiles(report));
            } catch (SkyshardException failure) {
                LOG.debug(
                        "{} did not classify {} files: {}",
                        coordinator.id(),
                        report.getNamesCount(),
                        failure.getMessage());
            }
        }
        throw new SkyshardException(ErrorCode.UNAVAILABLE, "no coordinator has classified the files of jobs");
    }

    private void recordWrite(String name) {
        int endIndex = name.indexOf('/', ROOT.length() + 1);
        if (name.startsWith(ROOT + "/") && endIndex > 0) {
            trackedDirectories.compute(name.substring(0, endIndex), (_, known) -> {
                TrackedDirectory tracked = known == null ? new TrackedDirectory(nanoClock.getAsLong()) : known;
                tracked.writeCount.incrementAndGet();
                tracked.surplusNanosByName.remove(name);
                return tracked;
            });
        }
    }

    /** Runs one round if it is due. Without an answer from a coordinator, it deletes nothing. */
    void collectFiles() {
        long nanos = nanoClock.getAsLong();
        if (nanos - roundDueNanos < 0) {
            return;
        }
        advancePass(nanos);
        List<DirectoryCheck> checks = new ArrayList<>();
        int nameCount = 0;
        for (Map.Entry<String, TrackedDirectory> entry : trackedDirectories.entrySet()) {
            if (nanos - entry.getValue().dueNanos >= 0 && nameCount < NAMES_PER_REPORT) {
                checks.add(new DirectoryCheck(entry.getKey(), entry.getValue()));
                nameCount += checks.getLast().names.size();
            }
        }
        if (nameCount > 0) {
            roundDueNanos = nanos + TimeUnit.SECONDS.toNanos(workerCount.getAsInt()) / CLUSTER_ROUNDS_PER_SECOND;
        }
        fetchVerdict(checks).ifPresent(verdict -> {
            Set<String> obsoleteNames = Set.copyOf(verdict.getObsoleteNamesList());
            Set<String> surplusNames = Set.copyOf(verdict.getSurplusNamesList());
            Set<String> pendingNames = Set.copyOf(verdict.getPendingNamesList());
            checks.forEach(check -> check.applyVerdict(obsoleteNames, surplusNames, pendingNames));
        });
    }

    private Optional<JobFileVerdict> fetchVerdict(List<DirectoryCheck> checks) {
        List<String> names =
                checks.stream().flatMap(check -> check.names.stream()).toList();
        Set<String> expiredNames =
                checks.stream().flatMap(check -> check.expiredNames.stream()).collect(Collectors.toSet());
        JobFileVerdict.Builder verdict = JobFileVerdict.newBuilder();
        try {
            for (List<String> batch : Lists.partition(names, NAMES_PER_REPORT)) {
                verdict.mergeFrom(classifier.apply(JobFileReport.newBuilder()
                        .addAllNames(batch)
                        .addAllExpiredNames(Iterables.filter(batch, expiredNames::contains))));
            }
            return Optional.of(verdict.build());
        } catch (SkyshardException failure) {
            LOG.debug("keeping {} files whose state is unknown: {}", names.size(), failure.getMessage());
            return Optional.empty();
        }
    }

    /** A pass begins with the newest directories, which the previous process of this worker may have been tracking. */
    private void advancePass(long nanos) {
        if (nanos - passDueNanos < 0) {
            return;
        }
        if (passDirectories.isEmpty()) {
            store.listDirectory(ROOT).stream()
                    .map(jobId -> ROOT + "/" + jobId)
                    .map(directory -> Map.entry(
                            directory, store.resolvePath(directory).toFile().lastModified()))
                    .sorted(Map.Entry.comparingByValue(Comparator.reverseOrder()))
                    .forEachOrdered(entry -> passDirectories.add(entry.getKey()));
        }
        long directoryCount = 0;
        for (String directory;
                directoryCount < PASS_DIRECTORIES_PER_ROUND && (directory = passDirectories.poll()) != null;
                directoryCount++) {
            trackedDirectories.putIfAbsent(directory, new TrackedDirectory(nanos));
        }
        long pauseNanos = directoryCount == 0
                ? 0
                : TimeUnit.SECONDS.toNanos(directoryCount * workerCount.getAsInt())
                        / CLUSTER_PASS_DIRECTORIES_PER_SECOND;
        passDueNanos = nanos + pauseNanos + (passDirectories.isEmpty() ? deletionDelay.toNanos() : 0);
    }

    /** The files that one job's directory had before a report. */
    private final class DirectoryCheck {
        private final String directory;
        private final TrackedDirectory tracked;
        private final long writeCount;
        private final List<String> names;
        private final Set<String> expiredNames;

        DirectoryCheck(String directory, TrackedDirectory tracked) {
            this.directory = directory;
            this.tracked = tracked;
            long nanos = nanoClock.getAsLong();
            // Set first, so that a directory with I/O errors does not fail every round.
            tracked.dueNanos =
                    nanos + Math.min((nanos - tracked.startNanos) / AGE_PER_INTERVAL, MAXIMUM_INTERVAL.toNanos());
            writeCount = tracked.writeCount.get();
            names = store.listFiles(directory);
            expiredNames = Set.copyOf(Maps.filterValues(
                            tracked.surplusNanosByName, surplusNanos -> nanos - surplusNanos >= deletionDelay.toNanos())
                    .keySet());
        }

        void applyVerdict(Set<String> obsoleteNames, Set<String> surplusNames, Set<String> pendingNames) {
            for (String name : names) {
                if (surplusNames.contains(name)) {
                    tracked.surplusNanosByName.putIfAbsent(name, nanoClock.getAsLong());
                } else if (obsoleteNames.contains(name)) {
                    deleteFile(name);
                } else {
                    tracked.surplusNanosByName.remove(name);
                }
            }
            if (obsoleteNames.containsAll(names)) {
                store.deleteEmptyDirectories(directory);
            }
            if (names.stream().noneMatch(name -> surplusNames.contains(name) || pendingNames.contains(name))) {
                trackedDirectories.computeIfPresent(
                        directory,
                        (_, current) -> current == tracked && current.writeCount.get() == writeCount ? null : current);
            }
        }

        private void deleteFile(String name) {
            boolean isStillSurplus = tracked.surplusNanosByName.remove(name) != null;
            if (isStillSurplus) {
                // A coordinator verifies only some of the replicas for each report.
                tracked.dueNanos = nanoClock.getAsLong();
            }
            if (isStillSurplus || !expiredNames.contains(name)) {
                store.deleteByPrefix(name);
            }
        }
    }
}
