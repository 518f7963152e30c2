package org.skyshard.testing.fuzz;

import java.util.ArrayList;
import java.util.List;
import java.util.StringJoiner;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Generates one valid query, whose answer SQL determines apart from ties and the last bits of inexact values. */
final class QueryGenerator {
    final FuzzCatalog catalog;
    final ExpressionGenerator expressions = new ExpressionGenerator(this);
    final PredicateGenerator predicates = new PredicateGenerator(this);
    final SubqueryGenerator subqueries = new SubqueryGenerator(this);
    final RelationGenerator relations = new RelationGenerator(this);
    final AggregateGenerator aggregates = new AggregateGenerator(this);
    final RegionGenerator regions;
    final GeometryGenerator geometries = new GeometryGenerator(this);
    final TimestampGenerator timestamps = new TimestampGenerator(expressions);
    /** Enables {@link #geometries} and {@link #timestamps}. Without it, they consume no choices, so a seed's queries do not depend on them. */
    final boolean usesExtendedFunctions;
    /** The tables of the WITH clause, each with its name as its text. */
    final List<Query> commonTables = new ArrayList<>();

    /** The scope of an enclosing query that the next SELECT refers to, or null. */
    Scope pendingOuterScope;

    private int aliasCount;

    /** A query whose output columns are named c0, c1, ...; {@code uniqueKey} indexes them. */
    record Query(String sql, List<Term> outputs, List<Integer> uniqueKey, double rowCount) {}

    /** A SELECT whose select list is still open. {@code clauses} runs from FROM to HAVING. */
    private record Select(Scope scope, List<Term> outputs, boolean distinct, String clauses) {
        String render(String top, String extraColumns) {
            String columns = IntStream.range(0, outputs.size())
                    .mapToObj(index -> outputs.get(index) + " AS c" + index)
                    .collect(Collectors.joining(", "));
            return "SELECT " + (distinct ? "DISTINCT " : "") + top + columns + extraColumns + clauses;
        }
    }

    QueryGenerator(FuzzCatalog catalog, boolean usesExtendedFunctions) {
        this.usesExtendedFunctions = usesExtendedFunctions;
        this.catalog = catalog;
        regions = new RegionGenerator(catalog);
    }

    static GeneratedQuery generate(FuzzCatalog catalog, Choices choices, boolean usesExtendedFunctions) {
        return new QueryGenerator(catalog, usesExtendedFunctions).generateStatement(choices);
    }

    static String joinTerms(List<Term> terms) {
        return terms.stream().map(Term::sql).collect(Collectors.joining(", "));
    }

    String createAlias() {
        return "t" + aliasCount++;
    }

    /** Returns a parenthesized query. */
    Query generateNestedQuery(Choices parent, int depth) {
        Choices choices = parent.fork();
        Select select = generateSelect(choices, depth, true);
        Query query = generateSetOperation(choices, select, depth);
        if (query == null) {
            List<Integer> key = select.scope().uniqueKey().stream()
                    .map(select.outputs()::indexOf)
                    .toList();
            query = new Query(
                    select.render("", ""),
                    select.outputs(),
                    key.contains(-1) ? List.of() : key,
                    select.scope().rowCount());
        }
        String sql = query.sql();
        double rowCount = query.rowCount();
        if (query.outputs().stream().allMatch(Term::exact) && choices.pickChance(18)) {
            int limit = choices.pickElement(List.of(5, 1, 20, 100, 0));
            sql += IntStream.range(0, query.outputs().size())
                    .mapToObj(index -> "c" + index + AggregateGenerator.generateDirection(choices))
                    .collect(Collectors.joining(", ", " ORDER BY ", ""));
            sql += " LIMIT " + limit + choices.pickText("", "", " OFFSET 3");
            rowCount = Math.min(rowCount, limit + 1);
        }
        return new Query("(" + sql + ")", query.outputs(), query.uniqueKey(), rowCount);
    }

    /** Returns a parenthesized query with the table's first columns and a rank, which an enclosing query often limits. */
    Query generateRankedQuery(Choices choices, RelationGenerator.Source table) {
        List<Term> outputs = new ArrayList<>(table.scope().terms().subList(0, 5));
        outputs.add(subqueries.runWithoutSubqueries(() -> aggregates.generateRank(choices.fork(), table.scope())));
        return new Query(
                "(" + new Select(table.scope(), outputs, false, " FROM " + table.sql()).render("", "") + ")",
                outputs,
                List.of(0),
                table.scope().rowCount());
    }

