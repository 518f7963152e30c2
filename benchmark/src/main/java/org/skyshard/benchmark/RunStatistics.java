package org.skyshard.benchmark;

import static java.util.stream.Collectors.averagingDouble;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;
import static java.util.stream.Collectors.toMap;
import static org.skyshard.benchmark.Distribution.summarize;

import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ToDoubleFunction;
import org.skyshard.benchmark.BenchmarkReport.Guard;
import org.skyshard.benchmark.BenchmarkReport.ScanClass;
import org.skyshard.benchmark.BenchmarkReport.WorstWindow;
import org.skyshard.benchmark.InteractiveLoad.Timing;
import org.skyshard.benchmark.ScanRunner.Completion;

/** Derives the distributions and guards from the timings of a run and of its scans' runs alone. */
record RunStatistics(List<Completion> scans, List<Completion> soloScans, List<Timing> timings) {
    private static final int WINDOW_SECONDS = 10;

    Map<String, Double> getAloneSecondsByTemplate() {
        return soloScans.stream()
                .filter(Completion::hasSucceeded)
                .collect(
                        groupingBy(each -> each.scan().template(), TreeMap::new, averagingDouble(Completion::seconds)));
    }

    Map<String, ScanClass> summarizeScans() {
        Map<String, Double> byTemplate = getAloneSecondsByTemplate();
        Map<Scan, Double> byScan = soloScans.stream()
                .filter(Completion::hasSucceeded)
                .collect(toMap(Completion::scan, Completion::seconds));
        ToDoubleFunction<Completion> alone = each -> byScan.getOrDefault(
                each.scan(), byTemplate.getOrDefault(each.scan().template(), Double.NaN));
        Map<String, ScanClass> classes = new TreeMap<>();
        scans.stream()
                .collect(groupingBy(each -> each.scan().className()))
                .forEach((name, members) -> classes.put(
                        name,
                        new ScanClass(
                                summarize(members, Completion::seconds),
                                summarize(members, alone),
                                summarize(members, each -> each.seconds() / alone.applyAsDouble(each)))));
        return classes;
    }

    Map<String, Distribution> summarizeInteractive() {
        Map<String, Distribution> classes = new LinkedHashMap<>();
        timings.stream()
                .collect(groupingBy(Timing::group, TreeMap::new, toList()))
                .forEach((group, members) ->
                        classes.put(group.getClassName(), summarize(members, Timing::latencyMillis)));
        return classes;
    }

    WorstWindow findWorstWindow() {
        TreeMap<Integer, List<Timing>> seconds =
                timings.stream().collect(groupingBy(each -> (int) each.scheduledSeconds(), TreeMap::new, toList()));
        WorstWindow worst = new WorstWindow(0, 0);
        int lastStart = seconds.isEmpty() ? -1 : Math.max(0, seconds.lastKey() + 1 - WINDOW_SECONDS);
        for (int start = 0; start <= lastStart; start++) {
            List<Timing> window = seconds.subMap(start, start + WINDOW_SECONDS).values().stream()
                    .flatMap(List::stream)
                    .toList();
            double p99 = summarize(window, Timing::latencyMillis).p99();
            worst = p99 > worst.p99Millis() ? new WorstWindow(start, p99) : worst;
        }
        return worst;
    }

    /** Omits the guards that the run did not measure. */
    List<Guard> evaluateGuards() {
        List<Guard> guards = new ArrayList<>();
        Collection<Distribution> latencies = summarizeInteractive().values();
        addGuard(guards, "interactive p99 ms in the worst class", latencies, Distribution::p99, 100);
        addGuard(guards, "interactive p99.9 ms in the worst class", latencies, Distribution::p999, 500);
        List<WorstWindow> windows = timings.isEmpty() ? List.of() : List.of(findWorstWindow());
        addGuard(guards, "interactive p99 ms in the worst 10 s", windows, WorstWindow::p99Millis, 2000);
        Collection<ScanClass> classes = summarizeScans().values();
        addGuard(
                guards,
                "scan slowdown p95 in the worst class",
                classes,
                each -> each.slowdown().p95(),
                40);
        addGuard(
                guards,
                "scan slowdown of the worst scan",
                classes,
                each -> each.slowdown().maximum(),
                80);
        return guards;
    }

    private static <T> void addGuard(
            List<Guard> guards, String name, Collection<T> items, ToDoubleFunction<T> measure, double limit) {
        double worst = summarize(items, measure).maximum();
        if (!Double.isNaN(worst)) {
            guards.add(new Guard(name, worst, limit, worst <= limit));
        }
    }
}
