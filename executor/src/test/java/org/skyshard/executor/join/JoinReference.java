package org.skyshard.executor.join;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.skyshard.common.DataType;
import org.skyshard.executor.spill.TestRows;
import org.skyshard.plan.JoinType;

/** A join by nested loops over Java rows. */
public final class JoinReference {
    private JoinReference() {}

    public static List<DataType> getOutputTypes(JoinType type, List<DataType> inputTypes) {
        return type == JoinType.SEMI || type == JoinType.ANTI
                ? inputTypes
                : Stream.of(inputTypes, inputTypes).flatMap(List::stream).toList();
    }

    /** Checks the rows, and that they follow the order of the left rows. Both inputs have {@code columnCount} columns. */
    public static void verifyJoin(
            String description,
            JoinType type,
            int columnCount,
            List<List<Object>> left,
            List<List<Object>> right,
            BiPredicate<List<Object>, List<Object>> condition,
            List<List<Object>> actual) {
        List<Object> nulls = Collections.nCopies(columnCount, null);
        List<List<Object>> expected = new ArrayList<>();
        BitSet matchedRight = new BitSet();
        for (List<Object> row : left) {
            int[] matches = IntStream.range(0, right.size())
                    .filter(index -> condition.test(row, right.get(index)))
                    .toArray();
            if (type == JoinType.SEMI || type == JoinType.ANTI) {
                if ((matches.length > 0) == (type == JoinType.SEMI)) {
                    expected.add(row);
                }
                continue;
            }
            for (int index : matches) {
                matchedRight.set(index);
                expected.add(concatenateRows(row, right.get(index)));
            }
            if (matches.length == 0 && (type == JoinType.LEFT || type == JoinType.FULL)) {
                expected.add(concatenateRows(row, nulls));
            }
        }
        if (type == JoinType.RIGHT || type == JoinType.FULL) {
            IntStream.range(0, right.size())
                    .filter(index -> !matchedRight.get(index))
                    .forEach(index -> expected.add(concatenateRows(nulls, right.get(index))));
        }
        assertThat(actual.size()).as("row count, %s", description).isEqualTo(expected.size());
        assertThat(TestRows.countRows(actual).equals(TestRows.countRows(expected)))
                .as("rows, %s", description)
                .isTrue();
        assertThat(IntStream.range(0, actual.size())
                        .allMatch(row -> actual.get(row)
                                .subList(0, columnCount)
                                .equals(expected.get(row).subList(0, columnCount))))
                .as("left order, %s", description)
                .isTrue();
    }

    private static List<Object> concatenateRows(List<Object> left, List<Object> right) {
        return Stream.concat(left.stream(), right.stream()).toList();
    }
}
