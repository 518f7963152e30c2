package org.skyshard.testing.fuzz;

import java.util.ArrayList;
import java.util.List;
import java.util.StringJoiner;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.skyshard.testing.fuzz.Term.Kind;

/**
 * Generates the queries that are typical of light curves: groups and windows by object and band, predicates on band and time, and
 * joins with the object and the visit. The constants have their own choices, so several queries can differ in thresholds alone.
 */
final class LightCurveGenerator {
    private static final double ROW_COUNT_BOUND = 1e6;

    private final QueryGenerator generator;
    private final Choices constants;
    private final Scope detection;
    private final Scope object;
    private final Scope visit;
    private Scope scope;
    private String clauses;

    private LightCurveGenerator(FuzzCatalog catalog, Choices choices, Choices constants) {
        generator = new QueryGenerator(catalog, false);
        this.constants = constants;
        RelationGenerator.Source source = generator.relations.generateTable(choices, catalog.getTable("detection"));
        detection = source.scope();
        scope = detection;
        clauses = " FROM " + source.sql();
        object = choices.pickChance(35) ? joinTable(choices.fork(), "object") : null;
        visit = choices.pickChance(30) ? joinTable(choices.fork(), "visit") : null;
    }

    static GeneratedQuery generateQuery(FuzzCatalog catalog, Choices structure, Choices constants) {
        return new LightCurveGenerator(catalog, structure.fork(), constants).generateStatement(structure);
    }

    private Scope joinTable(Choices choices, String name) {
        RelationGenerator.Source source = generator.relations.generateTable(choices, generator.catalog.getTable(name));
        clauses += choices.pickText(" JOIN ", " JOIN ", " JOIN ", " LEFT JOIN ") + source.sql() + " ON "
                + getColumn(detection, name + "_id") + " = " + getColumn(source.scope(), name + "_id");
        scope = new Scope(scope.combine(source.scope(), 0).terms(), detection.uniqueKey(), detection.rowCount(), true);
        return source.scope();
    }

    private GeneratedQuery generateStatement(Choices choices) {
        StringJoiner where = new StringJoiner(" AND ", " WHERE ", "").setEmptyValue("");
        for (int percent : new int[] {70, 40, 15}) {
            Choices filter = choices.fork();
            if (filter.pickChance(percent)) {
                where.add(generatePredicate(filter));
            }
        }
        clauses += where;
        List<Term> outputs = new ArrayList<>();
        String sql = switch (choices.pickIndex(10)) {
            case 0 -> generateRows(outputs);
            case 1, 2, 3 -> generateWindows(choices.fork(), outputs);
            default -> generateGroups(choices.fork(), outputs);
        };
        return new GeneratedQuery(
                DualSql.renderForEngine(sql), DualSql.renderForReference(sql), outputs, List.of(), 0, Long.MAX_VALUE);
    }

    private String generatePredicate(Choices choices) {
        Term band = pickVisitColumn(choices, "band");
        Term time = pickVisitColumn(choices, "mjd");
        return switch (choices.pickIndex(14)) {
            case 0, 1 -> band + " = " + pickConstant(band);
            case 2 ->
                band + choices.pickText(" IN (", " NOT IN (") + pickConstant(band) + ", " + pickConstant(band) + ")";
            case 3 -> generateThreshold(choices, band);
            case 4 -> generateThreshold(choices, time);
            case 5 -> {
                String start = pickConstant(time);
                yield time + choices.pickText(" BETWEEN ", " BETWEEN ", " NOT BETWEEN ") + start + " AND " + start
                        + constants.pickText(" + 365", " + 1825", " + 73", "");
            }
            case 6 -> choices.pickElement(List.of(band, time)) + choices.pickText(" IS NOT NULL", " IS NULL");
            case 7 -> getColumn(detection, "flags") + " = 0";
            case 8, 9 -> generateThreshold(choices, pickMeasurement(choices));
            case 10 ->
                generateThreshold(
                        choices,
                        object == null
                                ? getColumn(detection, "object_id")
                                : getColumn(object, choices.pickText("color", "flux", "object_class")));
            case 11 ->
                generateThreshold(
                        choices, visit == null ? getColumn(detection, "visit_id") : getColumn(visit, "color"));
            case 12 -> "(" + generatePredicate(choices.fork()) + " OR " + generatePredicate(choices.fork()) + ")";
            default ->
                generator.subqueries.runWithoutSubqueries(() -> generator.predicates.generate(choices, scope, 1));
        };
    }

