package org.skyshard.planner.syntax;

import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.apache.commons.text.similarity.LevenshteinDistance;

/** Suggests corrections for a misspelled name. */
public final class NameSuggestions {
    private static final int MAXIMUM_EDIT_COUNT = 3;
    private static final int MAXIMUM_SUGGESTION_COUNT = 6;

    private NameSuggestions() {}

    /** Returns a suffix for an error message with the candidates nearest to {@code name}; empty if none is near. */
    public static String formatSuggestion(String name, List<String> candidates) {
        LevenshteinDistance metric =
                new LevenshteinDistance(Math.clamp((name.length() + 1) / 3, 1, MAXIMUM_EDIT_COUNT));
        TreeMap<Integer, Set<String>> namesByDistance = new TreeMap<>();
        String normalized = name.toLowerCase(Locale.ROOT);
        for (String candidate : candidates) {
            String other = candidate.toLowerCase(Locale.ROOT);
            int distance = isPermutation(normalized, other) ? 1 : metric.apply(normalized, other);
            if (distance >= 0) {
                namesByDistance
                        .computeIfAbsent(distance, _ -> new LinkedHashSet<>())
                        .add(candidate);
            }
        }
        return namesByDistance.isEmpty()
                ? ""
                : namesByDistance.firstEntry().getValue().stream()
                        .limit(MAXIMUM_SUGGESTION_COUNT)
                        .collect(Collectors.joining(" or ", "; did you mean ", "?"));
    }

    /** Matches transposed letters and words, as in {@code r_flux} for {@code flux_r}. */
    private static boolean isPermutation(String first, String second) {
        return first.length() == second.length()
                && Arrays.equals(
                        first.chars().sorted().toArray(),
                        second.chars().sorted().toArray());
    }
}
