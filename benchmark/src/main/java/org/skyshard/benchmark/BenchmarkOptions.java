package org.skyshard.benchmark;

import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;

/**
 * The settings of one run.
 *
 * @param urls coordinators, which are used in turn
 * @param scanCount the length of the scan list before {@code classes} filters it; 0 for interactive traffic only
 * @param concurrency the scans in flight
 * @param classes the scan and interactive classes to run; a kind with none listed runs all of its classes
 * @param extractions whether the mix has its large extractions; without them, the other scans keep their proportions
 * @param selective whether selective queries run beside the list; they take scan slots and reads, so the score is comparable only
 *     with that of other such runs (journal/filters-first.md)
 * @param rate interactive queries per second
 * @param maximumRadius of an interactive query's region, in degrees
 * @param minimumDuration interactive traffic continues until this has passed and the scans have ended
 * @param warmupScanCount scans with other constants that run, with interactive traffic, before the measurement
 * @param outputDirectory receives the queries, results and report
 */
public record BenchmarkOptions(
        List<String> urls,
        int scanCount,
        int concurrency,
        Set<String> classes,
        TemplateSet templates,
        boolean extractions,
        boolean selective,
        double rate,
        double maximumRadius,
        Duration minimumDuration,
        int warmupScanCount,
        SoloRuns soloRuns,
        long seed,
        Path outputDirectory) {
    /** Which scan templates the list draws from. */
    public enum TemplateSet {
        MAIN,
        HELD_OUT,
        SCIENCE,
        SCIENCE_HELD_OUT,
        ALL
    }

    /** Which scans run again, one at a time, to measure the time alone and to compare answers. */
    public enum SoloRuns {
        NONE,
        /** One scan of each template, whose time stands for the others. */
        TEMPLATES,
        ALL
    }

    public BenchmarkOptions {
        urls = List.copyOf(urls);
        classes = Set.copyOf(classes);
        List<String> known = Stream.of(QueryGroup.values())
                .filter(group -> group.getWeight() > 0)
                .flatMap(group -> group.getSelectingClassNames().stream())
                .distinct()
                .toList();
        for (String name : classes) {
            checkOption(
                    known.contains(name), "unknown class " + name + "; the classes are " + String.join(", ", known));
        }
        checkOption(scanCount >= 0 && warmupScanCount >= 0, "a scan count is negative");
        checkOption(
                maximumRadius >= 0.001 && maximumRadius <= 0.5,
                "the maximum radius is not between 3.6 and 1800 arcsec");
        checkOption(concurrency >= 1, "concurrency=" + concurrency + " is below 1");
        checkOption(rate >= 0 && rate <= 1e6, "rate=" + rate + " is not between 0 and 1000000");
        checkOption(
                scanCount > 0 || rate > 0 && minimumDuration.isPositive(),
                "a run without scans needs a positive rate and duration");
    }

    /** Returns the selected ones of the scan groups or of the interactive groups. */
    List<QueryGroup> selectGroups(List<QueryGroup> groups) {
        List<QueryGroup> selected = groups.stream()
                .filter(group -> !Collections.disjoint(classes, group.getSelectingClassNames()))
                .toList();
        return selected.isEmpty() ? groups : selected;
    }

    private static void checkOption(boolean valid, String problem) {
        if (!valid) {
            throw new SkyshardException(ErrorCode.INVALID_INPUT, problem);
        }
    }
}
