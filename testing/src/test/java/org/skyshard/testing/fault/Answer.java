package org.skyshard.testing.fault;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import java.math.BigDecimal;
import java.util.List;
import java.util.regex.Pattern;

/** The row count and a 64-bit digest of a result. */
record Answer(long rowCount, long digest) {
    /** Accumulates rows of text. Numbers compare by value, and the row order matters only if {@code ordered}. */
    static final class Builder {
        private static final Pattern NUMBER = Pattern.compile("-?\\d+(\\.\\d+)?([eE][-+]?\\d+)?");

        private final boolean ordered;
        private long rowCount;
        private long digest;

        Builder(boolean ordered) {
            this.ordered = ordered;
        }

        void addRow(List<String> row) {
            Hasher hasher = Hashing.murmur3_128().newHasher().putLong(ordered ? rowCount : 0);
            for (String value : row) {
                if (value == null) {
                    hasher.putInt(-1);
                } else {
                    String text = NUMBER.matcher(value).matches()
                            ? new BigDecimal(value).stripTrailingZeros().toString()
                            : value;
                    hasher.putInt(text.length()).putUnencodedChars(text);
                }
            }
            digest += hasher.hash().asLong();
            rowCount++;
        }

        Answer build() {
            return new Answer(rowCount, digest);
        }
    }
}
