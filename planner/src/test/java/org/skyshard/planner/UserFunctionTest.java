package org.skyshard.planner;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.skyshard.common.DataType;
import org.skyshard.common.schema.AttachedTable;
import org.skyshard.common.schema.TableKind;
import org.skyshard.common.vector.Batches;
import org.skyshard.plan.QueryPlan;
import org.skyshard.plan.ScanConstraint;
import org.skyshard.planner.api.PlannedQuery;
import org.skyshard.planner.api.PlanningContext;

class UserFunctionTest {
    private final Map<String, String> definitions = new HashMap<>();
    private final Planner planner = new Planner();
    private final PlanningContext catalog = TestCatalog.WITH_ORPHANS.createPlanningContext(2);
    private final PlanningContext context = Reflection.newProxy(
            PlanningContext.class,
            (_, method, arguments) -> method.getName().equals("pinUserObject")
                    ? createTable((String) arguments[2])
                    : method.invoke(catalog, arguments));

    @BeforeEach
    void createFunctions() {
        Stream.of(
                        "ratio(a DOUBLE, b DOUBLE) AS a / b",
                        "half(b DOUBLE) AS mydb.ratio(b, 2)",
                        "one() AS 1",
                        "difference(x DOUBLE) AS x - x",
                        "spread(x REAL, k INTEGER) AS (MAX(x) - MIN(x)) / k + COUNT(*)",
                        "total(x DOUBLE) AS SUM(x)",
                        "near(p POINT, r DOUBLE) AS DISTANCE(p, POINT(45, 0)) < r",
                        "line(p DOUBLE[], t DOUBLE) AS p[1] + p[2] * t",
                        "scale(y DOUBLE, x DOUBLE) AS LEAST_SQUARES(y, 1, p -> p[1] * x, ARRAY[0])[1]",
                        "period(t DOUBLE, y DOUBLE, least DOUBLE) AS LOMB_SCARGLE_PERIOD(t, y, 1, least, 500)",
                        "label(s VARCHAR) AS CASE s WHEN 'star' THEN 'S' ELSE s END",
                        "cell(a DOUBLE, d DOUBLE, n INTEGER) AS ivo_healpix_index(n, a, d)")
                .forEach(this::createFunction);
    }

    private void createFunction(String definition) {
        String sql = "CREATE OR REPLACE FUNCTION mydb." + definition;
        PlannedQuery statement = planner.plan(sql, context);
        definitions.put(statement.tableChange().tableName(), (String)
                executePlan(statement.plan()).getFirst().getFirst());
    }

    private AttachedTable createTable(String name) {
        return new AttachedTable(
                TestCatalog.createTable("mydb." + name, TableKind.ATTACHED, List.of(), "definition VARCHAR")
                        .schema(),
                List.of(Batches.fromRows(List.of(DataType.VARCHAR), List.of(List.<Object>of(definitions.get(name))))));
    }

