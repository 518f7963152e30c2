package org.skyshard.testing.fuzz;

import static org.skyshard.testing.fuzz.DualSql.createAlternatives;
import static org.skyshard.testing.fuzz.DualSql.createLiteral;

import java.util.List;
import java.util.Map;
import org.skyshard.testing.fuzz.Term.Kind;

/** Generates timestamp arithmetic, in a form that both reference databases accept. */
final class TimestampGenerator {
    private static final List<Map.Entry<String, Integer>> UNIT_SECONDS = List.of(
            Map.entry("day", 86_400),
            Map.entry("week", 7 * 86_400),
            Map.entry("hour", 3600),
            Map.entry("minute", 60),
            Map.entry("second", 1));

    private final ExpressionGenerator expressions;

    TimestampGenerator(ExpressionGenerator expressions) {
        this.expressions = expressions;
    }

    Term generateTimestamp(Choices choices, Scope scope, int depth) {
        Term time = expressions.generate(choices, scope, Kind.TIMESTAMP, depth);
        Term count = expressions.generateMatching(choices, scope, Kind.INTEGER, depth, term -> term.magnitude() < 1000);
        String sign = choices.pickText(" + ", " - ");
        return new Term(
                Kind.TIMESTAMP,
                switch (choices.pickIndex(4)) {
                    case 0 -> "(" + time + sign + count + " * {0.25@INTERVAL '6' HOUR})";
                    case 1 -> "(" + time + sign + count + " * INTERVAL '90' MINUTE)";
                    case 2 ->
                        "(" + time + sign + "INTERVAL '" + choices.pickIndex(14)
                                + choices.pickText("' MONTH)", "' YEAR)", "' DAY)", "' SECOND)");
                    default ->
                        "DATE_TRUNC('" + choices.pickText("day", "year", "quarter", "month", "week", "hour", "second")
                                + "', " + time + "){@::TIMESTAMP}";
                });
    }

    Term generateInteger(Choices choices, Scope scope, int depth) {
        Term first = expressions.generate(choices, scope, Kind.TIMESTAMP, depth);
        Term second = expressions.generate(choices, scope, Kind.TIMESTAMP, depth);
        if (choices.pickChance(50)) {
            String field = choices.pickText(
                    "YEAR", "QUARTER", "MONTH", "WEEK", "DAY", "HOUR", "MINUTE", "DOW", "ISODOW", "DOY");
            return new Term(Kind.INTEGER, "EXTRACT(" + field + " FROM " + first + "){@::BIGINT}", 1e4, true);
        }
        return new Term(Kind.INTEGER, generateDifference(choices, first, second), 1e11, true);
    }

    Term generateDays(Choices choices, Scope scope, int depth) {
        Term first = expressions.generate(choices, scope, Kind.TIMESTAMP, depth);
        Term second = expressions.generate(choices, scope, Kind.TIMESTAMP, depth);
        return new Term(
                Kind.DOUBLE,
                choices.pickChance(50)
                        ? createAlternatives(
                                "(" + first + " - " + second + ")",
                                "(" + formatSeconds(first + " - " + second) + " / 86400)")
                        : createAlternatives(
                                "TIMESTAMP_TO_MJD(" + first + ")",
                                "(" + formatSeconds(first.sql()) + " / 86400 + 40587)"),
                1e6,
                false);
    }

    /** Returns a bound on the difference of two timestamps, which a join can index. */
    String generateCondition(Choices choices, Term first, Term second) {
        int dayCount = choices.pickElement(List.of(0, 1, 1000, 2000, 999));
        String interval = "INTERVAL '" + dayCount + "' DAY";
        return switch (choices.pickIndex(4)) {
            case 0 -> first + " BETWEEN " + second + " - " + interval + " AND " + second + " + " + interval;
            case 1 -> "ABS(" + generateDifference(choices, first, second) + ") <= " + dayCount;
            case 2 -> generateDifference(choices, first, second) + " = " + createLiteral(-dayCount);
            default -> first + " - " + second + choices.pickText(" < ", " <= ", " > ", " >= ") + interval;
        };
    }

    private static String generateDifference(Choices choices, Term first, Term second) {
        if (choices.pickChance(25)) {
            return createAlternatives(
                    "DATE_DIFF('month', " + first + ", " + second + ")",
                    "(%s - %s)::BIGINT".formatted(formatMonthIndex(second), formatMonthIndex(first)));
        }
        Map.Entry<String, Integer> unit = choices.pickElement(UNIT_SECONDS);
        String truncation = "date_trunc('" + unit.getKey() + "', %s)::TIMESTAMP";
        return createAlternatives(
                "DATE_DIFF('" + unit.getKey() + "', " + first + ", " + second + ")",
                "(" + formatSeconds(truncation.formatted(second) + " - " + truncation.formatted(first)) + " / "
                        + unit.getValue() + ")::BIGINT");
    }

    private static String formatMonthIndex(Term time) {
        return "(12 * EXTRACT(YEAR FROM " + time + ") + EXTRACT(MONTH FROM " + time + "))";
    }

    private static String formatSeconds(String value) {
        return "EXTRACT(EPOCH FROM " + value + ")::FLOAT8";
    }
}
