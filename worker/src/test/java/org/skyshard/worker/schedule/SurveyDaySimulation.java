package org.skyshard.worker.schedule;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;
import org.roaringbitmap.RoaringBitmap;
import org.skyshard.worker.schedule.SimulatedWorker.Column;

/**
 * The survey day: a list of scans, 80 at a time, each of which ends when all workers have finished it. The main
 * method prints the figures of several lists.
 */
final class SurveyDaySimulation {
    private static final int CHUNK_COUNT = 40;
    private static final double OBJECTS_PER_CHUNK = 15_000;
    private static final double DETECTIONS_PER_CHUNK = 50 * OBJECTS_PER_CHUNK;
    private static final double PROCESSOR_NANOS_PER_ROW = 8;
    private static final double DELIVERY_NANOS = 200e6;

    /** The detection columns of the benchmark's templates as NAME:BYTES. Those in capitals have eight variants. */
    private static final List<String> CHILD_TEMPLATES = List.of(
            "detector:1 SKY:4 FWHM:4 band:0.4 flags:1",
            "mjd:2 band:0.4 FWHM:4 PSF:4 PSF_err:4",
            "id:4 object:1 mjd:2 PSF:4 flags:1 FWHM:4",
            "x:4 y:4 AP:4 PSF:4 PSF_err:4",
            "band:0.4 PSF:4 flags:1 SKY:4",
            "object:1 PSF:4 PSF_err:4 flags:1",
            "object:1 PSF:4 PSF_err:4 FWHM:4",
            "id:4 object:1 PSF:4 PSF_err:4 mjd:2 band:0.4 SKY:4",
            "object:1 PSF:4 mjd:2 flags:1",
            "object:1 PSF:4 band:0.4",
            "band:0.4 PSF:4 PSF_err:4",
            "id:4 mjd:2 PSF:4 flags:1",
            "band:0.4 PSF:4 PSF_err:4 FWHM:4",
            "detector:1 dec:8",
            "FWHM:4 mjd:2 band:0.4",
            "visit:2 FWHM:4",
            "visit:2 AP:4 AP_err:4",
            "visit:2 SKY:4 flags:1",
            "visit:2 PSF:4",
            "id:4 object:1 mjd:2 ra:8 dec:8 PSF:4 PSF_err:4 band:0.4 flags:1");

    private static final List<String> PARENT_TEMPLATES = List.of(
            "PSF_g:4 PSF_r:4 PSF_i:4 PSF_err:4",
            "class:0.4 MODEL_r:4 flags:1 ebv:4",
            "ra:8 dec:8 ebv:4 class:0.4 MODEL_i:4",
            "ra:8 dec:8 SHAPE_xx:4 SHAPE_yy:4 SHAPE_xy:4",
            "id:4 ra:8 dec:8 Z:4 class:0.4");
    private static final Set<String> CACHED_COLUMNS = Set.of("band", "flags", "object", "mjd", "visit", "PSF0");

    record Result(
            double scansPerHour,
            double bytesPerRowAndScan,
            double diskUtilization,
            double p95Slowdown,
            double maximumSlowdown) {}

    record Day(boolean wide, int scanCount, boolean hasCache) {}

    private record Scan(boolean readsChildren, List<Column> columns) {}

    private final Simulation simulation;
    private final List<SimulatedWorker> workers = new ArrayList<>();
    private final Map<String, Column> columnsByName = new HashMap<>();
    private final Queue<Scan> scans = new ArrayDeque<>();
    private final List<Double> slowdowns = new ArrayList<>();
    private final Day day;

    private SurveyDaySimulation(long seed, Day day) {
        simulation = new Simulation(seed);
        this.day = day;
    }

    public static void main(String[] arguments) {
        for (Day day : List.of(
                new Day(false, 160, true),
                new Day(false, 800, true),
                new Day(true, 240, false),
                new Day(true, 240, true),
                new Day(true, 800, true))) {
            List<Result> results = IntStream.range(0, 4)
                    .parallel()
                    .mapToObj(seed -> runDay(seed, 4, day))
                    .toList();
            System.out.printf(
                    "%s: %5.0f/h %4.2f B %3.0f%% p95 %3.0f max %3.0f%n",
                    day,
                    computeMean(results, Result::scansPerHour),
                    computeMean(results, Result::bytesPerRowAndScan),
                    100 * computeMean(results, Result::diskUtilization),
                    computeMean(results, Result::p95Slowdown),
                    computeMean(results, Result::maximumSlowdown));
        }
    }

