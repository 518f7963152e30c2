package org.skyshard.testing.fuzz;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.skyshard.testing.fuzz.Term.Kind;

/** Generates aggregate and window function calls. */
final class AggregateGenerator {
    private static final double ROW_COUNT_BOUND = 1e6;
    private static final List<String> LOW_CARDINALITY_DOMAINS = List.of(
            "object_id", "band", "object_class", "is_primary", "tract", "visit_id", "color", "flags", "detector");

    private final QueryGenerator generator;
    private final ExpressionGenerator expressions;

    AggregateGenerator(QueryGenerator generator) {
        this.generator = generator;
        expressions = generator.expressions;
    }

    /** Returns distinct grouping or partitioning keys, most of which have repeated values. */
    List<Term> generateKeys(Choices parent, Scope scope, int count) {
        Choices choices = parent.fork();
        List<Term> common = scope.findTerms(term -> term.exact() && LOW_CARDINALITY_DOMAINS.contains(term.domain()));
        List<Term> ids = scope.findTerms(term -> term.domain().equals("object_id"));
        Map<String, Term> keys = new LinkedHashMap<>();
        for (int index = 0; index < count; index++) {
            Choices key = choices.fork();
            List<Term> columns = key.pickChance(25) ? ids : common;
            Term term = columns.isEmpty() || key.pickChance(35)
                    ? generator.subqueries.runWithoutSubqueries(() -> expressions.generateKey(key, scope, 2))
                    : key.pickElement(columns);
            List<Term> measurements = scope.findTerms(column -> column.kind() == Kind.DOUBLE
                    && column.exact()
                    && !column.domain().isEmpty());
            if (!measurements.isEmpty() && key.pickChance(15)) {
                term = generateBin(key, key.pickElement(measurements));
            }
            keys.putIfAbsent(DualSql.renderForReference(term.sql()), term);
        }
        return List.copyOf(keys.values());
    }

    Term generateAggregate(Choices choices, Scope scope) {
        Choices call = choices.fork();
        return call.pickChance(15)
                ? generateCall(call, scope, "")
                : generator.subqueries.runWithoutSubqueries(() -> generateCall(call, scope, ""));
    }

    Term generateWindow(Choices choices, Scope scope) {
        return generator.subqueries.runWithoutSubqueries(() -> generateWindowCall(choices.fork(), scope));
    }

    /** {@code scope} has a unique key of one term. */
    Term generateRank(Choices choices, Scope scope) {
        List<Term> keys = generateKeys(choices, scope, choices.pickIndex(3));
        String over = " OVER (" + (keys.isEmpty() ? "" : "PARTITION BY " + QueryGenerator.joinTerms(keys))
                + " ORDER BY " + expressions.generateKey(choices, scope, 1) + generateDirection(choices);
        return createRank(choices.pickText(
                        "RANK()" + over,
                        "DENSE_RANK()" + over,
                        "ROW_NUMBER()" + over + ", " + scope.uniqueKey().getFirst())
                + ")");
    }

    /** Returns " ASC" or " DESC" and the position of NULLs, which the reference always needs. */
    static String generateDirection(Choices choices) {
        return choices.pickText("", " DESC", " ASC")
                + choices.pickText("{@ NULLS LAST}", "{@ NULLS LAST}", " NULLS FIRST", " NULLS LAST");
    }

    /** Returns a histogram's key, for which the executor has its own kernels. */
    private static Term generateBin(Choices choices, Term value) {
        String scaled = value
                + choices.pickText(" * ", " / ")
                + DualSql.createLiteral(choices.pickElement(List.of(2.0, 0.1, 7.3, 1000.0)));
        return new Term(
                Kind.DOUBLE,
                choices.pickText("FLOOR(", "FLOOR(", "{@ref_}ROUND(") + scaled + ")",
                value.magnitude() * 1000 + 1,
                true);
    }

