package org.skyshard.testing.fuzz;

import static org.skyshard.testing.fuzz.DualSql.createLiteral;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.skyshard.common.DataType;
import org.skyshard.common.schema.ColumnSchema;
import org.skyshard.common.schema.TableKind;
import org.skyshard.testing.fuzz.Term.Kind;

/** Generates FROM clauses: tables, derived tables, VALUES and joins. */
final class RelationGenerator {
    private static final double MAXIMUM_ROW_COUNT = 65_000;
    private static final double MAXIMUM_COMPARED_PAIR_COUNT = 4e6;
    /** Approximate counts of distinct values; a join on any other domain has about one match for each row. */
    private static final Map<String, Integer> CARDINALITIES = Map.of(
            "healpix",
            25,
            "band",
            6,
            "object_class",
            3,
            "is_primary",
            2,
            "tract",
            60,
            "visit_id",
            30,
            "color",
            20,
            "flags",
            2,
            "detector",
            14,
            "created",
            50);

    private final QueryGenerator generator;

    record Source(String sql, Scope scope) {}

    record JoinCondition(String sql, double rowCount) {}

    RelationGenerator(QueryGenerator generator) {
        this.generator = generator;
    }

    /** Returns the pairs of a left and a right term of one domain, with {@code object_id} repeated to favor it. */
    static List<List<Term>> findComparablePairs(Scope left, Scope right) {
        List<List<Term>> pairs = new ArrayList<>();
        for (Term first : left.findTerms(term -> term.exact() && !term.domain().isEmpty())) {
            for (Term second :
                    right.findTerms(term -> term.exact() && term.domain().equals(first.domain()))) {
                pairs.addAll(Collections.nCopies(
                        first.domain().equals("object_id") ? 10 : first.kind() == Kind.DOUBLE ? 1 : 2,
                        List.of(first, second)));
            }
        }
        return pairs;
    }

    Source generateFrom(Choices parent, int depth) {
        Choices choices = parent.fork();
        Source source = choices.pickChance(8) ? generateDimensionJoin(choices.fork()) : generateItem(choices, depth);
        for (int joinPercent : new int[] {45, 25, 15}) {
            Choices join = choices.fork();
            if (!join.pickChance(joinPercent)) {
                break;
            }
            source = generateJoin(join, source, generateItem(join, depth - 1));
        }
        return source;
    }

    /** Sometimes appends a comma and another item, and adds their join condition to {@code where}. */
    Source generateCommaJoin(Choices parent, Source left, StringJoiner where) {
        Choices choices = parent.fork();
        if (!choices.pickChance(8)) {
            return left;
        }
        Source right = generateItem(choices, 0);
        JoinCondition condition = generateCondition(choices, left.scope(), right.scope());
        if (condition == null) {
            return left;
        }
        where.add(condition.sql());
        return new Source(
                left.sql() + ", " + right.sql(),
                left.scope()
                        .combine(
                                right.scope(),
                                Math.max(condition.rowCount(), left.scope().rowCount())));
    }

    Source generateItem(Choices parent, int depth) {
        Choices choices = parent.fork();
        int alternative = choices.pickIndex(20);
        if (alternative == 2 && choices.pickChance(60)) {
            Source table = generateTable(choices, choices.pickElement(generator.catalog.getTables()));
            return createDerivedTable(generator.generateRankedQuery(choices, table));
        }
        if (alternative >= 12 && depth > 0) {
            return createDerivedTable(generator.generateNestedQuery(choices, depth - 1));
        }
        if (alternative >= 5 && !generator.commonTables.isEmpty()) {
            return createDerivedTable(choices.pickElement(generator.commonTables));
        }
        if (alternative == 1 && choices.pickChance(50)) {
            return generateValues(choices);
        }
        return generateTable(
                choices,
                generator.catalog.getTables().get(choices.pickElement(List.of(0, 0, 0, 0, 0, 1, 1, 1, 1, 2, 3, 4, 5))));
    }

    /** Joins a child table to a replicated one, whose columns are repeated in the scope to make them frequent keys. */
    private Source generateDimensionJoin(Choices choices) {
        List<FuzzCatalog.Table> tables = generator.catalog.getTables();
        Source dimension = generateTable(
                choices,
                choices.pickElement(tables.stream()
                        .filter(table -> table.kind() == TableKind.REPLICATED)
                        .toList()));
        Source fact = generateTable(choices, tables.get(1));
        Source joined = generateJoin(choices, fact, dimension);
        if (joined.equals(fact)) {
            return fact;
        }
        List<Term> terms = new ArrayList<>(joined.scope().terms());
        Collections.nCopies(3, dimension.scope().terms()).forEach(terms::addAll);
        return new Source(
                joined.sql(),
                new Scope(terms, joined.scope().uniqueKey(), joined.scope().rowCount(), true));
    }

