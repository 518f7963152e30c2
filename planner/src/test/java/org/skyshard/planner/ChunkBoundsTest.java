package org.skyshard.planner;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.skyshard.common.schema.TableSchema;
import org.skyshard.planner.api.PlannerOptions;

class ChunkBoundsTest {
    @Test
    void matchesEqualPositionsInDifferentChunksWithoutAnOverlapMargin() {
        TableSchema schema = TestCatalog.WITHOUT_ORPHANS.getTable("external").schema();
        List<List<Object>> rows = IntStream.range(0, 4)
                .mapToObj(index -> List.<Object>of(index, 45.0 + 90 * index, 90.0, 1.0))
                .toList();
        InMemoryRelease release = new InMemoryRelease("test", List.of(new InMemoryRelease.Table(schema, rows)), 0, 1);
        String sql = "SELECT COUNT(*) FROM external a JOIN external b ON DISTANCE(a.ra, a.dec, b.ra, b.dec) <= 0";

        for (PlannerOptions options : List.of(PlannerOptions.DEFAULT, PlannerOptions.scaleTo(0))) {
            assertThat(PlanRunner.execute(release, options, sql, 1)).containsExactly(List.of(16L));
        }
    }
}
