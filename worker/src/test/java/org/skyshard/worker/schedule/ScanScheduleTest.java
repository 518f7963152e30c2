package org.skyshard.worker.schedule;

import static org.assertj.core.api.Assertions.assertThat;
import static org.skyshard.worker.schedule.SimulatedWorker.LIMITS;
import static org.skyshard.worker.schedule.SimulatedWorker.NANOS_PER_BYTE;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.roaringbitmap.RoaringBitmap;
import org.skyshard.worker.schedule.SimulatedWorker.Column;
import org.skyshard.worker.schedule.SimulatedWorker.Request;

/** All times are simulated. */
class ScanScheduleTest {
    private static final ConvoyKey KEY = new ConvoyKey("", "object", true, false, false, 0);

    private final Simulation simulation = new Simulation(1);

    @Test
    void accountsForEachChunkOnceUnderFailuresCancellationsAndTransfers() {
        for (int seed = 0; seed < 150; seed++) {
            Simulation run = new Simulation(seed);
            Random random = run.random;
            int chunkCount = 1 + random.nextInt(12);
            SimulatedWorker worker =
                    new SimulatedWorker(run, random.doubles(chunkCount, 0.01, 8).toArray());
            worker.failureProbability = random.nextInt(3) * 0.001;
            double cachedShare = random.nextInt(3) / 2.0;
            List<Column> columns = IntStream.range(0, 60)
                    .mapToObj(index -> new Column("c" + index, 1e6, random.nextDouble() < cachedShare ? 0 : 1))
                    .toList();
            List<Runnable> checks = new ArrayList<>();
            for (int count = 0; count < 10; count++) {
                String description = "seed " + seed;
                run.runAfter(
                        random.nextDouble(random.nextBoolean() ? 1e8 : 2e10),
                        () -> checks.add(addRandomRequest(run, worker, columns, chunkCount, description)));
            }
            run.runUntilIdle();
            checks.forEach(Runnable::run);
            assertThat(worker.schedule.getBufferBytes()).as("seed %d", seed).isZero();
            assertThat(worker.schedule.getConvoys().getAll())
                    .as("seed %d", seed)
                    .isEmpty();
            // The second set of scan threads may always load one segment.
            assertThat(worker.peakBufferBytes).as("seed %d", seed).isLessThanOrEqualTo(LIMITS.bufferBytes() * 6 / 5);
        }
    }

    /** The larger columns take all buffers too. */
    @ParameterizedTest
    @CsvSource({"1e5, true", "1e5, false", "1e8, true", "1e8, false"})
    void scansAHealthyChunkWhileTheReadsOfAnotherHang(double columnBytes, boolean isCancelled) {
        SimulatedWorker worker = createWorker(simulation, 2);
        List<Column> columns = createColumns(20, columnBytes);
        worker.hungChunk = 0;
        Request blocked = worker.addRequest(KEY, columns, RoaringBitmap.bitmapOf(0), 1e3);
        List<Request> healthy = new ArrayList<>();
        simulation.runAfter(3600e9, () -> {
            worker.schedule.suspendBlockedChunkReads(Duration.ofMinutes(1));
            if (isCancelled) {
                worker.schedule.cancelRequest(blocked);
            }
            healthy.add(worker.addRequest(KEY, columns, RoaringBitmap.bitmapOf(1), 1e3));
        });
        simulation.runUntilIdle();
        assertThat(healthy.getFirst().executedChunks.toArray()).containsExactly(1);
    }

    /** Consecutive chunk numbers are adjacent on the sky. The second scan begins in the middle of the first one's pass. */
    @Test
    void everyScanSamplesAllPartsOfTheSkyEvenly() {
        int chunkCount = 12_000;
        int regionCount = 12;
        int workerCount = 10;
        double passNanos = (double) chunkCount / workerCount * 1e7 * NANOS_PER_BYTE;
        List<RoaringBitmap> previews = List.of(new RoaringBitmap(), new RoaringBitmap());
        int[] owners = new Random(1).ints(chunkCount, 0, workerCount).toArray();
        for (int index = 0; index < workerCount; index++) {
            int owner = index;
            SimulatedWorker worker = createWorker(simulation, chunkCount);
            RoaringBitmap chunks = RoaringBitmap.bitmapOf(IntStream.range(0, chunkCount)
                    .filter(chunk -> owners[chunk] == owner)
                    .toArray());
            for (int scan = 0; scan < previews.size(); scan++) {
                RoaringBitmap preview = previews.get(scan);
                simulation.runAfter(0.37 * scan * passNanos, () -> {
                    Request request = worker.addRequest(KEY, createColumns(1, 1e7), chunks, 1e3);
                    simulation.runAfter(0.05 * passNanos, () -> preview.or(request.executedChunks));
                });
            }
        }
        simulation.runUntilIdle();
        for (RoaringBitmap preview : previews) {
            assertThat(preview.getCardinality()).isBetween(chunkCount / 50, chunkCount / 10);
            double meanCount = (double) preview.getCardinality() / regionCount;
            for (long first = 0; first < chunkCount; first += chunkCount / regionCount) {
                assertThat((double) preview.rangeCardinality(first, first + chunkCount / regionCount))
                        .isBetween(0.7 * meanCount, 1.3 * meanCount);
            }
        }
    }