    private Term generateCall(Choices choices, Scope scope, String over) {
        int alternative = choices.pickIndex(over.isEmpty() ? 20 : 14);
        String suffix = ")"
                + (choices.pickChance(15) && scope.correlatable()
                        ? " FILTER (WHERE " + generator.predicates.generate(choices, scope, 0) + ")"
                        : "")
                + over;
        Term any = expressions.generateAny(choices, scope, 2);
        Term number = generateNumber(choices, scope);
        String distinct = over.isEmpty() && any.exact() && number.exact() && choices.pickChance(20) ? "DISTINCT " : "";
        double magnitude = number.magnitude() + 1;
        if (!over.isEmpty() && scope.rowCount() < 2000 && any.exact() && choices.pickChance(12)) {
            return choices.pickChance(50)
                    ? new Term(Kind.INTEGER, "COUNT(DISTINCT " + any + suffix, ROW_COUNT_BOUND, true)
                    : new Term(Kind.DOUBLE, "MEDIAN(" + number + "{@::FLOAT8}" + suffix, magnitude, false);
        }
        return switch (alternative) {
            case 0, 1 -> new Term(Kind.INTEGER, "COUNT(*" + suffix, ROW_COUNT_BOUND, true);
            case 2, 3 ->
                new Term(
                        Kind.INTEGER,
                        "COUNT(" + (any.exact() && over.isEmpty() ? choices.pickText("", "DISTINCT ") : "") + any
                                + suffix,
                        ROW_COUNT_BOUND,
                        true);
            case 4, 5, 6 ->
                any.withOrigin("")
                        .withSql((any.kind() == Kind.BOOLEAN
                                        ? choices.pickText("BOOL_AND(", "BOOL_OR(")
                                        : choices.pickText("MIN(", "MAX("))
                                + any
                                + suffix);
            case 7 -> {
                Term integer =
                        expressions.generateMatching(choices, scope, Kind.INTEGER, 1, term -> term.magnitude() < 1e18);
                yield new Term(
                        Kind.INTEGER,
                        "SUM(" + distinct + integer + suffix,
                        integer.magnitude() * ROW_COUNT_BOUND,
                        true);
            }
            case 8, 9 ->
                new Term(
                        number.kind(),
                        "SUM(" + distinct + number + suffix,
                        magnitude * (number.kind() == Kind.INTEGER ? ROW_COUNT_BOUND : 100),
                        number.kind() == Kind.INTEGER);
            case 10 -> new Term(Kind.DOUBLE, "AVG(" + distinct + number + suffix + "{@::FLOAT8}", magnitude, false);
            case 11 -> {
                // Infinities of both signs sum to NaN, which is NULL.
                Term real = expressions.generateMatching(
                        choices, scope, Kind.DOUBLE, 0, term -> term.domain().equals("ratio"));
                yield new Term(
                        Kind.DOUBLE,
                        "{@ref_number(}" + choices.pickText("SUM(", "AVG(") + real + suffix + "{@)}",
                        Double.POSITIVE_INFINITY,
                        false);
            }
            case 12 ->
                new Term(
                        Kind.DOUBLE,
                        choices.pickText("STDDEV_SAMP(", "STDDEV_POP(") + distinct + number + suffix + "{@::FLOAT8}",
                        magnitude * 10,
                        false);
            case 13 ->
                new Term(
                        Kind.DOUBLE,
                        choices.pickText("VAR_SAMP(", "VAR_POP(") + distinct + number + suffix + "{@::FLOAT8}",
                        magnitude * magnitude,
                        false);
            case 14, 15 -> generateBivariate(choices, scope, suffix);
            case 16, 17 ->
                new Term(
                        Kind.DOUBLE,
                        "{MEDIAN(@PERCENTILE_CONT(0.5) WITHIN GROUP (ORDER BY }" + number + "{@::FLOAT8}" + suffix,
                        magnitude,
                        false);
            case 18 ->
                new Term(
                        Kind.DOUBLE,
                        "PERCENTILE_CONT(" + generatePercentile(choices, number + "{@::FLOAT8}") + suffix,
                        magnitude,
                        false);
            default ->
                number.withOrigin("").withSql("PERCENTILE_DISC(" + generatePercentile(choices, number.sql()) + suffix);
        };
    }

