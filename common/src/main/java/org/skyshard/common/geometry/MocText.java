package org.skyshard.common.geometry;

import com.google.common.base.Preconditions;
import java.util.stream.LongStream;
import org.skyshard.common.sky.Healpix;
import org.skyshard.common.sky.Moc;

/** Reads the ASCII form of a spatial MOC (MOC 2.0, section 4.3.2), such as {@code 3/1-5 4/100 101 5/}. */
public final class MocText {
    private final String text;
    private int offset;

    private MocText(String text) {
        this.text = text;
    }

    public static boolean isMoc(String text) {
        return text.indexOf('/') >= 0;
    }

    /** Throws IllegalArgumentException for invalid text. Commas may separate the cells, as in MOC 1.0. */
    static Moc parseMoc(String text) {
        return new MocText(text.strip()).readCells();
    }

    private Moc readCells() {
        LongStream.Builder bounds = LongStream.builder();
        int order = -1;
        offset = text.startsWith("s") ? 1 : 0;
        while (offset < text.length()) {
            if (text.charAt(offset) == ',' || Character.isWhitespace(text.charAt(offset))) {
                offset++;
                continue;
            }
            long first = readNumber();
            if (skipCharacter('/')) {
                Preconditions.checkArgument(
                        first <= Healpix.MAX_ORDER, "the MOC order %s exceeds %s", first, Healpix.MAX_ORDER);
                order = (int) first;
                continue;
            }
            long last = skipCharacter('-') ? readNumber() : first;
            Preconditions.checkArgument(order >= 0, "a MOC must start with an order, as in '3/1-5 4/100 101'");
            Preconditions.checkArgument(first <= last, "the MOC range %s-%s descends", first, last);
            Preconditions.checkArgument(
                    last < Healpix.getCellCount(order), "the MOC order %s has no cell %s", order, last);
            bounds.add(Healpix.getFirstIndex(order, first)).add(Healpix.getFirstIndex(order, last + 1));
        }
        Preconditions.checkArgument(order >= 0, "a MOC needs an order; the empty one is '0/'");
        return Moc.fromRanges(Healpix.MAX_ORDER, bounds.build().toArray());
    }

    private boolean skipCharacter(char expected) {
        boolean isPresent = offset < text.length() && text.charAt(offset) == expected;
        offset += isPresent ? 1 : 0;
        return isPresent;
    }

    private long readNumber() {
        int start = offset;
        long number = 0;
        for (; offset < text.length() && text.charAt(offset) >= '0' && text.charAt(offset) <= '9'; offset++) {
            Preconditions.checkArgument(
                    number < Long.MAX_VALUE / 10, "the MOC's number at character %s is too large", start + 1);
            number = 10 * number + (text.charAt(offset) - '0');
        }
        Preconditions.checkArgument(
                offset > start,
                "expected a number at character %s of a MOC in ASCII form, such as '3/1-5 4/100 101'",
                start + 1);
        return number;
    }
}
