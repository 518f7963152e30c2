package org.skyshard.testing.fuzz;

import static org.skyshard.testing.fuzz.DualSql.createCall;
import static org.skyshard.testing.fuzz.DualSql.createLiteral;

import java.util.List;
import java.util.function.Predicate;
import org.skyshard.testing.fuzz.Term.Kind;

/** Generates scalar expressions that never fail. */
final class ExpressionGenerator {
    /** Sums and products of integers below this bound fit BIGINT. */
    static final double SMALL_INTEGER_BOUND = 3e9;
    /** Rounding errors of values below this bound are far smaller than the tolerance of a comparison. */
    static final double MODERATE_BOUND = 1e10;

    private final QueryGenerator generator;

    ExpressionGenerator(QueryGenerator generator) {
        this.generator = generator;
    }

    /** Returns a term of any kind, most often a plain column. */
    Term generateAny(Choices parent, Scope scope, int depth) {
        Choices choices = parent.fork();
        Term column = choices.pickElement(scope.terms());
        return choices.pickChance(45) ? generate(choices, scope, column.kind(), depth) : column;
    }

    /** Returns an exact term that refers to a column, if the scope has one. */
    Term generateKey(Choices parent, Scope scope, int depth) {
        Choices choices = parent.fork();
        List<Term> exact = scope.findTerms(Term::exact);
        Term term = generateAny(choices, scope, depth);
        if (term.exact() && !term.isConstant()) {
            return term;
        }
        return exact.isEmpty()
                ? new Term(Kind.BOOLEAN, "(" + scope.terms().getFirst() + " IS NULL)")
                : choices.pickElement(exact);
    }

    /** Returns a term that satisfies the condition; a literal if no attempt does. */
    Term generateMatching(Choices parent, Scope scope, Kind kind, int depth, Predicate<Term> condition) {
        Choices choices = parent.fork();
        Term term = generate(choices, scope, kind, depth);
        if (condition.test(term)) {
            return term;
        }
        List<Term> columns = scope.findTerms(column -> column.kind() == kind && condition.test(column));
        return columns.isEmpty() ? generateLiteral(choices, kind) : choices.pickElement(columns);
    }

    Term generateExact(Choices choices, Scope scope, Kind kind, int depth) {
        return generateMatching(choices, scope, kind, depth, Term::exact);
    }

    Term generate(Choices parent, Scope scope, Kind kind, int depth) {
        Choices choices = parent.fork();
        int alternative = depth <= 0 ? 0 : choices.pickIndex(20);
        if (alternative < 4) {
            List<Term> columns = scope.findTerms(term -> term.kind() == kind);
            return columns.isEmpty() || choices.pickChance(8)
                    ? generateLiteral(choices, kind)
                    : choices.pickElement(columns);
        }
        if (alternative < 7) {
            return generateConditional(choices, scope, kind, depth - 1);
        }
        if (alternative == 7 && generator.subqueries.isAllowed()) {
            return generator.subqueries.generateScalar(choices, scope, kind);
        }
        if (generator.usesExtendedFunctions
                && kind != Kind.STRING
                && kind != Kind.BOOLEAN
                && (kind == Kind.TIMESTAMP || choices.pickChance(50))) {
            return generateExtendedFunction(choices, scope, kind, depth - 1);
        }
        return switch (kind) {
            case INTEGER -> generateInteger(choices, scope, depth - 1);
            case DOUBLE ->
                alternative < 15
                        ? generateArithmetic(choices, scope, depth - 1)
                        : generateFunction(choices, scope, depth - 1);
            case STRING -> generateString(choices, scope, depth - 1);
            case BOOLEAN -> new Term(kind, generator.predicates.generate(choices, scope, depth - 1));
            case TIMESTAMP -> generate(choices, scope, kind, 0);
        };
    }

