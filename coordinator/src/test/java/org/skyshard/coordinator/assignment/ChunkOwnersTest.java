package org.skyshard.coordinator.assignment;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.roaringbitmap.RoaringBitmap;

class ChunkOwnersTest {
    private static final int COORDINATOR_COUNT = 3;
    private static final long MAXIMUM_LATENCY_NANOS = 100;

    /** Each coordinator has a clock with another origin, and one may restart with an empty table. */
    @Test
    void convergesOnTheLatestMovesAndThenSendsNothing() {
        for (int seed = 0; seed < 50; seed++) {
            Random random = new Random(seed);
            long[] clockOffsets = random.longs(COORDINATOR_COUNT).toArray();
            ChunkOwners[] tables = {new ChunkOwners(), new ChunkOwners(), new ChunkOwners()};
            long[][] cursors = new long[COORDINATOR_COUNT][COORDINATOR_COUNT];
            Map<Integer, String> expectedOwners = new HashMap<>();
            long nanos = 0;
            for (int step = 0; step < 200; step++) {
                nanos += 10 * MAXIMUM_LATENCY_NANOS;
                int index = random.nextInt(COORDINATOR_COUNT);
                int chunk = random.nextInt(10);
                expectedOwners.put(chunk, "worker-" + random.nextInt(3));
                tables[index].recordMove(
                        "pass", RoaringBitmap.bitmapOf(chunk), expectedOwners.get(chunk), nanos + clockOffsets[index]);
                if (random.nextInt(5) == 0) {
                    exchangeChanges(tables, cursors, clockOffsets, nanos, random);
                }
            }
            exchangeChanges(tables, cursors, clockOffsets, nanos, random);
            tables[0] = new ChunkOwners();
            for (int index = 0; index < COORDINATOR_COUNT; index++) {
                cursors[0][index] = 0;
                cursors[index][0] = 0;
            }
            int roundCount = 0;
            while (exchangeChanges(tables, cursors, clockOffsets, nanos, random) > 0) {
                assertThat(++roundCount).as("seed %d", seed).isLessThan(6);
            }
            for (ChunkOwners table : tables) {
                expectedOwners.forEach((chunk, workerId) ->
                        assertThat(table.findOwner("pass", chunk)).isEqualTo(workerId));
                assertThat(table.findOwner("other pass", 0)).isNull();
            }
        }
    }

    @Test
    void forgetsThePassWithTheOldestMove() {
        ChunkOwners owners = new ChunkOwners();
        for (int pass = 0; pass < 1000; pass++) {
            owners.recordMove("pass " + pass, RoaringBitmap.bitmapOf(1), "worker", pass);
            owners.recordMove("active", RoaringBitmap.bitmapOf(pass), "worker", pass);
        }
        assertThat(owners.findOwner("pass 0", 1)).isNull();
        assertThat(owners.findOwner("pass 999", 1)).isEqualTo("worker");
        assertThat(owners.findOwner("active", 0)).isEqualTo("worker");
    }

    /** Returns the number of passes in all replies. */
    private static int exchangeChanges(
            ChunkOwners[] tables, long[][] cursors, long[] clockOffsets, long nanos, Random random) {
        int passCount = 0;
        for (int caller = 0; caller < COORDINATOR_COUNT; caller++) {
            for (int callee = 0; callee < COORDINATOR_COUNT; callee++) {
                if (caller != callee) {
                    ChunkOwners.Changes changes = tables[callee].listChanges(
                            cursors[caller][callee],
                            nanos + clockOffsets[callee] + random.nextLong(MAXIMUM_LATENCY_NANOS));
                    cursors[caller][callee] = changes.changeCount();
                    tables[caller].mergeChanges(changes.passes(), nanos + clockOffsets[caller]);
                    passCount += changes.passes().size();
                }
            }
        }
        return passCount;
    }
}
