package org.skyshard.benchmark;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.skyshard.benchmark.ObjectSample.SampledObject;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.common.sky.Cone;

/** The output directory of a run, which the tools in benchmark/tools read. docs/benchmark.md lists its files. */
record RunFiles(Path directory) {
    static final ObjectMapper MAPPER =
            new ObjectMapper().setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE);

    private record SavedScan(
            int index,
            String template,
            String className,
            List<String> selectingClasses,
            String sql,
            List<Long> uploadedIds,
            double seconds,
            long rowCount,
            ScanTimeline timeline) {}

    private record SavedAnswer(
            String template, String sql, List<Long> ids, List<Double> region, List<List<@Nullable String>> rows) {}

    /** Refuses a directory with contents, so that no result of another run is overwritten or taken for this run's. */
    static RunFiles createDirectory(Path directory) throws IOException {
        Files.createDirectories(directory);
        try (Stream<Path> entries = Files.list(directory)) {
            if (entries.findAny().isPresent()) {
                throw new SkyshardException(ErrorCode.INVALID_INPUT, "output directory " + directory + " is not empty");
            }
        }
        return new RunFiles(directory);
    }

    Path getResultDirectory() {
        return directory.resolve("results");
    }

    /** For warm-up and solo results, which are deleted. */
    Path getTemporaryDirectory() {
        return directory.resolve("temporary");
    }

    void writeScans(List<ScanRunner.Completion> completions) throws IOException {
        writeLines(
                "scans.jsonl",
                completions.stream()
                        .map(each -> new SavedScan(
                                each.scan().index(),
                                each.scan().template(),
                                each.scan().className(),
                                each.scan().group().getSelectingClassNames(),
                                each.scan().sql(),
                                each.scan().uploadedIds(),
                                each.seconds(),
                                each.rowCount(),
                                each.timeline()))
                        .toList());
    }

    void writeAnswers(List<InteractiveLoad.Answer> answers) throws IOException {
        writeLines(
                "interactive.jsonl",
                answers.stream()
                        .map(each -> new SavedAnswer(
                                each.query().template().name(),
                                each.query().sql(),
                                each.query().objects().stream()
                                        .map(SampledObject::id)
                                        .toList(),
                                toCircle(each.query().region()),
                                each.rows()))
                        .toList());
    }

    void writeReport(BenchmarkReport report) throws IOException {
        Files.writeString(directory.resolve("report.json"), report.toJson());
        Files.writeString(directory.resolve("report.txt"), report.toText(true));
    }

    private static List<Double> toCircle(@Nullable Cone cone) {
        return cone == null ? List.of() : List.of(cone.ra(), cone.dec(), cone.radius());
    }

    private void writeLines(String name, List<?> values) throws IOException {
        try (Writer output = Files.newBufferedWriter(directory.resolve(name))) {
            for (Object value : values) {
                output.write(MAPPER.writeValueAsString(value) + "\n");
            }
        }
    }
}
