package org.skyshard.cluster.transfer;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import org.skyshard.cluster.file.FileInfo;
import org.skyshard.cluster.membership.NodeInfo;
import org.skyshard.cluster.proto.ReadFileRequest;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;

/** Streams a file or a range of it from its holders in turn, resuming at the same offset after a failure. Not thread-safe. */
final class FailoverFileStream extends BulkInputStream {
    private final FileInfo file;
    private final ReadFileRequest request;
    private Iterator<NodeInfo> holders;
    private final Supplier<List<NodeInfo>> currentHolders;
    private final Set<NodeInfo> triedHolders = new HashSet<>();
    private final GrpcRemoteFiles remoteFiles;
    private final Runnable damageListener;
    private final CRC32C checksum = new CRC32C();
    private final List<String> failures = new ArrayList<>();
    private @Nullable BulkInputStream current;
    private String currentHolderId = "";
    private long position;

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
        this.holders = holders.iterator();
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
        holders = currentHolders.get().stream()
                .filter(holder -> !triedHolders.contains(holder))
                .toList()
                .iterator();
        return holders.hasNext();
    }

    private int readWithFailover(byte[] buffer, int offset, int length) {
        while (current != null || holders.hasNext() || findOtherHolders()) {
            if (current == null) {
                NodeInfo holder = holders.next();
                triedHolders.add(holder);
                currentHolderId = holder.id();
                current = remoteFiles.openVerified(
                        holder,
                        request.toBuilder()
                                .setOffset(request.getExpectedOffset() + position)
                                .setLength(file.sizeBytes() - position)
                                .build());
            }
            try {
                int count = current.readBytes(buffer, offset, length);
                if (count > 0) {
                    return count;
                }
                failures.add(currentHolderId + ": the file ended at byte " + position);
            } catch (SkyshardException failure) {
                if (!failure.getCode().isRetryable()) {
                    throw failure;
                }
                if (failure.getCode() == ErrorCode.CORRUPT_DATA) {
                    damageListener.run();
                }
                failures.add(currentHolderId + ": " + failure.getMessage());
            }
            close();
        }
        throw new SkyshardException(
                ErrorCode.UNAVAILABLE,
                "no live worker has an intact replica of " + file.name() + (failures.isEmpty() ? "" : " " + failures));
    }
}
