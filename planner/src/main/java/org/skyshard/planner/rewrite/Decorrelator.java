package org.skyshard.planner.rewrite;

import java.util.Collection;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.skyshard.common.schema.TableKind;
import org.skyshard.plan.Function;
import org.skyshard.plan.JoinType;
import org.skyshard.plan.ValueType;
import org.skyshard.planner.logical.ColumnOrigin;
import org.skyshard.planner.logical.Determinism;
import org.skyshard.planner.logical.Failures;
import org.skyshard.planner.logical.KeyedRelation;
import org.skyshard.planner.logical.Relation;
import org.skyshard.planner.logical.Relations;
import org.skyshard.planner.scalar.Column;
import org.skyshard.planner.scalar.Constant;
import org.skyshard.planner.scalar.Scalar;
import org.skyshard.planner.scalar.Scalars;

/** Plans a join whose right input references columns of its left input. */
public final class Decorrelator {
    private Decorrelator() {}

    /** Returns the INNER, LEFT, SEMI or ANTI join. It may output additional columns. */
    public static Relation joinLateral(JoinType type, Relation left, Relation subquery, Scalar condition) {
        Set<Column> outerColumns = Relations.getFreeColumns(subquery);
        outerColumns.retainAll(left.getColumns());
        if (outerColumns.isEmpty()) {
            return Relations.join(type, left, subquery, condition);
        }
        Relation right = Determinism.inlineCorrelated(subquery, outerColumns);
        CorrelatedRandom random = new CorrelatedRandom(Set.copyOf(outerColumns));
        if (!random.containsCall(right)) {
            return joinCorrelated(type, left, right, condition, outerColumns);
        }
        KeyedRelation keyed = KeyedRelation.addKeys(left);
        outerColumns.addAll(keyed.keys());
        return joinCorrelated(type, keyed.relation(), random.appendKeys(right, keyed.keys()), condition, outerColumns);
    }

    private static Relation joinCorrelated(
            JoinType type, Relation left, Relation right, Scalar condition, Set<Column> outerColumns) {
        // Without its correlated conditions, a subquery is also evaluated for rows that no outer row selects.
        PredicatePullUp.Result pulled = Failures.canFail(right) ? null : new PredicatePullUp(outerColumns).pull(right);
        if (pulled != null) {
            return Relations.join(
                    type, left, pulled.relation(), Scalars.conjoin(Scalars.conjoin(pulled.conjuncts()), condition));
        }
        Relation source = findDomainSource(left, outerColumns);
        addParentIds(source, outerColumns);
        Relation probe = left;
        if (!Determinism.isRepeatable(source)) {
            probe = Determinism.makeRepeatable(left);
            source = probe;
        }
        Map<Column, Column> parameters = Relations.createCopies(outerColumns);
        Relation domain = Relations.rename(Relations.removeDuplicates(source, List.copyOf(outerColumns)), parameters);
        Relation joined = Relations.join(
                type,
                probe,
                new DomainPushdown(domain, parameters).push(right),
                Scalars.conjoin(Relations.matchCopies(parameters), condition));
        Relations.checkSize(joined);
        return joined;
    }

    static boolean references(Relation relation, Collection<Column> columns) {
        return Relations.contains(relation, node -> referencesDirectly(node, columns));
    }

    static boolean referencesDirectly(Relation relation, Collection<Column> columns) {
        return relation.getScalars().stream().anyMatch(scalar -> Scalars.referencesAny(scalar, columns));
    }

    /** Applies the sort's limit and offset to each partition. */
    static Relation limitPartitions(Relation input, List<Column> partition, Relation.Sort sort) {
        Column rowNumber = new Column(ValueType.BIGINT);
        return Relations.filter(
                Relations.numberRows(input, partition, sort.order(), rowNumber),
                Scalars.conjoin(
                        Scalars.createPredicate(Function.GREATER, rowNumber, Constant.of(sort.offset())),
                        Scalars.createPredicate(Function.LESS_OR_EQUAL, rowNumber, Constant.of(sort.getEndRow()))));
    }

    /** Skips the joins of earlier subqueries, which would otherwise double the plan for each further one. */
    private static Relation findDomainSource(Relation left, Set<Column> outerColumns) {
        return left instanceof Relation.Join join
                        && join.type() == JoinType.LEFT
                        && join.left().getColumns().containsAll(outerColumns)
                ? findDomainSource(join.left(), outerColumns)
                : left;
    }

    /** Adds the IDs of the partitioned rows that the columns belong to, which keeps the domain chunk-local. */
    private static void addParentIds(Relation left, Set<Column> outerColumns) {
        Set<Relation> scans = Collections.newSetFromMap(new IdentityHashMap<>());
        for (Column column : outerColumns) {
            ColumnOrigin origin = ColumnOrigin.find(left, column);
            if (origin != null && origin.getTable().kind() == TableKind.PARTITIONED) {
                scans.add(origin.scan());
            }
        }
        for (Column column : left.getColumns()) {
            ColumnOrigin origin = ColumnOrigin.find(left, column);
            if (origin != null && origin.isParentId() && scans.contains(origin.scan())) {
                outerColumns.add(column);
            }
        }
    }
}
