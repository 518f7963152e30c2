package org.skyshard.executor.join;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.skyshard.common.DataType;
import org.skyshard.common.vector.Batch;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.common.vector.LongColumn;
import org.skyshard.executor.aggregate.OperatorHarness;
import org.skyshard.executor.operator.PlainRowBatch;
import org.skyshard.plan.Join;
import org.skyshard.plan.JoinType;
import org.skyshard.plan.PlanNode;

class JoinBuildTest {
    private static final int COLUMN_COUNT = 15;

    @TempDir
    Path spillDirectory;

    @Test
    void keepsItsRowsReservedWhileItSpillsThem() {
        PlanNode input = OperatorHarness.createInput(Collections.nCopies(COLUMN_COUNT, DataType.BIGINT));
        PlanNode join = input.toBuilder()
                .addAllOutputTypes(input.getOutputTypesList())
                .addInputs(input)
                .addInputs(input)
                .setJoin(Join.newBuilder()
                        .setType(JoinType.INNER)
                        .addLeftKeys(0)
                        .addRightKeys(0)
                        .addNullsEqual(false))
                .build();
        List<ColumnVector> columns = Collections.nCopies(
                COLUMN_COUNT,
                new LongColumn(LongStream.range(0, Batch.TARGET_ROW_COUNT).toArray(), null));
        OperatorHarness context = new OperatorHarness(spillDirectory, 128 << 20, new Random(1));
        long rowCount = 0;

        try (JoinBuild build = JoinBuild.create(join, context)) {
            for (; context.getSpillFileCount() == 0; rowCount += Batch.TARGET_ROW_COUNT) {
                build.consume(new PlainRowBatch(new Batch(Batch.TARGET_ROW_COUNT, columns)));
            }
        }

        assertThat(context.getPeakReservedBytes()).isGreaterThanOrEqualTo(rowCount * COLUMN_COUNT * Long.BYTES);
        assertThat(context.getMemory().getReservedBytes()).isZero();
    }
}
