package org.skyshard.planner.physical;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.schema.TableKind;
import org.skyshard.common.schema.TableSchema;
import org.skyshard.plan.Function;
import org.skyshard.plan.KeyList;
import org.skyshard.plan.ScanConstraint;
import org.skyshard.plan.ValueType;
import org.skyshard.planner.logical.JoinCondition;
import org.skyshard.planner.scalar.Call;
import org.skyshard.planner.scalar.Constant;
import org.skyshard.planner.scalar.ExpressionCodec;
import org.skyshard.planner.scalar.Scalar;
import org.skyshard.planner.scalar.Scalars;

/** Derives the keys of secondary indexes and own IDs that a condition or a join restricts rows to. */
final class IndexKeys {
    /** Lists on several columns of an index multiply. Beyond this many keys, the index is not used. */
    private static final int MAXIMUM_COMBINATION_COUNT = 10_000;

    /** Finds the stored column that a value is, or is a widening cast of. */
    interface SourceFinder {
        Distribution.@Nullable StoredColumn findSource(Scalar value);
    }

    /** An index of one scan's table. */
    record Index(Object scan, TableSchema table, List<Integer> columns) {
        int getNumber() {
            return table.listIndexes().indexOf(columns);
        }

        double estimateRowsPerKey() {
            return table.estimateRowsPerKey(columns);
        }

        ScanConstraint createConstraint(Collection<List<Constant>> keys) {
            KeyList.Builder list = KeyList.newBuilder();
            if (!columns.equals(List.of(table.ownIdColumn()))) {
                list.addAllColumns(columns);
            }
            for (List<Constant> key : new LinkedHashSet<>(keys)) {
                if (key.stream().noneMatch(Constant::isNull)) {
                    key.forEach(value -> list.addValues(ExpressionCodec.encodeLiteral(value)));
                }
            }
            return ScanConstraint.newBuilder()
                    .setTable(table.name())
                    .setKeys(list)
                    .build();
        }
    }

    private final SourceFinder sources;

    IndexKeys(SourceFinder sources) {
        this.sources = sources;
    }

    /** Returns true if a value of {@code type} has the same index key as the stored value that it is a widening cast of. */
    static boolean isKeyType(ValueType type) {
        return type == ValueType.VARCHAR
                || type == ValueType.BIGINT
                || type == ValueType.INTEGER
                || type == ValueType.SMALLINT;
    }

    /** Returns a constraint for each index whose columns the condition restricts to constants, the most selective first. */
    List<ScanConstraint> extractConstraints(Scalar condition) {
        Map<Index, List<List<Constant>>> keysByIndex = findKeys(condition);
        return keysByIndex.isEmpty()
                ? List.of()
                : keysByIndex.entrySet().stream()
                        .sorted(Comparator.comparingDouble(
                                entry -> entry.getKey().estimateRowsPerKey()
                                        * entry.getValue().size()))
                        .map(entry -> entry.getKey().createConstraint(entry.getValue()))
                        .toList();
    }

    /** For each index of the left input whose columns all are join keys, returns the right input's values in its column order. */
    Map<Index, List<Scalar>> findJoinedIndexes(JoinInputs inputs) {
        Map<Distribution.StoredColumn, Scalar> values = new LinkedHashMap<>();
        for (JoinCondition.Key key : inputs.condition().keys()) {
            Distribution.StoredColumn source = findKeyColumn(key.left());
            if (source != null && !inputs.matchesNulls(key)) {
                values.putIfAbsent(source, key.right());
            }
        }
        return matchIndexes(values);
    }

    private Map<Index, List<List<Constant>>> findKeys(Scalar condition) {
        Map<Index, List<List<Constant>>> keysByIndex = new LinkedHashMap<>();
        Map<Distribution.StoredColumn, List<Constant>> valuesByColumn = new LinkedHashMap<>();
        for (Scalar conjunct : Scalars.getConjuncts(condition)) {
            List<Constant> values = new ArrayList<>();
            Distribution.StoredColumn source = collectValues(conjunct, values);
            Call disjunction = Scalars.matchCall(conjunct, Function.OR);
            if (source != null) {
                valuesByColumn.putIfAbsent(source, values);
            } else if (disjunction != null) {
                keysByIndex.putAll(uniteKeys(disjunction.arguments()));
            }
        }
        matchIndexes(valuesByColumn).forEach((index, lists) -> {
            double keyCount = lists.stream().mapToDouble(List::size).reduce(1, (left, right) -> left * right);
            if (keyCount
                    <= Math.max(
                            MAXIMUM_COMBINATION_COUNT,
                            lists.stream().mapToInt(List::size).sum())) {
                keysByIndex.put(index, Lists.cartesianProduct(lists));
            }
        });
        return keysByIndex;
    }

    /** A disjunction restricts an index only if each disjunct does. */
    private Map<Index, List<List<Constant>>> uniteKeys(List<Scalar> disjuncts) {
        Map<Index, List<List<Constant>>> union = findKeys(disjuncts.getFirst());
        union.replaceAll((_, keys) -> new ArrayList<>(keys));
        for (int position = 1; position < disjuncts.size() && !union.isEmpty(); position++) {
            Map<Index, List<List<Constant>>> alternatives = findKeys(disjuncts.get(position));
            union.keySet().retainAll(alternatives.keySet());
            union.forEach((index, keys) -> keys.addAll(alternatives.get(index)));
        }
        return union;
    }

    /** Returns the column if the condition only compares it with constants for equality, and adds those to {@code values}. */
    private Distribution.@Nullable StoredColumn collectValues(Scalar condition, List<Constant> values) {
        if (!(condition instanceof Call call)) {
            return null;
        }
        if (call.function() == Function.OR) {
            Distribution.StoredColumn source = collectValues(call.getArgument(0), values);
            return source != null
                            && call.arguments().stream()
                                    .skip(1)
                                    .allMatch(other -> source.equals(collectValues(other, values)))
                    ? source
                    : null;
        }
        Distribution.StoredColumn source =
                ConstraintExtractor.isEqualityWithConstants(call) ? findKeyColumn(call.getArgument(0)) : null;
        if (source != null) {
            call.arguments().stream().skip(1).forEach(value -> values.add((Constant) value));
        }
        return source;
    }

    private Distribution.@Nullable StoredColumn findKeyColumn(Scalar value) {
        Distribution.StoredColumn source = isKeyType(value.type()) ? sources.findSource(value) : null;
        return source != null
                        && source.inSlice()
                        && Iterables.any(listIndexes(source.table()), columns -> columns.contains(source.index()))
                ? source
                : null;
    }

    /** Omits a partitioned table's ID, which is a parent ID and has its own kind of constraint. */
    private static List<List<Integer>> listIndexes(TableSchema table) {
        return table.kind() == TableKind.CHILD ? table.listIndexes() : table.secondaryIndexes();
    }

    /** For each index whose columns all have a value, returns those values in its column order. */
    private static <T> Map<Index, List<T>> matchIndexes(Map<Distribution.StoredColumn, T> valuesByColumn) {
        Map<Index, List<T>> matches = new LinkedHashMap<>();
        for (Distribution.StoredColumn source : valuesByColumn.keySet()) {
            for (List<Integer> columns : listIndexes(source.table())) {
                List<T> values = columns.stream()
                        .flatMap(column -> Stream.ofNullable(valuesByColumn.get(source.withIndex(column))))
                        .toList();
                if (values.size() == columns.size()) {
                    matches.put(new Index(source.scan(), source.table(), columns), values);
                }
            }
        }
        return matches;
    }
}
