package org.skyshard.executor.kernel;

import java.util.function.IntUnaryOperator;
import org.skyshard.common.DataType;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.plan.Function;

/** Functions of VARCHAR values. Lengths and positions count code points. */
public final class StringKernels {
    private static final int ANY_CHARACTER = -1;
    private static final int ANY_SEQUENCE = -2;
    private static final int NO_ESCAPE = -3;

    private StringKernels() {}

    public static Operation create(Function function, int argumentCount) {
        return switch (function) {
            case CONCAT -> createText(StringKernels::concatenate);
            case LOWER -> createText(values -> mapCodePoints((String) values[0], Character::toLowerCase));
            case UPPER -> createText(values -> mapCodePoints((String) values[0], Character::toUpperCase));
            case SUBSTRING ->
                createText(values -> getSubstring(
                        (String) values[0], (Long) values[1], values.length > 2 ? (Long) values[2] : Long.MAX_VALUE));
            case TRIM, LEFT_TRIM, RIGHT_TRIM ->
                createText(values -> trim(function, (String) values[0], values.length > 1 ? (String) values[1] : " "));
            case REPLACE ->
                createText(values -> ((String) values[1]).isEmpty()
                        ? values[0]
                        : ((String) values[0]).replace((String) values[1], (String) values[2]));
            case CHAR_LENGTH -> RowKernels.createFunction(DataType.BIGINT, values -> getLength((String) values[0]));
            case POSITION ->
                RowKernels.createFunction(DataType.BIGINT, values -> {
                    String text = (String) values[1];
                    int index = text.indexOf((String) values[0]);
                    return index < 0 ? 0 : text.codePointCount(0, index) + 1;
                });
            case LIKE, ILIKE ->
                RowKernels.createFunction(DataType.BOOLEAN, values -> matchLike(values, function == Function.ILIKE))
                        .withCanFail(argumentCount > 2);
            default -> throw new IllegalArgumentException("function " + function + " does not take VARCHAR arguments");
        };
    }

    private static Operation createText(RowKernels.ObjectFunction function) {
        return RowKernels.createFunction(DataType.VARCHAR, function);
    }

    private static int getLength(String text) {
        return text.codePointCount(0, text.length());
    }

    private static String concatenate(Object[] values) {
        StringBuilder result = new StringBuilder();
        for (Object value : values) {
            result.append(value);
        }
        return result.toString();
    }

    private static String mapCodePoints(String text, IntUnaryOperator function) {
        int[] codePoints = text.codePoints().map(function).toArray();
        return new String(codePoints, 0, codePoints.length);
    }

    /** A negative {@code start} counts from the end, and a negative {@code length} extends to the left. */
    private static String getSubstring(String text, long start, long length) {
        int size = getLength(text);
        long boundedStart = Math.clamp(start, Integer.MIN_VALUE, Integer.MAX_VALUE);
        long anchor = start < 0 ? size + boundedStart : boundedStart - 1;
        long other = anchor + Math.clamp(length, -(1L << 40), 1L << 40);
        int first = Math.clamp(Math.min(anchor, other), 0, size);
        int end = Math.clamp(Math.max(anchor, other), 0, size);
        return text.substring(text.offsetByCodePoints(0, first), text.offsetByCodePoints(0, end));
    }

    private static String trim(Function function, String text, String characters) {
        int first = 0;
        int end = text.length();
        while (function != Function.RIGHT_TRIM && first < end && characters.indexOf(text.codePointAt(first)) >= 0) {
            first = text.offsetByCodePoints(first, 1);
        }
        while (function != Function.LEFT_TRIM && first < end && characters.indexOf(text.codePointBefore(end)) >= 0) {
            end = text.offsetByCodePoints(end, -1);
        }
        return text.substring(first, end);
    }

    /** Backtracks only to the latest {@code %}, so the time is at most the product of the two lengths. */
    private static boolean matchLike(Object[] values, boolean ignoresCase) {
        IntUnaryOperator normalize = ignoresCase ? Character::toLowerCase : IntUnaryOperator.identity();
        int[] text = ((String) values[0]).codePoints().map(normalize).toArray();
        int[] pattern = ((String) values[1]).codePoints().toArray();
        int patternLength = parsePattern(pattern, values.length > 2 ? (String) values[2] : "", normalize);
        int textIndex = 0;
        int patternIndex = 0;
        int resumeTextIndex = 0;
        int resumePatternIndex = -1;
        while (textIndex < text.length) {
            int token = patternIndex < patternLength ? pattern[patternIndex] : NO_ESCAPE;
            if (token == ANY_SEQUENCE) {
                resumePatternIndex = ++patternIndex;
                resumeTextIndex = textIndex;
            } else if (token == ANY_CHARACTER || token == text[textIndex]) {
                patternIndex++;
                textIndex++;
            } else if (resumePatternIndex >= 0) {
                patternIndex = resumePatternIndex;
                textIndex = ++resumeTextIndex;
            } else {
                return false;
            }
        }
        while (patternIndex < patternLength && pattern[patternIndex] == ANY_SEQUENCE) {
            patternIndex++;
        }
        return patternIndex == patternLength;
    }

    /** Overwrites the code points of {@code pattern} with its tokens, and returns their count. */
    private static int parsePattern(int[] pattern, String escapeText, IntUnaryOperator normalize) {
        if (getLength(escapeText) > 1) {
            throw new SkyshardException(
                    ErrorCode.INVALID_QUERY, "ESCAPE must be one character, but is '" + escapeText + "'");
        }
        int escape = escapeText.isEmpty() ? NO_ESCAPE : escapeText.codePointAt(0);
        int tokenCount = 0;
        int index = 0;
        while (index < pattern.length) {
            int codePoint = pattern[index++];
            if (codePoint != escape) {
                pattern[tokenCount++] = switch (codePoint) {
                    case '%' -> ANY_SEQUENCE;
                    case '_' -> ANY_CHARACTER;
                    default -> normalize.applyAsInt(codePoint);
                };
            } else if (index < pattern.length) {
                pattern[tokenCount++] = normalize.applyAsInt(pattern[index++]);
            } else {
                throw new SkyshardException(
                        ErrorCode.INVALID_QUERY, "a LIKE pattern ends with its ESCAPE character '" + escapeText + "'");
            }
        }
        return tokenCount;
    }
}
