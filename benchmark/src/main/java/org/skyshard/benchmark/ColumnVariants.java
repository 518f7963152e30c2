package org.skyshard.benchmark;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.random.RandomGenerator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;

/**
 * The variants {@code NAME_v1}, {@code NAME_v2}, ... that a wide release has of its measurement columns.
 *
 * @param counts the number of variants, by NAME
 */
record ColumnVariants(Map<String, Integer> counts) {
    static final ColumnVariants NONE = new ColumnVariants(Map.of());

    private static final Pattern VARIANT = Pattern.compile("(\\w+)_v(\\d+)");
    private static final Pattern IDENTIFIER = Pattern.compile("\\w+");
    /** What differs between the columns of one measurement: the band, the uncertainty and the component. */
    private static final Pattern COMPONENT = Pattern.compile("^[ugrizy](?=_)|_(err|xx|yy|xy)$");

    static ColumnVariants fetchVariants(Coordinators coordinators, String release) {
        // TAP_SCHEMA delimits a name that is reserved or not a regular identifier.
        String sql = ("SELECT column_name FROM TAP_SCHEMA.columns"
                        + " WHERE REPLACE(table_name, '\"', '') IN ('%1$s.object', '%1$s.detection')")
                .formatted(release);
        List<String> columnNames = coordinators.sendRequest(Duration.ZERO, client -> client.fetchRows(sql)).stream()
                .map(row -> Objects.requireNonNull(row.getFirst()))
                .toList();
        if (columnNames.isEmpty()) {
            throw new SkyshardException(
                    ErrorCode.INVALID_INPUT, "TAP_SCHEMA lists no column of object or detection in release " + release);
        }
        return findVariants(columnNames);
    }

    static ColumnVariants findVariants(List<String> columnNames) {
        return new ColumnVariants(columnNames.stream()
                .map(VARIANT::matcher)
                .filter(Matcher::matches)
                .collect(Collectors.toMap(name -> name.group(1), name -> Integer.valueOf(name.group(2)), Math::max)));
    }

    boolean isWide() {
        return !counts.isEmpty();
    }

    /** Draws one variant of each measurement by Zipf's law, with the original column as the most frequent. */
    String drawColumns(String sql, RandomGenerator random) {
        Map<String, Integer> numbers = new HashMap<>();
        return IDENTIFIER.matcher(sql).replaceAll(match -> {
            String name = match.group();
            Integer count = counts.get(name);
            int number = count == null
                    ? 0
                    : numbers.computeIfAbsent(
                            COMPONENT.matcher(name).replaceAll(""), _ -> Zipf.drawIndex(count + 1, random));
            return number == 0 ? name : name + "_v" + number;
        });
    }
}
