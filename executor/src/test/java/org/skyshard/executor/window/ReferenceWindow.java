package org.skyshard.executor.window;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.skyshard.executor.aggregate.ReferenceAggregates;
import org.skyshard.plan.SortKey;
import org.skyshard.plan.WindowCall;

/** Window functions over one sorted partition, by testing every row for membership in every frame. */
record ReferenceWindow(List<List<Object>> rows, List<SortKey> keys) {
    static int compareRows(List<SortKey> keys, List<Object> left, List<Object> right) {
        for (SortKey key : keys) {
            int order = compareValues(key, left.get(key.getColumn()), right.get(key.getColumn()));
            if (order != 0) {
                return order;
            }
        }
        return 0;
    }

    void assertResult(WindowCall call, int index, Object actual) {
        if (call.getKind() == WindowCall.Kind.AGGREGATE) {
            ReferenceAggregates.assertResult(call.getAggregate(), getFrame(call, index), actual);
        } else {
            assertThat(actual).as("%s", call).isEqualTo(computeResult(call, index));
        }
    }

    private Object computeResult(WindowCall call, int index) {
        long precedingCount = countRows(other -> comparePositions(other, index) < 0);
        return switch (call.getKind()) {
            case ROW_NUMBER -> (Object) (index + 1L);
            case RANK -> precedingCount + 1;
            case DENSE_RANK -> getPeerGroup(index) + 1;
            case PERCENT_RANK -> rows.size() == 1 ? 0.0 : precedingCount / (rows.size() - 1.0);
            case CUME_DIST -> countRows(other -> comparePositions(other, index) <= 0) / (double) rows.size();
            case NTILE ->
                IntStream.range(0, rows.size())
                        .mapToLong(row -> row % call.getConstant() + 1)
                        .sorted()
                        .toArray()[index];
            case LAG, LEAD -> computeShiftedValue(call, index);
            default -> {
                List<Object> values = getValues(call, getFrame(call, index));
                long position = switch (call.getKind()) {
                    case FIRST_VALUE -> 1;
                    case LAST_VALUE -> values.size();
                    default -> call.getConstant();
                };
                yield position < 1 || position > values.size() ? null : values.get((int) position - 1);
            }
        };
    }

    private Object computeShiftedValue(WindowCall call, int index) {
        if (call.getConstant() == 0) {
            return rows.get(index).get(call.getArgumentColumns(0));
        }
        List<Object> values = getValues(
                call,
                call.getKind() == WindowCall.Kind.LAG
                        ? rows.subList(0, index).reversed()
                        : rows.subList(index + 1, rows.size()));
        if (call.getConstant() <= values.size()) {
            return values.get((int) call.getConstant() - 1);
        }
        return call.getArgumentColumnsCount() > 1 ? rows.get(index).get(call.getArgumentColumns(1)) : null;
    }

    private static List<Object> getValues(WindowCall call, List<List<Object>> rows) {
        return rows.stream()
                .map(row -> row.get(call.getArgumentColumns(0)))
                .filter(value -> value != null || !call.getIgnoreNulls())
                .toList();
    }

    private List<List<Object>> getFrame(WindowCall call, int index) {
        return IntStream.range(0, rows.size())
                .filter(other -> compareToBound(call, call.getStart(), other, index) >= 0)
                .filter(other -> compareToBound(call, call.getEnd(), other, index) <= 0)
                .filter(other -> switch (call.getExclusion()) {
                    case EXCLUDE_CURRENT_ROW -> other != index;
                    case EXCLUDE_GROUP -> comparePositions(other, index) != 0;
                    case EXCLUDE_TIES -> other == index || comparePositions(other, index) != 0;
                    default -> true;
                })
                .mapToObj(rows::get)
                .toList();
    }

    private long compareToBound(WindowCall call, WindowCall.Bound bound, int other, int index) {
        WindowCall.Bound.Kind kind = bound.getKind();
        if (kind == WindowCall.Bound.Kind.UNBOUNDED_PRECEDING || kind == WindowCall.Bound.Kind.UNBOUNDED_FOLLOWING) {
            return kind == WindowCall.Bound.Kind.UNBOUNDED_PRECEDING ? 1 : -1;
        }
        long shift = bound.getOffset().getLongValue() * (kind.getNumber() - WindowCall.Bound.Kind.CURRENT_ROW_VALUE);
        if (call.getFrameUnit() == WindowCall.FrameUnit.ROWS) {
            return other - (index + shift);
        }
        if (kind == WindowCall.Bound.Kind.CURRENT_ROW) {
            return comparePositions(other, index);
        }
        if (call.getFrameUnit() == WindowCall.FrameUnit.GROUPS) {
            return getPeerGroup(other) - (getPeerGroup(index) + shift);
        }
        SortKey key = keys.getFirst();
        return compareValues(key, shiftKey(other, 0), shiftKey(index, key.getDescending() ? -shift : shift));
    }

    private Double shiftKey(int index, long shift) {
        Number value = (Number) rows.get(index).get(keys.getFirst().getColumn());
        return value == null ? null : value.doubleValue() + (double) shift;
    }

    private long getPeerGroup(int index) {
        return countRows(other -> other > 0 && other <= index && comparePositions(other - 1, other) != 0);
    }

    private long countRows(IntPredicate predicate) {
        return IntStream.range(0, rows.size()).filter(predicate).count();
    }

    private int comparePositions(int left, int right) {
        return compareRows(keys, rows.get(left), rows.get(right));
    }

    private static int compareValues(SortKey key, Object left, Object right) {
        if (left == null || right == null) {
            return key.getNullsFirst()
                    ? Boolean.compare(right == null, left == null)
                    : Boolean.compare(left == null, right == null);
        }
        return key.getDescending()
                ? ReferenceAggregates.compareValues(right, left)
                : ReferenceAggregates.compareValues(left, right);
    }
}
