package org.skyshard.planner.rewrite;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.skyshard.common.schema.TableSchema;
import org.skyshard.plan.Function;
import org.skyshard.plan.JoinType;
import org.skyshard.planner.logical.ColumnOrigin;
import org.skyshard.planner.logical.Failures;
import org.skyshard.planner.logical.JoinCondition;
import org.skyshard.planner.logical.Nullability;
import org.skyshard.planner.logical.Relation;
import org.skyshard.planner.logical.Relations;
import org.skyshard.planner.logical.SentinelIds;
import org.skyshard.planner.scalar.Call;
import org.skyshard.planner.scalar.Column;
import org.skyshard.planner.scalar.Constant;
import org.skyshard.planner.scalar.Scalar;
import org.skyshard.planner.scalar.Scalars;
import org.skyshard.planner.scalar.Simplifier;

/** Moves each conjunct of a filter or join condition to the lowest operator that can evaluate it. */
final class PredicatePushdown {
    private PredicatePushdown() {}

    static Relation rewrite(Relation relation) {
        return push(relation, List.of());
    }

    /** Returns the relation filtered by the conjuncts, which stay behind the relation's own conditions. */
    private static Relation push(Relation relation, List<Scalar> conjuncts) {
        if (conjuncts.contains(Constant.FALSE) || conjuncts.contains(Constant.UNKNOWN)) {
            return Relations.createEmpty(relation.getColumns());
        }
        return switch (relation) {
            case Relation.Filter(var input, var condition) ->
                push(input, Relations.concatenate(Scalars.getConjuncts(condition), conjuncts));
            case Relation.Project(var input, var assignments) -> {
                Scalar condition = Simplifier.simplify(Scalars.substitute(Scalars.conjoin(conjuncts), assignments));
                yield new Relation.Project(push(input, Scalars.getConjuncts(condition)), assignments);
            }
            case Relation.Sort sort when sort.limit() == 0 -> Relations.createEmpty(sort.getColumns());
            case Relation.Union union -> Relations.mapInputs(union, input -> push(input, conjuncts));
            case Relation.Join join -> pushIntoJoin(join, conjuncts);
            case Relation.Let let -> pushIntoLet(let, conjuncts);
            case Relation.Aggregate aggregate
            when !aggregate.keys().isEmpty() -> pushOnKeys(aggregate, aggregate.keys(), conjuncts);
            case Relation.Unnest unnest -> pushOnKeys(unnest, unnest.input().getColumns(), conjuncts);
            case Relation.Window window -> pushOnKeys(window, window.partition(), conjuncts);
            default -> filter(Relations.mapInputs(relation, PredicatePushdown::rewrite), conjuncts);
        };
    }

    private static Relation pushIntoLet(Relation.Let let, List<Scalar> conjuncts) {
        // All copies of a shared relation read one evaluation, so their sources must keep the same rows.
        boolean isSourceShared = Relations.contains(
                let.input(),
                node -> node instanceof Relation.Shared
                        && Relations.streamReferences(node, let.key()).findAny().isPresent());
        List<Scalar> remaining = new ArrayList<>(conjuncts);
        Relation source = push(
                let.source(),
                isSourceShared
                        ? List.of()
                        : removeOver(let, remaining, let.source().getColumns()));
        Relation.Reference filtered = Relation.Reference.create(let.key(), source);
        Relation input =
                Relations.mapReferences(let.input(), let.key(), reference -> filtered.withColumns(reference.columns()));
        return new Relation.Let(source, push(input, remaining), let.key());
    }

    private static Relation pushOnKeys(Relation relation, List<Column> keys, List<Scalar> conjuncts) {
        List<Scalar> remaining = new ArrayList<>(conjuncts);
        List<Scalar> pushed = removeOver(relation, remaining, keys);
        return filter(Relations.mapInputs(relation, input -> push(input, pushed)), remaining);
    }

