package org.skyshard.testing.fuzz;

import com.google.common.base.Splitter;
import com.google.common.io.Resources;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A line of {@code thresholds.txt}: a constant of the product that selects a code path.
 *
 * @param value the Java expression that replaces the initializer, or {@link #UNCHANGED}
 * @param workloads the names of the runs that must reach both sides
 * @param comparedName the identifier that the code compares: the constant, or a variable that holds it
 * @param probe replaces the probes of the comparisons with {@code comparedName}
 */
record Threshold(
        String className,
        String constantName,
        String value,
        List<String> workloads,
        String comparedName,
        @Nullable Probe probe) {
    static final String UNCHANGED = "=";

    /** A {@code statement} to insert in a class before its only occurrence of {@code anchor}. */
    record Probe(String className, String anchor, String statement) {}

    static List<Threshold> readThresholds() throws IOException {
        return Resources.readLines(Resources.getResource(Threshold.class, "thresholds.txt"), StandardCharsets.UTF_8)
                .stream()
                .filter(line -> !line.isBlank() && !line.startsWith("#"))
                .map(Threshold::parseLine)
                .toList();
    }

    private static Threshold parseLine(String line) {
        List<String> parts = Splitter.on(" | ").splitToList(line);
        List<String> fields = Splitter.onPattern("\\s+").splitToList(parts.getFirst());
        return new Threshold(
                fields.get(0),
                fields.get(1),
                fields.get(2),
                Splitter.on(',').splitToList(fields.get(3)),
                fields.get(fields.size() > 4 ? 4 : 1),
                parts.size() == 1
                        ? null
                        : new Probe(parts.get(1), parts.get(2), parts.get(3).replace("$value", fields.get(2))));
    }

    /** Returns true for a line that names an event in lower case instead of a constant. It has only a probe. */
    boolean isEvent() {
        return Character.isLowerCase(constantName.charAt(0));
    }

    String getName() {
        return className + "." + constantName;
    }

    Threshold withOriginalValue() {
        return new Threshold(className, constantName, UNCHANGED, workloads, comparedName, probe);
    }
}