    @Test
    void streamsAChunkLargerThanTheBuffersAtTheSpeedOfTheDisk() {
        SimulatedWorker worker = createWorker(simulation, 1);
        double readNanos = 3e9 * NANOS_PER_BYTE;
        Request request = worker.addRequest(KEY, createColumns(1000, 3e6), RoaringBitmap.bitmapOf(0), readNanos);
        simulation.runUntilIdle();
        assertThat((double) request.elapsedNanos).isBetween(readNanos, 1.1 * readNanos);
        assertThat(worker.peakBufferBytes).isLessThanOrEqualTo(LIMITS.bufferBytes());
    }

    @Test
    void finishesALoneChunkReadWhileBurstsOfRequestsKeepArriving() {
        SimulatedWorker worker = createWorker(simulation, 500);
        List<Column> columns = createColumns(1, 1e6);
        double passNanos = 500 * 1e6 * NANOS_PER_BYTE;
        Request lone = worker.addRequest(KEY, columns, RoaringBitmap.bitmapOfRange(0, 500), 1e3);
        for (int index = 0; index < 120; index++) {
            simulation.runAfter(
                    passNanos * (0.5 + Math.max(0, index - 29) / 30.0),
                    () -> worker.addRequest(KEY, columns, RoaringBitmap.bitmapOfRange(0, 500), 1e3));
        }
        simulation.runUntilIdle();
        assertThat((double) lone.elapsedNanos).isLessThan(1.2 * passNanos);
    }

    @ParameterizedTest
    @ValueSource(doubles = {0, 1})
    void readsTheChunksThatOnlyScansFromBeforeAPlacementChangeNeed(double missRate) {
        SimulatedWorker worker = createWorker(simulation, 150);
        List<Column> columns = List.of(new Column("c", 10e6, missRate));
        RoaringBitmap currentChunks = RoaringBitmap.bitmapOf(
                IntStream.range(0, 150).filter(chunk -> chunk % 3 != 0).toArray());
        Request older = worker.addRequest(KEY, columns, RoaringBitmap.bitmapOfRange(0, 150), 4e6);
        List<Request> newer = new ArrayList<>();
        for (int client = 0; client < 40; client++) {
            simulation.runAfter(client * 0.1e9, () -> repeatRequest(worker, columns, currentChunks, newer));
        }
        simulation.runUntilIdle();
        // It has 1.5 times the chunks of a newer scan.
        assertThat(older.elapsedNanos).isBetween(0L, 3 * newer.get(newer.size() / 2).elapsedNanos);
    }

    private void repeatRequest(
            SimulatedWorker worker, List<Column> columns, RoaringBitmap chunks, List<Request> requests) {
        if (simulation.getNanos() < 100e9) {
            requests.add(worker.addRequest(KEY, columns, chunks, 4e6));
            requests.getLast().finishListener =
                    () -> simulation.runAfter(0, () -> repeatRequest(worker, columns, chunks, requests));
        }
    }

    @Test
    void stopsReadingWithinAChunkWhenItsLastRequestIsCancelled() {
        SimulatedWorker worker = createWorker(simulation, 1);
        Request request = worker.addRequest(KEY, createColumns(1000, 3e6), RoaringBitmap.bitmapOf(0), 1e9);
        simulation.runAfter(1e9, () -> worker.schedule.cancelRequest(request));
        simulation.runUntilIdle();
        assertThat(worker.diskNanos).isBetween(0.9e9, 1.1e9);
    }

