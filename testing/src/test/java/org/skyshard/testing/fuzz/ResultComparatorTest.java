package org.skyshard.testing.fuzz;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("in-process")
class ResultComparatorTest {
    private static final Term NUMBER = new Term(Term.Kind.INTEGER, "");
    private static final List<Term> OUTPUTS = List.of(NUMBER, new Term(Term.Kind.DOUBLE, "", 1, false));
    /** Two outputs and a sort key. */
    private static final List<List<Object>> REFERENCE =
            List.of(List.of(1, 0.1, 10), List.of(2, 0.2, 20), List.of(3, 0.3, 20), List.of(4, 0.4, 30));

    @Test
    void acceptsEitherTieAndRoundingErrors() {
        assertThat(findDifference(List.of("2", "0.2"))).isEmpty();
        assertThat(findDifference(List.of("3", "0.30000000000000004"))).isEmpty();
    }

    @Test
    void rejectsWrongPositionValueOrCount() {
        assertThat(findDifference(List.of("4", "0.4"))).isPresent();
        assertThat(findDifference(List.of("2", "0.2000001"))).isPresent();
        assertThat(findDifference(Arrays.asList("2", null))).isPresent();
        assertThat(findDifference()).isPresent();
    }

    @Test
    void pairsDoublesThatAreEqualAsReals() {
        GeneratedQuery query = new GeneratedQuery("", "", List.of(new Term(Term.Kind.DOUBLE, "")), List.of(), 0, 2);
        assertThat(new ResultComparator(query)
                        .findDifference(
                                List.of(List.of("9.507089E7"), List.of("9.5070888E7")),
                                List.of(List.of(95070890.0), List.of(95070888.0))))
                .isEmpty();
    }

    @Test
    void movesAnEarlierRowToPairALaterOne() {
        ResultComparator comparator = new ResultComparator(new GeneratedQuery("", "", OUTPUTS, List.of(), 0, 2));
        List<List<Object>> reference = List.of(List.of(1, 1000.0), List.of(1, 1000.0000012));
        assertThat(comparator.findDifference(List.of(List.of(1, 1000.0000005), List.of(1, 999.9999995)), reference))
                .isEmpty();
        assertThat(comparator.findDifference(List.of(List.of(1, 1000.0000001), List.of(1, 999.9999995)), reference))
                .isPresent();
    }

    @Test
    void rejectsRepeatedRow() {
        GeneratedQuery query = new GeneratedQuery("", "", OUTPUTS, List.of(), 0, 2);
        assertThat(new ResultComparator(query).findDifference(List.of(List.of(1, 0.1), List.of(1, 0.1)), REFERENCE))
                .isPresent();
    }

    private static Optional<String> findDifference(List<?>... rows) {
        return new ResultComparator(new GeneratedQuery("", "", OUTPUTS, List.of(NUMBER), 1, 1))
                .findDifference(Arrays.asList(rows), REFERENCE);
    }
}