    Term generateLiteral(Choices choices, Kind kind) {
        if (choices.pickChance(4)) {
            return new Term(kind, "CAST(NULL AS " + kind.typeName + ")");
        }
        return switch (kind) {
            case INTEGER ->
                new Term(kind, createLiteral(choices.pickElement(List.of(1, 0, 2, 3, 5, 7, 10, 40, -1, -3))), 40, true);
            case DOUBLE ->
                new Term(
                        kind,
                        createLiteral(choices.pickElement(List.of(1.0, 0.0, 0.5, 2.5, 0.1, -1.5, 31.4, 100.0))),
                        100,
                        true);
            case STRING ->
                new Term(
                        kind, createLiteral(choices.pickText("g", "star", "", "a ", "NGC", "é", "7")) + "{@::VARCHAR}");
            case BOOLEAN -> new Term(kind, choices.pickText("TRUE", "FALSE"));
            case TIMESTAMP ->
                new Term(kind, createLiteral(choices.pickElement(generator.catalog.getValues("created"))));
        };
    }

    /** Returns a constant that the exact term is likely to equal in some rows. */
    String generateComparand(Choices choices, Term term) {
        return term.domain().isEmpty() || choices.pickChance(8)
                ? generateLiteral(choices, term.kind()).sql()
                : createLiteral(choices.pickElement(generator.catalog.getValues(term.domain())));
    }

    private Term generateExtendedFunction(Choices choices, Scope scope, Kind kind, int depth) {
        List<Scope.Position> positions = scope.findPositions();
        return switch (kind) {
            case TIMESTAMP -> generator.timestamps.generateTimestamp(choices, scope, depth);
            case INTEGER -> generator.timestamps.generateInteger(choices, scope, depth);
            default ->
                positions.isEmpty() || choices.pickChance(20)
                        ? generator.timestamps.generateDays(choices, scope, depth)
                        : generator.geometries.generateNumber(choices, choices.pickElement(positions));
        };
    }

    private Term generateConditional(Choices choices, Scope scope, Kind kind, int depth) {
        Term first = generate(choices, scope, kind, depth);
        Term second = generate(choices, scope, kind, depth);
        String condition = generator.predicates.generate(choices, scope, depth);
        Term operand = generateKey(choices, scope, 0);
        return first.unite(
                second,
                switch (choices.pickIndex(7)) {
                    case 0 -> "COALESCE(" + first + ", " + second + ")";
                    case 1 -> "CASE WHEN " + condition + " THEN " + first + " END";
                    case 2 ->
                        "CASE " + operand + " WHEN " + generateComparand(choices, operand) + " THEN " + first + " WHEN "
                                + generateComparand(choices, operand) + " THEN " + second + " END";
                    case 3 ->
                        first.exact()
                                ? "NULLIF(" + first + ", " + generateComparand(choices, first) + ")"
                                : first.sql();
                    case 4 -> choices.pickText("GREATEST(", "LEAST(") + first + ", " + second + ")";
                    case 5 ->
                        "{IF(@CASE WHEN }" + condition + "{, @ THEN }" + first + "{, @ ELSE }" + second + "{)@ END}";
                    default -> "CASE WHEN " + condition + " THEN " + first + " ELSE " + second + " END";
                });
    }

