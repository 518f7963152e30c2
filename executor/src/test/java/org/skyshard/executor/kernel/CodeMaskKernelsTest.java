package org.skyshard.executor.kernel;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.skyshard.common.DataType;
import org.skyshard.common.chunk.CodeMasks;
import org.skyshard.common.vector.BatchBuilder;
import org.skyshard.common.vector.ColumnVector;

class CodeMaskKernelsTest {
    private static final int WORD_COUNT = 5;

    @Test
    void matchesLookupByCodeForEachType() {
        Random random = new Random(1);
        BatchBuilder tables = new BatchBuilder(List.of(
                DataType.BOOLEAN, DataType.INTEGER, DataType.BIGINT, DataType.REAL, DataType.DOUBLE, DataType.VARCHAR));
        for (int entry = 0; entry < WORD_COUNT * Long.SIZE; entry++) {
            tables.appendObjects(
                    random.nextBoolean(),
                    random.nextInt(),
                    random.nextLong(),
                    random.nextFloat(),
                    random.nextDouble(),
                    "v" + entry);
        }
        for (ColumnVector table : tables.build().columns()) {
            for (int maskCount = 1; maskCount < 30; maskCount++) {
                CodeMasks.Builder masks = new CodeMasks.Builder();
                List<Object> expected = new ArrayList<>();
                for (int index = 0; index < maskCount; index++) {
                    int word = random.nextInt(WORD_COUNT);
                    long mask = index % 3 < 2 ? -1L : random.nextLong() | 1;
                    masks.addMask(word, mask);
                    for (long bits = mask; bits != 0; bits &= bits - 1) {
                        expected.add(table.getObject(word * Long.SIZE + Long.numberOfTrailingZeros(bits)));
                    }
                }

                ColumnVector actual = CodeMaskKernels.lookUpMasks(
                        table,
                        masks.buildMasks(table, WORD_COUNT * Long.SIZE),
                        expected.size(),
                        new VectorBuffer(new BufferPool()));

                assertThat(IntStream.range(0, expected.size())
                                .mapToObj(actual::getObject)
                                .toList())
                        .isEqualTo(expected);
            }
        }
    }
}
