package org.skyshard.coordinator.query;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.skyshard.plan.Scan;
import org.skyshard.plan.Stage;

class QueryClassifierTest {
    @ParameterizedTest
    @CsvSource({"100000, 10, true", "100001, 1, false", "100, 1000, true", "20000, 1000, false"})
    void exemptsARowLimitFromTheCostCheckOnlyIfItsRowsAreSmall(long rowLimit, int columnCount, boolean expected) {
        Scan.Builder scan = Scan.newBuilder()
                .addAllColumns(IntStream.range(0, columnCount).boxed().toList());
        Stage.Builder stage = Stage.newBuilder().setRowLimit(rowLimit);
        stage.getRootBuilder().setScan(scan);
        assertThat(QueryClassifier.hasSmallLimit(stage.build())).isEqualTo(expected);
    }
}
