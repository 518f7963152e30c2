package org.skyshard.coordinator.archive;

import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.skyshard.cluster.archive.ArchiveKeys;
import org.skyshard.cluster.concurrent.Concurrency;
import org.skyshard.cluster.membership.Membership;
import org.skyshard.cluster.membership.NodeInfo;
import org.skyshard.cluster.proto.ArchiveTransfer;
import org.skyshard.cluster.proto.ReplicaServiceGrpc;
import org.skyshard.cluster.release.CatalogFiles;
import org.skyshard.cluster.rpc.NodeCalls;
import org.skyshard.cluster.rpc.PriorityClass;
import org.skyshard.cluster.rpc.RpcChannels;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.storage.release.StoredFile;

/** Has workers upload, verify and download the files of the archive at {@code url}. Thread-safe. */
public record ArchiveTransfers(Membership membership, RpcChannels channels, String url) {
    private static final int TRANSFERS_PER_WORKER = 8;
    private static final Duration BASE_TIMEOUT = Duration.ofMinutes(10);
    private static final long MINIMUM_BYTES_PER_SECOND = 256 << 10;
    private static final int MAXIMUM_LISTED_FILE_COUNT = 5;

    /** Work on {@code file} that occupies one of the transfers of {@code worker}. */
    public record Task(StoredFile file, NodeInfo worker, Runnable action) {}

    /**
     * Runs the tasks of each worker in their order, and returns the failures. A failure other than CORRUPT_DATA also fails that worker's remaining tasks, since
     * each would wait for the same outage.
     *
     * @param cancellationCheck is polled, and ends all tasks when it throws
     */
    public static Map<StoredFile, SkyshardException> runTasks(List<Task> tasks, Runnable cancellationCheck) {
        Map<StoredFile, SkyshardException> failures = new ConcurrentHashMap<>();
        Map<NodeInfo, SkyshardException> failuresByWorker = new ConcurrentHashMap<>();
        Map<NodeInfo, ExecutorService> executors = new HashMap<>();
        CountDownLatch remainingTasks = new CountDownLatch(tasks.size());
        try {
            for (Task task : tasks) {
                executors
                        .computeIfAbsent(
                                task.worker,
                                _ -> Executors.newFixedThreadPool(
                                        TRANSFERS_PER_WORKER, Thread.ofVirtual().factory()))
                        .execute(() -> {
                            try {
                                Optional.ofNullable(failuresByWorker.get(task.worker))
                                        .ifPresentOrElse(failure -> failures.put(task.file, failure), task.action);
                            } catch (RuntimeException | Error e) {
                                SkyshardException failure = SkyshardException.classify(e);
                                failures.put(task.file, failure);
                                if (failure.getCode() != ErrorCode.CORRUPT_DATA) {
                                    failuresByWorker.putIfAbsent(task.worker, failure);
                                }
                            } finally {
                                remainingTasks.countDown();
                            }
                        });
            }
            while (!remainingTasks.await(1, TimeUnit.SECONDS)) {
                cancellationCheck.run();
            }
            return failures;
        } catch (InterruptedException interruption) {
            throw Concurrency.restoreInterrupt(interruption);
        } finally {
            executors.values().forEach(ExecutorService::shutdownNow);
        }
    }

    /** Returns one error for {@code failures}, which must not be empty. {@code outcome} completes the phrase "3 file(s) ...". */
    public static SkyshardException combineFailures(Map<StoredFile, SkyshardException> failures, String outcome) {
        List<SkyshardException> sorted = failures.values().stream()
                .sorted(Comparator.comparing(
                                (SkyshardException failure) -> failure.getCode().isRetryable())
                        .thenComparing(SkyshardException::getMessage))
                .toList();
        return new SkyshardException(
                sorted.getFirst().getCode(),
                failures.size() + " file(s) " + outcome + ": "
                        + sorted.stream()
                                .map(SkyshardException::getMessage)
                                .distinct()
                                .limit(MAXIMUM_LISTED_FILE_COUNT)
                                .collect(Collectors.joining("; ")));
    }

    /** Reads the archived file on {@code worker}, and fails with CORRUPT_DATA unless it is intact. */
    public void verifyFile(NodeInfo worker, StoredFile file) {
        if (!sendRequest(worker, createRequest(ArchiveTransfer.Operation.VERIFY, file, List.of()))) {
            throw new SkyshardException(
                    ErrorCode.CORRUPT_DATA,
                    "the archived file " + url + "/" + ArchiveKeys.getKey(file.name()) + " is missing or damaged");
        }
    }

    /** Returns once the archived file has been read and is intact. {@code worker} needs a replica unless that already holds. */
    void uploadFile(NodeInfo worker, StoredFile file) {
        var _ = sendRequest(worker, createRequest(ArchiveTransfer.Operation.UPLOAD, file, List.of()));
    }

    /** Returns once the file is durable on {@code worker}, which asks {@code holderIds} before the archive. */
    public void downloadFile(NodeInfo worker, StoredFile file, List<String> holderIds, String releaseDirectory) {
        var _ = sendRequest(
                worker,
                createRequest(ArchiveTransfer.Operation.DOWNLOAD, file, holderIds)
                        .setReleaseDirectory(releaseDirectory));
    }

    private ArchiveTransfer.Builder createRequest(
            ArchiveTransfer.Operation operation, StoredFile file, List<String> holderIds) {
        return ArchiveTransfer.newBuilder()
                .setOperation(operation)
                .setUrl(url)
                .setFile(CatalogFiles.describeFile(file).toMessage().toBuilder().addAllHolderIds(holderIds));
    }

    private boolean sendRequest(NodeInfo worker, ArchiveTransfer.Builder request) {
        Duration timeout = BASE_TIMEOUT.plusSeconds(request.getFile().getSizeBytes() / MINIMUM_BYTES_PER_SECOND);
        return NodeCalls.callWhileRegistered(
                        membership,
                        worker,
                        () -> ReplicaServiceGrpc.newBlockingStub(channels.getChannel(worker, PriorityClass.BULK))
                                .withDeadlineAfter(timeout)
                                .transferArchivedFile(request.build()))
                .getIntact();
    }
}
