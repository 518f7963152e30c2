package org.skyshard.cluster.transfer;

import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.Function;
import java.util.function.IntConsumer;
import java.util.zip.CRC32C;
import org.skyshard.cluster.file.FileBlocks;
import org.skyshard.cluster.file.FileInfo;
import org.skyshard.cluster.file.LocalFileStore;
import org.skyshard.cluster.file.PendingFile;
import org.skyshard.cluster.file.RemoteFiles;
import org.skyshard.cluster.membership.NodeInfo;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.common.io.IoClass;

/** Copies files from peers into the local store. A copy becomes visible only after it is verified and durable. */
public final class FileFetcher {
    private static final int MAX_REPORTED_FAILURES = 5;

    private final LocalFileStore store;
    private final RemoteFiles remoteFiles;

    public FileFetcher(LocalFileStore store, RemoteFiles remoteFiles) {
        this.store = store;
        this.remoteFiles = remoteFiles;
    }

    /**
     * Copies a file from the first source that has it intact.
     *
     * @param sources consumed only as far as needed
     * @param ioClass applies to the source's disk and to the local one
     * @param throttle receives the size of each transferred block, and may block
     */
    public void fetchFile(FileInfo file, Iterator<NodeInfo> sources, IoClass ioClass, IntConsumer throttle) {
        if (store.restoreFromReadOnlyDisk(file, ioClass)) {
            return;
        }
        var _ = readFirstSource(file, sources, source -> {
            copyFromSource(file, source, ioClass, throttle);
            return source;
        });
    }

    /** Reads a file into memory from the first source that has it intact. */
    public byte[] fetchBytes(FileInfo file, Iterator<NodeInfo> sources) {
        return readFirstSource(file, sources, source -> {
            try (InputStream input = remoteFiles.openRange(source, file.name(), 0, file.sizeBytes(), IoClass.RESULT)) {
                byte[] data = input.readAllBytes();
                file.checkContent(FileInfo.describeBytes(file.name(), data));
                return data;
            } catch (IOException failure) {
                throw LocalFileStore.convertFailure(file.name(), failure);
            }
        });
    }

    private static <T> T readFirstSource(FileInfo file, Iterator<NodeInfo> sources, Function<NodeInfo, T> reader) {
        List<String> failures = new ArrayList<>();
        while (sources.hasNext()) {
            NodeInfo source = sources.next();
            try {
                return reader.apply(source);
            } catch (SkyshardException failure) {
                if (!failure.getCode().isRetryable() || failure.getCode() == ErrorCode.RESOURCE_EXHAUSTED) {
                    throw failure;
                }
                if (failures.size() < MAX_REPORTED_FAILURES) {
                    failures.add(source.id() + ": " + failure.getMessage());
                }
            }
        }
        throw new SkyshardException(
                ErrorCode.UNAVAILABLE,
                "no live node has an intact replica of " + file.name() + (failures.isEmpty() ? "" : " " + failures));
    }

    /** Copies a file from one source; fails with CORRUPT_DATA if the file is missing or damaged there. */
    public void copyFromSource(FileInfo file, NodeInfo source, IoClass ioClass, IntConsumer throttle) {
        try (InputStream input = remoteFiles.openRange(source, file.name(), 0, -1, ioClass);
                PendingFile output = store.createFile(file.name(), ioClass)) {
            CRC32C checksum = new CRC32C();
            byte[] buffer = new byte[Math.clamp(file.sizeBytes(), 1, FileBlocks.BLOCK_BYTES)];
            long sizeBytes = 0;
            for (int count = input.read(buffer); count >= 0; count = input.read(buffer)) {
                checksum.update(buffer, 0, count);
                output.write(buffer, 0, count);
                sizeBytes += count;
                throttle.accept(count);
            }
            file.checkContent(new FileInfo(file.name(), sizeBytes, (int) checksum.getValue()));
            output.commit();
        } catch (IOException failure) {
            throw LocalFileStore.convertFailure(file.name(), failure);
        }
    }
}
