package org.skyshard.executor.aggregate.input;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Ints;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.skyshard.common.chunk.DictionaryCodes;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.common.vector.DoubleColumn;
import org.skyshard.common.vector.Vectors;
import org.skyshard.executor.operator.ArrayLease;
import org.skyshard.executor.operator.RowBatch;
import org.skyshard.executor.operator.RowSelection;
import org.skyshard.executor.operator.Selection;
import org.skyshard.plan.SortKey;

class CodeSorterTest {
    private static final int ENTRY_COUNT = 203;
    private static final int SEGMENT_COUNT = 7;

    private final Random random = new Random(1);
    private final double[] entries = random.doubles(ENTRY_COUNT, -5, 5).toArray();

    private record CodedBatch(DictionaryCodes dictionary) implements RowBatch {
        @Override
        public int getRowCount() {
            return dictionary.codes().length;
        }

        @Override
        public Selection getSelection() {
            return RowSelection.createAll(getRowCount());
        }

        @Override
        public ColumnVector getColumn(int index) {
            return Vectors.gather(dictionary.entries(), dictionary.codes(), getRowCount());
        }

        @Override
        public DictionaryCodes requestCodes(int index) {
            return dictionary;
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void sortsEachSegment(boolean descending) {
        int length = 150;
        int[] codes = createCodes(length);
        Comparator<Integer> byValue = Comparator.comparingDouble(row -> entries[codes[row]] * (descending ? -1 : 1));
        int[] expected = IntStream.range(0, codes.length)
                .boxed()
                .sorted(Comparator.<Integer>comparingInt(row -> row / length).thenComparing(byValue))
                .mapToInt(row -> row)
                .toArray();
        assertThat(sortSegments(codes, descending)).containsExactly(expected);
    }

    @Test
    void refusesARepeatedCode() {
        int[] codes = createCodes(150);
        codes[codes.length - 1] = codes[codes.length - 9];
        assertThat(sortSegments(codes, false)).isNull();
    }

    @Test
    void refusesEqualEntries() {
        entries[3] = 0.0;
        entries[90] = -0.0;
        assertThat(sortSegments(createCodes(ENTRY_COUNT), false)).isNull();
    }

    @Test
    void refusesANullEntry() {
        entries[3] = Double.NaN;
        assertThat(sortSegments(createCodes(ENTRY_COUNT), false)).isNull();
    }

    @Test
    void refusesShortSegments() {
        assertThat(sortSegments(createCodes(60), false)).isNull();
    }

    /** Returns segments of {@code length} distinct codes each. */
    private int[] createCodes(int length) {
        List<Integer> codes = new ArrayList<>();
        List<Integer> allCodes = new ArrayList<>(Ints.asList(Indexes.createSequence(0, ENTRY_COUNT)));
        for (int segment = 0; segment < SEGMENT_COUNT; segment++) {
            Collections.shuffle(allCodes, random);
            codes.addAll(allCodes.subList(0, length));
        }
        return Ints.toArray(codes);
    }

    private int @Nullable [] sortSegments(int[] codes, boolean descending) {
        int[] offsets = IntStream.rangeClosed(0, SEGMENT_COUNT)
                .map(segment -> segment * codes.length / SEGMENT_COUNT)
                .toArray();
        try (ArrayLease lease = new ArrayLease()) {
            int[] rows = CodeSorter.sortSegments(
                    new CodedBatch(new DictionaryCodes(codes, new DoubleColumn(entries), ENTRY_COUNT)),
                    SortKey.newBuilder().setDescending(descending).build(),
                    Indexes.getIdentity(codes.length),
                    new Segments(offsets, SEGMENT_COUNT),
                    lease);
            return rows == null ? null : Arrays.copyOf(rows, codes.length);
        }
    }
}
