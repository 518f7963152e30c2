package org.skyshard.tap.format;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.util.Base64;
import java.util.List;
import org.skyshard.common.schema.ColumnSchema;
import org.skyshard.coordinator.api.QueryResult;
import org.skyshard.coordinator.protocol.OutputColumn;
import org.skyshard.tap.format.ResultEncoder.SegmentEncoder;

/** Writes a VOTable in the BINARY2 serialization: {@link Binary2Rows} in Base64. */
final class Binary2Encoder implements ResultEncoder {
    private static final String STREAM_END = "\n</STREAM>\n</BINARY2>\n";

    /** A multiple of 3, since padding may only end the stream. */
    private static final int LINE_BYTES = 48 << 10;

    private final OutputBuffer output;
    private final List<ColumnSchema> columns;
    private final VoTableColumns outputColumns;
    private final boolean overflow;

    /** The bytes not yet in Base64. Up to two wait for the next segment. */
    private final OutputBuffer rows = new OutputBuffer();

    Binary2Encoder(QueryResult result, List<OutputColumn> knownColumns, OutputBuffer output) {
        this.output = output;
        columns = result.getColumns();
        outputColumns = VoTableColumns.resolveColumns(result, knownColumns);
        overflow = result.isOverflow();
        output.appendText(
                VoTableDocument.formatHeader(result, outputColumns) + "<BINARY2>\n<STREAM encoding=\"base64\">\n");
    }

    @Override
    public SegmentEncoder createSegmentEncoder() {
        return new BufferedSegmentEncoder(
                (batch, segment) -> Binary2Rows.appendBatch(batch, columns, outputColumns, segment), segment -> {
                    rows.moveFrom(segment);
                    moveAsBase64(rows.getSize() - rows.getSize() % 3);
                });
    }

    @Override
    public void trimBuffers() {
        rows.trimCapacity();
    }

    @Override
    public ByteString encodeTrailer() {
        String lastLine = rows.getSize() == 0
                ? ""
                : Base64.getEncoder().encodeToString(getPendingBytes().toByteArray()) + "\n";
        return ByteString.copyFromUtf8(lastLine + STREAM_END + VoTableDocument.formatTrailer(overflow));
    }

    @Override
    public List<OutputColumn> describeColumns() {
        return outputColumns.describeColumns();
    }

    @Override
    public ByteString getPendingBytes() {
        return ByteString.copyFrom(rows.getArray(), 0, rows.getSize());
    }

    @Override
    public void resumeEncoding(ByteString pendingBytes) {
        rows.write(pendingBytes.toByteArray());
    }

    @Override
    public void encodeFailure(String message) {
        moveAsBase64(rows.getSize());
        output.appendText(STREAM_END + VoTableDocument.formatFailureTrailer(message));
    }

    private void moveAsBase64(int length) {
        for (int offset = 0; offset < length; offset += LINE_BYTES) {
            ByteBuffer encoded = Base64.getEncoder()
                    .encode(ByteBuffer.wrap(rows.getArray(), offset, Math.min(LINE_BYTES, length - offset)));
            output.write(encoded.array(), encoded.arrayOffset(), encoded.remaining());
            output.write('\n');
        }
        rows.discardPrefix(length);
    }
}
