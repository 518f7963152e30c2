package org.skyshard.executor.kernel.text;

import java.nio.charset.StandardCharsets;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.Preemption;
import org.skyshard.common.SkyshardException;
import org.skyshard.common.vector.Bitmaps;
import org.skyshard.common.vector.BooleanColumn;
import org.skyshard.common.vector.BytesColumn;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.executor.kernel.Kernel;
import org.skyshard.executor.kernel.Nulls;
import org.skyshard.executor.kernel.VectorBuffer;

/** LIKE and ILIKE over (text, pattern[, escape]). A pattern is parsed when it differs from the previous row's. */
record LikeKernel(boolean ignoresCase) implements Kernel {
    private static final int ANY_CHARACTER = 256;
    private static final int ANY_SEQUENCE = 257;
    private static final int END_OF_PATTERN = 258;
    private static final int NO_ESCAPE = -1;
    private static final int MINIMUM_COUNTED_STEPS = 1024;

    @Override
    public ColumnVector apply(ColumnVector[] arguments, int rowCount, VectorBuffer output) {
        ColumnVector texts =
                ignoresCase ? StringKernels.convertCase(arguments[0], rowCount, false, output) : arguments[0];
        int[] patternCodes = ((BytesColumn) arguments[1]).codes();
        int[] escapeCodes = ((BytesColumn) arguments[arguments.length - 1]).codes();
        long[] matches = Bitmaps.allocate(rowCount);
        long[] nulls = null;
        Utf8Text text = new Utf8Text();
        int[] tokens = null;
        ShortSubstring substring = null;
        for (int row = 0, parsedRow = 0; row < rowCount; row++) {
            if (!text.readRow(texts, row)
                    || patternCodes[row] == BytesColumn.NULL_CODE
                    || escapeCodes[row] == BytesColumn.NULL_CODE) {
                nulls = Nulls.setRow(nulls, row, rowCount);
                continue;
            }
            if (tokens == null
                    || patternCodes[row] != patternCodes[parsedRow]
                    || escapeCodes[row] != escapeCodes[parsedRow]) {
                tokens = parsePattern(
                        String.valueOf(arguments[1].getObject(row)),
                        arguments.length > 2 ? String.valueOf(arguments[2].getObject(row)) : "");
                substring = ShortSubstring.recognizePattern(tokens);
                parsedRow = row;
            }
            boolean isMatch = substring == null ? matchTokens(text, tokens) : substring.occursInText(text);
            matches[row >>> 6] |= (isMatch ? 1L : 0L) << row;
        }
        return new BooleanColumn(matches, nulls);
    }

    /** A pattern of 1 to 8 literal bytes between two {@code %}. {@code word} has them in its low bytes, the last one lowest. */
    private record ShortSubstring(long word, int byteCount) {
        /** Returns null for any other pattern. */
        static @Nullable ShortSubstring recognizePattern(int[] tokens) {
            int byteCount = tokens.length - 3;
            if (byteCount < 1
                    || byteCount > Long.BYTES
                    || tokens[0] != ANY_SEQUENCE
                    || tokens[byteCount + 1] != ANY_SEQUENCE) {
                return null;
            }
            long word = 0;
            for (int index = 1; index <= byteCount; index++) {
                if (tokens[index] >= ANY_CHARACTER) {
                    return null;
                }
                word = word << Byte.SIZE | tokens[index] & 0xFF;
            }
            return new ShortSubstring(word, byteCount);
        }

        /** Compares a sliding window of bytes, so that a partial match causes no branch misprediction. */
        boolean occursInText(Utf8Text text) {
            long mask = -1L >>> Long.SIZE - Byte.SIZE * byteCount;
            long window = 0;
            for (int offset = text.start; offset < text.end; offset++) {
                window = window << Byte.SIZE | text.data[offset] & 0xFF;
                if ((window & mask) == word && offset + 1 - text.start >= byteCount) {
                    return true;
                }
            }
            return false;
        }
    }

    /** Backtracks only to the latest {@code %}, so the time is at most the product of the two lengths. */
    private static boolean matchTokens(Utf8Text text, int[] tokens) {
        int offset = text.start;
        int tokenIndex = 0;
        int resumeOffset = 0;
        int resumeTokenIndex = -1;
        int repeatedStepCount = 0;
        while (offset < text.end) {
            int token = tokens[tokenIndex++];
            if (token == text.data[offset]) {
                offset++;
            } else if (token == ANY_SEQUENCE) {
                if (tokens[tokenIndex] == END_OF_PATTERN) {
                    return true;
                }
                resumeTokenIndex = tokenIndex;
                resumeOffset = offset;
            } else if (token == ANY_CHARACTER) {
                offset = text.skipCodePoints(offset, 1);
            } else if (resumeTokenIndex >= 0) {
                repeatedStepCount += tokenIndex - resumeTokenIndex;
                if (repeatedStepCount >= MINIMUM_COUNTED_STEPS) {
                    Preemption.countSteps(repeatedStepCount);
                    repeatedStepCount = 0;
                }
                tokenIndex = resumeTokenIndex;
                resumeOffset = text.skipCodePoints(resumeOffset, 1);
                while (tokens[tokenIndex] < ANY_CHARACTER
                        && resumeOffset < text.end
                        && text.data[resumeOffset] != tokens[tokenIndex]) {
                    resumeOffset++;
                }
                offset = resumeOffset;
            } else {
                return false;
            }
        }
        while (tokens[tokenIndex] == ANY_SEQUENCE) {
            tokenIndex++;
        }
        return tokens[tokenIndex] == END_OF_PATTERN;
    }

    /** Returns the wildcards and the signed UTF-8 bytes of the other characters. */
    private int[] parsePattern(String pattern, String escapeText) {
        if (escapeText.codePointCount(0, escapeText.length()) > 1) {
            throw new SkyshardException(
                    ErrorCode.INVALID_QUERY, "ESCAPE must be one character, but is '" + escapeText + "'");
        }
        Preemption.countSteps(pattern.length());
        int escape = escapeText.isEmpty() ? NO_ESCAPE : escapeText.codePointAt(0);
        IntStream.Builder tokens = IntStream.builder();
        for (var codePoints = pattern.codePoints().iterator(); codePoints.hasNext(); ) {
            int codePoint = codePoints.nextInt();
            if (codePoint == escape) {
                if (!codePoints.hasNext()) {
                    throw new SkyshardException(
                            ErrorCode.INVALID_QUERY,
                            "a LIKE pattern ends with its ESCAPE character '" + escapeText + "'");
                }
                codePoint = codePoints.nextInt();
            } else if (codePoint == '%' || codePoint == '_') {
                tokens.add(codePoint == '%' ? ANY_SEQUENCE : ANY_CHARACTER);
                continue;
            }
            for (byte value : Character.toString(ignoresCase ? Character.toLowerCase(codePoint) : codePoint)
                    .getBytes(StandardCharsets.UTF_8)) {
                tokens.add(value);
            }
        }
        return tokens.add(END_OF_PATTERN).build().toArray();
    }
}
