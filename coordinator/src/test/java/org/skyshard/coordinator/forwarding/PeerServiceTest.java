package org.skyshard.coordinator.forwarding;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.skyshard.common.DataType;
import org.skyshard.common.schema.ColumnSchema;
import org.skyshard.common.vector.Batch;
import org.skyshard.common.vector.BatchSource;
import org.skyshard.common.vector.Batches;
import org.skyshard.coordinator.api.QueryResult;
import org.skyshard.coordinator.protocol.ResultHeader;
import org.skyshard.coordinator.query.StreamedResult;

class PeerServiceTest {
    private static QueryResult createWideResult(int rowCount) {
        Batch row = Batches.fromRows(List.of(DataType.VARCHAR), List.of(List.of("x".repeat(100_000))));
        return new StreamedResult(
                "dr1",
                List.of(new ColumnSchema("note", DataType.VARCHAR)),
                rowCount,
                false,
                (_, _) -> BatchSource.of(Collections.nCopies(rowCount, row)),
                () -> {});
    }

    @Test
    void putsOnlyAResultOfFewBytesIntoItsHeader() {
        ResultHeader.Builder header = ResultHeader.newBuilder();
        assertThat(PeerService.tryInlineFrames(createWideResult(10_000), header))
                .isFalse();
        assertThat(header.getFramesCount()).isZero();
        assertThat(PeerService.tryInlineFrames(createWideResult(3), header)).isTrue();
        assertThat(header.getFramesCount()).isEqualTo(3);
    }
}