    private Term generateInteger(Choices choices, Scope scope, int depth) {
        Term any = generateMatching(choices, scope, Kind.INTEGER, depth, term -> term.magnitude() < 1e18);
        Term small =
                generateMatching(choices, scope, Kind.INTEGER, depth, term -> term.magnitude() < SMALL_INTEGER_BOUND);
        String wide = any + "{@::BIGINT}";
        double magnitude = any.magnitude() + small.magnitude();
        List<Scope.Position> positions = scope.findPositions().stream()
                .filter(position -> position.cell() != null)
                .toList();
        return switch (choices.pickIndex(12)) {
            case 0, 1 -> createInteger("(" + wide + choices.pickText(" + ", " - ") + small + ")", magnitude);
            case 2 ->
                any.magnitude() * small.magnitude() > 1e18
                        ? any
                        : createInteger("(" + wide + " * " + small + ")", any.magnitude() * small.magnitude());
            case 3 -> createInteger("(" + wide + " / {@NULLIF(}" + small + "{@::BIGINT, 0)})", any.magnitude());
            case 4, 5 -> createInteger("MOD(" + wide + ", {@NULLIF(}" + small + "{@::BIGINT, 0)})", small.magnitude());
            case 6 -> createInteger(choices.pickText("ABS(", "(- ", "{@ref_}SIGN(") + wide + ")", any.magnitude() + 1);
            case 7 ->
                createInteger(
                        createCall(choices.pickText("BIT_AND", "BIT_OR", "BIT_XOR"), wide, small + "{@::BIGINT}"),
                        2 * magnitude + 2);
            case 8 -> {
                Term number = generateMatching(choices, scope, Kind.DOUBLE, depth, term -> term.magnitude() < 1e6);
                yield createInteger(
                        "CAST(" + offsetIfInexact(choices, number) + choices.pickText(" AS BIGINT)", " AS INTEGER)"),
                        number.magnitude() + 2);
            }
            case 9 -> createInteger("CHAR_LENGTH(" + generate(choices, scope, Kind.STRING, depth) + ")", 1000);
            case 10 ->
                createInteger(
                        "POSITION(" + createLiteral(choices.pickText("a", "GC", "é", "")) + " IN "
                                + generate(choices, scope, Kind.STRING, depth) + ")",
                        1000);
            default -> {
                if (positions.isEmpty()) {
                    yield createInteger("CAST(CAST(" + wide + " AS VARCHAR) AS BIGINT)", any.magnitude());
                }
                Scope.Position position = choices.pickElement(positions);
                int order = choices.pickIndex(FuzzCatalog.HEALPIX_ORDER + 1);
                yield createInteger(
                        "{ivo_healpix_index(" + order + ", " + position + ")@(" + position.cell() + " >> "
                                + 2 * (FuzzCatalog.HEALPIX_ORDER - order) + ")}",
                        3e8);
            }
        };
    }

    private Term generateArithmetic(Choices choices, Scope scope, int depth) {
        Term left = generate(choices, scope, Kind.DOUBLE, depth);
        Term right = generate(choices, scope, choices.pickChance(25) ? Kind.INTEGER : Kind.DOUBLE, depth);
        boolean exact = left.exact() && right.exact();
        double largest = Math.max(left.magnitude(), right.magnitude());
        // A DECIMAL rounds differently in the reference, and an inexact value times infinity has any sign.
        if (right.magnitude() >= 1e18 && right.kind() == Kind.INTEGER || !exact && largest > MODERATE_BOUND) {
            return left;
        }
        String guard = Double.isInfinite(largest) ? "{@ref_number}(" : "(";
        return switch (choices.pickIndex(10)) {
            case 0, 1, 2 ->
                new Term(Kind.DOUBLE, guard + left + choices.pickText(" + ", " - ") + right + ")", 2 * largest, exact);
            case 3, 4 ->
                new Term(
                        Kind.DOUBLE,
                        guard + left + " * " + right + ")",
                        (left.magnitude() + 1) * (right.magnitude() + 1),
                        exact);
            case 5 ->
                exact
                        ? new Term(
                                Kind.DOUBLE,
                                guard + left + " / {@NULLIF(}" + right + "{@, 0)})",
                                (largest + 1) * (right.domain().startsWith("flux") ? 10 : 1e20),
                                true)
                        : left;
            case 6 ->
                new Term(Kind.DOUBLE, choices.pickText("ABS(", "(- ") + left + ")", left.magnitude(), left.exact());
            // Databases disagree on whether a cast to a key's own type is another grouping key.
            case 7 ->
                right.kind() == Kind.DOUBLE
                        ? right
                        : new Term(
                                Kind.DOUBLE,
                                "CAST(" + right + " AS DOUBLE PRECISION)",
                                right.magnitude(),
                                right.exact());
            default ->
                left.exact() || left.magnitude() < 1e6
                        ? new Term(
                                Kind.DOUBLE,
                                choices.pickText("FLOOR(", "CEILING(", "{@ref_}ROUND(", "{TRUNCATE@TRUNC}(")
                                        + offsetIfInexact(choices, left) + ")",
                                left.magnitude() + 2,
                                true)
                        : left;
        };
    }

