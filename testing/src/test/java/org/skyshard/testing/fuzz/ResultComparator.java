package org.skyshard.testing.fuzz;

import java.math.BigDecimal;
import java.time.LocalDateTime;
import java.time.temporal.ChronoUnit;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Decides whether rows are a right answer to a generated query. Each row must match its own reference row among those
 * that tie with the reference row at its position, which allows any order of ties and any choice of them by a LIMIT.
 */
final class ResultComparator {
    private static final double RELATIVE_TOLERANCE = 1e-9;
    private static final double TOLERANCE_PER_MAGNITUDE = 1e-12;
    private static final double MAXIMUM_ABSOLUTE_TOLERANCE = 1;

    /** Stands for the finite values of a term that may be infinite. */
    private static final double FINITE_MAGNITUDE = 1e8;

    private static final class Pair {
        final List<Object> actual;
        List<Object> expected;

        Pair(List<Object> actual) {
            this.actual = actual;
        }
    }

    private final GeneratedQuery query;
    /** For each output, the inverse of its greatest tolerance, so that no column's rounding hides another's differences. */
    private final double[] weights;

    private final List<Term> outputs;

    ResultComparator(GeneratedQuery query) {
        this.query = query;
        outputs = query.outputs();
        weights = new double[outputs.size()];
    }

    /** Returns the first difference, if any. Values are Java objects or CSV text. */
    Optional<String> findDifference(List<? extends List<?>> actualRows, List<? extends List<?>> referenceRows) {
        long expectedCount = Math.clamp(referenceRows.size() - query.offset(), 0, query.limit());
        if (actualRows.size() != expectedCount) {
            return Optional.of("row count " + actualRows.size() + ", expected " + expectedCount);
        }
        List<Term> referenceColumns =
                Stream.concat(outputs.stream(), query.sortKeys().stream()).toList();
        List<List<Object>> expected = referenceRows.stream()
                .map(row -> normalizeRow(row, referenceColumns))
                .toList();
        Arrays.setAll(
                weights,
                column -> 1
                        / expected.stream()
                                .mapToDouble(row -> row.get(column) instanceof Double number && Double.isFinite(number)
                                        ? getTolerance(number, outputs.get(column))
                                        : 1e-10)
                                .max()
                                .orElse(1));
        int position = 0;
        for (int start = 0, end; position < actualRows.size(); start = end) {
            end = start + 1;
            while (end < expected.size() && isTie(expected.get(end - 1), expected.get(end))) {
                end++;
            }
            Map<List<Object>, NavigableMap<Double, Map<List<Object>, Integer>>> ties = new HashMap<>();
            for (List<Object> row : expected.subList(start, end)) {
                ties.computeIfAbsent(getExactKey(row), _ -> new TreeMap<>())
                        .computeIfAbsent(sumInexactValues(row, false), _ -> new HashMap<>())
                        .merge(row.subList(0, outputs.size()), 1, Integer::sum);
            }
            Map<List<Object>, List<Pair>> pairs = new HashMap<>();
            for (; position < actualRows.size() && position + query.offset() < end; position++) {
                if (actualRows.get(position).size() != outputs.size()) {
                    return Optional.of(
                            "column count " + actualRows.get(position).size() + ", expected " + outputs.size());
                }
                List<Object> row = normalizeRow(actualRows.get(position), outputs);
                List<Object> key = getExactKey(row);
                if (!addPair(
                        ties.getOrDefault(key, Collections.emptyNavigableMap()),
                        pairs.computeIfAbsent(key, _ -> new ArrayList<>()),
                        row)) {
                    return Optional.of("unexpected row " + row + " at " + position + ", nearest unmatched "
                            + findNearest(ties.values(), row));
                }
            }
        }
        return Optional.empty();
    }

    /** Returns a BigDecimal, Double, String, Boolean, Long (microseconds) or null. CSV has no empty string. */
    static Object normalizeValue(Object value, Term.Kind kind) {
        if (value == null || value.equals("")) {
            return null;
        }
        String text = value.toString();
        return switch (kind) {
            case INTEGER -> new BigDecimal(text).stripTrailingZeros();
            case DOUBLE ->
                (value instanceof Number number
                                ? number.doubleValue()
                                : Double.parseDouble(text.replaceFirst("(?i)inf(inity)?", "Infinity")))
                        + 0.0;
            case STRING -> text;
            case BOOLEAN -> List.of("true", "t", "1").contains(text.toLowerCase(Locale.ROOT));
            case TIMESTAMP ->
                value instanceof Long
                        ? value
                        : ChronoUnit.MICROS.between(
                                LocalDateTime.of(1970, 1, 1, 0, 0), LocalDateTime.parse(text.replace(' ', 'T')));
        };
    }

    private static List<Object> normalizeRow(List<?> row, List<Term> columns) {
        return IntStream.range(0, columns.size())
                .mapToObj(index ->
                        normalizeValue(row.get(index), columns.get(index).kind()))
                .toList();
    }

    private boolean isTie(List<Object> first, List<Object> second) {
        for (int key = 0; key < query.sortKeys().size(); key++) {
            Term term = query.sortKeys().get(key);
            int column = outputs.size() + key;
            if (term.exact()
                    ? !Objects.equals(first.get(column), second.get(column))
                    : !isMatch(first.get(column), second.get(column), term)) {
                return false;
            }
        }
        return true;
    }