    @ParameterizedTest
    @CsvSource({"1, 1, 1000, 8e6", "20, 20, 1000, 1e6", "100, 100, 58, 4e6", "100, 2, 58, 40e6"})
    void runsANarrowOrRegionalScanAheadOfAFullWidthOne(
            int chunkCount, int narrowChunkCount, int columnCount, double columnBytes) {
        SimulatedWorker worker = createWorker(simulation, chunkCount);
        List<Column> columns = createColumns(columnCount, columnBytes);
        Request wide =
                worker.addRequest(KEY, columns, RoaringBitmap.bitmapOfRange(0, chunkCount), columnCount * columnBytes);
        List<Request> narrow = new ArrayList<>();
        simulation.runAfter(
                5e9,
                () -> narrow.add(worker.addRequest(
                        4 * narrowChunkCount <= chunkCount ? KEY.withKind(ConvoyKey.Kind.REGIONAL) : KEY,
                        columns.subList(0, 2),
                        RoaringBitmap.bitmapOfRange(chunkCount - narrowChunkCount, chunkCount),
                        columnBytes)));
        simulation.runUntilIdle();
        double aloneNanos = narrowChunkCount * 2 * columnBytes * NANOS_PER_BYTE;
        assertThat((double) narrow.getFirst().elapsedNanos).isBetween(aloneNanos, 1.5 * aloneNanos);
        assertThat(wide.executedChunks).hasSize(chunkCount);
    }

    @Test
    void finishesAWideScanWhileNarrowOnesSaturateTheDisk() {
        SimulatedWorker worker = createWorker(simulation, 4);
        List<Column> columns = createColumns(50, 5e5);
        Request wide = worker.addRequest(KEY, columns.subList(10, 50), RoaringBitmap.bitmapOfRange(0, 4), 1e6);
        double aloneNanos = 4 * 40 * 5e5 * NANOS_PER_BYTE;
        columns.subList(0, 10).forEach(column -> repeatScan(worker, column, 200 * aloneNanos));
        simulation.runUntilIdle();
        assertThat((double) wide.elapsedNanos).isBetween(aloneNanos, 80 * aloneNanos);
    }

    @ParameterizedTest
    @CsvSource({"100, 1", "1, 100"})
    void usesTheOperationLimitAndTheBandwidthTogether(int smallChunkCount, int largeChunkCount) {
        SimulatedWorker worker = createWorker(simulation, 100);
        // Each scan takes one second alone.
        worker.addRequest(
                KEY.withTier(-1),
                createColumns(3000 / smallChunkCount, 8e3),
                RoaringBitmap.bitmapOfRange(0, smallChunkCount),
                1e5);
        worker.addRequest(
                KEY,
                createColumns(1, 1e9 / NANOS_PER_BYTE / largeChunkCount),
                RoaringBitmap.bitmapOfRange(0, largeChunkCount),
                1e5);
        simulation.runUntilIdle();
        assertThat((double) simulation.getNanos()).isBetween(1e9, 1.4e9);
    }

    @Test
    void readsMoreChunksAtOnceThanItHasDisks() {
        ScanSchedule schedule = new ScanSchedule(new ScheduleLimits(2, 4, 640 << 20), () -> 0);
        schedule.getConvoys()
                .addChunks(
                        new ScanRequest(KEY, List.copyOf(createColumns(50, 6e7)), 0),
                        RoaringBitmap.bitmapOfRange(0, 100));
        long[] segmentBytes = new long[100];
        Arrays.fill(segmentBytes, 30_000_000);
        RoaringBitmap readChunks = new RoaringBitmap();
        for (Step step = schedule.pollDiskStep(); step != null; step = schedule.pollDiskStep()) {
            switch (step) {
                case Step.Open(ScheduledChunkRead chunkRead) -> schedule.finishOpen(chunkRead, segmentBytes);
                case Step.Plan(Segment segment) ->
                    schedule.finishPlan(segment, segmentBytes[0], segmentBytes[0], 50, 2);
                default -> readChunks.add(((Step.Read) step).segment().chunkRead.chunk);
            }
        }
        assertThat(readChunks).hasSizeBetween(5, 8);
    }

    @Test
    void keepsSharingWhenAllScansHaveAged() {
        SimulatedWorker worker = createWorker(simulation, 10);
        List<Column> columns = createColumns(300, 5e6);
        Random random = simulation.random;
        double passNanos = 10 * 300 * 5e6 * NANOS_PER_BYTE;
        for (int count = 0; count < 1500; count++) {
            List<Column> used = random.ints(0, columns.size())
                    .distinct()
                    .limit(3)
                    .mapToObj(columns::get)
                    .toList();
            simulation.runAfter(
                    random.nextDouble(5 * passNanos),
                    () -> worker.addRequest(KEY, used, RoaringBitmap.bitmapOfRange(0, 10), 1e6));
        }
        simulation.runUntilIdle();
        // Without sharing, the scans take 15 passes.
        assertThat((double) simulation.getNanos() / passNanos).isLessThan(6.5);
    }

