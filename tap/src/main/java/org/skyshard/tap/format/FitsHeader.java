package org.skyshard.tap.format;

import com.google.common.base.CharMatcher;
import com.google.common.base.Strings;

/** Builds one FITS header from 80-character cards. */
final class FitsHeader {
    static final int BLOCK_BYTES = 2880;
    static final int MAX_STRING_LENGTH = 68;

    private static final int CARD_BYTES = 80;

    private final StringBuilder cards = new StringBuilder();

    /** Returns what a card can hold of the text: printable ASCII, of a limited length once its quotes are doubled. */
    static String restrictText(String text, int maxLength) {
        String printable = CharMatcher.inRange(' ', '~').negate().replaceFrom(text, '?');
        int end = 0;
        for (int length = 0; end < printable.length(); end++) {
            length += printable.charAt(end) == '\'' ? 2 : 1;
            if (length > maxLength) {
                break;
            }
        }
        return printable.substring(0, end).stripTrailing();
    }

    /** Adds an integer, or the logical value {@code T}. */
    FitsHeader addValue(String keyword, Object value) {
        return addCard(keyword, Strings.padStart(value.toString(), 20, ' '));
    }

    /** Adds a string unless it is empty. */
    FitsHeader addString(String keyword, String text) {
        String escaped = restrictText(text, MAX_STRING_LENGTH).replace("'", "''");
        return text.isEmpty() ? this : addCard(keyword, "'" + Strings.padEnd(escaped, 8, ' ') + "'");
    }

    String formatBlocks() {
        String text = cards + "END";
        return Strings.padEnd(text, Math.ceilDiv(text.length(), BLOCK_BYTES) * BLOCK_BYTES, ' ');
    }

    private FitsHeader addCard(String keyword, String value) {
        cards.append(Strings.padEnd(Strings.padEnd(keyword, 8, ' ') + "= " + value, CARD_BYTES, ' '));
        return this;
    }
}
