package org.skyshard.cluster.file;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.util.List;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import org.skyshard.cluster.proto.FileBlock;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;

/** The checksummed blocks in which files cross the network. */
public final class FileBlocks {
    public static final int BLOCK_BYTES = 256 << 10;

    private FileBlocks() {}

    /** Returns blocks that share {@code data}, which must not change afterwards. */
    public static List<FileBlock> splitBytes(byte[] data) {
        return IntStream.range(0, Math.ceilDiv(data.length, BLOCK_BYTES))
                .map(index -> index * BLOCK_BYTES)
                .mapToObj(offset -> wrapBytes(data, offset, Math.min(BLOCK_BYTES, data.length - offset)))
                .toList();
    }

    /** Returns the block's data, or fails with CORRUPT_DATA. */
    public static ByteString verifyBlock(FileBlock block) {
        if (computeChecksum(block.getData()) != block.getChecksum()) {
            throw new SkyshardException(
                    ErrorCode.CORRUPT_DATA, "a block of " + block.getData().size() + " bytes was damaged in transit");
        }
        return block.getData();
    }

    public static FileBlock wrapBytes(byte[] data, int offset, int length) {
        ByteString bytes = UnsafeByteOperations.unsafeWrap(data, offset, length);
        return FileBlock.newBuilder()
                .setData(bytes)
                .setChecksum(computeChecksum(bytes))
                .build();
    }

    private static int computeChecksum(ByteString bytes) {
        CRC32C checksum = new CRC32C();
        checksum.update(bytes.asReadOnlyByteBuffer());
        return (int) checksum.getValue();
    }
}
