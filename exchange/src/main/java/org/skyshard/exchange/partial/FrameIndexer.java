package org.skyshard.exchange.partial;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.zip.CRC32C;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.exchange.protocol.FrameBlock;
import org.skyshard.exchange.protocol.FrameIndex;
import org.skyshard.exchange.protocol.RowGroupList;
import org.skyshard.exchange.protocol.StoredRowGroup;
import org.skyshard.executor.api.FrameCodec;

/** Verifies a file of frames and divides it into blocks, at any of which a reader can start. For one thread. */
public final class FrameIndexer {
    /** The index of a terabyte then takes 2 MB. */
    private static final int MINIMUM_BLOCK_BYTES = 8 << 20;

    /** A part of a result then reads only one row group at each end. The index of a terabyte takes 6 MB. */
    private static final int MINIMUM_ROW_GROUP_BLOCK_BYTES = 2 << 20;

    private final FrameIndex.Builder index = FrameIndex.newBuilder();
    private final FrameBlock.Builder block = FrameBlock.newBuilder();
    private final CRC32C checksum = new CRC32C();
    private long fileBytes;

    /** Consumes the next whole frames of the file, or fails with CORRUPT_DATA. */
    public void addFrames(ByteBuffer frames) {
        while (frames.hasRemaining()) {
            int offset = frames.position();
            ByteBuffer body = FrameCodec.unwrapBody(frames);
            int rowCount = RowGroupFrames.getRowCount(body);
            int length = frames.position() - offset;
            fileBytes += length;
            if (RowGroupFrames.isList(body)) {
                addList(ByteString.copyFrom(RowGroupFrames.getSerializedList(body)));
            }
            checksum.update(frames.slice(offset, length));
            block.setByteCount(block.getByteCount() + length).setRowCount(block.getRowCount() + rowCount);
            if (block.getByteCount()
                    >= (RowGroupFrames.isRowGroup(body) ? MINIMUM_ROW_GROUP_BLOCK_BYTES : MINIMUM_BLOCK_BYTES)) {
                endBlock();
            }
        }
    }

    /** Receives the serialized list with which the frames so far end. */
    private void addList(ByteString list) {
        List<StoredRowGroup> rowGroups;
        try {
            rowGroups = RowGroupList.parseFrom(list).getRowGroupsList();
        } catch (InvalidProtocolBufferException e) {
            throw new SkyshardException(ErrorCode.CORRUPT_DATA, "a list of row groups is malformed", e);
        }
        index.addRowGroupListsBuilder()
                .setOffset(fileBytes - list.size())
                .setByteCount(list.size())
                .setChecksum(FrameCodec.computeChecksum(list))
                .setFirstRow(rowGroups.stream()
                        .mapToLong(StoredRowGroup::getFirstRow)
                        .min()
                        .orElseThrow())
                .setEndRow(rowGroups.stream()
                        .mapToLong(rowGroup ->
                                rowGroup.getFirstRow() + rowGroup.getContents().getRowCount())
                        .max()
                        .orElseThrow());
    }

    public FrameIndex buildIndex() {
        endBlock();
        return index.build();
    }

    private void endBlock() {
        if (block.getByteCount() > 0) {
            index.addBlocks(block.setChecksum((int) checksum.getValue()));
            block.clear();
            checksum.reset();
        }
    }
}
