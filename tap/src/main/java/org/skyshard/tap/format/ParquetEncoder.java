package org.skyshard.tap.format;

import com.google.common.collect.ImmutableMap;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.OutputStream;
import java.util.List;
import org.skyshard.common.schema.ColumnSchema;
import org.skyshard.common.vector.Batch;
import org.skyshard.coordinator.api.QueryResult;
import org.skyshard.coordinator.api.ResultStatus;
import org.skyshard.exchange.protocol.MeasuredRowGroup;
import org.skyshard.planner.typing.AngleScale;
import org.skyshard.storage.parquet.ParquetAssembler;
import org.skyshard.storage.parquet.ParquetWriter;
import org.skyshard.storage.parquet.RowGroupEncoder;

/** Writes Parquet, with the release and the query status in the file's key-value metadata. */
final class ParquetEncoder implements ResultEncoder {
    private final List<ColumnSchema> columns;
    private final ParquetAssembler assembler;

    ParquetEncoder(QueryResult result, OutputBuffer output) throws IOException {
        columns = result.getColumns();
        assembler = createAssembler(result, output);
    }

    static ParquetAssembler createAssembler(QueryResult result, OutputStream output) throws IOException {
        ImmutableMap.Builder<String, String> metadata = ImmutableMap.<String, String>builder()
                .put("skyshard.release", result.getRelease())
                .put("skyshard.query_status", ResultStatus.formatStatus(result));
        if (result.getCompletedFraction().isPresent()) {
            metadata.put("skyshard.completed_fraction", ResultStatus.formatCompletedFraction(result));
        }
        if (result.getColumns().stream()
                .anyMatch(column -> column.geometryType() != null
                        || !column.unit().isEmpty()
                        || AngleScale.fromDescription(column.description()).hasAngle()
                        || ResultFrames.differsFromIcrsDegrees(column))) {
            metadata.put("IVOA.VOTable-Parquet.version", "1.0")
                    .put("IVOA.VOTable-Parquet.content", VoTableDocument.formatMetadata(result.getColumns()));
        }
        return new ParquetAssembler(output, result.getColumns(), metadata.buildOrThrow());
    }

    @Override
    public SegmentEncoder createSegmentEncoder() {
        RowGroupEncoder rowGroup = new RowGroupEncoder(columns, ParquetWriter.Layout.RESULT.pageRowCount());
        return new SegmentEncoder() {
            @Override
            public void encodeRows(List<Batch> batches, int firstColumn, int endColumn) throws IOException {
                rowGroup.encodeColumns(batches, firstColumn, endColumn);
            }

            @Override
            public void appendRows() throws IOException {
                assembler.appendColumns(rowGroup);
            }
        };
    }

    /** Adds a row group to the footer. The caller writes its bytes. */
    void addStoredRowGroup(MeasuredRowGroup rowGroup) throws IOException {
        assembler.addDescribedRowGroup(rowGroup.getMetadata());
    }

    @Override
    public ByteString encodeTrailer() throws IOException {
        return assembler.serializeFooter();
    }

    @Override
    public void resumeEncoding(ByteString pendingBytes) {
        assembler.omitFooter();
    }
}
