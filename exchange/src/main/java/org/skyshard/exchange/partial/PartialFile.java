package org.skyshard.exchange.partial;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.io.EOFException;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.Iterator;
import java.util.List;
import java.util.Map;

/** A sealed partial result on the local disk. It is not synced: if the node restarts, its units rerun. */
public record PartialFile(Path path, Map<Integer, List<Extent>> extentsByPartition) {
    /** A whole number of frames. */
    public record Extent(long offset, int length) {}

    /** Returns a partition's frames in the order in which they were written. */
    public Iterator<ByteString> readPartition(int partition) {
        return extentsByPartition.getOrDefault(partition, List.of()).stream()
                .map(this::readExtent)
                .iterator();
    }

    /** Checks every frame's checksum. A copy of a damaged file would pass its own checksum. */
    public void verifyFrames() {
        for (int partition : extentsByPartition.keySet()) {
            readPartition(partition).forEachRemaining(frames -> FrameCodec.verifyFrames(frames.asReadOnlyByteBuffer()));
        }
    }

    private ByteString readExtent(Extent extent) {
        try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "r")) {
            byte[] bytes = new byte[extent.length()];
            file.seek(extent.offset());
            file.readFully(bytes);
            return UnsafeByteOperations.unsafeWrap(bytes);
        } catch (EOFException e) {
            throw new UncheckedIOException(new IOException(path + " is truncated", e));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