    private Term generateNumber(Choices choices, Scope scope) {
        return expressions.generateMatching(
                choices,
                scope,
                choices.pickChance(30) ? Kind.INTEGER : Kind.DOUBLE,
                2,
                term -> term.magnitude() < ExpressionGenerator.MODERATE_BOUND);
    }

    private static String generatePercentile(Choices choices, String argument) {
        return choices.pickText("0.5", "0.25", "0.875", "0", "1") + ") WITHIN GROUP (ORDER BY " + argument
                + choices.pickText("", "", " DESC");
    }

    /** The arguments are well-separated stored values: a reference that rounds as it sums cannot resolve others. */
    private Term generateBivariate(Choices choices, Scope scope, String suffix) {
        List<Term> columns = scope.findTerms(term -> term.exact()
                && List.of("flux", "flux_err", "color", "tract", "visit_id").contains(term.domain()));
        if (columns.isEmpty()) {
            return new Term(Kind.INTEGER, "COUNT(*" + suffix, ROW_COUNT_BOUND, true);
        }
        String arguments = "(" + choices.pickElement(columns) + ", " + choices.pickElement(columns) + suffix;
        return switch (choices.pickIndex(5)) {
            case 0 -> new Term(Kind.INTEGER, "REGR_COUNT" + arguments + "{@::BIGINT}", ROW_COUNT_BOUND, true);
            case 1 ->
                new Term(
                        Kind.DOUBLE,
                        choices.pickText("COVAR_POP", "COVAR_SAMP", "REGR_AVGX", "REGR_AVGY") + arguments,
                        1e8,
                        false);
            case 2 ->
                new Term(Kind.DOUBLE, choices.pickText("REGR_SXX", "REGR_SYY", "REGR_SXY") + arguments, 1e9, false);
            case 3 ->
                new Term(
                        Kind.DOUBLE,
                        "{@ref_number(}" + choices.pickText("CORR", "REGR_R2") + arguments + "{@)}",
                        1000,
                        false);
            default ->
                new Term(
                        Kind.DOUBLE,
                        "{@ref_number(}" + choices.pickText("REGR_SLOPE", "REGR_INTERCEPT") + arguments + "{@)}",
                        1e8,
                        false);
        };
    }

