package org.skyshard.executor.join;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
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
import org.skyshard.executor.aggregate.input.Indexes;
import org.skyshard.executor.operator.Operator;
import org.skyshard.executor.operator.PlainRowBatch;
import org.skyshard.executor.operator.RowBatch;
import org.skyshard.plan.Join;
import org.skyshard.plan.JoinType;
import org.skyshard.plan.PlanNode;

class JoinBuildTest {
    private static final int COLUMN_COUNT = 15;

    @TempDir
    Path spillDirectory;

    @Test
    void keepsItsRowsReservedWhileItSpillsThem() {
        PlanNode join = createJoin();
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

    /** The partition of the only left row has about one batch of right rows. */
    @Test
    void hashesOnlyTheSpilledRowsThatMayMatch() throws IOException {
        long batchCount = 64;
        OperatorHarness context = new OperatorHarness(spillDirectory, 16 << 20, new Random(1));
        PlanNode join = createJoin();
        JoinDefinition definition = JoinDefinition.create(join);
        try (JoinSpill right = new JoinSpill(definition.rightTypes(), definition.getRightKeys(), context)) {
            for (long first = 0; first < batchCount * Batch.TARGET_ROW_COUNT; first += Batch.TARGET_ROW_COUNT) {
                right.append(
                        createRows(first, Batch.TARGET_ROW_COUNT),
                        Indexes.createSequence(0, Batch.TARGET_ROW_COUNT),
                        Batch.TARGET_ROW_COUNT);
            }
            right.getFiles().finishWriting();
            OperatorHarness probeContext = new OperatorHarness(
                    Files.createDirectory(spillDirectory.resolve("probe")), 16 << 20, new Random(1));
            List<Integer> outputRowCounts = new ArrayList<>();
            try (SpilledJoin spilled = new SpilledJoin(definition, probeContext, right.getFiles())) {
                spilled.addLeftRows(new PlainRowBatch(createRows(7, 1)));
                spilled.finishUnit(new Operator() {
                    @Override
                    public void consume(RowBatch batch) {
                        outputRowCounts.add(batch.getSelection().getCount());
                    }

                    @Override
                    public void finishUnit() {}

                    @Override
                    public void flush() {}
                });
            }

            assertThat(outputRowCounts).containsExactly(1);
            assertThat(probeContext.getPeakReservedBytes())
                    .isLessThan((long) Batch.TARGET_ROW_COUNT * COLUMN_COUNT * Long.BYTES / 4);
        }
    }

    private static Batch createRows(long firstKey, int rowCount) {
        return new Batch(
                rowCount,
                Collections.nCopies(
                        COLUMN_COUNT,
                        new LongColumn(
                                LongStream.range(firstKey, firstKey + rowCount).toArray(), null)));
    }

    private static PlanNode createJoin() {
        PlanNode input = OperatorHarness.createInput(Collections.nCopies(COLUMN_COUNT, DataType.BIGINT));
        return input.toBuilder()
                .addAllOutputTypes(input.getOutputTypesList())
                .addInputs(input)
                .addInputs(input)
                .setJoin(Join.newBuilder()
                        .setType(JoinType.INNER)
                        .addLeftKeys(0)
                        .addRightKeys(0)
                        .addNullsEqual(false))
                .build();
    }
}
