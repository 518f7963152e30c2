package org.skyshard.planner.binding;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlWindow;
import org.jspecify.annotations.Nullable;
import org.skyshard.planner.logical.Aggregation;
import org.skyshard.planner.logical.DeferredValue;
import org.skyshard.planner.logical.Relations;
import org.skyshard.planner.scalar.Call;
import org.skyshard.planner.scalar.Column;
import org.skyshard.planner.scalar.Scalar;
import org.skyshard.planner.syntax.SqlErrors;
import org.skyshard.planner.typing.CoordinateSystem;

/**
 * The names that one SELECT can see, and the calls found in its expressions that need operators of their own. Such a
 * call is bound as a placeholder column, which the operator later defines.
 */
final class Scope {
    record Alias(SqlIdentifier name, SqlNode expression) {}

    final @Nullable Scope parent;
    final List<Field> fields;

    /** WITH queries, select list aliases and named windows, by lower-case name. */
    final Map<String, BoundQuery> commonTables = new HashMap<>();

    final Map<String, List<Alias>> aliases = new HashMap<>();
    final Map<String, SqlWindow> namedWindows = new HashMap<>();

    final Map<Aggregation, Column> aggregates = new LinkedHashMap<>();
    final Map<WindowBinder.Request, Column> windows = new LinkedHashMap<>();
    final Map<Column, DeferredValue> deferredValues = new HashMap<>();
    /** Keeps the placeholder of a node that is bound repeatedly through an alias or ordinal. */
    final IdentityHashMap<SqlNode, Column> deferredNodes = new IdentityHashMap<>();
    /** Likewise after an aggregation with several grouping sets, where the operands of the same node have other values. */
    final IdentityHashMap<SqlNode, Column> groupedDeferredNodes = new IdentityHashMap<>(2);

    final IdentityHashMap<SqlNode, Field> scalarSubqueries = new IdentityHashMap<>();

    /** The latest value of each call. Deriving its annotations by binding it again would double the work at each level of nesting. */
    final IdentityHashMap<SqlNode, Scalar> boundCalls = new IdentityHashMap<>();
    /** Likewise, the latest system of the point in each call of COORD1 or COORD2. */
    final IdentityHashMap<SqlNode, CoordinateSystem> pointSystems = new IdentityHashMap<>();
    /** Likewise, the latest system of each geometry constructor or cast that was bound as text. */
    final IdentityHashMap<SqlNode, CoordinateSystem> geometrySystems = new IdentityHashMap<>(2);

    /** For each placeholder of a deferred value, an expression that is equal for values that are written alike. */
    final Map<Column, Supplier<Scalar>> signatures = new HashMap<>();

    /** The columns that GROUP BY references. */
    final Set<Column> groupedColumns = new HashSet<>();
    /** Whether GROUP BY has a duration, of which later clauses can read only the DOUBLE number of days. */
    boolean groupsByDuration;
    /** A reference to each column outside aggregates, for the error about an ungrouped column. */
    final Map<Column, SqlIdentifier> references = new HashMap<>();

    Clause clause = Clause.WHERE;

    Scope(@Nullable Scope parent, List<Field> fields) {
        this.parent = parent;
        this.fields = fields;
    }

    static String normalizeName(String name) {
        return name.toLowerCase(Locale.ROOT);
    }

    /** Returns this scope's field for the identifier, or null. Letter case only decides between several matches. */
    @Nullable
    Field findField(SqlIdentifier identifier) {
        int last = identifier.names.size() - 1;
        String name = identifier.names.get(last);
        List<String> qualifier = identifier.names.subList(0, last);
        List<Field> matches = new ArrayList<>();
        for (Field field : fields) {
            if (field.getName().equalsIgnoreCase(name) && field.matchesQualifier(qualifier)) {
                matches.add(field);
            }
        }
        if (matches.size() <= 1) {
            return matches.isEmpty() ? null : matches.getFirst();
        }
        List<Field> exact =
                matches.stream().filter(field -> field.getName().equals(name)).toList();
        boolean sameTable = matches.stream()
                .map(Field::qualifier)
                .anyMatch(table -> matches.stream().allMatch(field -> belongsToTable(field, table)));
        if (exact.size() == 1 && (sameTable || identifier.isComponentQuoted(last))) {
            return exact.getFirst();
        }
        throw SqlErrors.create(
                identifier, "column " + identifier + " is ambiguous; qualify it with a table name or alias");
    }

