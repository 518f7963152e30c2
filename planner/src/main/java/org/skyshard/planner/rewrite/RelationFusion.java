package org.skyshard.planner.rewrite;

import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.skyshard.plan.Function;
import org.skyshard.plan.JoinType;
import org.skyshard.planner.logical.Aggregation;
import org.skyshard.planner.logical.Failures;
import org.skyshard.planner.logical.Ordering;
import org.skyshard.planner.logical.Relation;
import org.skyshard.planner.logical.Relations;
import org.skyshard.planner.logical.WindowFunction;
import org.skyshard.planner.scalar.Column;
import org.skyshard.planner.scalar.Scalar;
import org.skyshard.planner.scalar.Scalars;

/**
 * One source from which each of several relations follows by a filter and a projection. The relations may differ in their columns,
 * calls and filters. The source has new columns, and evaluates an expression that can fail only for the rows of its own relation.
 *
 * @param uses one for each relation
 */
record RelationFusion(Relation source, List<Use> uses) {
    /** A relation's columns and its remaining filter, as expressions over the source's columns. */
    record Use(Map<Column, Scalar> values, List<Scalar> conjuncts) {
        Scalar translate(Scalar scalar) {
            return Scalars.substitute(scalar, values);
        }

        Relation applyTo(Relation sourceRows) {
            return Relations.project(Relations.filter(sourceRows, Scalars.conjoin(conjuncts)), values);
        }
    }

    /** Returns null if the relations differ in more than the source can compensate, or have an unsupported operator. */
    static @Nullable RelationFusion fuseRelations(List<Relation> relations) {
        List<Relation> cores = relations.stream().map(RelationFusion::findCore).toList();
        Class<?> kind = cores.getFirst().getClass();
        if (!cores.stream().allMatch(kind::isInstance)) {
            return null;
        }
        RelationFusion fused = switch (cores.getFirst()) {
            case Relation.Scan _ -> fuseScans(castAll(cores, Relation.Scan.class));
            case Relation.Values _ -> fuseValues(castAll(cores, Relation.Values.class));
            case Relation.Aggregate _ -> fuseAggregates(castAll(cores, Relation.Aggregate.class));
            case Relation.Window _ -> fuseWindows(castAll(cores, Relation.Window.class));
            case Relation.Join _ -> fuseJoins(castAll(cores, Relation.Join.class));
            default -> null;
        };
        return fused == null
                ? null
                : create(fused.source, cores.size(), index -> applyChain(relations.get(index), fused.uses.get(index)))
                        .moveFiltersToSource()
                        .moveValuesToSource();
    }

    /** Returns the first operator below the filters and projections. */
    static Relation findCore(Relation relation) {
        return isChained(relation) ? findCore(relation.getInputs().getFirst()) : relation;
    }

    static boolean isChained(Relation relation) {
        return relation instanceof Relation.Filter || relation instanceof Relation.Project;
    }

    /** Returns true if some relation has fewer rows than the source. */
    boolean hasRemainingFilters() {
        return uses.stream().anyMatch(use -> !use.conjuncts().isEmpty());
    }

    private static <T> List<T> castAll(List<Relation> relations, Class<T> kind) {
        return relations.stream().map(kind::cast).toList();
    }

    private static RelationFusion create(Relation source, int useCount, IntFunction<Use> createUse) {
        return new RelationFusion(
                source, IntStream.range(0, useCount).mapToObj(createUse).toList());
    }

    private static Use applyChain(Relation relation, Use core) {
        if (!isChained(relation)) {
            return core;
        }
        Use input = applyChain(relation.getInputs().getFirst(), core);
        if (relation instanceof Relation.Project project) {
            return new Use(Relations.mapValues(project.assignments(), input::translate), input.conjuncts());
        }
        Scalar condition = input.translate(((Relation.Filter) relation).condition());
        return new Use(input.values(), Relations.concatenate(input.conjuncts(), Scalars.getConjuncts(condition)));
    }