    private static Relation pushIntoJoin(Relation.Join join, List<Scalar> conjuncts) {
        Set<Column> leftColumns = new HashSet<>(join.left().getColumns());
        Set<Column> rightColumns = new HashSet<>(join.right().getColumns());
        Scalar filter = Scalars.conjoin(conjuncts);
        JoinType type = join.type();
        if (type == JoinType.FULL && Nullability.rejectsNulls(filter, leftColumns)) {
            type = JoinType.LEFT;
        } else if (type == JoinType.FULL && Nullability.rejectsNulls(filter, rightColumns)) {
            return pushIntoJoin(
                    new Relation.Join(JoinType.LEFT, join.right(), join.left(), join.condition()), conjuncts);
        }
        if (type == JoinType.LEFT && Nullability.rejectsNulls(filter, rightColumns)) {
            type = JoinType.INNER;
        }
        if (type == JoinType.LEFT && conjuncts.stream().anyMatch(conjunct -> selectsUnmatchedRows(join, conjunct))) {
            Relation unmatched = new Relation.Join(JoinType.ANTI, join.left(), join.right(), join.condition());
            return push(Relations.extendWithNulls(unmatched, join.right().getColumns()), conjuncts);
        }
        List<Scalar> above = new ArrayList<>(conjuncts);
        List<Scalar> condition = new ArrayList<>(Scalars.getConjuncts(join.condition()));
        List<Scalar> left = new ArrayList<>();
        List<Scalar> right = new ArrayList<>();
        if (type == JoinType.INNER) {
            condition.addAll(above);
            above.clear();
            left.addAll(removeProductConditions(join, join.left(), condition));
            right.addAll(removeProductConditions(join, join.right(), condition));
            // In the join's condition, join ordering could move these before a join that drops their rows.
            condition.removeIf(conjunct ->
                    (Scalars.referencesOnly(conjunct, leftColumns) || Scalars.referencesOnly(conjunct, rightColumns))
                            && Failures.canFail(join, conjunct)
                            && above.add(conjunct));
        }
        if (type == JoinType.INNER || type == JoinType.SEMI) {
            left.addAll(removeOver(join, condition, leftColumns));
            left.addAll(inferFilters(join, join.left(), condition));
        }
        if (type != JoinType.FULL) {
            left.addAll(removeProductConditions(join, join.left(), above));
            left.addAll(removeOver(join, above, leftColumns));
            right.addAll(removeOver(join, condition, rightColumns));
            right.addAll(inferFilters(join, join.right(), condition));
        }
        return filter(
                Relations.join(type, push(join.left(), left), push(join.right(), right), Scalars.conjoin(condition)),
                above);
    }

    /** Returns true for {@code c IS NULL}, where c is a right column that is not NULL in any match. */
    private static boolean selectsUnmatchedRows(Relation.Join join, Scalar conjunct) {
        Call test = Scalars.matchCall(conjunct, Function.IS_NULL);
        return test != null
                && test.getArgument(0) instanceof Column column
                && join.right().getColumns().contains(column)
                && (Nullability.isNeverNull(join.right(), column)
                        || Nullability.rejectsNulls(join.condition(), Set.of(column)));
    }

    /** Returns the useful conditions on one input that the join condition implies. */
    private static List<Scalar> inferFilters(Relation.Join join, Relation input, List<Scalar> condition) {
        List<Scalar> inferred = new ArrayList<>();
        List<Column> columns = input.getColumns();
        for (Scalar conjunct : condition) {
            inferDisjunction(join, conjunct, columns).ifPresent(inferred::add);
            // Without NULL and sentinel parent IDs, grouping by the parent ID is chunk-local.
            Call equality = Scalars.matchCall(conjunct, Function.EQUAL);
            for (Scalar operand : equality == null ? List.<Scalar>of() : equality.arguments()) {
                ColumnOrigin origin =
                        Scalars.referencesOnly(operand, columns) ? ColumnOrigin.find(input, operand) : null;
                if (origin != null && origin.isParentId() && !Nullability.isNeverNull(input, operand)) {
                    inferred.add(Scalars.createPredicate(Function.IS_NOT_NULL, Scalars.removeWideningCasts(operand)));
                }
                if (origin != null
                        && origin.isParentId()
                        && equality != null
                        && rejectsSentinels(join, input, equality, operand, origin.getTable())) {
                    inferred.add(SentinelIds.createExclusion(
                            (Column) Scalars.removeWideningCasts(operand), origin.getTable()));
                }
            }
        }
        inferred.addAll(inferEqualities(input, condition));
        return inferred;
    }