    private String generateThreshold(Choices choices, Term column) {
        return column + choices.pickText(" > ", " < ", " >= ", " <= ", " <> ") + pickConstant(column);
    }

    private String generateRows(List<Term> outputs) {
        List.of("detection_id", "object_id", "visit_id", "band", "mjd", "ra", "dec", "flux")
                .forEach(name -> outputs.add(getColumn(detection, name)));
        return renderSample(outputs);
    }

    private String generateGroups(Choices choices, List<Term> outputs) {
        List<Term> keys = generateGroupKeys(choices.fork());
        outputs.addAll(keys);
        for (int percent : new int[] {100, 70, 40, 20}) {
            Choices call = choices.fork();
            if (call.pickChance(percent)) {
                outputs.add(generateAggregate(call));
            }
        }
        return renderSelect(outputs)
                + (keys.isEmpty() ? "" : " GROUP BY " + QueryGenerator.joinTerms(keys))
                + (choices.pickChance(25) ? " HAVING COUNT(*)" + constants.pickText(" > 5", " > 50", " < 20") : "");
    }

    private List<Term> generateGroupKeys(Choices choices) {
        Term id = pickObjectId(choices);
        Term band = pickVisitColumn(choices, "band");
        Term season = new Term(Kind.DOUBLE, "FLOOR(" + pickVisitColumn(choices, "mjd") + " / 365)", 200, true);
        return switch (choices.pickIndex(14)) {
            case 0 -> List.of();
            case 1, 2, 3 -> List.of(id);
            case 4, 5, 6 -> List.of(id, band);
            case 7 -> choices.pickElement(List.of(List.of(id, season), List.of(band, season, id)));
            case 8, 9 -> List.of(band);
            case 10 -> choices.pickElement(List.of(List.of(season), List.of(band, season)));
            case 11 -> List.of(pickVisitColumn(choices, "visit_id"));
            case 12 ->
                List.of(band, object == null ? getColumn(detection, "detector") : getColumn(object, "object_class"));
            default -> generator.aggregates.generateKeys(choices, scope, 1 + choices.pickIndex(2));
        };
    }

    private Term generateAggregate(Choices choices) {
        Term value = pickMeasurement(choices);
        String filter = choices.pickChance(20) ? " FILTER (WHERE " + generatePredicate(choices.fork()) + ")" : "";
        return switch (choices.pickIndex(10)) {
            case 0, 1, 2, 3, 4 -> generateStatistic(choices, filter);
            case 5 ->
                new Term(
                        Kind.INTEGER,
                        "COUNT(DISTINCT " + pickVisitColumn(choices, choices.pickText("band", "visit_id", "mjd")) + ")"
                                + filter,
                        ROW_COUNT_BOUND,
                        true);
            case 6, 7 ->
                new Term(
                        Kind.DOUBLE,
                        choices.pickText("PERCENTILE_CONT(", "PERCENTILE_DISC(")
                                + choices.pickText("0.5", "0.5", "0.25", "0.875", "0", "1")
                                + ") WITHIN GROUP (ORDER BY " + value + ")" + filter,
                        value.magnitude(),
                        false);
            default ->
                generator.subqueries.runWithoutSubqueries(() -> generator.aggregates.generateAggregate(choices, scope));
        };
    }

    private Term generateStatistic(Choices choices, String suffix) {
        Term value = pickMeasurement(choices);
        return switch (choices.pickIndex(5)) {
            case 0 ->
                new Term(
                        Kind.INTEGER,
                        "COUNT(" + choices.pickText("*", value.sql()) + ")" + suffix,
                        ROW_COUNT_BOUND,
                        true);
            case 1 -> value.withSql(choices.pickText("MIN(", "MAX(") + value + ")" + suffix);
            case 2 ->
                new Term(
                        Kind.DOUBLE,
                        "SUM(" + value + " * " + getColumn(detection, "flux_err") + ")" + suffix,
                        value.magnitude() * 1000,
                        false);
            default ->
                new Term(
                        Kind.DOUBLE,
                        choices.pickText("AVG(", "SUM(", "STDDEV_SAMP(") + value + ")" + suffix,
                        value.magnitude() * 10,
                        false);
        };
    }

