package org.skyshard.executor.kernel.text;

import com.google.re2j.Matcher;
import com.google.re2j.Pattern;
import com.google.re2j.PatternSyntaxException;
import org.skyshard.common.DataType;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.Preemption;
import org.skyshard.common.SkyshardException;
import org.skyshard.executor.kernel.Operation;
import org.skyshard.executor.kernel.RowKernels;

/** REGEXP_LIKE with a constant pattern. Matching takes linear time in the length of the text. */
public final class RegexKernel {
    /** RE2/J expands counted repetitions and recurses over the result, with no limit of its own. */
    private static final int MAXIMUM_EXPANDED_LENGTH = 2000;

    private static final Pattern REPETITION = Pattern.compile("(\\)|\\\\E)?\\{(?:\\d+,)?(\\d+),?\\}");
    private static final Pattern CASE_FLAG = Pattern.compile("\\(\\?[a-zA-Z]*i");
    /** RE2/J's case folding does not terminate for U+1C80 to U+1C88, which any range that ends after them can include. */
    private static final Pattern UNFOLDABLE_CHARACTER = Pattern.compile("[^\\x00-\\x{1C7F}]|\\\\x\\{");

    private RegexKernel() {}

    /** Returns an operation of one argument, the text. Throws INVALID_QUERY for an invalid {@code pattern}. */
    public static Operation createOperation(String pattern) {
        Pattern compiled = compilePattern(pattern);
        int stepsPerCharacter = 1 + (int) estimateExpandedLength(pattern);
        return RowKernels.createFunction(
                DataType.BOOLEAN, values -> findMatch(compiled, (String) values[0], stepsPerCharacter));
    }

    private static boolean findMatch(Pattern pattern, String text, int stepsPerCharacter) {
        long stepCount = (long) text.length() * stepsPerCharacter;
        if (stepCount > Preemption.DEFAULT_STEPS_PER_CHECK) {
            return pattern.matcher(new CancellableText(text, stepsPerCharacter)).find();
        }
        Preemption.countSteps(stepCount);
        return pattern.matcher(text).find();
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
