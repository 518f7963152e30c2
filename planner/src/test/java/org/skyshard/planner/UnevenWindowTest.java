package org.skyshard.planner;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntFunction;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.skyshard.common.DataType;
import org.skyshard.common.io.IoClass;
import org.skyshard.common.schema.ColumnSchema;
import org.skyshard.executor.api.MemoryBudget;
import org.skyshard.executor.api.MemorySource;
import org.skyshard.plan.QueryPlan;
import org.skyshard.planner.api.PlannerOptions;

/** Windows over a spilled partition whose texts differ in length (FAIL56). */
class UnevenWindowTest {
    private static final long MEMORY_BYTES = 16 << 20;
    private static final int ROW_COUNT = 30_000;
    private static final InMemoryRelease SHORT_TEXTS = createRelease(ROW_COUNT, Integer::toString);
    /** Three runs of 20 long texts, at the start, in the middle and at the end. */
    private static final InMemoryRelease UNEVEN_TEXTS =
            createRelease(ROW_COUNT, id -> id + "x".repeat(id % 14_990 < 20 ? 300_000 : 0));

    @Test
    void spillsShortRowsInFullBlocksBesideLongTexts() {
        String sql =
                "SELECT SUM(v * CHAR_LENGTH(t)) FROM (SELECT t, SUM(m) OVER (ORDER BY id ROWS 5000 PRECEDING) AS v FROM item) AS q";
        AtomicLong shortFrameCount = new AtomicLong();
        AtomicLong unevenFrameCount = new AtomicLong();
        var _ = executeQuery(SHORT_TEXTS, sql, MEMORY_BYTES, _ -> shortFrameCount.incrementAndGet());
        var _ = executeQuery(UNEVEN_TEXTS, sql, MEMORY_BYTES, _ -> unevenFrameCount.incrementAndGet());

        // At worst, the sort and the window each write one frame for each of the 60 long texts.
        assertThat(unevenFrameCount.get()).isPositive().isLessThan(2 * shortFrameCount.get() + 120);
    }

    @Test
    void readsARangeFrameBesideLongTextsAboutAsOftenAsARowsFrame() {
        assertThat(countSpillFileOpens("RANGE")).isPositive().isLessThan(2 * countSpillFileOpens("ROWS"));
    }

    private static long countSpillFileOpens(String frameUnit) {
        String sql = "SELECT SUM(v), SUM(CHAR_LENGTH(p)) FROM (SELECT LAG(t) OVER (ORDER BY id) AS p,"
                + " SUM(m) OVER (ORDER BY id %s 20000 PRECEDING) AS v FROM item) AS q".formatted(frameUnit);
        AtomicLong openCount = new AtomicLong();
        var _ = new PlanRunner(UNEVEN_TEXTS, planQuery(UNEVEN_TEXTS, sql), 1, MEMORY_BYTES / 8) {
            @Override
            public IoClass getSpillIoClass() {
                openCount.incrementAndGet();
                return IoClass.TEMPORARY;
            }
        }.executePlan();
        return openCount.get();
    }

    @Test
    void spillsTheTextsOfAMovingModeABoundedNumberOfTimes() {
        int rowCount = 1000;
        int textBytes = 40_000;
        InMemoryRelease release = createRelease(rowCount, id -> (1999 - id / 2) + "x".repeat(textBytes));
        String sql =
                "SELECT COUNT(*) FROM (SELECT id, MODE(t) OVER (ORDER BY id ROWS 600 PRECEDING) AS v FROM item) AS q"
                        + " WHERE SUBSTRING(v, 1, 4) = CAST(1999 - (id - 1) / 2 AS VARCHAR)";
        AtomicLong spilledBytes = new AtomicLong();

        assertThat(executeQuery(
                        release,
                        sql,
                        MEMORY_BYTES,
                        byteCount ->
                                assertThat(spilledBytes.addAndGet(byteCount)).isLessThan(20L * rowCount * textBytes)))
                .hasToString("[[1000]]");
    }