    private String generateWindows(Choices choices, List<Term> outputs) {
        outputs.add(getColumn(detection, "detection_id"));
        Term band = pickVisitColumn(choices, "band");
        Term time = pickVisitColumn(choices, "mjd");
        String partition = " OVER (PARTITION BY " + pickObjectId(choices) + choices.pickText("", ", " + band);
        List<Term> keys = choices.pickElement(List.of(
                List.of(time), List.of(time), List.of(time), List.of(band, time), List.of(pickMeasurement(choices))));
        String ordered = keys.stream()
                .map(key -> key + choices.pickText("{@ NULLS LAST}", AggregateGenerator.generateDirection(choices)))
                .collect(Collectors.joining(", ", partition + " ORDER BY ", ""));
        for (int percent : new int[] {100, 50, 25}) {
            Choices call = choices.fork();
            if (call.pickChance(percent)) {
                outputs.add(generateWindowCall(call, partition, ordered, keys.getLast()));
            }
        }
        return outputs.get(1).domain().equals(FuzzCatalog.RANK_DOMAIN) && choices.pickChance(50)
                ? "SELECT * FROM (" + renderSelect(outputs) + ") AS ranked WHERE c1"
                        + constants.pickText(" = 1", " <= 3")
                : renderSample(outputs);
    }

    private Term generateWindowCall(Choices choices, String partition, String ordered, Term lastKey) {
        String totallyOrdered =
                ordered + ", " + getColumn(detection, "detection_id") + choices.pickText("", "", " DESC");
        Term value = pickMeasurement(choices);
        return switch (choices.pickIndex(9)) {
            case 0, 1 ->
                AggregateGenerator.createRank(
                        choices.pickText("RANK()" + ordered, "DENSE_RANK()" + ordered, "ROW_NUMBER()" + totallyOrdered)
                                + ")");
            case 2, 3 ->
                value.withSql(choices.pickText("LAG(", "LEAD(", "FIRST_VALUE(") + value + ")" + totallyOrdered + ")");
            case 4 -> lastKey.withSql("NTH_VALUE(" + lastKey + ", 3)" + ordered + ")");
            case 5 -> generateStatistic(choices, partition + ")");
            case 6 -> new Term(Kind.DOUBLE, "MEDIAN(" + value + ")" + partition + ")", value.magnitude(), false);
            case 7 -> generateStatistic(choices, ordered + ")");
            default ->
                generateStatistic(
                        choices,
                        totallyOrdered + " ROWS BETWEEN "
                                + choices.pickText(
                                        "2 PRECEDING AND 2 FOLLOWING)",
                                        "5 PRECEDING AND 1 PRECEDING)",
                                        "300 PRECEDING AND 9 FOLLOWING)",
                                        "UNBOUNDED PRECEDING AND 1 PRECEDING)",
                                        "UNBOUNDED PRECEDING AND CURRENT ROW)"));
        };
    }

    /** Keeps one row in 7 by the ID in the first output, since comparing the rows takes most of a query's time. */
    private String renderSample(List<Term> outputs) {
        return "SELECT * FROM (" + renderSelect(outputs) + ") AS curves WHERE MOD(c0, 7) = " + constants.pickIndex(7);
    }

    private String renderSelect(List<Term> outputs) {
        return IntStream.range(0, outputs.size())
                .mapToObj(index -> outputs.get(index) + " AS c" + index)
                .collect(Collectors.joining(", ", "SELECT ", clauses));
    }

    private String pickConstant(Term column) {
        return DualSql.createLiteral(constants.pickElement(generator.catalog.getValues(column.domain())));
    }

    private Term pickMeasurement(Choices choices) {
        return getColumn(detection, choices.pickText("flux", "flux", "flux_err", "mjd"));
    }

    private Term pickObjectId(Choices choices) {
        return getColumn(choices.pickChance(50) && object != null ? object : detection, "object_id");
    }

    private Term pickVisitColumn(Choices choices, String name) {
        return getColumn(choices.pickChance(40) && visit != null ? visit : detection, name);
    }

    static Term getColumn(Scope table, String name) {
        return table.findTerms(term -> term.domain().equals(name)).getFirst();
    }
}
