package org.skyshard.tap.protocol;

import com.google.common.io.ByteStreams;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.eclipse.jetty.http.MultiPart;
import org.eclipse.jetty.io.Content;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.DataType;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.common.schema.ColumnSchema;
import org.skyshard.common.vector.Batch;
import org.skyshard.common.vector.BytesColumn;
import org.skyshard.common.vector.BytesDictionary;
import org.skyshard.executor.model.Model;
import org.skyshard.executor.model.ModelSignature;
import org.skyshard.ingest.reader.TableFiles;

/** Validates an uploaded ONNX file, and turns it into the table that CREATE MODEL stores; see {@link ObjectType#MODEL}. */
final class ModelUploads {
    private static final long MAXIMUM_FILE_BYTES = 256 << 20;
    private static final int PIECE_BYTES = 256 << 10;

    private ModelUploads() {}

    /** Returns null if validation needs more than {@code availableBytes}. */
    static TableFiles.@Nullable Table tryReadModel(MultiPart.Part part, long availableBytes) throws IOException {
        if (part.getLength() > MAXIMUM_FILE_BYTES) {
            throw new SkyshardException(
                    ErrorCode.LIMIT_EXCEEDED,
                    "the model has " + part.getLength() + " bytes; the limit is " + MAXIMUM_FILE_BYTES);
        } else if (2 * part.getLength() > availableBytes) {
            return null;
        }
        byte[] file = new byte[(int) part.getLength()];
        try (InputStream input = Content.Source.asInputStream(part.createContentSource())) {
            ByteStreams.readFully(input, file);
        }
        ModelSignature signature;
        try {
            signature = Model.compileFile(file, byteCount -> {
                        if (byteCount > availableBytes) {
                            throw new MemoryExceededException();
                        }
                    })
                    .getSignature();
        } catch (MemoryExceededException _) {
            return null;
        }
        List<Batch> batches = new ArrayList<>();
        for (int offset = 0; offset < file.length; offset += PIECE_BYTES) {
            byte[] piece = Arrays.copyOfRange(file, offset, Math.min(file.length, offset + PIECE_BYTES));
            batches.add(new Batch(
                    1,
                    List.of(new BytesColumn(new int[1], new BytesDictionary(piece, new int[] {0, piece.length}, 1)))));
        }
        return new TableFiles.Table(
                List.of(new ColumnSchema("onnx", DataType.BINARY, "", "", signature.formatText())), batches);
    }

    private static final class MemoryExceededException extends RuntimeException {
        private static final long serialVersionUID = 1;
    }
}