    @Test
    void spillsLongTextsWhileOtherQueriesHoldTheMemory() {
        QueryPlan plan = planQuery(
                UNEVEN_TEXTS,
                "SELECT SUM(v * CHAR_LENGTH(t)) FROM (SELECT t, ROW_NUMBER() OVER (ORDER BY id) AS v FROM item) AS q");
        AtomicLong reservedBytes = new AtomicLong();
        AtomicLong peakBytes = new AtomicLong();
        MemorySource exhaustedPool = new MemorySource() {
            @Override
            public boolean tryReserve(long bytes) {
                return false;
            }

            @Override
            public void forceReserve(long bytes) {
                peakBytes.accumulateAndGet(reservedBytes.addAndGet(bytes), Math::max);
            }
        };
        var _ = new PlanRunner(UNEVEN_TEXTS, plan, 1, new MemoryBudget(1L << 30, exhaustedPool)).executePlan();

        // The partition has 18 MB of texts.
        assertThat(peakBytes.get()).isLessThan(17_000_000);
    }

    /** The expected rows come from a partition in memory. The least memory makes the calls read the spilled blocks. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "SUM(m) OVER (ORDER BY id ROWS BETWEEN 9000 PRECEDING AND 7000 FOLLOWING EXCLUDE CURRENT ROW)",
                "MAX(m + id) OVER (ORDER BY id RANGE BETWEEN 15000 PRECEDING AND 3 PRECEDING)",
                "AVG(m) OVER (ORDER BY id) + RANK() OVER (ORDER BY id) + CUME_DIST() OVER (ORDER BY id)",
                "SUM(DISTINCT m) OVER (ORDER BY id ROWS BETWEEN 14000 PRECEDING AND 13900 PRECEDING)",
                "COUNT(DISTINCT t) OVER (ORDER BY id ROWS 16000 PRECEDING)",
                "MODE(m) OVER (ORDER BY id ROWS 16000 PRECEDING)",
                "CHAR_LENGTH(LAG(t, 3) OVER (ORDER BY id))",
                "CHAR_LENGTH(LEAD(t, 14000) OVER (ORDER BY id)) + RANK() OVER (ORDER BY id)",
                "CHAR_LENGTH(FIRST_VALUE(t) OVER (ORDER BY id ROWS BETWEEN 9000 FOLLOWING AND 20000 FOLLOWING)) + RANK() OVER (ORDER BY id)"
            })
    void evaluatesBlocksOfDifferentLengths(String expression) {
        String sql = "SELECT id, CHAR_LENGTH(t), v FROM (SELECT id, t, %s AS v FROM item) AS q ORDER BY id"
                .formatted(expression);
        List<List<Object>> expectedRows = executeQuery(
                UNEVEN_TEXTS, sql, 1L << 32, byteCount -> assertThat(byteCount).isZero());

        for (long memoryBytes : new long[] {4 * MEMORY_BYTES, MEMORY_BYTES / 8}) {
            assertThat(executeQuery(UNEVEN_TEXTS, sql, memoryBytes, _ -> {})).isEqualTo(expectedRows);
        }
    }

    /** {@code frameListener} receives the size of each write to a spill file. */
    private static List<List<Object>> executeQuery(
            InMemoryRelease release, String sql, long memoryBytes, LongConsumer frameListener) {
        return new PlanRunner(release, planQuery(release, sql), 1, memoryBytes) {
            @Override
            public void reserveDisk(long bytes) {
                if (bytes > 0) {
                    frameListener.accept(bytes);
                }
            }
        }.executePlan();
    }

    private static QueryPlan planQuery(InMemoryRelease release, String sql) {
        return new Planner(PlannerOptions.DEFAULT)
                .plan(sql, release.createPlanningContext(2))
                .plan();
    }

    private static InMemoryRelease createRelease(int rowCount, IntFunction<String> texts) {
        return new InMemoryRelease(
                "dr1",
                List.of(LargeValueQueries.createTable(
                        "item",
                        List.of(
                                new ColumnSchema("id", DataType.INTEGER),
                                new ColumnSchema("m", DataType.INTEGER),
                                new ColumnSchema("t", DataType.VARCHAR)),
                        IntStream.range(0, rowCount)
                                .mapToObj(id -> List.<Object>of(id, id * id % 1009, texts.apply(id)))
                                .toList())),
                0,
                0);
    }
}
