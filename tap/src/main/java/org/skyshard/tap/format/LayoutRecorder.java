package org.skyshard.tap.format;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;
import org.skyshard.coordinator.protocol.ResultLayout;
import org.skyshard.coordinator.protocol.SeekPoint;

/** Builds the layout of a result from its bytes. For one thread at a time. */
final class LayoutRecorder {
    private static final long MIN_SEEK_DISTANCE_BYTES = 512 << 10;

    /** The distance grows with the offset, to 64 MiB at a terabyte, which then has at most 100,000 seek points. */
    private static final int SEEK_DISTANCE_DIVISOR = 16_384;

    private final ResultLayout.Builder layout = ResultLayout.newBuilder();
    private final ResultEncoder encoder;
    private final CRC32C checksum = new CRC32C();
    private long byteOffset;
    private long seekPointOffset;

    LayoutRecorder(ResultEncoder encoder, ByteString header) {
        this.encoder = encoder;
        layout.setHeader(header).addAllColumns(encoder.describeColumns());
        byteOffset = header.size();
        addSeekPoint(0);
    }

    void addBytes(ByteBuffer bytes) {
        byteOffset += bytes.remaining();
        checksum.update(bytes.duplicate());
    }

    /** Receives the end of each segment after which rows remain. */
    void endSegment(long nextRowIndex) {
        if (byteOffset - seekPointOffset >= Math.max(MIN_SEEK_DISTANCE_BYTES, byteOffset / SEEK_DISTANCE_DIVISOR)) {
            addSeekPoint(nextRowIndex);
        }
    }

    ResultLayout buildLayout(long rowCount) throws IOException {
        addSeekPoint(rowCount);
        return layout.setTrailer(encoder.encodeTrailer()).build();
    }

    private void addSeekPoint(long rowIndex) {
        layout.addSeekPoints(SeekPoint.newBuilder()
                .setRowIndex(rowIndex)
                .setByteOffset(byteOffset)
                .setChecksum((int) checksum.getValue())
                .setPendingBytes(encoder.getPendingBytes()));
        seekPointOffset = byteOffset;
        checksum.reset();
    }
}