    private Term generateFunction(Choices choices, Scope scope, int depth) {
        Term argument =
                generateMatching(choices, scope, Kind.DOUBLE, depth, term -> term.exact() && term.magnitude() < 1e6);
        double magnitude = argument.magnitude() + 1;
        List<Scope.Position> positions = scope.findPositions();
        return switch (choices.pickIndex(10)) {
            case 0 -> new Term(Kind.DOUBLE, createCall("SQRT", argument.sql()), magnitude, true);
            case 1 ->
                createInexact(
                        choices.pickText("{LN@ref_LN}(", "{LOG@ref_LN}(", "{@ref_}LOG10(", "{@ref_}LOG2(", "ASINH(")
                                + argument + ")",
                        1000);
            case 2 ->
                createInexact(
                        "(" + createLiteral(31.4) + " - " + createLiteral(2.5) + " * "
                                + createCall("LOG10", argument.sql()) + ")",
                        1000);
            case 3 ->
                createInexact(
                        choices.pickText("SIN(", "COS(", "ATAN(", "{@ref_}ASIN(", "{@ref_}ACOS(") + argument + ")", 4);
            case 4 -> createInexact(choices.pickText("DEGREES(", "RADIANS(") + argument + ")", 60 * magnitude);
            case 5 ->
                createInexact(
                        createCall(
                                "POWER",
                                argument.sql(),
                                createLiteral(choices.pickElement(List.of(2.0, 0.5, 1.5, 1.0)))),
                        magnitude * magnitude);
            case 6 ->
                createInexact(
                        choices.pickChance(50)
                                ? "EXP(" + argument + " / " + createLiteral(magnitude) + ")"
                                : "ATAN2(" + createLiteral(choices.pickFraction()) + ", " + argument + ")",
                        4);
            case 7 ->
                choices.pickChance(50)
                        ? new Term(Kind.DOUBLE, "CAST(" + argument + " AS REAL){@::FLOAT8}", magnitude, true)
                        : createInexact(
                                createCall(
                                                "ROUND_DIGITS",
                                                argument + " + " + createLiteral(choices.pickFraction()),
                                                createLiteral(choices.pickIndex(4) - 1))
                                        .replace("{@ref_}ROUND_DIGITS", "{ROUND@ref_round_digits}"),
                                magnitude + 10);
            default ->
                positions.isEmpty()
                        ? argument
                        : createInexact(
                                generator.regions.generateDistance(choices, choices.pickElement(positions), positions),
                                180);
        };
    }

    private Term generateString(Choices choices, Scope scope, int depth) {
        Term text = generate(choices, scope, Kind.STRING, depth);
        return new Term(
                Kind.STRING,
                switch (choices.pickIndex(6)) {
                    case 0 -> choices.pickText("LOWER(", "UPPER(", "TRIM(") + text + ")";
                    case 1, 2 -> "(" + text + " || " + generate(choices, scope, Kind.STRING, depth) + ")";
                    case 3 ->
                        "SUBSTRING(" + text + " FROM " + (1 + choices.pickIndex(4))
                                + choices.pickText("", " FOR 1", " FOR 3", " FOR 0") + ")";
                    case 4 -> "REPLACE(" + text + ", " + choices.pickText("'a', 'é'", "'é', ''", "'NGC', 'M'") + ")";
                    default -> "CAST(" + generate(choices, scope, Kind.INTEGER, depth) + " AS VARCHAR)";
                });
    }

    /** Moves an inexact value away from the integers, so that rounding it gives an exact one. */
    private static String offsetIfInexact(Choices choices, Term term) {
        return term.exact() ? term.sql() : term + " + " + createLiteral(choices.pickFraction());
    }

    private static Term createInteger(String sql, double magnitude) {
        return new Term(Kind.INTEGER, sql, magnitude, true);
    }

    private static Term createInexact(String sql, double magnitude) {
        return new Term(Kind.DOUBLE, sql, magnitude, false);
    }
}
