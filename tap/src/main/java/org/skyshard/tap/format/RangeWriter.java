package org.skyshard.tap.format;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.zip.CRC32C;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.coordinator.protocol.ResultLayout;
import org.skyshard.coordinator.protocol.SeekPoint;
import org.skyshard.exchange.protocol.StoredRowGroup;

/**
 * Passes on those bytes of an encoded result that lie in a range. The last one is withheld until {@link #finishRange},
 * so a response is complete only if all its rows had the checksums of the layout. For one thread at a time.
 */
final class RangeWriter implements RowGroupRelay.RowGroupSink {
    private final ResultLayout layout;
    private final long firstOffset;
    private final long endOffset;
    private final ResultStreamer.Output output;
    private final List<SeekPoint> seekPoints;
    private final ByteBuffer lastByte = ByteBuffer.allocate(1);
    private final CRC32C checksum = new CRC32C();
    private int verifiedPointIndex;
    private long rowsOffset;
    private boolean headerWritten;

    RangeWriter(ResultLayout layout, long firstOffset, long endOffset, ResultStreamer.Output output) {
        this.layout = layout;
        this.firstOffset = firstOffset;
        this.endOffset = endOffset;
        this.output = output;
        List<SeekPoint> points = layout.getSeekPointsList();
        int firstIndex = 0;
        while (firstIndex + 1 < points.size() && points.get(firstIndex + 1).getByteOffset() <= firstOffset) {
            firstIndex++;
        }
        int lastIndex = firstIndex;
        while (lastIndex + 1 < points.size() && points.get(lastIndex).getByteOffset() < endOffset) {
            lastIndex++;
        }
        seekPoints = points.subList(firstIndex, lastIndex + 1);
        rowsOffset = getFirstSeekPoint().getByteOffset();
    }

    /** Returns where the encoding must start. */
    SeekPoint getFirstSeekPoint() {
        return seekPoints.getFirst();
    }

    /** Returns the rows that must be encoded; 0 for a range within the header or the trailer. */
    long getRowCount() {
        return seekPoints.getLast().getRowIndex() - seekPoints.getFirst().getRowIndex();
    }

    /** Receives the next encoded rows. They may span seek points, since a stored layout can come from other segments. */
    @Override
    public void writeRows(ByteBuffer bytes) throws IOException {
        long offset = rowsOffset;
        long rowsEndOffset = offset + bytes.remaining();
        while (verifiedPointIndex + 1 < seekPoints.size()
                && rowsEndOffset >= seekPoints.get(verifiedPointIndex + 1).getByteOffset()) {
            updateChecksum(bytes, offset, seekPoints.get(verifiedPointIndex + 1).getByteOffset());
            verifySeekPoint((int) checksum.getValue());
            checksum.reset();
        }
        updateChecksum(bytes, offset, rowsEndOffset);
        if (rowsOffset > seekPoints.getLast().getByteOffset()) {
            throw createMismatch(seekPoints.getLast());
        }
        writeHeader();
        writeOverlap(bytes, offset);
    }

    /** Advances {@link #rowsOffset} to {@code nextOffset} within {@code bytes}, which start at {@code offset}. */
    private void updateChecksum(ByteBuffer bytes, long offset, long nextOffset) {
        checksum.update(bytes.slice(bytes.position() + (int) (rowsOffset - offset), (int) (nextOffset - rowsOffset)));
        rowsOffset = nextOffset;
    }

    @Override
    public boolean containsRowGroup(StoredRowGroup rowGroup) {
        return endOffset > seekPoints.getLast().getByteOffset()
                && (rowGroup.getFirstRow() > getFirstSeekPoint().getRowIndex()
                        || firstOffset <= getFirstSeekPoint().getByteOffset());
    }

    @Override
    public void skipRowGroup(StoredRowGroup rowGroup) throws IOException {
        rowsOffset += rowGroup.getContents().getByteCount();
        verifySeekPoint(rowGroup.getContents().getChecksum());
        writeHeader();
    }

    private void verifySeekPoint(int rowsChecksum) {
        SeekPoint expected = seekPoints.get(++verifiedPointIndex);
        if (rowsOffset != expected.getByteOffset() || rowsChecksum != expected.getChecksum()) {
            throw createMismatch(expected);
        }
    }

    /** The header waits for the first rows, so that an unreadable result gets an error status. */
    private void writeHeader() throws IOException {
        if (!headerWritten) {
            headerWritten = true;
            writeStoredBytes(layout.getHeader(), 0);
        }
    }

    private void writeStoredBytes(ByteString bytes, long offset) throws IOException {
        long bufferOffset = offset;
        for (ByteBuffer buffer : bytes.asReadOnlyByteBufferList()) {
            writeOverlap(buffer, bufferOffset);
            bufferOffset += buffer.remaining();
        }
    }

    void finishRange() throws IOException {
        if (rowsOffset != seekPoints.getLast().getByteOffset()) {
            throw createMismatch(seekPoints.getLast());
        }
        writeHeader();
        writeStoredBytes(
                layout.getTrailer(), layout.getSeekPointsList().getLast().getByteOffset());
        output.writeBytes(lastByte.flip(), true);
    }

    private void writeOverlap(ByteBuffer bytes, long offset) throws IOException {
        int start = Math.clamp(firstOffset - offset, 0, bytes.remaining());
        int end = Math.clamp(endOffset - offset, 0, bytes.remaining());
        if (start < end && offset + end == endOffset) {
            lastByte.put(bytes.get(bytes.position() + --end));
        }
        if (start < end) {
            output.writeBytes(bytes.slice(bytes.position() + start, end - start), false);
        }
    }

    private SkyshardException createMismatch(SeekPoint expected) {
        return new SkyshardException(
                ErrorCode.INTERNAL,
                "the encoded rows differ from the result's layout: rowIndex=" + expected.getRowIndex() + ", byteOffset="
                        + rowsOffset + ", expected=" + expected.getByteOffset());
    }
}
