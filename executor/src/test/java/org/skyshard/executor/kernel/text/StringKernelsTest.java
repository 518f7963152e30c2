package org.skyshard.executor.kernel.text;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Locale;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.skyshard.common.DataType;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.vector.ColumnBuilder;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.common.vector.Vectors;
import org.skyshard.executor.kernel.BufferPool;
import org.skyshard.executor.kernel.Operation;
import org.skyshard.executor.kernel.VectorBuffer;
import org.skyshard.executor.kernel.numeric.Casts;
import org.skyshard.plan.Function;

class StringKernelsTest {
    private static final List<String> CHARACTERS = List.of("a", "B", "é", "É", "星", "\uD83C\uDF1F", "%", "_");

    @Test
    void matchesSubstringsOfEveryLength() {
        String source = "\0\0aab\u00e9aaab\u20acbaabaab";
        for (int start = 0; start < source.length(); start++) {
            for (int end = start; end <= source.length(); end++) {
                String substring = source.substring(start, end);
                for (int split = 0; split <= source.length(); split++) {
                    for (String text : new String[] {source.substring(0, split), source.substring(split)}) {
                        assertThat(applyFunction(Function.LIKE, text, "%" + substring + "%"))
                                .isEqualTo(text.contains(substring));
                    }
                }
            }
        }
    }

    @Test
    void matchesJavaStringsOnMultibyteText() {
        Random random = new Random(1);
        for (int round = 0; round < 5000; round++) {
            String text = createText(random, 8);
            String other = createText(random, 4);
            int[] codePoints = text.codePoints().toArray();
            int first = random.nextInt(codePoints.length + 1);
            int length = random.nextInt(5);
            String regex = other.replace("_", ".").replace("%", ".*");
            int index = text.indexOf(other);

            assertThat(applyFunction(Function.CHAR_LENGTH, text)).isEqualTo((long) codePoints.length);
            assertThat(applyFunction(Function.UPPER, text)).isEqualTo(text.toUpperCase(Locale.ROOT));
            assertThat(applyFunction(Function.REPLACE, text, other, "é"))
                    .isEqualTo(other.isEmpty() ? text : text.replace(other, "é"));
            assertThat(applyFunction(Function.POSITION, other, text))
                    .isEqualTo(index < 0 ? 0L : text.codePointCount(0, index) + 1L);
            assertThat(applyFunction(Function.SUBSTRING, text, first + 1L, (long) length))
                    .isEqualTo(new String(codePoints, first, Math.min(length, codePoints.length - first)));
            assertThat(applyFunction(Function.TRIM, text, other))
                    .isEqualTo(text.replaceAll("^[#" + other + "]+|[#" + other + "]+$", ""));
            assertThat(applyFunction(Function.LIKE, text, other)).isEqualTo(text.matches(regex));
            assertThat(applyFunction(Function.ILIKE, text, other)).isEqualTo(text.matches("(?iu)" + regex));
        }
    }

    @Test
    void formatsIntegersOfEveryMagnitude() {
        for (int shift = 0; shift < Long.SIZE; shift++) {
            for (long value : new long[] {
                Long.MAX_VALUE >> shift,
                Long.MIN_VALUE >> shift,
                1L << shift,
                (long) Math.pow(10, shift),
                (long) Math.pow(10, shift) - 1
            }) {
                assertThat(applyOperation(Casts.create(DataType.BIGINT, DataType.VARCHAR), 1, value))
                        .isEqualTo(Long.toString(value));
            }
        }
    }

    @Test
    void failsWithoutRetryBeforeStringsExhaustHeap() {
        assertThatThrownBy(() ->
                        applyOperation(StringKernels.create(Function.CONCAT, 2), 16_384, "x".repeat(500_000), "y"))
                .hasMessageContaining("strings that the query computes")
                .hasFieldOrPropertyWithValue("code", ErrorCode.LIMIT_EXCEEDED);
    }

    private static String createText(Random random, int lengthBound) {
        return String.join(
                "",
                random.ints(random.nextInt(lengthBound), 0, CHARACTERS.size())
                        .mapToObj(CHARACTERS::get)
                        .toList());
    }

    private static Object applyFunction(Function function, Object... values) {
        return applyOperation(StringKernels.create(function, values.length), 2, values);
    }

    private static Object applyOperation(Operation operation, int rowCount, Object... values) {
        ColumnVector[] arguments = new ColumnVector[values.length];
        for (int index = 0; index < values.length; index++) {
            ColumnBuilder builder =
                    ColumnBuilder.create(values[index] instanceof String ? DataType.VARCHAR : DataType.BIGINT);
            builder.appendObject(values[index]);
            arguments[index] = Vectors.gather(builder.build(), new int[rowCount], rowCount);
        }
        return operation
                .kernel()
                .apply(arguments, rowCount, new VectorBuffer(new BufferPool()))
                .getObject(rowCount - 1);
    }
}