    @Test
    void runsACachedScanAndATinyOneAheadOfThePassWithoutRepeatingItsReads() {
        SimulatedWorker worker = createWorker(simulation, 20);
        RoaringBitmap chunks = RoaringBitmap.bitmapOfRange(0, 20);
        List<Column> columns = createColumns(21, 3e6);
        Column cachedColumn = new Column("cached", 9e6, 0);
        List<Request> requests = IntStream.range(0, 26)
                .mapToObj(index ->
                        worker.addRequest(KEY, List.of(cachedColumn, columns.get(Math.min(index, 20))), chunks, 1e6))
                .toList();
        Request cached = worker.addRequest(KEY, List.of(cachedColumn), chunks, 1e6);
        Request tiny = worker.addRequest(KEY, List.of(new Column("tiny", 3e5, 1)), chunks, 1e6);
        simulation.runUntilIdle();
        double columnNanos = 20 * 3e6 * NANOS_PER_BYTE;
        assertThat(cached.elapsedNanos / columnNanos).isBetween(0.0, 0.2);
        assertThat(tiny.elapsedNanos / columnNanos).isBetween(0.1, 0.6);
        assertThat(requests.getLast().elapsedNanos / columnNanos).isBetween(20.0, 21.5);
        assertThat(simulation.getNanos() / columnNanos).isBetween(20.5, 21.5);
    }

    @ParameterizedTest
    @CsvSource({"false, 5, 1.5, 2.5", "true, 5, 1.5, 2.5", "false, 40, 2.0, 4.5"})
    void givesALoneScanOfAnotherTableAShareOfTheDiskBesideEightyScans(
            boolean expensive, int columnCount, double minimumSlowdown, double maximumSlowdown) {
        ConvoyKey otherKey = new ConvoyKey("catalog", "source", false, false, expensive, 0);
        assertThat(measureSlowdownBesideEightyScans(otherKey, createColumns(columnCount, 3e6)))
                .isBetween(minimumSlowdown, maximumSlowdown);
    }

    @Test
    void runsAScanOfAColumnThatNoOtherScanReadsAheadOfThePass() {
        assertThat(measureSlowdownBesideEightyScans(KEY, List.of(new Column("unused", 2e6, 1))))
                .isBetween(1.0, 2.5);
    }

    private double measureSlowdownBesideEightyScans(ConvoyKey key, List<Column> ownColumns) {
        SimulatedWorker worker = createWorker(simulation, 20);
        RoaringBitmap chunks = RoaringBitmap.bitmapOfRange(0, 20);
        List<Column> columns = createColumns(40, 3e6);
        for (int client = 0; client < 80; client++) {
            List<Column> used = List.of(columns.get(client % 40), columns.get((client + 7) % 40));
            simulation.runAfter(client * 0.1e9, () -> repeatRequest(worker, used, chunks, new ArrayList<>()));
        }
        List<Request> measured = new ArrayList<>();
        simulation.runAfter(20e9, () -> measured.add(worker.addRequest(key, ownColumns, chunks, 1e6)));
        simulation.runUntilIdle();
        return measured.getFirst().elapsedNanos
                / (20
                        * ownColumns.stream()
                                .mapToDouble(Column::getBytesPerChunk)
                                .sum()
                        * NANOS_PER_BYTE);
    }

    @Test
    void givesAShortScanAShareOfTheProcessorsBesideHundredsOfLongOnes() {
        SimulatedWorker worker = createWorker(simulation, 200);
        RoaringBitmap chunks = RoaringBitmap.bitmapOfRange(0, 200);
        List<Column> columns = List.of(new Column("c", 1e6, 0));
        for (int count = 0; count < 400; count++) {
            worker.addRequest(KEY, columns, chunks, 1e6);
        }
        List<Request> parent = new ArrayList<>();
        ConvoyKey parentKey = new ConvoyKey("", "object", false, false, false, 0);
        simulation.runAfter(5e9, () -> parent.add(worker.addRequest(parentKey, columns, chunks, 2e6)));
        simulation.runUntilIdle();
        // It takes 0.2 s alone, and the others 40 s.
        assertThat((double) parent.getFirst().elapsedNanos).isBetween(0.2e9, 6e9);
    }

