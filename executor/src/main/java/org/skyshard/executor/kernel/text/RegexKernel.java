package org.skyshard.executor.kernel.text;

import com.google.common.base.CharMatcher;
import com.google.common.base.Suppliers;
import com.google.re2j.Matcher;
import com.google.re2j.Pattern;
import com.google.re2j.PatternSyntaxException;
import io.airlift.slice.Slices;
import io.trino.re2j.Options;
import java.util.Arrays;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.DataType;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.Preemption;
import org.skyshard.common.SkyshardException;
import org.skyshard.common.vector.Bitmaps;
import org.skyshard.common.vector.BooleanColumn;
import org.skyshard.executor.kernel.Kernel;
import org.skyshard.executor.kernel.Nulls;
import org.skyshard.executor.kernel.Operation;

/** REGEXP_LIKE with a constant pattern. Matching takes linear time in the length of the text. */
public final class RegexKernel {
    /** RE2/J expands counted repetitions and recurses over the result, with no limit of its own. */
    private static final int MAXIMUM_EXPANDED_LENGTH = 2000;

    private static final Pattern REPETITION = Pattern.compile("(\\)|\\\\E)?\\{(?:\\d+,)?(\\d+),?\\}");
    private static final Pattern CASE_FLAG = Pattern.compile("\\(\\?[a-zA-Z]*i");
    /** RE2/J's case folding does not terminate for U+1C80 to U+1C88, which any range that ends after them can include. */
    private static final Pattern UNFOLDABLE_CHARACTER = Pattern.compile("[^\\x00-\\x{1C7F}]|\\\\x\\{");

    /** Named groups, flags other than a leading one to ignore case, and classes or characters by their Unicode names or numbers. */
    private static final Pattern EXTENDED_SYNTAX =
            Pattern.compile("(?s).\\(\\?[^:]|^\\(\\?([^i:]|i[^)])|\\\\[pPxQ0-7]");

    /** Fewer rows take less time than compiling a second program. */
    private static final int MINIMUM_AUTOMATON_ROW_COUNT = 64;
    /** A state takes about 1 KiB. */
    private static final int MAXIMUM_STATE_COUNT = 128;

    private RegexKernel() {}

    /** Returns an operation of one argument, the text. Throws INVALID_QUERY for an invalid {@code pattern}. */
    public static Operation createOperation(String pattern) {
        Pattern compiled = compilePattern(pattern);
        int stepsPerCharacter = 1 + (int) estimateExpandedLength(pattern);
        Supplier<Optional<io.trino.re2j.Pattern>> automaton = Suppliers.memoize(() -> compileAutomaton(pattern));
        Kernel kernel = (arguments, rowCount, output) -> {
            io.trino.re2j.Pattern fast = rowCount < MINIMUM_AUTOMATON_ROW_COUNT
                    ? null
                    : automaton.get().orElse(null);
            long[] matches = output.getBitmap(rowCount);
            Arrays.fill(matches, 0, Bitmaps.getWordCount(rowCount), 0);
            long[] nulls = null;
            Utf8Text text = new Utf8Text();
            for (int row = 0; row < rowCount; row++) {
                if (!text.readRow(arguments[0], row)) {
                    nulls = Nulls.setRow(nulls, row, rowCount);
                } else if (findMatch(compiled, fast, text, stepsPerCharacter)) {
                    matches[row >>> 6] |= 1L << row;
                }
            }
            return new BooleanColumn(matches, nulls);
        };
        return new Operation(kernel, DataType.BOOLEAN, Operation.CALL_NANOS);
    }

    /** The fork of RE2/J that has a DFA has older Unicode tables and lacks some syntax, so it gets only the patterns that both read alike. */
    private static Optional<io.trino.re2j.Pattern> compileAutomaton(String pattern) {
        if (!CharMatcher.ascii().matchesAllOf(pattern)
                || EXTENDED_SYNTAX.matcher(pattern).find()) {
            return Optional.empty();
        }
        try {
            return Optional.of(io.trino.re2j.Pattern.compile(
                    pattern,
                    Options.builder()
                            .setAlgorithm(Options.Algorithm.DFA_FALLBACK_TO_NFA)
                            .setMaximumNumberOfDFAStates(MAXIMUM_STATE_COUNT)
                            .setNumberOfDFARetries(0)
                            .build()));
        } catch (io.trino.re2j.PatternSyntaxException _) {
            return Optional.empty();
        }
    }

    private static boolean findMatch(
            Pattern pattern, io.trino.re2j.@Nullable Pattern automaton, Utf8Text text, int stepsPerCharacter) {
        long stepCount = (long) (text.end - text.start) * stepsPerCharacter;
        if (stepCount > Preemption.DEFAULT_STEPS_PER_CHECK) {
            return pattern.matcher(new CancellableText(text.toString(), stepsPerCharacter))
                    .find();
        }
        Preemption.countSteps(stepCount);
        return automaton != null && text.isAscii()
                ? automaton.find(Slices.wrappedBuffer(text.data, text.start, text.end - text.start))
                : pattern.matcher(text.toString()).find();
    }

    /** RE2/J has no other callback during a match. */
    private record CancellableText(String text, int stepsPerCharacter) implements CharSequence {
        @Override
        public int length() {
            return text.length();
        }

        @Override
        public char charAt(int index) {
            Preemption.countSteps(stepsPerCharacter);
            return text.charAt(index);
        }

        @Override
        public CharSequence subSequence(int start, int end) {
            return text.subSequence(start, end);
        }

        @Override
        public String toString() {
            return text;
        }
    }

    private static Pattern compilePattern(String pattern) {
        if (estimateExpandedLength(pattern) > MAXIMUM_EXPANDED_LENGTH) {
            throw createError("exceeds the limit of " + MAXIMUM_EXPANDED_LENGTH
                    + " characters, multiplied by the repetition counts of its groups");
        }
        if (CASE_FLAG.matcher(pattern).find()
                && UNFOLDABLE_CHARACTER.matcher(pattern).find()) {
            throw createError("cannot ignore case if it has \\x{...} or a character from U+1C80");
        }
        try {
            return Pattern.compile(pattern);
        } catch (PatternSyntaxException e) {
            throw createError("is invalid: " + e.getDescription() + " in '" + e.getPattern() + "'");
        }
    }

    /** Returns an upper bound, which assumes that every repeated group encloses the whole {@code pattern}. */
    private static double estimateExpandedLength(String pattern) {
        double length = pattern.length();
        double factor = 1;
        for (Matcher repetition = REPETITION.matcher(pattern);
                length <= MAXIMUM_EXPANDED_LENGTH && repetition.find(); ) {
            double count = Math.max(1, Double.parseDouble(repetition.group(2)));
            if (repetition.group(1) == null) {
                length += count;
            } else {
                factor *= count;
            }
        }
        return length * factor;
    }

    private static SkyshardException createError(String problem) {
        return new SkyshardException(ErrorCode.INVALID_QUERY, "the pattern of REGEXP_LIKE " + problem);
    }
}