    private static List<List<Object>> executePlan(QueryPlan plan) {
        return PlanRunner.execute(TestCatalog.WITH_ORPHANS, plan, 1, 1L << 30);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            SELECT mydb.ratio(flags, 4), mydb.half(mydb.half(tract)) FROM object | SELECT flags / 4.0, tract / 4.0 FROM object
            SELECT mydb.ratio(b, a) FROM (VALUES (1, 2)) t (a, b) | SELECT 2.0
            SELECT mydb.half(flags), COUNT(*) FROM object GROUP BY mydb.half(flags) HAVING mydb.half(COUNT(*)) > 25 | SELECT flags / 2.0, COUNT(*) FROM object GROUP BY 1 HAVING COUNT(*) > 50
            SELECT COUNT(*), 5 FROM object GROUP BY mydb.one() | SELECT COUNT(*), 5 FROM object
            SELECT DISTINCT mydb.difference(RAND()) FROM object | SELECT 0.0
            SELECT mydb.spread(flux, 2) FROM object GROUP BY class | SELECT (MAX(flux) - MIN(flux)) / 2 + COUNT(*) FROM object GROUP BY class
            SELECT mydb.total(flux) FILTER (WHERE is_primary) OVER (PARTITION BY mydb.half(flags)) FROM object | SELECT SUM(flux) FILTER (WHERE is_primary) OVER (PARTITION BY flags) FROM object
            SELECT object_id FROM object WHERE mydb.near(POINT(ra, dec), 0.1) | SELECT object_id FROM object WHERE DISTANCE(ra, dec, 45, 0) < 0.1
            SELECT LEAST_SQUARES(flux, 1, q -> mydb.line(q, mjd), ARRAY[0, 0]) FROM detection | SELECT LEAST_SQUARES(flux, 1, p -> p[1] + p[2] * mjd, ARRAY[0, 0]) FROM detection
            SELECT mydb.scale(flux, p[1]) FROM (SELECT flux, ARRAY[mjd] AS p FROM detection) d | SELECT LEAST_SQUARES(flux, 1, p -> p[1] * mjd, ARRAY[0])[1] FROM detection
            SELECT mydb.period(mjd, flux, 50) FROM detection | SELECT LOMB_SCARGLE_PERIOD(mjd, flux, 1, 50, 500) FROM detection
            SELECT mydb.label(class), mydb.cell(ra, dec, 3) FROM object | SELECT REPLACE(class, 'star', 'S'), ivo_healpix_index(3, ra, dec) FROM object
            WITH w AS (SELECT mydb.one() AS n) SELECT mydb.half((SELECT mydb.half(n) FROM w)) FROM w JOIN visit ON visit_id = mydb.one() WHERE 1 IN (mydb.one()) QUALIFY RANK() OVER () = mydb.one() ORDER BY mydb.half(n) | SELECT 0.25
            """)
    void answersAsTheExpandedQuery(String sql, String expandedSql) {
        List<List<Object>> expected =
                executePlan(planner.plan(expandedSql, catalog).plan());
        assertThat(executePlan(planner.plan(sql, context).plan()))
                .isNotEmpty()
                .containsExactlyInAnyOrderElementsOf(expected);
    }

    @Test
    void prunesByAConeInAFunction() {
        QueryPlan plan = planner.plan("SELECT object_id FROM object WHERE mydb.near(POINT(ra, dec), 0.1)", context)
                .plan();
        assertThat(plan.getStages(0).getConstraintsList()).anyMatch(ScanConstraint::hasRegions);
    }

    @Test
    void usesTheLatestDefinition() {
        planner.plan("SELECT mydb.one()", context);
        createFunction("one() AS 2");
        assertThat(executePlan(planner.plan("SELECT mydb.one()", context).plan())
                        .toString())
                .isEqualTo("[[2]]");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            CREATE FUNCTION mydb.f(flux DOUBLE) AS flu + ra | line 1, column 40: unknown parameter flu
            CREATE FUNCTION mydb.f(a DOUBLE, A REAL) AS a | the parameter A is declared twice
            CREATE FUNCTION mydb.f(a MONEY) AS 1 | unknown type MONEY
            CREATE FUNCTION mydb.f(a VARCHAR) AS SQRT(a) | line 1, column 38: SQRT needs a number
            CREATE FUNCTION mydb.f(a DOUBLE) AS MAGIC(a) | unknown function MAGIC
            CREATE FUNCTION mydb.f() AS (SELECT 1) | cannot contain a subquery
            CREATE FUNCTION mydb.f(a DOUBLE) AS mydb.F(a) | a function cannot call itself
            CREATE OR REPLACE FUNCTION mydb.ratio(a DOUBLE, b DOUBLE) AS mydb.half(a) | column 62: a function cannot call itself: ratio calls half calls ratio
            CREATE FUNCTION f(a DOUBLE) AS a | expected CREATE [OR REPLACE] FUNCTION mydb.NAME(a DOUBLE, ...)
            CREATE MODEL mydb.m FROM object | expected CREATE [OR REPLACE] MODEL mydb.NAME FROM TAP_UPLOAD.FILE
            CREATE MODEL mydb.m FROM TAP_UPLOAD.targets | an ONNX file must be uploaded with or after its CREATE MODEL statement
            SELECT mydb.ratio(1) | expected mydb.ratio(a, b), but the call has 1 argument(s)
            SELECT mydb.total(DISTINCT ra) FROM object | does not take DISTINCT
            SELECT 1 FROM object WHERE mydb.total(ra) > 0 | line 1, column 28: an aggregate function is not allowed in WHERE (in mydb.total)
            SELECT mydb.period(mjd, flux, mjd) FROM detection | must be constant numbers (in mydb.period)
            """)
    void namesTheCauseOfAnError(String sql, String expectedMessage) {
        assertThatThrownBy(() -> planner.plan(sql, context)).hasMessageContaining(expectedMessage);
    }

    @Test
    void limitsAnExponentialExpansion() {
        createFunction("f0(a DOUBLE) AS a + 1");
        assertThatThrownBy(() -> IntStream.range(0, 30)
                        .forEach(level -> createFunction(
                                "f%d(a DOUBLE) AS mydb.f%d(a) + mydb.f%2$d(a)".formatted(level + 1, level))))
                .hasMessageContaining("tokens in the definitions of its functions");
        assertThatThrownBy(() -> planner.plan(
                        "SELECT " + "mydb.difference(".repeat(60) + "ra" + ")".repeat(60) + " FROM object", context))
                .hasMessageContaining("terms in one expression");
    }
}