    private RelationFusion moveFiltersToSource() {
        List<Scalar> common = new ArrayList<>(uses.getFirst().conjuncts());
        if (!uses.stream().allMatch(use -> use.conjuncts().equals(common))) {
            uses.forEach(use -> common.retainAll(use.conjuncts()));
            common.removeIf(this::canFail);
        }
        RelationFusion remaining = create(source, uses.size(), index -> {
            List<Scalar> conjuncts = new ArrayList<>(uses.get(index).conjuncts());
            conjuncts.removeAll(common);
            return new Use(uses.get(index).values(), conjuncts);
        });
        Set<Scalar> alternatives = new LinkedHashSet<>();
        for (Use use : remaining.uses) {
            alternatives.add(Scalars.conjoin(
                    use.conjuncts().stream().filter(term -> !canFail(term)).toList()));
        }
        common.add(Scalars.combine(Function.OR, alternatives));
        return new RelationFusion(Relations.filter(source, Scalars.conjoin(common)), remaining.uses);
    }

    private RelationFusion moveValuesToSource() {
        Map<Column, Scalar> assignments = new LinkedHashMap<>();
        Map<Scalar, Column> columnsByValue = new HashMap<>();
        List<Use> moved = new ArrayList<>();
        for (Use use : uses) {
            Map<Column, Scalar> values = Relations.mapValues(
                    use.values(),
                    value -> value instanceof Column || (!use.conjuncts().isEmpty() && canFail(value))
                            ? value
                            : assignColumn(value, new Column(value.type()), columnsByValue, assignments));
            moved.add(new Use(values, use.conjuncts()));
        }
        return new RelationFusion(Relations.extend(source, assignments), moved);
    }

    /** Returns the column that an equal value already has, or else assigns the value to {@code newColumn}. */
    private static <T> Column assignColumn(
            T value, Column newColumn, Map<T, Column> columnsByValue, Map<Column, T> assignments) {
        Column column = columnsByValue.computeIfAbsent(value, _ -> newColumn);
        assignments.putIfAbsent(column, value);
        return column;
    }

    private boolean canFail(Scalar value) {
        return Failures.canFail(source, value);
    }

    private static @Nullable RelationFusion fuseScans(List<Relation.Scan> scans) {
        Relation.Scan first = scans.getFirst();
        if (scans.stream().anyMatch(scan -> !scan.table().equals(first.table()))) {
            return null;
        }
        Map<Integer, Column> columnsByIndex = new TreeMap<>();
        List<Use> uses = new ArrayList<>();
        for (Relation.Scan scan : scans) {
            Map<Column, Scalar> values = new LinkedHashMap<>();
            scan.indexes()
                    .forEach((column, index) ->
                            values.put(column, columnsByIndex.computeIfAbsent(index, _ -> new Column(column.type()))));
            uses.add(new Use(values, List.of()));
        }
        Map<Column, Integer> indexes = new LinkedHashMap<>();
        columnsByIndex.forEach((index, column) -> indexes.put(column, index));
        return new RelationFusion(new Relation.Scan(first.table(), indexes, first.batches()), uses);
    }

    private static @Nullable RelationFusion fuseValues(List<Relation.Values> tables) {
        Relation.Values first = tables.getFirst();
        if (!tables.stream().allMatch(first::equals)) {
            return null;
        }
        Map<Column, Column> copies = Relations.createCopies(first.columns());
        return create(
                new Relation.Values(List.copyOf(copies.values()), first.rows()),
                tables.size(),
                _ -> new Use(new LinkedHashMap<>(copies), List.of()));
    }

    private static @Nullable RelationFusion fuseAggregates(List<Relation.Aggregate> aggregates) {
        RelationFusion input = fuseRelations(Lists.transform(aggregates, Relation.Aggregate::input));
        List<Column> keys =
                input == null ? null : input.findCommonColumns(Lists.transform(aggregates, Relation.Aggregate::keys));
        if (input == null || keys == null || !input.filtersWholeGroups(aggregates, keys)) {
            return null;
        }
        Map<Column, Aggregation> calls = new LinkedHashMap<>();
        Map<Aggregation, Column> columnsByCall = new HashMap<>();
        List<Use> uses = new ArrayList<>();
        for (int index = 0; index < aggregates.size(); index++) {
            Use use = input.uses.get(index);
            Map<Column, Scalar> values = new LinkedHashMap<>();
            aggregates.get(index).keys().forEach(key -> values.put(key, use.translate(key)));
            aggregates
                    .get(index)
                    .calls()
                    .forEach((column, call) -> values.put(
                            column,
                            assignColumn(
                                    call.mapScalars(use::translate), new Column(column.type()), columnsByCall, calls)));
            uses.add(new Use(values, use.conjuncts()));
        }
        return new RelationFusion(
                new Relation.Aggregate(input.source, keys.stream().distinct().toList(), calls), uses);
    }