    /** From {@code (a AND x) OR (b AND y)}, where only a and b are conditions on {@code columns}, infers {@code a OR b}. */
    private static Optional<Scalar> inferDisjunction(Relation.Join join, Scalar conjunct, List<Column> columns) {
        Call disjunction = Scalars.matchCall(conjunct, Function.OR);
        if (disjunction == null) {
            return Optional.empty();
        }
        Set<Scalar> weakerTerms = new LinkedHashSet<>();
        for (Scalar term : disjunction.arguments()) {
            List<Scalar> kept = removeOver(join, new ArrayList<>(Scalars.getConjuncts(term)), columns);
            if (kept.isEmpty()) {
                return Optional.empty();
            }
            weakerTerms.add(Scalars.conjoin(kept));
        }
        return Optional.of(Scalars.disjoin(weakerTerms.toArray(Scalar[]::new)));
    }

    /** Returns true if the equality's other operand is no sentinel ID, and {@code input} has an operator that this can make chunk-local. */
    private static boolean rejectsSentinels(
            Relation.Join join, Relation input, Call equality, Scalar operand, TableSchema table) {
        return !SentinelIds.excludesAll(input, operand, table)
                && Relations.contains(
                        input,
                        node -> node instanceof Relation.Aggregate
                                || node instanceof Relation.Window
                                || node instanceof Relation.Join)
                && join.getInputs().stream()
                        .anyMatch(other -> equality.arguments().stream()
                                .anyMatch(argument -> Scalars.referencesOnly(argument, other.getColumns())
                                        && SentinelIds.excludesAll(other, argument, table)));
    }

    /** From {@code a = x AND b = x}, where only x is outside the input, infers {@code a = b}, which may be a join key. */
    private static List<Scalar> inferEqualities(Relation input, List<Scalar> condition) {
        List<Scalar> equalities = new ArrayList<>();
        Map<Scalar, Scalar> firstOperands = new HashMap<>();
        List<Column> columns = input.getColumns();
        for (Scalar conjunct : condition) {
            Call equality = Scalars.matchCall(conjunct, Function.EQUAL);
            for (int index = 0; equality != null && index < 2; index++) {
                if (equality.getArgument(index) instanceof Column column && columns.contains(column)) {
                    Scalar first = firstOperands.putIfAbsent(equality.getArgument(1 - index), column);
                    if (first != null && first != column) {
                        equalities.add(Scalars.createPredicate(Function.EQUAL, first, column));
                    }
                }
            }
        }
        return equalities;
    }

    /**
     * Removes and returns the conjuncts that can fail for an invalid geometry, but without which a join inside {@code input} would
     * compare all pairs of rows.
     */
    private static List<Scalar> removeProductConditions(Relation.Join join, Relation input, List<Scalar> conjuncts) {
        List<Scalar> fallible = conjuncts.stream()
                .filter(conjunct -> Failures.canFail(join, conjunct))
                .toList();
        if (fallible.isEmpty()) {
            return List.of();
        }
        List<Scalar> others = new ArrayList<>(conjuncts);
        others.removeAll(fallible);
        List<Scalar> removed = fallible.stream()
                .filter(conjunct -> Scalars.referencesOnly(conjunct, input.getColumns())
                        && !Failures.canFailInArithmetic(join, conjunct)
                        && Relations.contains(
                                input,
                                node -> node instanceof Relation.Join product
                                        && product.type() == JoinType.INNER
                                        && isIndexed(product, List.of(conjunct))
                                        && !isIndexed(product, others)))
                .toList();
        conjuncts.removeAll(removed);
        return removed;
    }

    private static boolean isIndexed(Relation.Join join, List<Scalar> addedConjuncts) {
        return !JoinCondition.analyze(new Relation.Join(
                        join.type(),
                        join.left(),
                        join.right(),
                        Scalars.conjoin(Relations.concatenate(List.of(join.condition()), addedConjuncts))))
                .isProduct();
    }

    /** Removes and returns the conjuncts that reference only the columns and cannot fail. */
    private static List<Scalar> removeOver(Relation relation, List<Scalar> conjuncts, Collection<Column> columns) {
        List<Scalar> removed = new ArrayList<>();
        conjuncts.removeIf(conjunct -> Scalars.referencesOnly(conjunct, columns)
                && !Failures.canFail(relation, conjunct)
                && removed.add(conjunct));
        return removed;
    }

    private static Relation filter(Relation input, List<Scalar> conjuncts) {
        return conjuncts.isEmpty()
                ? input
                : new Relation.Filter(input, Scalars.conjoin(new LinkedHashSet<>(conjuncts)));
    }
}