    @Test
    void returnsANarrowScanToAPassThatHasGrownSoThatItDelaysNoTinyOne() {
        SimulatedWorker worker = createWorker(simulation, 40);
        RoaringBitmap chunks = RoaringBitmap.bitmapOfRange(0, 40);
        List<Column> columns = createColumns(20, 3e6);
        worker.addRequest(KEY, columns, chunks, 1e6);
        worker.addRequest(KEY, columns.subList(0, 5), chunks, 1e6);
        simulation.runAfter(1e9, () -> columns.forEach(column -> worker.addRequest(KEY, List.of(column), chunks, 1e6)));
        List<Request> tiny = new ArrayList<>();
        simulation.runAfter(
                2e9, () -> tiny.add(worker.addRequest(KEY, List.of(new Column("tiny", 5e5, 1)), chunks, 1e6)));
        simulation.runUntilIdle();
        assertThat(tiny.getFirst().elapsedNanos / (40 * 5e5 * NANOS_PER_BYTE)).isBetween(1.0, 3.0);
    }

    @Test
    void visitsChunksThatAreSpreadOverTheSky() {
        SimulatedWorker worker = createWorker(simulation, 1024);
        Request request = worker.addRequest(KEY, createColumns(1, 10e6), RoaringBitmap.bitmapOfRange(0, 1024), 1e6);
        simulation.runAfter(100 * 10e6 * NANOS_PER_BYTE, () -> worker.schedule.cancelRequest(request));
        simulation.runUntilIdle();
        assertThat(IntStream.range(0, 16)
                        .mapToLong(part -> request.executedChunks.rangeCardinality(64L * part, 64L * part + 64))
                        .toArray())
                .containsOnly(6, 7);
    }

    @Test
    void sharesReadsAndKeepsTheDisksBusyOnTheSurveyDay() {
        SurveyDaySimulation.Result result =
                SurveyDaySimulation.runDay(1, 2, new SurveyDaySimulation.Day(true, 240, false));
        assertThat(result.diskUtilization()).isGreaterThan(0.9);
        assertThat(result.bytesPerRowAndScan()).isLessThan(1.6);
        assertThat(result.p95Slowdown()).isLessThan(40);
        assertThat(result.maximumSlowdown()).isLessThan(80);
    }

    /** Returns the check of the request's outcome. */
    private static Runnable addRandomRequest(
            Simulation run, SimulatedWorker worker, List<Column> columns, int chunkCount, String description) {
        Random random = run.random;
        RoaringBitmap chunks = RoaringBitmap.bitmapOf(
                random.ints(1 + random.nextInt(30), 0, chunkCount).toArray());
        Request request = worker.addRequest(
                new ConvoyKey("", "object", random.nextBoolean(), false, random.nextInt(6) == 0, 0),
                random.ints(1 + random.nextInt(random.nextBoolean() ? 4 : 80), 0, columns.size())
                        .distinct()
                        .mapToObj(columns::get)
                        .toList(),
                chunks,
                Math.pow(10, random.nextDouble(5, 10)));
        run.runAfter(random.nextDouble(5e9), () -> {
            if (random.nextInt(4) == 0) {
                worker.schedule.cancelRequest(request);
            } else if (request.hasPendingChunks()) {
                Convoys convoys = worker.schedule.getConvoys();
                var peers = List.of(new ChunkTransfers.Peer("peer", chunks, random.nextDouble(1e9), 0));
                convoys.planTransfers(request, new RoaringBitmap(), peers, true)
                        .chunksByPeer()
                        .values()
                        .forEach(moved -> chunks.andNot(convoys.removeChunks(request, moved)));
            }
            worker.startSteps();
        });
        return () -> {
            assertThat(request.hasUnfinishedChunks()).as(description).isFalse();
            if (!request.isCancelled()) {
                assertThat(RoaringBitmap.xor(request.executedChunks, request.failedChunks))
                        .as(description)
                        .isEqualTo(chunks);
            }
        };
    }

    private void repeatScan(SimulatedWorker worker, Column column, double endNanos) {
        if (simulation.getNanos() < endNanos) {
            worker.addRequest(KEY, List.of(column), RoaringBitmap.bitmapOfRange(0, 4), 1e6).finishListener =
                    () -> simulation.runAfter(0, () -> repeatScan(worker, column, endNanos));
        }
    }

    private static SimulatedWorker createWorker(Simulation simulation, int chunkCount) {
        double[] sizes = new double[chunkCount];
        Arrays.fill(sizes, 1);
        return new SimulatedWorker(simulation, sizes);
    }

    private static List<Column> createColumns(int count, double bytesPerChunk) {
        return IntStream.range(0, count)
                .mapToObj(index -> new Column("c" + index, bytesPerChunk, 1))
                .toList();
    }
}
