package org.skyshard.executor.fused;

import java.util.ArrayList;
import java.util.List;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.executor.aggregate.accumulator.StateDefinition.Kind;
import org.skyshard.executor.expression.graph.Node;
import org.skyshard.executor.operator.Selection;

/**
 * What a summary's loops assume about its keys and arguments, from a sample and from the rows that they have rejected. A loop tests
 * every assumption, so only its speed depends on them.
 */
final class Calibration {
    /** Bounds the table of one combination of parent keys and run keys. */
    static final int MAXIMUM_CELL_COUNT = 1 << 14;

    private static final double MAXIMUM_KEY = 0x1p40;

    private final SummaryDefinition definition;
    private final int cellLimit;
    private final boolean[] nullableStates;
    private final List<List<ValueRange>> valueRanges = new ArrayList<>();
    private List<KeyRange> keyRanges = List.of();

    /** The integers {@code [minimum, maximum]}, whose indexes are followed by one for NULL. */
    record KeyRange(long minimum, long maximum) {
        long getIndexCount() {
            return maximum - minimum + 2;
        }
    }

    Calibration(SummaryDefinition definition, int cellLimit) {
        this.definition = definition;
        this.cellLimit = cellLimit;
        nullableStates = new boolean[definition.states().size()];
        for (StateInput state : definition.states()) {
            valueRanges.add(state.arguments().stream()
                    .map(_ -> new ValueRange(state.neededProducts() != 0))
                    .toList());
        }
    }

    /** Returns false if no rows so far had cell keys that fit a table. */
    boolean hasKeyRanges() {
        return keyRanges.size() == definition.keys().cellKeys().size();
    }

    List<KeyRange> getKeyRanges() {
        return keyRanges;
    }

    boolean isNullable(int state) {
        return nullableStates[state];
    }

    ValueRange getValueRange(int state, int argument) {
        return valueRanges.get(state).get(argument);
    }

    /**
     * Adapts to rows of the current batch, and returns true if an assumption has changed.
     *
     * @param mayWiden whether the change may make the loops slower
     */
    boolean includeRows(Selection rows, boolean mayWiden) {
        boolean hasChanged = !definition.keys().cellKeys().isEmpty() && includeKeys(rows);
        for (int state = 0; state < nullableStates.length; state++) {
            StateInput input = definition.states().get(state);
            for (int index = 0;
                    input.kind() == Kind.MOMENTS && index < input.arguments().size();
                    index++) {
                hasChanged |= includeValues(state, index, rows, mayWiden);
            }
        }
        return hasChanged;
    }

    private boolean includeValues(int state, int argument, Selection rows, boolean mayWiden) {
        Node node = definition.states().get(state).arguments().get(argument);
        ColumnVector column = node.evaluate(rows);
        int[] indexes = rows.getRows();
        double minimum = Double.POSITIVE_INFINITY;
        double maximum = 0;
        boolean hasNull = false;
        for (int index = 0; index < rows.getCount(); index++) {
            double magnitude = Math.abs(Numbers.getValue(column, indexes[index]));
            hasNull |= Double.isNaN(magnitude);
            if (magnitude > 0 && magnitude < Double.POSITIVE_INFINITY) {
                minimum = magnitude < minimum ? magnitude : minimum;
                maximum = magnitude > maximum ? magnitude : maximum;
            }
        }
        boolean becomesNullable = hasNull && mayWiden && !nullableStates[state];
        nullableStates[state] |= becomesNullable;
        boolean hasNewRange = maximum > 0
                && !Numbers.isInteger(node)
                && getValueRange(state, argument)
                        .includeExponents(Math.getExponent(minimum), Math.getExponent(maximum), mayWiden);
        return becomesNullable || hasNewRange;
    }

    /** Extends the ranges or, if the table would be too large, moves them. */
    private boolean includeKeys(Selection rows) {
        List<KeyRange> moved = new ArrayList<>();
        List<KeyRange> extended = new ArrayList<>();
        int[] indexes = rows.getRows();
        for (Node key : definition.keys().cellKeys()) {
            ColumnVector column = key.evaluate(rows);
            long minimum = Long.MAX_VALUE;
            long maximum = Long.MIN_VALUE;
            for (int index = 0; index < rows.getCount(); index++) {
                double value = Numbers.getValue(column, indexes[index]);
                if (Math.abs(value) <= MAXIMUM_KEY) {
                    if (value != Math.rint(value)) {
                        return false;
                    }
                    minimum = Math.min(minimum, (long) value);
                    maximum = Math.max(maximum, (long) value);
                }
            }
            KeyRange previous = hasKeyRanges() ? keyRanges.get(moved.size()) : null;
            KeyRange empty = previous == null ? new KeyRange(0, 0) : previous;
            KeyRange range = minimum > maximum ? empty : addMargins(minimum, maximum);
            moved.add(range);
            extended.add(
                    previous == null
                            ? range
                            : new KeyRange(
                                    minimum < previous.minimum() ? range.minimum() : previous.minimum(),
                                    maximum > previous.maximum() ? range.maximum() : previous.maximum()));
        }
        List<KeyRange> ranges = fitsTable(extended) ? extended : fitsTable(moved) ? moved : keyRanges;
        boolean hasChanged = !ranges.equals(keyRanges);
        keyRanges = ranges;
        return hasChanged;
    }

    private static KeyRange addMargins(long minimum, long maximum) {
        long margin = 1 + (maximum - minimum) / 8;
        return new KeyRange(minimum - margin, maximum + margin);
    }

    private boolean fitsTable(List<KeyRange> ranges) {
        return ranges.stream().mapToDouble(KeyRange::getIndexCount).reduce(1, (left, right) -> left * right)
                <= cellLimit;
    }
}
