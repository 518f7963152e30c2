package org.skyshard.exchange.partial;

import com.google.common.collect.AbstractIterator;
import com.google.common.collect.Iterators;
import com.google.common.collect.PeekingIterator;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import org.skyshard.cluster.file.FileInfo;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.common.io.DiskFiles;
import org.skyshard.common.io.IoClass;
import org.skyshard.exchange.protocol.FrameIndex;
import org.skyshard.exchange.protocol.Frames;
import org.skyshard.exchange.protocol.PartialIndex;
import org.skyshard.executor.api.FrameCodec;

/**
 * A sealed partial result on the local disk: a file of frames, and beside it {@code NAME.index}, which is one frame
 * with a {@link PartialIndex} as its body. Both outlast the process. Neither is synced, so a power loss can damage those that the
 * operating system has not written back; their units then rerun. Every failure to read is CORRUPT_DATA.
 *
 * @param frames the contents of a file that is kept in memory instead, and ends with the process; {@code path} is then only its name
 */
public record PartialFile(
        Path path, PartialIndex index, @Nullable ByteString frames) {
    static final String INDEX_SUFFIX = ".index";
    static final int FORMAT_VERSION = 2;
    private static final int MAXIMUM_JOINED_BYTES = 128 << 10;

    static Path getIndexPath(Path path) {
        return path.resolveSibling(path.getFileName() + INDEX_SUFFIX);
    }

    static PartialFile openFile(Path path) {
        try {
            PartialIndex index = PartialIndex.parseFrom(
                    FrameCodec.unwrapBody(ByteBuffer.wrap(Files.readAllBytes(getIndexPath(path)))));
            if (index.getFormatVersion() != FORMAT_VERSION) {
                throw new IOException("format version is " + index.getFormatVersion() + ", expected " + FORMAT_VERSION);
            }
            if (!path.endsWith(index.getPartial().getName())) {
                throw new IOException(
                        "the index belongs to " + index.getPartial().getName());
            }
            long byteCount = Files.size(path);
            if (byteCount != index.getPartial().getByteCount()) {
                throw new IOException("size is " + byteCount + ", expected "
                        + index.getPartial().getByteCount());
            }
            return new PartialFile(path, index, null);
        } catch (IOException e) {
            throw createReadFailure(path, e);
        }
    }

    void writeIndex() throws IOException {
        Files.write(
                getIndexPath(path),
                FrameCodec.wrapBody(ByteBuffer.wrap(index.toByteArray())).toByteArray());
    }

    /** Returns a partition's frames in the order in which they were written. */
    public Iterator<ByteString> readPartition(int partition) {
        return readPartitions(List.of(partition));
    }

    /** Returns the frames of each partition in turn. Small extents that are adjacent in the file take one read. */
    Iterator<ByteString> readPartitions(List<Integer> partitions) {
        PeekingIterator<Integer> extents = Iterators.peekingIterator(Iterators.concat(Iterators.transform(
                partitions.iterator(),
                partition -> IntStream.range(findFirstExtent(partition), findFirstExtent(partition + 1))
                        .iterator())));
        return new AbstractIterator<>() {
            @Override
            protected @Nullable ByteString computeNext() {
                if (!extents.hasNext()) {
                    return endOfData();
                }
                long offset = index.getExtentOffsets(Objects.requireNonNull(extents.peek()));
                List<Integer> joinedExtents = new ArrayList<>();
                int length = 0;
                while (length < MAXIMUM_JOINED_BYTES
                        && extents.hasNext()
                        && index.getExtentOffsets(Objects.requireNonNull(extents.peek())) == offset + length) {
                    joinedExtents.add(Objects.requireNonNull(extents.next()));
                    length += index.getExtentLengths(joinedExtents.getLast());
                }
                return readAdjacentExtents(joinedExtents);
            }
        };
    }

    /** Returns the messages that transfer the whole file. */
    Iterator<Frames> readExtents() {
        int extentCount = index.getExtentOffsetsCount();
        return IntStream.rangeClosed(0, extentCount)
                .mapToObj(extent -> extent == extentCount
                        ? Frames.newBuilder()
                                .setCompletedFile(index.getPartial())
                                .build()
                        : Frames.newBuilder()
                                .setPartition(index.getExtentPartitions(extent))
                                .setData(readExtent(extent))
                                .build())
                .iterator();
    }

    /** Returns the index of the first extent whose partition is at least {@code partition}. */
    private int findFirstExtent(int partition) {
        return -1
                - Collections.binarySearch(
                        index.getExtentPartitionsList(), partition, (value, key) -> value < key ? -1 : 1);
    }

    /** Checks every frame's checksum. A copy of a damaged file would pass its own checksum. */
    public void verifyFrames() {
        for (int extent = 0; extent < index.getExtentOffsetsCount(); extent++) {
            FrameCodec.verifyFrames(readExtent(extent).asReadOnlyByteBuffer());
        }
    }

    /** Verifies and indexes the frames of a file with one partition. */
    public FrameIndex indexFrames() {
        return indexFrames(_ -> {});
    }

    /** As {@link #indexFrames()}, and fails with CORRUPT_DATA unless {@code expected} describes exactly the bytes that were verified. */
    public FrameIndex indexFrames(FileInfo expected) {
        CRC32C checksum = new CRC32C();
        FrameIndex frameIndex = indexFrames(checksum::update);
        expected.checkContent(
                new FileInfo(expected.name(), index.getPartial().getByteCount(), (int) checksum.getValue()));
        return frameIndex;
    }

    private FrameIndex indexFrames(Consumer<ByteBuffer> extentListener) {
        FrameIndexer indexer = new FrameIndexer();
        for (int extent = 0; extent < index.getExtentOffsetsCount(); extent++) {
            ByteString contents = readExtent(extent);
            indexer.addFrames(contents.asReadOnlyByteBuffer());
            extentListener.accept(contents.asReadOnlyByteBuffer());
        }
        return indexer.buildIndex();
    }

    int estimateHeapBytes() {
        return 512 + index.getPartial().getUnits().size() + 20 * index.getExtentOffsetsCount();
    }

    private ByteString readExtent(int extent) {
        return readAdjacentExtents(List.of(extent));
    }

    private ByteString readAdjacentExtents(List<Integer> extents) {
        long offset = index.getExtentOffsets(extents.getFirst());
        int length = extents.stream().mapToInt(index::getExtentLengths).sum();
        if (frames != null) {
            return frames.substring(Math.toIntExact(offset), Math.toIntExact(offset + length));
        }
        try (FileChannel file = DiskFiles.openChannel(path, IoClass.TEMPORARY, StandardOpenOption.READ)) {
            byte[] bytes = new byte[length];
            if (file.read(ByteBuffer.wrap(bytes), offset) != bytes.length) {
                throw new EOFException("the file ends before byte " + (offset + length));
            }
            ByteString contents = UnsafeByteOperations.unsafeWrap(bytes);
            for (int extent : extents) {
                int start = (int) (index.getExtentOffsets(extent) - offset);
                if (FrameCodec.computeChecksum(contents.substring(start, start + index.getExtentLengths(extent)))
                        != index.getExtentChecksums(extent)) {
                    throw new IOException("checksum mismatch at offset " + (offset + start));
                }
            }
            return contents;
        } catch (IOException e) {
            throw createReadFailure(path, e);
        }
    }

    private static SkyshardException createReadFailure(Path path, IOException cause) {
        return new SkyshardException(
                ErrorCode.CORRUPT_DATA,
                "partial result " + path.getFileName() + " is missing or damaged: " + cause,
                cause);
    }
}