    Source generateTable(Choices choices, FuzzCatalog.Table table) {
        String alias = generator.createAlias();
        List<Term> terms = table.columns().stream()
                .map(column -> createColumnTerm(column, alias))
                .toList();
        return new Source(
                table.name() + choices.pickText(" AS ", " ") + alias,
                new Scope(terms, terms.subList(0, 1), table.rows().size(), true));
    }

    /** Returns a condition that relates the scopes, or null if the result would be too large. */
    JoinCondition generateCondition(Choices parent, Scope left, Scope right) {
        Choices choices = parent.fork();
        double pairCount = left.rowCount() * right.rowCount();
        int alternative = choices.pickIndex(10);
        List<List<Term>> pairs = findComparablePairs(left, right);
        Scope both = left.combine(right, pairCount);
        JoinCondition condition;
        if (alternative >= 7
                && !left.findPositions().isEmpty()
                && !right.findPositions().isEmpty()
                && pairCount < MAXIMUM_COMPARED_PAIR_COUNT) {
            condition = generateNeighborCondition(choices, left, right, both);
        } else if (alternative != 6 && !pairs.isEmpty()) {
            List<Term> pair = choices.pickElement(pairs);
            double cardinality = CARDINALITIES.getOrDefault(
                    pair.getFirst().domain(), (int) Math.clamp(Math.max(left.rowCount(), right.rowCount()), 1, 100));
            // A join on one side's unique key gives at most the other side's rows.
            cardinality = Math.max(cardinality, left.uniqueKey().equals(pair.subList(0, 1)) ? left.rowCount() : 0);
            cardinality = Math.max(cardinality, right.uniqueKey().equals(pair.subList(1, 2)) ? right.rowCount() : 0);
            condition = new JoinCondition(
                    pair.get(0) + (choices.pickChance(8) ? " IS NOT DISTINCT FROM " : " = ") + pair.get(1),
                    pairCount / cardinality);
        } else {
            condition = new JoinCondition(generatePlainPredicate(choices, both), pairCount);
        }
        String sql = condition.sql();
        List<Term> leftTimes = left.findTerms(term -> term.kind() == Term.Kind.TIMESTAMP);
        List<Term> rightTimes = right.findTerms(term -> term.kind() == Term.Kind.TIMESTAMP);
        if (generator.usesExtendedFunctions
                && !leftTimes.isEmpty()
                && !rightTimes.isEmpty()
                && choices.pickChance(50)) {
            sql += " AND "
                    + generator.timestamps.generateCondition(
                            choices, choices.pickElement(leftTimes), choices.pickElement(rightTimes));
        }
        if (pairCount < MAXIMUM_ROW_COUNT && !pairs.isEmpty() && choices.pickChance(15)) {
            List<Term> pair = choices.pickElement(pairs);
            sql = "(" + sql + " OR " + pair.get(0) + " = " + pair.get(1) + ")";
        }
        if (!pairs.isEmpty() && choices.pickChance(25)) {
            List<Term> pair = choices.pickElement(pairs);
            sql += " AND " + pair.get(0) + PredicateGenerator.pickComparison(choices) + pair.get(1);
        }
        if (choices.pickChance(25)) {
            sql = pairCount < MAXIMUM_ROW_COUNT && choices.pickChance(25)
                    ? "(" + sql + " OR " + generatePlainPredicate(choices, both) + ")"
                    : sql + " AND " + generatePlainPredicate(choices, both);
        }
        return condition.rowCount() > MAXIMUM_ROW_COUNT
                ? null
                : new JoinCondition(
                        sql, sql.contains(" OR ") ? Math.min(pairCount, MAXIMUM_ROW_COUNT) : condition.rowCount());
    }

    private String generatePlainPredicate(Choices choices, Scope scope) {
        return generator.subqueries.runWithoutSubqueries(() -> generator.predicates.generate(choices, scope, 1));
    }

    private JoinCondition generateNeighborCondition(Choices choices, Scope left, Scope right, Scope both) {
        List<String> positions = Arrays.asList(
                choices.pickElement(left.findPositions()).toString(),
                choices.pickElement(right.findPositions()).toString());
        if (choices.pickChance(40)) {
            Collections.reverse(positions);
        }
        double fraction = choices.pickFraction();
        double radius = switch (choices.pickIndex(6)) {
            case 0, 1, 2 -> generator.catalog.getOverlapArcsec() / 3600 * fraction;
            case 3 -> Math.pow(10, -6.6 * fraction);
            case 4 -> generator.catalog.getOverlapArcsec() / 3600 * choices.pickElement(List.of(1.0, 1.001, 0.5, 2.0));
            default -> Math.pow(10, 3.3 * fraction - 1);
        };
        List<Term> radii = both.findTerms(term -> term.domain().equals("radius") && term.exact());
        String radiusSql = !radii.isEmpty() && choices.pickChance(20)
                ? choices.pickText("%s", "ABS(%s)", "(%s / 1000)", "LEAST(%s, {0.001@'0.001'::FLOAT8})")
                        .formatted(choices.pickElement(radii))
                : createLiteral(radius);
        double selectivity = radius > 20 ? 1 : radius > 0.02 ? 0.06 : 0.015;
        return new JoinCondition(
                generator.usesExtendedFunctions
                        ? generator.geometries.generateJoinCondition(
                                choices, positions.get(0), positions.get(1), radiusSql)
                        : generator.regions.generateWithin(choices, positions.get(0), positions.get(1), radiusSql),
                both.rowCount() * selectivity);
    }

