package org.skyshard.cluster;

import com.google.common.collect.ImmutableSortedMap;
import java.time.Duration;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;

/** The {@code --set key=value} options of a node. Each getter fails with INVALID_INPUT on a malformed value. */
public record Settings(Map<String, String> values) {
    public static final Settings EMPTY = new Settings(Map.of());

    private static final Pattern QUANTITY = Pattern.compile("(\\d+(?:\\.\\d+)?) *([a-z]*)");

    public Settings {
        values = ImmutableSortedMap.copyOf(values);
    }

    public Optional<String> findString(String key) {
        return Optional.ofNullable(values.get(key));
    }

    public String getString(String key, String defaultValue) {
        return values.getOrDefault(key, defaultValue);
    }

    public int getInt(String key, int defaultValue) {
        return parseValue(key, defaultValue, Integer::valueOf, "an integer");
    }

    public long getLong(String key, long defaultValue) {
        return parseValue(key, defaultValue, Long::valueOf, "an integer");
    }

    public double getDouble(String key, double defaultValue) {
        return parseValue(key, defaultValue, Double::valueOf, "a number");
    }

    public boolean getBoolean(String key, boolean defaultValue) {
        return parseValue(key, defaultValue, Settings::parseBoolean, "true or false");
    }

    public long getBytes(String key, long defaultValue) {
        return parseValue(key, defaultValue, Settings::parseBytes, "a size such as 512m or 4g");
    }

    public Duration getDuration(String key, Duration defaultValue) {
        return parseValue(key, defaultValue, Settings::parseDuration, "a duration such as 250ms, 30s, 5m, 2h or 7d");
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

    private static Matcher matchQuantity(String text) {
        Matcher quantity = QUANTITY.matcher(text.strip().toLowerCase(Locale.ROOT));
        if (!quantity.matches()) {
            throw new IllegalArgumentException("'" + text + "' is not a number followed by a unit");
        }
        return quantity;
    }

    private static boolean parseBoolean(String text) {
        return switch (text.toLowerCase(Locale.ROOT)) {
            case "true" -> true;
            case "false" -> false;
            default -> throw new IllegalArgumentException(text);
        };
    }

    private <T> T parseValue(String key, T defaultValue, Function<String, T> parser, String expectedForm) {
        String text = values.get(key);
        try {
            return text == null ? defaultValue : parser.apply(text.strip());
        } catch (IllegalArgumentException failure) {
            throw new SkyshardException(
                    ErrorCode.INVALID_INPUT,
                    "setting " + key + " must be " + expectedForm + ", but is '" + text + "'",
                    failure);
        }
    }
}
