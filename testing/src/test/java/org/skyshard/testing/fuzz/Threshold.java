package org.skyshard.testing.fuzz;

import com.google.common.base.Splitter;
import com.google.common.io.Resources;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.List;

/**
 * A line of {@code thresholds.txt}: a constant of the product that selects a code path.
 *
 * @param value the Java expression that replaces the initializer, or {@link #UNCHANGED}
 * @param workload the name of the run that must reach both sides
 * @param comparedName the identifier that the code compares: the constant, or a variable that holds it
 */
record Threshold(String className, String constantName, String value, String workload, String comparedName) {
    static final String UNCHANGED = "=";

    static List<Threshold> readThresholds() throws IOException {
        return Resources.readLines(Resources.getResource(Threshold.class, "thresholds.txt"), StandardCharsets.UTF_8)
                .stream()
                .filter(line -> !line.isBlank() && !line.startsWith("#"))
                .map(line -> Splitter.onPattern("\\s+").splitToList(line))
                .map(fields -> new Threshold(
                        fields.get(0),
                        fields.get(1),
                        fields.get(2),
                        fields.get(3),
                        fields.get(fields.size() > 4 ? 4 : 1)))
                .toList();
    }

    String getName() {
        return className + "." + constantName;
    }

    Threshold withOriginalValue() {
        return new Threshold(className, constantName, UNCHANGED, workload, comparedName);
    }
}
