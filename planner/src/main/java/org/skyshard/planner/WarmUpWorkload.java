package org.skyshard.planner;

import java.util.Collections;
import java.util.List;
import org.skyshard.common.DataType;
import org.skyshard.common.schema.ColumnSchema;
import org.skyshard.common.schema.ColumnStatistics;
import org.skyshard.common.schema.ReleaseSchema;
import org.skyshard.common.schema.TableKind;
import org.skyshard.common.schema.TableSchema;
import org.skyshard.planner.api.PlannedQuery;
import org.skyshard.planner.api.SingleReleaseContext;

/** Plans typical queries on an imaginary release until the JIT compiler has seen the planner's common paths. */
final class WarmUpWorkload {
    private static final int ROUND_COUNT = 50;
    private static final List<String> QUERIES = List.of(
            "SELECT * FROM parent WHERE id = 1",
            "SELECT id, x FROM child WHERE id IN (1, 2, 3) ORDER BY x DESC",
            "SELECT TOP 5 id FROM parent WHERE 1 = CONTAINS(POINT('ICRS', ra, dec), CIRCLE('ICRS', 1.5, 2.5, 0.1))",
            "SELECT p.id, AVG(c.x) FROM parent p JOIN child c USING (id) WHERE p.ra BETWEEN 1 AND 2 GROUP BY 1",
            "SELECT FLOOR(2.5 * LOG10(x)) AS bin, COUNT(*), MEDIAN(x) FROM child GROUP BY bin HAVING COUNT(*) > 1",
            "SELECT a.id, RANK() OVER (PARTITION BY a.id ORDER BY b.x) FROM parent a, parent b"
                    + " WHERE DISTANCE(a.ra, a.dec, b.ra, b.dec) < 0.001 AND a.x > (SELECT MIN(x) FROM child)");

    private static final ReleaseSchema RELEASE = new ReleaseSchema(
            "example",
            "",
            0.01,
            1,
            List.of(createTable("parent", TableKind.PARTITIONED, ""), createTable("child", TableKind.CHILD, "parent")));

    private WarmUpWorkload() {}

    static void run(Planner planner) {
        for (int round = 0; round < ROUND_COUNT; round++) {
            var _ = planQueries(planner);
        }
    }

    static List<PlannedQuery> planQueries(Planner planner) {
        return QUERIES.stream()
                .map(sql -> planner.plan(sql, new SingleReleaseContext(RELEASE)))
                .toList();
    }

    private static TableSchema createTable(String name, TableKind kind, String parent) {
        List<ColumnSchema> columns = List.of(
                new ColumnSchema("id", DataType.BIGINT),
                new ColumnSchema("ra", DataType.DOUBLE),
                new ColumnSchema("dec", DataType.DOUBLE),
                new ColumnSchema("x", DataType.REAL));
        ColumnStatistics statistics = new ColumnStatistics(0, 0, 1000, 1000, 1000);
        return new TableSchema(
                name, kind, "", columns, 0, 1, 2, parent, 1000, Collections.nCopies(columns.size(), statistics));
    }
}
