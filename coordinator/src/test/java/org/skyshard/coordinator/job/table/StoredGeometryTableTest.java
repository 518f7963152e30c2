package org.skyshard.coordinator.job.table;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import com.google.protobuf.ByteString;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.skyshard.cluster.file.ReplicatedFiles;
import org.skyshard.cluster.proto.FileReferenceMessage;
import org.skyshard.common.DataType;
import org.skyshard.common.vector.Batches;
import org.skyshard.coordinator.job.store.JobFiles;
import org.skyshard.coordinator.protocol.JobRecord;
import org.skyshard.coordinator.protocol.JobResult;
import org.skyshard.coordinator.protocol.Payload;
import org.skyshard.coordinator.protocol.StoredColumn;
import org.skyshard.coordinator.query.UserTables;
import org.skyshard.exchange.memory.CachePool;
import org.skyshard.exchange.memory.MemoryPool;
import org.skyshard.executor.api.FrameCodec;

/** A query reads the geometries in a result of version 0.4.0 with the text that constructors now give (WRONG56). */
class StoredGeometryTableTest {
    @ParameterizedTest
    @CsvSource(textBlock = """
            CIRCLE, 10.0 1e-05 0.0002777777777777778, 10.0 1.0E-5 2.777777777777778E-4
            CIRCLE, 10.0 1.0E-5 2.777777777777778E-4, 10.0 1.0E-5 2.777777777777778E-4
            CIRCLE, 10.0 20.0 -0.0001, 10.0 20.0 -1.0E-4
            CIRCLE, 10.0 20.0 -inf, 10.0 20.0 -Infinity
            POINT, 360.0 20.0, 0.0 20.0
            POINT, 10.0001 -0.0, 10.0001 -0.0
            POINT, 1e-05 invalid, 1e-05 invalid
            POLYGON, 1.0 0.0001 360.0 1.0 1.0 2.5e-07, 1.0 1.0E-4 0.0 1.0 1.0 2.5E-7
            REGION, Circle ICRS 10 20 0.0001, Circle ICRS 10 20 0.0001
            """)
    void convertsOnlyNumericGeometryColumns(String type, String storedText, String expectedText) {
        ByteString frame = FrameCodec.encodeFrame(Batches.fromRows(
                Collections.nCopies(2, DataType.VARCHAR),
                List.of(List.of(storedText, storedText), Arrays.asList(null, null))));
        JobResult result = JobResult.newBuilder()
                .addColumns(StoredColumn.newBuilder().setName("plain").setType("VARCHAR"))
                .addColumns(StoredColumn.newBuilder()
                        .setName("geometry")
                        .setType("VARCHAR")
                        .setGeometryType(type))
                .addParts(FileReferenceMessage.newBuilder().setName("part").setSizeBytes(frame.size()))
                .build();
        JobRecord record = JobRecord.newBuilder()
                .setId("job")
                .setRowCount(2)
                .setResult(Payload.newBuilder().setInline(result.toByteString()))
                .build();
        ResultTables tables = new ResultTables(
                null,
                new JobFiles(Reflection.newProxy(ReplicatedFiles.class, (_, _, _) -> frame.newInput()), null, 2),
                CachePool.createStandalone(20 << 20),
                MemoryPool.createStandalone(20 << 20));

        try (UserTables.PinnedTable table = tables.openTable(List.of(record), "mydb.t", () -> {})) {
            assertThat(Batches.toRows(table.getTable().batches().getFirst()))
                    .containsExactly(List.of(storedText, expectedText), Arrays.asList(null, null));
            assertThat(table.locateRows(0, 2).getGeometryColumnIndexesList())
                    .isEqualTo(type.equals("REGION") ? List.of() : List.of(1));
        }
    }
}