    private List<Object> getExactKey(List<Object> row) {
        return IntStream.range(0, outputs.size())
                .mapToObj(index -> !(row.get(index) instanceof Double number)
                        ? row.get(index)
                        : outputs.get(index).exact() ? (Object) number.floatValue() : "inexact")
                .toList();
    }

    /** Returns the weighted sum of the finite inexact values, or of generous tolerances for them. */
    private double sumInexactValues(List<Object> row, boolean tolerances) {
        double sum = 0;
        for (int index = 0; index < outputs.size(); index++) {
            if (!outputs.get(index).exact() && row.get(index) instanceof Double number && Double.isFinite(number)) {
                sum += weights[index]
                        * (tolerances ? getTolerance(number, outputs.get(index)) + 1e-7 * Math.abs(number) : number);
            }
        }
        return sum;
    }

    /**
     * Pairs the row with an unpaired reference row. Equality within a tolerance is not transitive, so earlier rows may have
     * to move to other reference rows: this is a breadth-first search for an augmenting path.
     */
    private boolean addPair(
            NavigableMap<Double, Map<List<Object>, Integer>> unpaired, List<Pair> pairs, List<Object> row) {
        Pair added = new Pair(row);
        // For each pair that is asked to move, the pair that would take its reference row.
        Map<Pair, Pair> successors = new HashMap<>();
        Deque<Pair> queue = new ArrayDeque<>(List.of(added));
        while (!queue.isEmpty()) {
            Pair moved = queue.remove();
            List<Object> available = removeMatch(unpaired, moved.actual);
            if (available != null) {
                for (Pair pair = moved; pair != null; pair = successors.get(pair)) {
                    List<Object> released = pair.expected;
                    pair.expected = available;
                    available = released;
                }
                return pairs.add(added);
            }
            for (Pair pair : pairs) {
                if (!successors.containsKey(pair) && countMatches(moved.actual, pair.expected) == outputs.size()) {
                    successors.put(pair, moved);
                    queue.add(pair);
                }
            }
        }
        return false;
    }

    /** Removes and returns the nearest reference row that matches; null if there is none. */
    private List<Object> removeMatch(NavigableMap<Double, Map<List<Object>, Integer>> candidates, List<Object> row) {
        double sum = sumInexactValues(row, false);
        double tolerance = sumInexactValues(row, true);
        List<Double> keys = new ArrayList<>(
                candidates.subMap(sum - tolerance, true, sum + tolerance, true).keySet());
        keys.sort(Comparator.comparingDouble(key -> Math.abs(key - sum)));
        for (double key : keys) {
            Map<List<Object>, Integer> rowCounts = candidates.get(key);
            // The text of the double 95070890 is also that of the REAL 95070888, so prefer the row with the most equal
            // values.
            Optional<List<Object>> match = rowCounts.keySet().stream()
                    .filter(other -> countMatches(row, other) == outputs.size())
                    .max(Comparator.<List<Object>>comparingLong(other -> IntStream.range(0, outputs.size())
                                    .filter(column -> Objects.equals(row.get(column), other.get(column)))
                                    .count())
                            .thenComparingDouble(other -> -sumDifferences(row, other)));
            if (match.isPresent()) {
                rowCounts.compute(match.get(), (_, count) -> count == 1 ? null : count - 1);
                if (rowCounts.isEmpty()) {
                    candidates.remove(key);
                }
                return match.get();
            }
        }
        return null;
    }

    /** Choosing the least difference within a wide tolerance keeps augmenting paths, which take quadratic time, rare. */
    private static double sumDifferences(List<Object> row, List<Object> other) {
        return IntStream.range(0, row.size())
                .mapToDouble(
                        column -> row.get(column) instanceof Double first && other.get(column) instanceof Double second
                                ? Math.abs(first - second)
                                : 0)
                .filter(Double::isFinite)
                .sum();
    }

    private List<Object> findNearest(
            Collection<NavigableMap<Double, Map<List<Object>, Integer>>> candidates, List<Object> row) {
        return candidates.stream()
                .flatMap(map -> map.values().stream())
                .flatMap(rowCounts -> rowCounts.keySet().stream())
                .max(Comparator.comparingLong(other -> countMatches(row, other)))
                .orElse(List.of());
    }

    private long countMatches(List<Object> actual, List<Object> expected) {
        return IntStream.range(0, outputs.size())
                .filter(index -> isMatch(actual.get(index), expected.get(index), outputs.get(index)))
                .count();
    }

    /** The reference widens REAL, whose shortest text reads back as another double. */
    private static boolean isMatch(Object actual, Object expected, Term term) {
        if (actual instanceof Double first && expected instanceof Double second && !first.equals(second)) {
            return first.floatValue() == second && Double.parseDouble(Float.toString(first.floatValue())) == first
                    || !term.exact()
                            && Double.isFinite(second)
                            && Math.abs(first - second) <= getTolerance(second, term);
        }
        return Objects.equals(actual, expected);
    }

    private static double getTolerance(double value, Term term) {
        double magnitude = Double.isFinite(term.magnitude()) ? term.magnitude() : FINITE_MAGNITUDE;
        return RELATIVE_TOLERANCE * Math.abs(value)
                + Math.min(MAXIMUM_ABSOLUTE_TOLERANCE, TOLERANCE_PER_MAGNITUDE * (magnitude + 100));
    }
}
