package org.skyshard.planner.cache;

import com.google.common.base.Ascii;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.skyshard.planner.syntax.QueryText;

/**
 * A statement's text with its numbers and plain strings taken out, which costs a small part of lexing it.
 *
 * @param text has a control character in the position of each literal, which tells whether it is an integer, another number or a string
 */
record QueryShape(String text, List<String> literals) {
    private static final int MAXIMUM_NUMBER_LENGTH = 40;
    private static final String SEPARATORS = " \t\r\n(),=<>+-*/%;&|!";

    /** Returns null unless the lexer is sure to find the same numbers: for comments, and for numbers that touch a word. */
    static @Nullable QueryShape findShape(String sql) {
        StringBuilder text = new StringBuilder(sql.length());
        List<String> literals = new ArrayList<>();
        int copiedIndex = 0;
        for (int index = 0; index < sql.length(); ) {
            char first = sql.charAt(index);
            int endIndex = index + 1;
            if (isDigit(first) || (first == '.' && isDigit(getCharacter(sql, endIndex)))) {
                int integerEndIndex = skipDigits(sql, index);
                endIndex = skipFractionAndExponent(sql, integerEndIndex);
                if (!isSeparator(sql, index - 1)
                        || !isSeparator(sql, endIndex)
                        || endIndex - index > MAXIMUM_NUMBER_LENGTH) {
                    return null;
                }
                text.append(sql, copiedIndex, index).append(endIndex == integerEndIndex ? '\0' : '\1');
                literals.add(sql.substring(index, endIndex));
                copiedIndex = endIndex;
            } else if (isLetter(first)) {
                while (isLetter(getCharacter(sql, endIndex)) || isDigit(getCharacter(sql, endIndex))) {
                    endIndex++;
                }
            } else if (first == '\'' || first == '"') {
                endIndex = skipQuotedText(sql, index);
                if (endIndex > 0
                        && isSeparator(sql, index - 1)
                        && getCharacter(sql, endIndex) != first
                        && QueryText.isPlainString(sql.substring(index, endIndex))) {
                    text.append(sql, copiedIndex, index).append('\2');
                    literals.add(sql.substring(index, endIndex));
                    copiedIndex = endIndex;
                }
            } else if ((first != '.' && !isSeparator(sql, index))
                    || startsComment(first, getCharacter(sql, endIndex))) {
                return null;
            }
            if (endIndex < 0) {
                return null;
            }
            index = endIndex;
        }
        return new QueryShape(text.append(sql, copiedIndex, sql.length()).toString(), literals);
    }

    /** Returns -1 if the text has no end, a backslash or a control character. */
    private static int skipQuotedText(String sql, int quoteIndex) {
        for (int index = quoteIndex + 1;
                index < sql.length() && sql.charAt(index) != '\\' && sql.charAt(index) >= ' ';
                index++) {
            if (sql.charAt(index) == sql.charAt(quoteIndex)) {
                return index + 1;
            }
        }
        return -1;
    }

    private static int skipFractionAndExponent(String sql, int startIndex) {
        int index = getCharacter(sql, startIndex) == '.' ? skipDigits(sql, startIndex + 1) : startIndex;
        if (getCharacter(sql, index) != 'e' && getCharacter(sql, index) != 'E') {
            return index;
        }
        int digitIndex = index + (getCharacter(sql, index + 1) == '-' || getCharacter(sql, index + 1) == '+' ? 2 : 1);
        return isDigit(getCharacter(sql, digitIndex)) ? skipDigits(sql, digitIndex) : index;
    }

    private static int skipDigits(String sql, int startIndex) {
        int index = startIndex;
        while (isDigit(getCharacter(sql, index))) {
            index++;
        }
        return index;
    }

    private static boolean startsComment(char first, char second) {
        return first == '-' ? second == '-' : first == '/' && (second == '*' || second == '/');
    }

    private static boolean isSeparator(String sql, int index) {
        return SEPARATORS.indexOf(getCharacter(sql, index)) >= 0;
    }

    private static boolean isDigit(char character) {
        return character >= '0' && character <= '9';
    }

    private static boolean isLetter(char character) {
        return Ascii.isLowerCase(character) || Ascii.isUpperCase(character) || character == '_';
    }

    private static char getCharacter(String sql, int index) {
        return index >= 0 && index < sql.length() ? sql.charAt(index) : ' ';
    }
}
