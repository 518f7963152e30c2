package org.skyshard.cli.warmup;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.core.type.TypeReference;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import com.google.common.io.Resources;
import java.io.IOException;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.regex.Pattern;

/** Generates random queries on the synthetic catalog from the grammar in {@code queries.yaml}. */
final class SampleQueries {
    private static final Pattern PLACEHOLDER = Pattern.compile("<(?:([a-z_]+)|([0-9.]+?)\\.\\.([0-9.]+))>");
    private static final Pattern ALIAS = Pattern.compile("\\b([odv])\\.");
    private static final Pattern TABLE = Pattern.compile("\\b(?:object|detection|visit)\\b");

    private final Map<String, String> rules;
    private final RandomGenerator random;

    SampleQueries(RandomGenerator random) throws IOException {
        this.random = random;
        rules = new YAMLMapper()
                .readValue(
                        Resources.toByteArray(Resources.getResource(SampleQueries.class, "queries.yaml")),
                        new TypeReference<>() {});
    }

    String generateScan(String release) {
        return generateQuery("<scan>", release, Map.of("from", chooseAlternative("from", _ -> true)));
    }

    /** {@code object} has the literals {@code object_id}, {@code ra} and {@code dec}. */
    String generateLookup(String release, Map<String, String> object) {
        return generateQuery("<lookup>", release, object);
    }

    private String generateQuery(String text, String release, Map<String, String> bindings) {
        return TABLE.matcher(expandPlaceholders(text, bindings)).replaceAll(release + ".$0");
    }

    private String expandPlaceholders(String text, Map<String, String> bindings) {
        String from = bindings.getOrDefault("from", "") + " ";
        return PLACEHOLDER.matcher(text).replaceAll(match -> {
            String rule = match.group(1);
            if (rule == null) {
                return generateNumber(match.group(2), match.group(3));
            }
            String binding = bindings.get(rule);
            return binding != null
                    ? binding
                    : expandPlaceholders(chooseAlternative(rule, alias -> from.contains(" " + alias + " ")), bindings);
        });
    }

    private String chooseAlternative(String rule, Predicate<String> isAliasDefined) {
        List<String> alternatives = requireNonNull(rules.get(rule), rule)
                .lines()
                .filter(line -> ALIAS.matcher(line).results().allMatch(alias -> isAliasDefined.test(alias.group(1))))
                .toList();
        return alternatives.get(random.nextInt(alternatives.size()));
    }

    private String generateNumber(String minimum, String maximum) {
        return minimum.contains(".")
                ? String.format(
                        Locale.ROOT,
                        "%.4f",
                        random.nextDouble(Double.parseDouble(minimum), Double.parseDouble(maximum)))
                : Integer.toString(random.nextInt(Integer.parseInt(minimum), Integer.parseInt(maximum) + 1));
    }
}
