package org.skyshard.testing.fuzz;

import static org.skyshard.testing.fuzz.DualSql.createAlternatives;
import static org.skyshard.testing.fuzz.DualSql.createLiteral;

import java.util.List;
import org.skyshard.testing.fuzz.Term.Kind;

/** Generates the statistical functions of detections that DuckDB lacks or computes inexactly. The reference applies each definition to a list. */
final class StatisticsGenerator {
    private static final double MAGNITUDE = 1e5;

    private final Scope scope;

    StatisticsGenerator(Scope scope) {
        this.scope = scope;
    }

    /** Returns an aggregate of the rows that satisfy {@code condition}. {@code window} is an OVER clause or empty. */
    Term generateAggregate(Choices choices, String condition, String window) {
        String value = pickNumber(choices);
        String error = getColumn("flux_err").sql();
        String time = getColumn(choices.pickText("mjd", "visit_id")).sql();
        String distinct = choices.pickChance(15) ? "DISTINCT " : "";
        String suffix = (condition.equals("TRUE") ? "" : " FILTER (WHERE " + condition + ")") + window;
        String listSuffix = " FILTER (WHERE " + condition + " AND " + value + " IS NOT NULL";
        String values = "list(" + distinct + value + "::FLOAT8)" + listSuffix + ")" + window;
        String measurements = "list([%s, %s]::FLOAT8[])%s AND %2$s > 0)%s".formatted(value, error, listSuffix, window);
        String curve = "list_transform(list_sort(list([%s, %s]::FLOAT8[])%s AND %1$s IS NOT NULL)%s), lambda p: p[2])"
                .formatted(time, value, listSuffix, window);
        String mean = "%s / %s".formatted(sumElements("x[1] / x[2] ^ 2"), sumElements("1 / x[2] ^ 2"));
        String squaredResiduals = sumElements("((x[1] - m) / x[2]) ^ 2");
        String weightedArguments = "(" + value + ", " + error + ")" + suffix;
        return switch (choices.pickIndex(8)) {
            case 0 -> {
                Term column = choices.pickElement(scope.terms());
                yield column.withSql("{ANY_VALUE@MIN}(" + column + ")" + suffix);
            }
            case 1 ->
                createTerm(
                        "MAD(" + distinct + value + ")" + suffix,
                        values,
                        "list_median(l)",
                        "list_median(list_transform(l, lambda x: abs(x - m)))");
            case 2 ->
                createTerm(
                        "SKEWNESS(" + distinct + value + ")" + suffix,
                        values,
                        "list_avg(l)",
                        "CASE WHEN n >= 3 AND list_min(l) < list_max(l) THEN n * sqrt(n - 1) / (n - 2) * %s / %s ^ 1.5 END"
                                .formatted(sumPowers(3), sumPowers(2)));
            case 3 ->
                createTerm(
                        "KURTOSIS(" + distinct + value + ")" + suffix,
                        values,
                        "list_avg(l)",
                        "CASE WHEN n >= 4 AND list_min(l) < list_max(l) THEN (n - 1) / (n - 2) / (n - 3) * ((n + 1) * n * %s / %s ^ 2 - 3 * (n - 1)) END"
                                .formatted(sumPowers(4), sumPowers(2)));
            case 4 -> createTerm("INVERSE_VARIANCE_AVG" + weightedArguments, measurements, mean, "m");
            case 5 ->
                createTerm(
                        "REDUCED_CHI2" + weightedArguments,
                        measurements,
                        mean,
                        squaredResiduals + " / NULLIF(n - 1, 0)");
            case 6 ->
                createTerm(
                        "STETSON_K" + weightedArguments,
                        measurements,
                        mean,
                        "CASE WHEN list_min(l)[1] < list_max(l)[1] THEN %s / sqrt(n * %s) END"
                                .formatted(sumElements("abs(x[1] - m) / x[2]"), squaredResiduals));
            default ->
                createTerm(
                        "VON_NEUMANN_ETA(" + time + ", " + value + ")" + suffix,
                        curve,
                        "list_avg(l)",
                        "CASE WHEN list_min(l) < list_max(l) THEN list_sum(list_transform(list_zip(l, l[2:]), lambda x: (x[2] - x[1]) ^ 2)) / %s END"
                                .formatted(sumPowers(2)));
        };
    }

