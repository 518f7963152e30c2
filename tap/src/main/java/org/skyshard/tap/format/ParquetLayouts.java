package org.skyshard.tap.format;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.Iterator;
import java.util.Optional;
import org.skyshard.coordinator.api.JobService;
import org.skyshard.coordinator.api.QueryResult;
import org.skyshard.coordinator.protocol.ResultLayout;
import org.skyshard.coordinator.protocol.SeekPoint;
import org.skyshard.exchange.protocol.MeasuredRowGroup;
import org.skyshard.storage.parquet.ParquetAssembler;

/** Assembles the layout of a Parquet file from row groups that the workers measure in parallel. */
public final class ParquetLayouts {
    private ParquetLayouts() {}

    /** Returns nothing for a file of one section. {@code result} has the job's rows from {@code firstRow} on. */
    public static Optional<ResultLayout> measureOnWorkers(
            JobService jobs, String jobId, long firstRow, QueryResult result) throws IOException {
        EncodingPlan plan = EncodingPlan.createPlan(
                result.getRowCount(), result.getColumns().size(), ResultFormat.PARQUET);
        if (result.getRowCount() <= plan.sectionRowCount()) {
            return Optional.empty();
        }
        ByteString.Output header = ByteString.newOutput();
        ParquetAssembler assembler = ParquetEncoder.createAssembler(result, header);
        SeekPoint.Builder point = SeekPoint.newBuilder().setByteOffset(header.size());
        ResultLayout.Builder layout =
                ResultLayout.newBuilder().setHeader(header.toByteString()).addSeekPoints(point);
        Iterator<MeasuredRowGroup> rowGroups = jobs.measureRowGroups(
                jobId, firstRow, result.getRowCount(), plan.segmentBytes(), plan.sectionRowCount());
        while (rowGroups.hasNext()) {
            MeasuredRowGroup rowGroup = rowGroups.next();
            assembler.addDescribedRowGroup(rowGroup.getMetadata());
            layout.addSeekPoints(point.setRowIndex(point.getRowIndex() + rowGroup.getRowCount())
                    .setByteOffset(point.getByteOffset() + rowGroup.getByteCount())
                    .setChecksum(rowGroup.getChecksum()));
        }
        return Optional.of(layout.setTrailer(assembler.serializeFooter()).build());
    }
}