    private GeneratedQuery generateStatement(Choices choices) {
        String with = generateCommonTables(choices.fork());
        int depth = choices.pickIndex(3);
        Select select = generateSelect(choices, depth, false);
        Query setOperation = generateSetOperation(choices, select, depth);
        List<Term> outputs = setOperation == null ? select.outputs() : setOperation.outputs();
        List<Term> sortKeys = new ArrayList<>();
        StringJoiner order = new StringJoiner(", ", " ORDER BY ", "").setEmptyValue("");
        StringBuilder keyColumns = new StringBuilder();
        for (int count = choices.pickElement(List.of(0, 0, 0, 1, 1, 2, 3));
                count > 0 && sortKeys.stream().allMatch(Term::exact);
                count--) {
            Choices key = choices.fork();
            int index = key.pickIndex(outputs.size());
            boolean hidden = setOperation == null && !select.distinct() && key.pickChance(25);
            Term term = hidden
                    ? subqueries.runWithoutSubqueries(() -> expressions.generateKey(key, select.scope(), 1))
                    : outputs.get(index);
            if (!hidden || !term.isConstant()) {
                String name = hidden ? "k" + sortKeys.size() : "c" + index;
                keyColumns.append(hidden ? ", " + term + " AS " + name : "");
                order.add(DualSql.createAlternatives(
                                hidden ? term.sql() : key.pickText(name, String.valueOf(index + 1)), name)
                        + AggregateGenerator.generateDirection(key));
                sortKeys.add(term.withSql(name));
            }
        }
        long limit = choices.pickChance(sortKeys.isEmpty() ? 8 : 50)
                ? choices.pickElement(List.of(10, 1, 3, 100, 1000, 0))
                : Long.MAX_VALUE;
        long offset = choices.pickChance(sortKeys.isEmpty() ? 2 : 15) ? choices.pickElement(List.of(1, 7, 150)) : 0;
        boolean usesTop = limit != Long.MAX_VALUE && setOperation == null && choices.pickChance(50);
        String body =
                setOperation == null ? select.render(usesTop ? "TOP " + limit + " " : "", "") : setOperation.sql();
        String sql = with
                + body
                + order
                + (limit == Long.MAX_VALUE || usesTop ? "" : " LIMIT " + limit)
                + (offset == 0 ? "" : " OFFSET " + offset);
        String referenceColumns = IntStream.range(0, outputs.size())
                        .mapToObj(index -> "c" + index)
                        .collect(Collectors.joining(", "))
                + sortKeys.stream().map(key -> ", " + key + " AS key_" + key).collect(Collectors.joining());
        String reference = with + "SELECT " + referenceColumns + " FROM ("
                + (setOperation == null ? select.render("", keyColumns.toString()) : body) + ") AS result" + order;
        return new GeneratedQuery(
                DualSql.renderForEngine(sql), DualSql.renderForReference(reference), outputs, sortKeys, offset, limit);
    }

    private String generateCommonTables(Choices choices) {
        StringJoiner with = new StringJoiner(", ", "WITH ", " ").setEmptyValue("");
        while (commonTables.size() < 2 && choices.pickChance(14)) {
            Query query = generateNestedQuery(choices, 0);
            String name = "w" + commonTables.size();
            with.add(name + " AS " + query.sql());
            commonTables.add(new Query(name, query.outputs(), query.uniqueKey(), query.rowCount()));
        }
        return with.toString();
    }

    private Select generateSelect(Choices parent, int depth, boolean nested) {
        Choices choices = parent.fork();
        RelationGenerator.Source source = relations.generateFrom(choices, depth);
        Choices filter = choices.fork();
        StringJoiner where = new StringJoiner(" AND ", " WHERE ", "").setEmptyValue("");
        source = relations.generateCommaJoin(choices, source, where);
        Scope scope = source.scope();
        if (pendingOuterScope != null) {
            Scope outer = pendingOuterScope;
            pendingOuterScope = null;
            RelationGenerator.JoinCondition correlation = relations.generateCondition(filter, outer, scope);
            if (correlation != null) {
                where.add(correlation.sql());
            }
        }
        if (filter.pickChance(55)) {
            where.add(predicates.generate(filter, scope, filter.pickIndex(3)));
        }
        for (Term rank : scope.findTerms(term -> term.domain().equals(FuzzCatalog.RANK_DOMAIN))) {
            if (filter.pickChance(60)) {
                where.add(rank + filter.pickText(" = 1", " <= 2", " < 4"));
            }
        }
        String clauses = " FROM " + source.sql() + where;
        Select select = choices.pickChance(nested ? 30 : 45)
                ? generateGrouping(choices.fork(), scope, clauses)
                : new Select(scope, generateColumns(choices.fork(), scope, nested), false, clauses);
        List<Term> outputs = new ArrayList<>(select.outputs());
        Choices windows = choices.fork();
        for (int percent = nested ? 25 : 16; outputs.size() < 12 && windows.pickChance(percent); percent = 35) {
            outputs.add(aggregates.generateWindow(windows, select.scope()));
        }
        boolean distinct = outputs.stream().allMatch(Term::exact) && choices.pickChance(12);
        return new Select(select.scope(), outputs, distinct, select.clauses());
    }

