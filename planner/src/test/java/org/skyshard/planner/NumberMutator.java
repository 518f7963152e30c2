package org.skyshard.planner;

import java.math.BigInteger;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Changes some of the numbers of a statement, often to values that the planner treats specially. */
public final class NumberMutator {
    private static final Pattern NUMBER = Pattern.compile("'[^']*'|(?<![\\w.])(\\d+)(\\.\\d*)?(?![\\w.])");
    private static final List<String> INTEGERS = List.of(
            "0",
            "1",
            "2",
            "3",
            "90",
            "91",
            "180",
            "360",
            "3600",
            "32768",
            "2147483648",
            "9007199254740993",
            "9223372036854775807",
            "9223372036854775808");

    private NumberMutator() {}

    public static String mutateNumbers(String sql, SplittableRandom random) {
        List<String> integers = NUMBER.matcher(sql)
                .results()
                .map(match -> match.group(1))
                .filter(Objects::nonNull)
                .toList();
        return NUMBER.matcher(sql).replaceAll(match -> {
            if (match.group(1) == null || random.nextInt(integers.size()) > 1) {
                return Matcher.quoteReplacement(match.group());
            }
            String integer = switch (random.nextInt(4)) {
                case 0 -> INTEGERS.get(random.nextInt(INTEGERS.size()));
                case 1 -> integers.get(random.nextInt(integers.size()));
                default ->
                    new BigInteger(match.group(1))
                            .add(BigInteger.valueOf(random.nextInt(match.group(2) == null ? 20 : 2)))
                            .toString();
            };
            return integer
                    + (match.group(2) == null
                            ? ""
                            : List.of(".0", match.group(2), match.group(2) + random.nextInt(100))
                                    .get(random.nextInt(3)));
        });
    }
}
