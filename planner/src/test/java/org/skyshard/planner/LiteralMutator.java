package org.skyshard.planner;

import java.math.BigInteger;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Changes some of the numbers and strings of a statement, often to values that the planner treats specially. */
public final class LiteralMutator {
    private static final Pattern NUMBER = Pattern.compile("'[^']*'|(?<![\\w.])(\\d+)(\\.\\d*)?(?![\\w.])");
    private static final Pattern STRING = Pattern.compile("'[^']*'");
    private static final List<String> STRINGS = List.of(
            "''", "'g'", "'r'", "'star'", "'NaN'", "'1'", "'%'", "'it''s'", "'2025-01-01'", "'9223372036854775808'");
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

    private LiteralMutator() {}

    public static String mutateLiterals(String sql, SplittableRandom random) {
        String mutation = mutateNumbers(sql, random);
        return random.nextInt(3) == 0 ? mutateStrings(random.nextBoolean() ? sql : mutation, random) : mutation;
    }

    private static String mutateStrings(String sql, SplittableRandom random) {
        List<String> strings =
                STRING.matcher(sql).results().map(MatchResult::group).toList();
        return STRING.matcher(sql).replaceAll(match -> {
            List<String> choices = random.nextInt(3) == 0 ? strings : STRINGS;
            return Matcher.quoteReplacement(
                    random.nextInt(strings.size()) > 1 ? match.group() : choices.get(random.nextInt(choices.size())));
        });
    }

    private static String mutateNumbers(String sql, SplittableRandom random) {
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