    private Term generateWindowCall(Choices choices, Scope scope) {
        List<Term> partitionKeys = generateKeys(choices, scope, choices.pickElement(List.of(0, 1, 1, 1, 2)));
        String over = partitionKeys.isEmpty()
                ? " OVER ("
                : " OVER (PARTITION BY " + QueryGenerator.joinTerms(partitionKeys) + " ";
        Term orderKey = expressions.generateKey(choices, scope, 1);
        List<Scope.Position> positions = scope.findPositions();
        if (positions.size() > 1 && !scope.uniqueKey().isEmpty() && choices.pickChance(40)) {
            return generateNearestMatch(choices, scope, positions);
        }
        // The reference adds a frame's offsets in the key's own type, where SMALLINT overflows.
        String ordered = over + "ORDER BY " + orderKey + (orderKey.kind() == Kind.INTEGER ? "{@::DECIMAL(38,0)}" : "")
                + generateDirection(choices);
        String totallyOrdered = ordered
                + scope.uniqueKey().stream()
                        .map(key -> ", " + key + generateDirection(choices))
                        .collect(Collectors.joining());
        Term value = expressions.generateAny(choices, scope, 1).withOrigin("");
        boolean hasOffsets = orderKey.isNumeric() && orderKey.magnitude() < 1e6;
        // Frames that an engine may evaluate row by row are generated only for small inputs.
        int alternative = choices.pickIndex(scope.uniqueKey().isEmpty() ? 7 : 14);
        return switch (scope.rowCount() > 20_000 ? alternative % 4 : alternative) {
            case 0, 1 -> generateCall(choices, scope, over + ")");
            case 2 -> createRank(choices.pickText("RANK()", "DENSE_RANK()") + ordered + ")");
            case 3 -> generateCall(choices, scope, ordered + ")");
            case 4 ->
                new Term(Kind.DOUBLE, choices.pickText("PERCENT_RANK()", "CUME_DIST()") + ordered + ")", 1, false);
            case 5 -> generateCall(choices, scope, ordered + generateFrame(choices, "RANGE", hasOffsets));
            case 6 -> generateCall(choices, scope, ordered + generateFrame(choices, "GROUPS", true));
            case 7, 8 ->
                createRank(choices.pickText("ROW_NUMBER()", "ROW_NUMBER()", "NTILE(3)", "NTILE(50)") + totallyOrdered
                        + ")");
            case 9 ->
                value.withSql(choices.pickText("LAG(", "LEAD(") + value + choices.pickText("", ", 2", ", 0") + ")"
                        + totallyOrdered + ")");
            case 10 -> {
                Term fallback = expressions.generate(choices, scope, value.kind(), 0);
                String cast = value.kind() == Kind.INTEGER ? "{@::DECIMAL(38,0)}" : "";
                yield value.unite(
                        fallback,
                        choices.pickText("LAG(", "LEAD(") + value + cast + ", 1, " + fallback + ")" + totallyOrdered
                                + ")");
            }
            case 11 ->
                value.withSql(choices.pickText("FIRST_VALUE(%s)", "LAST_VALUE(%s)", "NTH_VALUE(%s, 2)")
                                .formatted(value)
                        + totallyOrdered
                        + generateFrame(choices, "ROWS", true));
            default -> generateCall(choices, scope, totallyOrdered + generateFrame(choices, "ROWS", true));
        };
    }

    /** Numbers the rows of a partition by the distance between two of their positions, rounded to make it exact. */
    private Term generateNearestMatch(Choices choices, Scope scope, List<Scope.Position> positions) {
        String distance = "{DISTANCE@ref_distance}(" + positions.getFirst() + ", " + positions.getLast() + ")";
        return createRank("ROW_NUMBER() OVER (PARTITION BY " + choices.pickElement(scope.uniqueKey())
                + " ORDER BY FLOOR(1000000 * LEAST(" + distance + ", 5) + "
                + DualSql.createLiteral(choices.pickFraction()) + ")"
                + scope.uniqueKey().stream()
                        .map(key -> ", " + key + "{@ NULLS LAST}")
                        .collect(Collectors.joining()) + ")");
    }

    static Term createRank(String sql) {
        return new Term(Kind.INTEGER, sql, ROW_COUNT_BOUND, true, FuzzCatalog.RANK_DOMAIN, "");
    }

    private static String generateFrame(Choices choices, String unit, boolean hasOffsets) {
        List<String> bounds = hasOffsets
                ? List.of(
                        "UNBOUNDED PRECEDING",
                        "5 PRECEDING",
                        "1 PRECEDING",
                        "CURRENT ROW",
                        "1 FOLLOWING",
                        "3 FOLLOWING",
                        "UNBOUNDED FOLLOWING")
                : List.of("UNBOUNDED PRECEDING", "CURRENT ROW", "UNBOUNDED FOLLOWING");
        int start = choices.pickIndex(bounds.size() - 1);
        String end = choices.pickElement(bounds.subList(Math.max(1, start), bounds.size()));
        String exclusion = choices.pickChance(12)
                ? choices.pickText(" EXCLUDE CURRENT ROW", " EXCLUDE GROUP", " EXCLUDE TIES")
                : "";
        return " " + unit + " BETWEEN " + bounds.get(start) + " AND " + end + exclusion + ")";
    }
}
