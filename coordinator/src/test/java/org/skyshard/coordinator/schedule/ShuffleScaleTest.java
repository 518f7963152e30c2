package org.skyshard.coordinator.schedule;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.roaringbitmap.RoaringBitmap;
import org.skyshard.common.DataType;
import org.skyshard.common.schema.AttachedTable;
import org.skyshard.common.schema.ColumnSchema;
import org.skyshard.common.schema.ColumnStatistics;
import org.skyshard.common.schema.ReleaseSchema;
import org.skyshard.common.schema.TableKind;
import org.skyshard.common.schema.TableSchema;
import org.skyshard.exchange.UnitSets;
import org.skyshard.plan.QueryPlan;
import org.skyshard.plan.StageOutput;
import org.skyshard.planner.Planner;
import org.skyshard.planner.api.PlanningContext;

/** The production planner and scheduler on a shuffle of terabytes. System properties set the sizes. */
class ShuffleScaleTest {
    private static final int WORKER_COUNT = Integer.getInteger("simulation.workers", 300);
    private static final int CORES_PER_WORKER = 32;

    /** A shuffled row has 20 bytes. */
    private static final long ROW_COUNT = Long.getLong("simulation.gigabytes", 40_000) * 50_000_000;

    @Test
    void occupiesEveryCoreWithAFewReadsForEachPairOfWorkers() {
        QueryPlan plan = new Planner()
                .plan("SELECT DISTINCT ra, dec, flux FROM source", new ProductionContext())
                .plan();
        StageOutput output = plan.getStages(0).getOutput();
        Multiset<String> partitionCounts = HashMultiset.create();
        Multiset<String> readCounts = HashMultiset.create();
        LongJobSimulation simulation = new LongJobSimulation(0, WORKER_COUNT, plan);
        simulation.requestListener = (workerId, request) -> request.getInputsMap()
                .values()
                .forEach(input -> {
                    RoaringBitmap units = UnitSets.decode(request.getUnits());
                    int groupCount = (int) units.stream()
                            .map(unit -> unit / Math.max(1, input.getGroupSize()))
                            .distinct()
                            .count();
                    partitionCounts.add(workerId, units.getCardinality());
                    readCounts.add(workerId, groupCount * input.getPartialsCount());
                });
        LongJobSimulation.Outcome outcome = simulation.runJobs(1, false);
        System.out.println(output.getPartitionCount() + " partitions in groups of " + output.getGroupSize() + ", "
                + readCounts.size() + " reads, " + outcome);

        assertThat(simulation.workers.keySet()).allSatisfy(workerId -> {
            assertThat(partitionCounts.count(workerId)).isBetween(CORES_PER_WORKER, 3 * CORES_PER_WORKER);
            assertThat(readCounts.count(workerId)).isLessThan(3000);
        });
        assertThat(outcome.maximumRequestBytes()).isLessThan(600 * WORKER_COUNT);
    }

    private static final class ProductionContext implements PlanningContext {
        @Override
        public List<String> getReleaseNames() {
            return List.of("dr1");
        }

        @Override
        public ReleaseSchema pinRelease(String name) {
            List<ColumnSchema> columns = List.of(
                    new ColumnSchema("id", DataType.BIGINT),
                    new ColumnSchema("ra", DataType.DOUBLE),
                    new ColumnSchema("dec", DataType.DOUBLE),
                    new ColumnSchema("flux", DataType.REAL));
            TableSchema table = new TableSchema(
                    "source",
                    TableKind.PARTITIONED,
                    "",
                    columns,
                    0,
                    1,
                    2,
                    "",
                    ROW_COUNT,
                    Collections.nCopies(
                            columns.size(), new ColumnStatistics(0, -1e18, 1e18, ROW_COUNT, Long.BYTES * ROW_COUNT)));
            return new ReleaseSchema("dr1", "hash", 0, LongJobSimulation.CHUNK_COUNT, List.of(table));
        }

        @Override
        public List<AttachedTable> getAttachedTables(String schemaName) {
            return List.of();
        }

        @Override
        public int getWorkerCount() {
            return WORKER_COUNT;
        }

        @Override
        public int getCoreCount() {
            return CORES_PER_WORKER * WORKER_COUNT;
        }

        @Override
        public long getRandomSeed() {
            return 0;
        }
    }
}