    private List<Term> generateColumns(Choices choices, Scope scope, boolean nested) {
        List<Term> outputs = new ArrayList<>();
        if (nested && choices.pickChance(70)) {
            // Keep what an enclosing query needs to join, group and filter by position.
            outputs.addAll(scope.uniqueKey());
            scope.findTerms(term -> term.domain().equals("object_id") && !outputs.contains(term)).stream()
                    .findFirst()
                    .ifPresent(outputs::add);
            if (!scope.findPositions().isEmpty() && choices.pickChance(60)) {
                Scope.Position position = choices.pickElement(scope.findPositions());
                outputs.addAll(List.of(position.ra(), position.dec()));
            }
        }
        for (int index = 0; index < 4; index++) {
            Choices column = choices.fork();
            if (column.pickChance(50) || index == 3 && outputs.isEmpty()) {
                outputs.add(expressions.generateAny(column, scope, 2));
            }
        }
        return outputs;
    }

    private Select generateGrouping(Choices choices, Scope input, String clauses) {
        List<Term> keys =
                aggregates.generateKeys(choices, input, choices.pickElement(List.of(0, 0, 1, 1, 1, 1, 2, 2, 3)));
        boolean hasSets = !keys.isEmpty() && choices.pickChance(15);
        List<Term> terms = new ArrayList<>(
                keys.stream().map(key -> hasSets ? key.withOrigin("") : key).toList());
        for (int index = 0; index < 3; index++) {
            Choices call = choices.fork();
            if (call.pickChance(55) || index == 2 && terms.isEmpty()) {
                terms.add(aggregates.generateAggregate(call, input));
            }
        }
        if (hasSets && choices.pickChance(50)) {
            terms.add(new Term(Term.Kind.INTEGER, "GROUPING(" + joinTerms(keys) + ")", 8, true));
        }
        Scope scope = new Scope(terms, hasSets ? List.of() : keys, keys.isEmpty() ? 1 : input.rowCount(), false);
        List<Term> outputs = new ArrayList<>(terms);
        if (choices.pickChance(25)) {
            outputs.add(expressions.generateAny(choices, scope, 2));
        }
        if (!keys.isEmpty() && outputs.size() > 1 && choices.pickChance(12)) {
            outputs.removeFirst();
        }
        StringJoiner grouping = new StringJoiner(", ", " GROUP BY ", "").setEmptyValue("");
        if (hasSets) {
            grouping.add(choices.pickText(
                            "ROLLUP (%s)", "CUBE (%s)", "GROUPING SETS ((%s), ())", "GROUPING SETS ((%s), (%s))")
                    .formatted(joinTerms(keys), keys.getLast()));
        }
        for (Term key : hasSets ? List.<Term>of() : keys) {
            int index = outputs.indexOf(key);
            grouping.add(
                    index < 0
                            ? key.sql()
                            : DualSql.createAlternatives(
                                    choices.pickText(
                                            key.sql(),
                                            key.sql(),
                                            String.valueOf(index + 1),
                                            isAliasUnambiguous(input) ? "c" + index : key.sql()),
                                    key.sql()));
        }
        Choices having = choices.fork();
        return new Select(
                scope,
                outputs,
                false,
                clauses + grouping + (having.pickChance(25) ? " HAVING " + predicates.generate(having, scope, 1) : ""));
    }

    private static boolean isAliasUnambiguous(Scope input) {
        return input.terms().stream().noneMatch(term -> term.sql().endsWith(".c0"));
    }

    /** Returns the select combined with another, or, most of the time, null. */
    private Query generateSetOperation(Choices parent, Select first, int depth) {
        Choices choices = parent.fork();
        if (!choices.pickChance(12)) {
            return null;
        }
        RelationGenerator.Source source = relations.generateFrom(choices, depth - 1);
        List<Term> columns = new ArrayList<>();
        List<Term> outputs = new ArrayList<>();
        for (Term output : first.outputs()) {
            List<Term> similar = source.scope()
                    .findTerms(term ->
                            term.kind() == output.kind() && term.domain().equals(output.domain()));
            columns.add(
                    similar.isEmpty()
                            ? expressions.generate(choices, source.scope(), output.kind(), 1)
                            : similar.getFirst());
            boolean keepsOrigin =
                    !output.origin().isEmpty() && !columns.getLast().origin().isEmpty();
            outputs.add(output.unite(columns.getLast(), "")
                    .withOrigin(
                            keepsOrigin ? output.origin() + columns.getLast().origin() : ""));
        }
        String filter = choices.pickChance(60) ? " WHERE " + predicates.generate(choices, source.scope(), 1) : "";
        Select second = new Select(source.scope(), columns, false, " FROM " + source.sql() + filter);
        String operator = outputs.stream().allMatch(Term::exact)
                ? choices.pickText(
                        " UNION ALL ",
                        " UNION ALL ",
                        " UNION ",
                        " EXCEPT ",
                        " INTERSECT ",
                        " EXCEPT ALL ",
                        " INTERSECT ALL ")
                : " UNION ALL ";
        return new Query(
                first.render("", "") + operator + second.render("", ""),
                outputs,
                List.of(),
                first.scope().rowCount() + source.scope().rowCount());
    }
}
