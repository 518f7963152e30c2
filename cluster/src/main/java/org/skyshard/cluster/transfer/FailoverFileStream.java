package org.skyshard.cluster.transfer;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.function.Supplier;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import org.skyshard.cluster.file.FileInfo;
import org.skyshard.cluster.membership.NodeInfo;
import org.skyshard.cluster.proto.ReadFileRequest;
import org.skyshard.cluster.rpc.RpcErrors;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;

/**
 * Streams a file or a range of it from its holders in turn, resuming at the same offset after a failure. {@link SilentHolders} come last.
 * Not thread-safe.
 */
final class FailoverFileStream extends BulkInputStream {
    private final FileInfo file;
    private final ReadFileRequest request;
    private final Queue<NodeInfo> holders;
    private final Supplier<List<NodeInfo>> currentHolders;
    private final Set<NodeInfo> triedHolders = new HashSet<>();
    /** The holders whose connection has broken since the last progress. Each is tried once more, after the others. */
    private final Set<NodeInfo> disconnectedHolders = new HashSet<>();
    /** The holders that were left for their silence. Each is tried once more, until it stalls. */
    private final Set<NodeInfo> postponedHolders = new HashSet<>();

    private final GrpcRemoteFiles remoteFiles;
    private final Runnable damageListener;
    private final CRC32C checksum = new CRC32C();
    private final List<String> failures = new ArrayList<>();
    private @Nullable BulkInputStream current;
    private @Nullable NodeInfo currentHolder;
    private long position;
    private long readStartNanos;

    /** {@code currentHolders} is asked when {@code holders} have failed, since a slow reader can outlast restarts and repairs. */
    FailoverFileStream(
            ReadFileRequest request,
            List<NodeInfo> holders,
            Supplier<List<NodeInfo>> currentHolders,
            GrpcRemoteFiles remoteFiles,
            Runnable damageListener) {
        this.damageListener = damageListener;
        this.request = request;
        this.file = FileInfo.fromMessage(request.getExpected());
        this.holders = new ArrayDeque<>(holders);
        this.currentHolders = currentHolders;
        this.remoteFiles = remoteFiles;
    }

    @Override
    int readBytes(byte[] buffer, int offset, int length) {
        if (position == file.sizeBytes()) {
            return -1;
        }
        int count = readWithFailover(buffer, offset, length);
        checksum.update(buffer, offset, count);
        // Verified before the last bytes are returned, because a reader need not ask for the end of the stream.
        if (position + count >= file.sizeBytes()) {
            close();
            file.checkContent(new FileInfo(file.name(), position + count, (int) checksum.getValue()));
        }
        position += count;
        return count;
    }

    @Override
    public void close() {
        if (current != null) {
            current.close();
            current = null;
        }
    }

    private boolean findOtherHolders() {
        return holders.addAll(currentHolders.get().stream()
                .filter(holder -> !triedHolders.contains(holder))
                .toList());
    }

    private Optional<NodeInfo> findResponsiveHolder() {
        return holders.stream()
                .filter(holder -> !remoteFiles.silentHolders.isSilent(holder) && remoteFiles.isReachable(holder))
                .findFirst();
    }

    /** If all holders are silent, the cluster or this node is overloaded, and another request would only add load. */
    private void checkSilence(NodeInfo holder) {
        Duration wait = Duration.ofNanos(System.nanoTime() - readStartNanos);
        if (remoteFiles.silentHolders.recordWait(holder, file.sizeBytes(), wait.toNanos())
                && findResponsiveHolder().isPresent()
                && postponedHolders.add(holder)) {
            holders.add(holder);
            throw RemoteFileStream.createStallFailure(holder, wait);
        }
    }

    private int readWithFailover(byte[] buffer, int offset, int length) {
        while (current != null || !holders.isEmpty() || findOtherHolders()) {
            if (current == null) {
                NodeInfo holder = findResponsiveHolder().orElseGet(holders::element);
                holders.remove(holder);
                triedHolders.add(holder);
                currentHolder = holder;
                current = remoteFiles.openVerified(
                        holder,
                        request.toBuilder()
                                .setOffset(request.getExpectedOffset() + position)
                                .setLength(file.sizeBytes() - position)
                                .build(),
                        () -> checkSilence(holder));
            }
            NodeInfo source = Objects.requireNonNull(currentHolder);
            try {
                readStartNanos = System.nanoTime();
                int count = current.readBytes(buffer, offset, length);
                if (count > 0) {
                    remoteFiles.silentHolders.recordData(source, System.nanoTime() - readStartNanos);
                    disconnectedHolders.clear();
                    return count;
                }
                failures.add(source.id() + ": the file ended at byte " + position);
            } catch (SkyshardException failure) {
                if (!failure.getCode().isRetryable()) {
                    throw failure;
                }
                if (failure.getCode() == ErrorCode.CORRUPT_DATA) {
                    damageListener.run();
                }
                if (RpcErrors.isConnectionBroken(failure) && disconnectedHolders.add(source)) {
                    holders.add(source);
                }
                failures.add(source.id() + ": " + failure.getMessage());
            }
            close();
        }
        throw new SkyshardException(
                ErrorCode.UNAVAILABLE,
                "no live worker has an intact replica of " + file.name() + (failures.isEmpty() ? "" : " " + failures));
    }
}
