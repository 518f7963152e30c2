package org.skyshard.tap.format;

import com.google.flatbuffers.FlatBufferBuilder;
import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.List;
import org.apache.arrow.flatbuf.Message;
import org.apache.arrow.flatbuf.MessageHeader;
import org.apache.arrow.flatbuf.MetadataVersion;
import org.skyshard.common.DataType;
import org.skyshard.common.schema.ColumnSchema;
import org.skyshard.common.vector.Batch;
import org.skyshard.common.vector.Batches;
import org.skyshard.coordinator.api.QueryResult;

/** Writes an Arrow IPC stream, with one record batch for each segment. */
final class ArrowEncoder implements ResultEncoder {
    private static final int CONTINUATION_MARKER = -1;

    private final List<DataType> types;
    private final OutputBuffer output;

    ArrowEncoder(QueryResult result, OutputBuffer output) {
        this.output = output;
        types = result.getColumns().stream().map(ColumnSchema::type).toList();
        FlatBufferBuilder builder = new FlatBufferBuilder();
        writeMessage(builder, MessageHeader.Schema, new ArrowSchema(builder).addSchema(result), 0);
    }

    @Override
    public SegmentEncoder createSegmentEncoder() {
        ArrowRecordBatch recordBatch = new ArrowRecordBatch();
        return new SegmentEncoder() {
            @Override
            public void encodeRows(List<Batch> batches, int firstColumn, int endColumn) {
                recordBatch.encodeBatch(
                        batches.size() == 1 ? batches.getFirst() : Batches.concatenate(types, batches), types);
            }

            @Override
            public void appendRows() {
                if (recordBatch.getRowCount() > 0) {
                    FlatBufferBuilder builder = new FlatBufferBuilder();
                    writeMessage(
                            builder,
                            MessageHeader.RecordBatch,
                            recordBatch.addHeader(builder),
                            recordBatch.getBody().getSize());
                    output.moveFrom(recordBatch.getBody());
                }
            }
        };
    }

    @Override
    public ByteString encodeTrailer() {
        return ByteString.copyFrom(encodePrefix(0));
    }

    /** Readers accept a stream that ends between two messages, so this leaves an incomplete one. */
    @Override
    public void encodeFailure(String message) {
        output.write(encodePrefix(Long.BYTES));
    }

    private void writeMessage(FlatBufferBuilder builder, byte headerType, int header, int bodyBytes) {
        builder.finish(Message.createMessage(builder, MetadataVersion.V5, headerType, header, bodyBytes, 0));
        byte[] message = builder.sizedByteArray();
        int paddedLength = message.length + Math.floorMod(-message.length, Long.BYTES);
        output.write(encodePrefix(paddedLength));
        output.write(Arrays.copyOf(message, paddedLength));
    }

    private static byte[] encodePrefix(int messageBytes) {
        return ByteBuffer.allocate(Long.BYTES)
                .order(ByteOrder.LITTLE_ENDIAN)
                .putInt(CONTINUATION_MARKER)
                .putInt(messageBytes)
                .array();
    }
}