    static Result runDay(long seed, int workerCount, Day day) {
        return new SurveyDaySimulation(seed, day).runScans(workerCount, day.scanCount);
    }

    private static <T> double computeMean(List<T> items, ToDoubleFunction<T> getValue) {
        return items.stream().mapToDouble(getValue).average().orElseThrow();
    }

    private Result runScans(int workerCount, int scanCount) {
        Random random = simulation.random;
        for (int index = 0; index < workerCount; index++) {
            workers.add(new SimulatedWorker(
                    simulation, random.doubles(CHUNK_COUNT, 0.4, 1.6).toArray()));
        }
        List<Scan> list = new ArrayList<>();
        for (int index = 0; index < scanCount; index++) {
            List<String> templates = index % 2 == 0 ? CHILD_TEMPLATES : PARENT_TEMPLATES;
            list.add(drawScan(index % 2 == 0, templates.get(index / 2 % templates.size())));
        }
        Collections.shuffle(list, random);
        scans.addAll(list);
        for (int index = 0; index < 80; index++) {
            simulation.runAfter(index * 10e6, this::submitScan);
        }
        simulation.runUntilIdle();
        Collections.sort(slowdowns);
        return new Result(
                scanCount * 3600e9 / simulation.getNanos(),
                computeMean(workers, worker -> worker.readBytes) / CHUNK_COUNT / DETECTIONS_PER_CHUNK / scanCount,
                computeMean(workers, worker -> worker.diskNanos) / simulation.getNanos(),
                slowdowns.get(scanCount * 39 / 40),
                slowdowns.get(scanCount - 1));
    }

    private Scan drawScan(boolean readsChildren, String template) {
        Map<String, Integer> variants = new HashMap<>();
        List<Column> columns = new ArrayList<>();
        for (String entry : template.split(" ", -1)) {
            String[] parts = entry.split(":", -1);
            String name = day.wide && Character.isUpperCase(entry.charAt(0))
                    ? parts[0]
                            + variants.computeIfAbsent(
                                    parts[0].split("_", -1)[0],
                                    _ -> (int) Math.pow(readsChildren ? 9 : 40, simulation.random.nextDouble()) - 1)
                    : parts[0];
            boolean cached = day.hasCache && (readsChildren ? CACHED_COLUMNS.contains(name) : name.equals(parts[0]));
            double byteCount = Double.parseDouble(parts[1]) * getRowsPerChunk(readsChildren);
            columns.add(columnsByName.computeIfAbsent(
                    readsChildren + name, key -> new Column(key, byteCount, cached ? 0 : 1)));
        }
        return new Scan(readsChildren, columns);
    }

    private static double getRowsPerChunk(boolean readsChildren) {
        return readsChildren ? DETECTIONS_PER_CHUNK : OBJECTS_PER_CHUNK;
    }

    private void submitScan() {
        Scan scan = scans.poll();
        if (scan == null) {
            return;
        }
        double processorNanos =
                (scan.readsChildren ? 1 : 5) * PROCESSOR_NANOS_PER_ROW * getRowsPerChunk(scan.readsChildren);
        double diskNanos = SimulatedWorker.NANOS_PER_BYTE
                * scan.columns.stream()
                        .mapToDouble(column -> column.getBytesPerChunk() * column.getMissRate())
                        .sum();
        double aloneNanos = DELIVERY_NANOS + CHUNK_COUNT * Math.max(diskNanos, processorNanos);
        long startNanos = simulation.getNanos();
        AtomicInteger remainingCount = new AtomicInteger(workers.size());
        ConvoyKey key = new ConvoyKey("", "object", scan.readsChildren, false, false, 0);
        for (SimulatedWorker worker : workers) {
            var request =
                    worker.addRequest(key, scan.columns, RoaringBitmap.bitmapOfRange(0, CHUNK_COUNT), processorNanos);
            request.finishListener = () -> {
                if (remainingCount.decrementAndGet() == 0) {
                    simulation.runAfter(DELIVERY_NANOS, () -> {
                        slowdowns.add((simulation.getNanos() - startNanos) / aloneNanos);
                        submitScan();
                    });
                }
            };
        }
    }
}