    /** A column that USING or NATURAL merged has no qualifier, and belongs to the tables of both its inputs. */
    private boolean belongsToTable(Field field, List<String> qualifier) {
        return field.qualifier().equals(qualifier)
                || (field.qualifier().isEmpty()
                        && fields.stream()
                                .anyMatch(input -> input.qualifiedOnly()
                                        && input.qualifier().equals(qualifier)
                                        && input.getName().equals(field.getName())));
    }

    /** Returns the aliases that equal {@code name} in any letter case. */
    List<Alias> getAliases(String name) {
        return aliases.isEmpty() ? List.of() : aliases.getOrDefault(normalizeName(name), List.of());
    }

    /** Returns the expression of the alias {@code identifier}, which must exist. Letter case only decides between several matches. */
    SqlNode resolveAlias(SqlIdentifier identifier) {
        List<Alias> matches = getAliases(identifier.getSimple());
        if (matches.size() > 1) {
            matches = matches.stream()
                    .filter(alias -> alias.name().getSimple().equals(identifier.getSimple()))
                    .toList();
        }
        if (matches.size() != 1) {
            throw SqlErrors.create(
                    identifier, "alias " + identifier + " is ambiguous; the select list defines it twice");
        }
        return matches.getFirst().expression();
    }

    /** Adds to {@code names}, in lower case, each name that this scope's fields and aliases have in several letter cases. */
    void collectCaseSensitiveNames(Set<String> names) {
        Map<String, String> spellings = new HashMap<>();
        Stream.concat(
                        fields.stream().map(Field::getName),
                        aliases.values().stream()
                                .flatMap(List::stream)
                                .map(alias -> alias.name().getSimple()))
                .forEach(name -> {
                    if (!spellings
                            .computeIfAbsent(normalizeName(name), _ -> name)
                            .equals(name)) {
                        names.add(normalizeName(name));
                    }
                });
    }

    /** Returns the fields of this scope and of the enclosing ones. */
    List<Field> getVisibleFields() {
        return parent == null ? fields : Relations.concatenate(fields, parent.getVisibleFields());
    }

    @Nullable
    BoundQuery findCommonTable(String name) {
        BoundQuery table = commonTables.get(normalizeName(name));
        return table != null || parent == null ? table : parent.findCommonTable(name);
    }

    /** Replaces each placeholder of a deferred value by its signature. The result serves only for comparisons. */
    Scalar createSignature(Scalar value) {
        if (value instanceof Call call) {
            return call.mapArguments(this::createSignature);
        }
        Supplier<Scalar> signature = value instanceof Column column ? signatures.get(column) : null;
        return signature == null ? value : createSignature(signature.get());
    }

    boolean isAggregated() {
        return !aggregates.isEmpty() || !groupedColumns.isEmpty();
    }

    /** Runs {@code binding} in the clause of the operands of {@code call}, which decides whether a name is a column or an alias. */
    <T> T bindInOperands(SqlCall call, Supplier<T> binding) {
        if (call.getKind() == SqlKind.OVER) {
            return bindInClause(Clause.WINDOW_ARGUMENT, binding);
        }
        boolean isAggregate = clause != Clause.WINDOW_ARGUMENT && AggregateBinder.isAggregate(call);
        return bindInClause(isAggregate ? Clause.AGGREGATE_ARGUMENT : clause, binding);
    }

    <T> T bindInClause(Clause newClause, Supplier<T> binding) {
        Clause previous = clause;
        clause = newClause;
        T result = binding.get();
        clause = previous;
        return result;
    }
}
