package org.skyshard.cli.warmup;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.Collections;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.skyshard.common.schema.ColumnStatistics;
import org.skyshard.common.schema.ReleaseSchema;
import org.skyshard.common.schema.TableSchema;
import org.skyshard.ingest.generator.HollisSchema;
import org.skyshard.plan.Stage;
import org.skyshard.planner.Planner;
import org.skyshard.planner.api.SingleReleaseContext;

class SampleQueriesTest {
    @Test
    void generatedQueriesArePlannedAsChunkStages() throws IOException {
        SampleQueries queries = new SampleQueries(new SplittableRandom(2));
        Planner planner = new Planner();
        SingleReleaseContext context = new SingleReleaseContext(new ReleaseSchema(
                "generated_release",
                "",
                HollisSchema.OVERLAP_DEGREES,
                1,
                HollisSchema.TABLES.stream()
                        .map(SampleQueriesTest::addStatistics)
                        .toList()));
        for (int index = 0; index < 400; index++) {
            String sql = index % 8 == 0
                    ? queries.generateLookup("generated_release", Map.of("object_id", "7", "ra", "1.5", "dec", "-2.5"))
                    : queries.generateScan("generated_release");
            assertThat(planner.plan(sql, context).plan().getStagesList())
                    .as(sql)
                    .anyMatch(stage -> stage.getKind() == Stage.Kind.CHUNKS);
        }
    }

    private static TableSchema addStatistics(TableSchema table) {
        return new TableSchema(
                table.name(),
                table.kind(),
                "",
                table.columns(),
                table.idColumn(),
                table.raColumn(),
                table.decColumn(),
                table.parent(),
                1000,
                Collections.nCopies(table.columns().size(), new ColumnStatistics(0, 0, 1000, 1000, 1000)));
    }
}
