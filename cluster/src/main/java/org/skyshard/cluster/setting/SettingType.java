package org.skyshard.cluster.setting;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Range;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The values that a setting accepts.
 *
 * @param parser throws IllegalArgumentException for any other text
 */
public record SettingType<T>(String expectedForm, Function<String, T> parser) {
    static final SettingType<String> TEXT = new SettingType<>("text", text -> text);
    static final SettingType<Boolean> BOOLEAN =
            new SettingType<>("true or false", ofChoices("true", "false").parser.andThen(Boolean::valueOf));

    static final SettingType<URI> SERVER_URL =
            new SettingType<>("an http or https URL without credentials", SettingType::parseServerUrl);

    /** A weight of 1 equals disks of 1 TiB. */
    public static final double BYTES_PER_WEIGHT = 0x1p40;

    static final SettingType<Double> WEIGHT = restrictValues(
            "a positive number or size",
            text -> matchQuantity(text).group(2).isEmpty()
                    ? Double.parseDouble(text)
                    : parseBytes(text) / BYTES_PER_WEIGHT,
            Range.open(0.0, Double.POSITIVE_INFINITY));

    private static final Pattern QUANTITY = Pattern.compile("(\\d+(?:\\.\\d+)?) *([a-z]*)");

    static SettingType<Integer> ofIntegers(int minimum) {
        return restrictValues("an integer of at least " + minimum, Integer::valueOf, Range.atLeast(minimum));
    }

    static SettingType<Integer> ofIntegers(int minimum, int maximum) {
        return restrictValues(
                "an integer from " + minimum + " to " + maximum, Integer::valueOf, Range.closed(minimum, maximum));
    }

    static SettingType<Double> ofNumbers(int minimum, int maximum) {
        return restrictValues(
                "a number from " + minimum + " to " + maximum, Double::valueOf, Range.closed((double) minimum, (double)
                        maximum));
    }

    static SettingType<Long> ofSizes(long minimum) {
        return restrictValues(
                minimum == 0 ? "a size" : "a size of at least " + minimum + "b",
                SettingType::parseBytes,
                Range.atLeast(minimum));
    }

    static SettingType<Duration> ofDurations(String minimum) {
        return restrictValues(
                "a duration of at least " + minimum, SettingType::parseDuration, Range.atLeast(parseDuration(minimum)));
    }

    static SettingType<Duration> ofDurations(String minimum, String maximum) {
        return restrictValues(
                "a duration from " + minimum + " to " + maximum,
                SettingType::parseDuration,
                Range.closed(parseDuration(minimum), parseDuration(maximum)));
    }

    /** Accepts any letter case, and gives lower case. */
    static SettingType<String> ofChoices(String... choices) {
        return restrictValues(
                "one of " + String.join(", ", choices),
                text -> text.toLowerCase(Locale.ROOT),
                List.of(choices)::contains);
    }

    private static <T> SettingType<T> restrictValues(
            String expectedForm, Function<String, T> parser, Predicate<T> isValid) {
        return new SettingType<>(expectedForm, text -> {
            T value = parser.apply(text);
            checkArgument(isValid.test(value));
            return value;
        });
    }

    /** Parses a byte count with an optional binary unit, such as {@code 4096}, {@code 64MB} or {@code 1.5GiB}. */
    public static long parseBytes(String text) {
        Matcher quantity = matchQuantity(text);
        int shift = switch (quantity.group(2)) {
            case "", "b" -> 0;
            case "k", "kb", "kib" -> 10;
            case "m", "mb", "mib" -> 20;
            case "g", "gb", "gib" -> 30;
            case "t", "tb", "tib" -> 40;
            default -> throw new IllegalArgumentException("unknown size unit in '" + text + "'");
        };
        return Math.round(Double.parseDouble(quantity.group(1)) * (1L << shift));
    }

    /** Parses a duration with one of the units ms, s, m, h and d. */
    public static Duration parseDuration(String text) {
        Matcher quantity = matchQuantity(text);
        long unitMillis = switch (quantity.group(2)) {
            case "ms" -> 1;
            case "s" -> 1_000;
            case "m" -> 60_000;
            case "h" -> 3_600_000;
            case "d" -> 86_400_000;
            default -> throw new IllegalArgumentException("missing or unknown duration unit in '" + text + "'");
        };
        return Duration.ofMillis(Math.round(Double.parseDouble(quantity.group(1)) * unitMillis));
    }

    private static URI parseServerUrl(String text) {
        URI url = URI.create(text);
        checkArgument(text.matches("https?://[^@?#]+") && url.getHost() != null);
        return url;
    }

    private static Matcher matchQuantity(String text) {
        Matcher quantity = QUANTITY.matcher(text.strip().toLowerCase(Locale.ROOT));
        if (!quantity.matches()) {
            throw new IllegalArgumentException("'" + text + "' is not a number followed by a unit");
        }
        return quantity;
    }
}