    private Source generateJoin(Choices choices, Source left, Source right) {
        double pairCount = left.scope().rowCount() * right.scope().rowCount();
        if (choices.pickChance(6) && pairCount < MAXIMUM_ROW_COUNT) {
            return new Source(
                    left.sql() + " CROSS JOIN " + right.sql(), left.scope().combine(right.scope(), pairCount));
        }
        JoinCondition condition = generateCondition(choices, left.scope(), right.scope());
        if (condition == null) {
            return left;
        }
        String type = choices.pickText(
                " JOIN ", " JOIN ", " INNER JOIN ", " LEFT JOIN ", " LEFT OUTER JOIN ", " RIGHT JOIN ", " FULL JOIN ");
        Scope scope = left.scope()
                .combine(
                        right.scope(),
                        Math.max(
                                condition.rowCount(),
                                Math.max(left.scope().rowCount(), right.scope().rowCount())));
        if (type.contains("FULL")
                && !scope.uniqueKey().stream().allMatch(key -> key.sql().endsWith("_id"))) {
            // A NULL key of an unmatched left row and one of an unmatched right row would tie.
            scope = new Scope(scope.terms(), List.of(), scope.rowCount(), true);
        }
        // The reference has no subqueries over both inputs of an outer join, so these refer to the right input only.
        String subquery = generator.subqueries.isAllowed() && choices.pickChance(5)
                ? " AND " + generator.subqueries.generatePredicate(choices.fork(), right.scope())
                : "";
        return new Source(left.sql() + type + right.sql() + " ON " + condition.sql() + subquery, scope);
    }

    private Source generateValues(Choices choices) {
        FuzzCatalog.Table table = choices.pickElement(generator.catalog.getTables());
        List<ColumnSchema> columns = table.columns().subList(0, 4);
        String alias = generator.createAlias();
        int rowCount = 1 + choices.pickIndex(6);
        StringJoiner rows = new StringJoiner("), (", "(VALUES (", ")) AS " + alias);
        for (int index = 0; index < rowCount; index++) {
            List<Object> row = choices.pickElement(table.rows());
            rows.add(IntStream.range(0, columns.size())
                    .mapToObj(column ->
                            row.get(column) == null || row.get(column) instanceof Double number && number.isInfinite()
                                    ? "CAST(NULL AS "
                                            + createColumnTerm(columns.get(column), alias)
                                                    .kind()
                                                    .typeName + ")"
                                    : createLiteral(row.get(column)))
                    .collect(Collectors.joining(", ")));
        }
        List<Term> terms = IntStream.range(0, columns.size())
                .mapToObj(index -> createColumnTerm(columns.get(index), alias).withSql(alias + ".c" + index))
                .toList();
        return new Source(rows + " (c0, c1, c2, c3)", new Scope(terms, List.of(), rowCount, true));
    }

    Source createDerivedTable(QueryGenerator.Query query) {
        String alias = generator.createAlias();
        List<Term> terms = new ArrayList<>();
        for (Term output : query.outputs()) {
            terms.add(output.withSql(alias + ".c" + terms.size())
                    .withOrigin(output.origin().isEmpty() ? "" : alias + output.origin()));
        }
        return new Source(
                query.sql() + " AS " + alias,
                new Scope(terms, query.uniqueKey().stream().map(terms::get).toList(), query.rowCount(), true));
    }

    private static Term createColumnTerm(ColumnSchema column, String alias) {
        Kind kind = switch (column.type()) {
            case SMALLINT, INTEGER, BIGINT, DECIMAL -> Kind.INTEGER;
            case REAL, DOUBLE -> Kind.DOUBLE;
            case VARCHAR, BINARY -> Kind.STRING;
            case BOOLEAN -> Kind.BOOLEAN;
            case TIMESTAMP -> Kind.TIMESTAMP;
            default -> throw new IllegalArgumentException("unsupported type " + column.type());
        };
        double magnitude = switch (column.name()) {
            case "ratio" -> Double.POSITIVE_INFINITY;
            case "flags", "healpix" -> 0x1p31;
            case "flux", "mjd", "detector" -> 0x1p16;
            default -> column.type() == DataType.BIGINT ? 0x1p57 : 360;
        };
        return new Term(kind, alias + "." + column.name(), magnitude, true, column.name(), alias);
    }
}