    /** Returns a query of the columns k and strength, the highest power of each group with enough times for a well-conditioned fit. */
    static String generatePeriodSearch(String table, Term key, String condition) {
        String validCondition = condition + " AND flux IS NOT NULL AND flux_err > 0";
        // Each row is a group's power at one frequency.
        String powers = """
                WITH r AS (SELECT %2$s AS k, mjd - 60000 AS t, flux AS y, 1 / flux_err ^ 2 AS w FROM %1$s WHERE %3$s),
                g AS (SELECT k, 1 / (5 * (MAX(t) - MIN(t))) AS step, SUM(w) AS total, SUM(w * y) / SUM(w) AS mean
                    FROM r GROUP BY k HAVING COUNT(DISTINCT t) >= 20),
                f AS (SELECT *, 1 / 2000.0 + step * UNNEST(range(1 + round((1 / 200.0 - 1 / 2000.0) / step)::BIGINT)) AS frequency FROM g),
                p AS (SELECT r.k, frequency, w / total AS w, y - mean AS y, cos(2 * pi() * frequency * t) AS c, sin(2 * pi() * frequency * t) AS s
                    FROM r JOIN f ON r.k IS NOT DISTINCT FROM f.k),
                m AS (SELECT k, SUM(w * y * y) AS yy, SUM(w * y * c) AS yc, SUM(w * y * s) AS ys, SUM(w * c * c) - SUM(w * c) ^ 2 AS cc,
                    SUM(w * s * s) - SUM(w * s) ^ 2 AS ss, SUM(w * c * s) - SUM(w * c) * SUM(w * s) AS cs FROM p GROUP BY k, frequency)
                SELECT k, (ss * yc * yc + cc * ys * ys - 2 * cs * yc * ys) / (yy * (cc * ss - cs * cs)) AS strength FROM m""".formatted(table, key, validCondition);
        return createAlternatives(
                "SELECT %2$s AS k, LOMB_SCARGLE_POWER(mjd, flux, flux_err, 200, 2000) AS strength FROM %1$s WHERE %3$s GROUP BY 1 HAVING COUNT(DISTINCT mjd) >= 20"
                        .formatted(table, key, validCondition),
                "SELECT k, MAX(strength) AS strength FROM (" + powers + ") GROUP BY k");
    }

    /** The bounds are either exact in binary, so that values lie on edges, or far from every value's edge. */
    Term generateBucket(Choices choices) {
        boolean hasExactEdges = choices.pickChance(40);
        String value = hasExactEdges ? getColumn("detector").sql() : pickNumber(choices);
        double scale = choices.pickElement(List.of(10, 1000, 100_000));
        double lower = hasExactEdges ? -2 : -scale * choices.pickFraction();
        double upper = hasExactEdges ? 6 : scale * Math.sqrt(choices.pickFraction());
        boolean isReversed = choices.pickChance(25);
        Object[] arguments = {
            value,
            createLiteral(isReversed ? upper : lower),
            createLiteral(isReversed ? lower : upper),
            hasExactEdges ? 1 << choices.pickIndex(6) : 1 + choices.pickIndex(40)
        };
        return new Term(
                Kind.INTEGER,
                createAlternatives(
                        "WIDTH_BUCKET(%s, %s, %s, %s)".formatted(arguments),
                        "CASE WHEN %1$s IS NOT NULL THEN least(greatest(floor((%1$s - %2$s) * %4$s / (%3$s - %2$s)) + 1, 0), %4$s + 1)::BIGINT END"
                                .formatted(arguments)));
    }

    /** The reference sums a series of positive terms. From 6 on, the result is 1 to double precision. */
    Term generateErrorFunction(Choices choices) {
        String argument = "(" + pickNumber(choices) + " * "
                + createLiteral(choices.pickElement(List.of(1.0, 0.3, 1e-3, -4e-5))) + ")";
        return new Term(
                Kind.DOUBLE,
                createAlternatives(
                        "ERF" + argument,
                        ("sign(%1$s) * CASE WHEN %1$s = 0 OR abs(%1$s) > 6 THEN 1 ELSE list_sum(list_transform(range(120), "
                                        + "lambda i: exp((2 * i + 1) * ln(abs(%1$s)) - %1$s ^ 2 - lgamma(i + 1.5)))) END")
                                .formatted(argument)),
                1,
                false);
    }

    /** {@code formula} may use the list l, its length n and its center m. A lambda on a list of one element names each. */
    private static Term createTerm(String call, String list, String center, String formula) {
        String reference =
                "list_transform([%s], lambda l: list_transform([len(l)::FLOAT8], lambda n: list_transform([%s], lambda m: %s)[1])[1])[1]"
                        .formatted(list, center, formula);
        return new Term(Kind.DOUBLE, createAlternatives(call, reference), MAGNITUDE, false);
    }

    private static String sumPowers(int exponent) {
        return sumElements("(x - m) ^ " + exponent);
    }

    private static String sumElements(String expression) {
        return "list_sum(list_transform(l, lambda x: " + expression + "))";
    }

    private String pickNumber(Choices choices) {
        return getColumn(choices.pickText("flux", "flux", "mjd", "detector", "visit_id"))
                .sql();
    }

    private Term getColumn(String name) {
        return LightCurveGenerator.getColumn(scope, name);
    }
}
