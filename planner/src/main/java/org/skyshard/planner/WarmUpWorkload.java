package org.skyshard.planner;

import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.DataType;
import org.skyshard.common.schema.AttachedTable;
import org.skyshard.common.schema.ColumnSchema;
import org.skyshard.common.schema.ColumnStatistics;
import org.skyshard.common.schema.ReleaseSchema;
import org.skyshard.common.schema.TableKind;
import org.skyshard.common.schema.TableSchema;
import org.skyshard.planner.api.PlanningContext;

/** Plans typical queries on an imaginary release until the JIT compiler has seen the planner's common paths. */
final class WarmUpWorkload implements PlanningContext {
    private static final int ROUND_COUNT = 50;
    private static final List<String> QUERIES = List.of(
            "SELECT * FROM parent WHERE id = 1",
            "SELECT id, x FROM child WHERE id IN (1, 2, 3) ORDER BY x DESC",
            "SELECT TOP 5 id FROM parent WHERE 1 = CONTAINS(POINT('ICRS', ra, dec), CIRCLE('ICRS', 1.5, 2.5, 0.1))",
            "SELECT p.id, AVG(c.x) FROM parent p JOIN child c USING (id) WHERE p.ra BETWEEN 1 AND 2 GROUP BY 1",
            "SELECT FLOOR(2.5 * LOG10(x)) AS bin, COUNT(*), MEDIAN(x) FROM child GROUP BY bin HAVING COUNT(*) > 1",
            "SELECT a.id, RANK() OVER (PARTITION BY a.id ORDER BY b.x) FROM parent a, parent b"
                    + " WHERE DISTANCE(a.ra, a.dec, b.ra, b.dec) < 0.001 AND a.x > (SELECT MIN(x) FROM child)");

    private final ReleaseSchema release = new ReleaseSchema(
            "example",
            "",
            0.01,
            1,
            List.of(createTable("parent", TableKind.PARTITIONED, ""), createTable("child", TableKind.CHILD, "parent")));

    private WarmUpWorkload() {}

    static void run(Planner planner) {
        PlanningContext context = new WarmUpWorkload();
        for (int round = 0; round < ROUND_COUNT; round++) {
            QUERIES.forEach(sql -> planner.plan(sql, context));
        }
    }

    @Override
    public List<String> getReleaseNames() {
        return List.of(release.name());
    }

    @Override
    public ReleaseSchema pinRelease(@Nullable String name) {
        return release;
    }

    @Override
    public List<AttachedTable> getAttachedTables(String schemaName) {
        return List.of();
    }

    @Override
    public int getWorkerCount() {
        return 1;
    }

    @Override
    public long getRandomSeed() {
        return 0;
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