    private static @Nullable RelationFusion fuseWindows(List<Relation.Window> windows) {
        RelationFusion input = fuseRelations(Lists.transform(windows, Relation.Window::input));
        if (input == null) {
            return null;
        }
        List<Column> partition = input.findCommonColumns(Lists.transform(windows, Relation.Window::partition));
        List<Column> orderColumns = input.findCommonColumns(
                Lists.transform(windows, window -> Lists.transform(window.order(), Ordering::column)));
        if (partition == null || orderColumns == null || !input.filtersWholeGroups(windows, partition)) {
            return null;
        }
        Set<List<Ordering>> orders = new LinkedHashSet<>();
        Map<Column, WindowFunction> calls = new LinkedHashMap<>();
        Map<WindowFunction, Column> columnsByCall = new HashMap<>();
        List<Use> uses = new ArrayList<>();
        for (int index = 0; index < windows.size(); index++) {
            Use use = input.uses.get(index);
            orders.add(windows.get(index).order().stream()
                    .map(key -> new Ordering((Column) use.translate(key.column()), key.descending(), key.nullsFirst()))
                    .toList());
            Map<Column, Scalar> values = new LinkedHashMap<>(use.values());
            windows.get(index)
                    .calls()
                    .forEach((column, call) -> values.put(
                            column,
                            assignColumn(
                                    call.mapScalars(use::translate), new Column(column.type()), columnsByCall, calls)));
            uses.add(new Use(values, use.conjuncts()));
        }
        return orders.size() > 1
                ? null
                : new RelationFusion(
                        new Relation.Window(
                                input.source, partition, orders.iterator().next(), calls),
                        uses);
    }

    /** Returns the source's columns for the columns of each use, or null unless they are the same for all. */
    private @Nullable List<Column> findCommonColumns(List<List<Column>> columnsByUse) {
        List<Scalar> first = Lists.transform(columnsByUse.getFirst(), uses.getFirst()::translate);
        return first.stream().allMatch(Column.class::isInstance)
                        && IntStream.range(0, uses.size())
                                .allMatch(index -> first.equals(
                                        Lists.transform(columnsByUse.get(index), uses.get(index)::translate)))
                ? first.stream().map(Column.class::cast).toList()
                : null;
    }

    /** Returns true if the remaining filters can follow {@code operators}, which group the uses by {@code keys}. */
    private boolean filtersWholeGroups(List<? extends Relation> operators, Collection<Column> keys) {
        return IntStream.range(0, uses.size()).allMatch(index -> {
            Use use = uses.get(index);
            return use.conjuncts().isEmpty()
                    || (!keys.isEmpty()
                            && Scalars.referencesOnly(Scalars.conjoin(use.conjuncts()), keys)
                            && operators.get(index).getScalars().stream()
                                    .noneMatch(value -> canFail(use.translate(value))));
        });
    }

    private static @Nullable RelationFusion fuseJoins(List<Relation.Join> joins) {
        JoinType type = joins.getFirst().type();
        RelationFusion left = fuseRelations(Lists.transform(joins, Relation.Join::left));
        RelationFusion right = left == null ? null : fuseRelations(Lists.transform(joins, Relation.Join::right));
        if (left == null
                || right == null
                || joins.stream().anyMatch(join -> join.type() != type)
                || (type == JoinType.FULL && left.hasRemainingFilters())
                || (type != JoinType.INNER && right.hasRemainingFilters())) {
            return null;
        }
        Set<Scalar> conditions = new LinkedHashSet<>();
        List<Use> uses = new ArrayList<>();
        for (int index = 0; index < joins.size(); index++) {
            Use leftUse = left.uses.get(index);
            Use rightUse = right.uses.get(index);
            Map<Column, Scalar> values = new LinkedHashMap<>(leftUse.values());
            values.putAll(rightUse.values());
            conditions.add(Scalars.substitute(joins.get(index).condition(), values));
            uses.add(new Use(
                    Relation.Join.outputsRight(type) ? values : leftUse.values(),
                    Relations.concatenate(leftUse.conjuncts(), rightUse.conjuncts())));
        }
        Relation.Join join = new Relation.Join(
                type,
                left.source,
                right.source,
                Objects.requireNonNull(conditions.iterator().next()));
        RelationFusion fused = new RelationFusion(join, uses);
        return conditions.size() > 1 || (fused.hasRemainingFilters() && fused.canFail(join.condition())) ? null : fused;
    }
}
