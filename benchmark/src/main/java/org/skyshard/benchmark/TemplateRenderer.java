package org.skyshard.benchmark;

import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Fills in a template's constants.
 *
 * <ul>
 *   <li>{@code ${real A B}}, {@code ${int A B}} and {@code ${choice A B ...}} draw a value; {@code ${arcsec A B}} draws
 *       arcseconds and writes degrees. {@code ${name=real A B}} also defines {@code ${name}}.
 *   <li>{@code ${band}} is a band, and {@code ${b1}}, {@code ${b2}} and {@code ${b3}} are three consecutive ones.
 *   <li>{@code MAG(column)} is the AB magnitude of a flux.
 * </ul>
 */
final class TemplateRenderer {
    private static final Pattern PLACEHOLDER = Pattern.compile("\\$\\{(?:(\\w+)=)?([^}]+)}");
    private static final Pattern MAGNITUDE = Pattern.compile("MAG\\(([\\w.]+)\\)");
    private static final List<String> BANDS = List.of("u", "g", "r", "i", "z", "y");

    private TemplateRenderer() {}

    static String renderSql(String template, Map<String, String> predefined, RandomGenerator random) {
        Map<String, String> variables = new HashMap<>(predefined);
        variables.put("band", BANDS.get(random.nextInt(BANDS.size())));
        int firstBand = random.nextInt(BANDS.size() - 2);
        for (int index = 0; index < 3; index++) {
            variables.put("b" + (index + 1), BANDS.get(firstBand + index));
        }
        String sql = PLACEHOLDER.matcher(template).replaceAll(match -> {
            String value = variables.get(match.group(2));
            value = value != null ? value : drawValue(match.group(2).split(" "), random);
            if (match.group(1) != null) {
                variables.put(match.group(1), value);
            }
            return Matcher.quoteReplacement(value);
        });
        return MAGNITUDE.matcher(sql).replaceAll("(31.4 - 2.5 * LOG10($1))");
    }

    /** Writes a number without an exponent, and always with a point, so that every engine reads it as a real number. */
    static String formatNumber(double value, int decimalCount) {
        return BigDecimal.valueOf(value)
                .setScale(decimalCount, RoundingMode.HALF_EVEN)
                .toPlainString();
    }

    private static String drawValue(String[] words, RandomGenerator random) {
        return switch (words[0]) {
            case "real" -> formatNumber(drawReal(words, random), 4);
            case "arcsec" -> formatNumber(drawReal(words, random) / 3600, 8);
            case "int" -> Integer.toString(random.nextInt(Integer.parseInt(words[1]), Integer.parseInt(words[2]) + 1));
            case "choice" -> words[random.nextInt(1, words.length)];
            default -> throw new IllegalArgumentException("unknown placeholder " + String.join(" ", words));
        };
    }

    private static double drawReal(String[] words, RandomGenerator random) {
        return random.nextDouble(Double.parseDouble(words[1]), Double.parseDouble(words[2]));
    }
}
