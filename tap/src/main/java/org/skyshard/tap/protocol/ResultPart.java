package org.skyshard.tap.protocol;

import java.util.Locale;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.skyshard.coordinator.api.QueryResult;
import org.skyshard.coordinator.api.RowGroupSource;
import org.skyshard.coordinator.query.StreamedResult;

/**
 * One of {@code count} consecutive ranges of a result's rows, whose sizes differ by one row at most. The file name holds
 * both numbers, so it denotes the same rows on every coordinator and shows a client whether it has all parts.
 *
 * @param number from 1 to {@code count}
 */
record ResultPart(int number, int count) {
    static final int MAX_COUNT = 99_999;
    static final ResultPart WHOLE_RESULT = new ResultPart(1, 1);

    private static final Pattern NAME_PATTERN = Pattern.compile("part-(\\d{5})-of-(\\d{5})");
    private static final long MIN_STORED_BYTES = 16 << 20;
    private static final long MAX_STORED_BYTES = 256 << 20;
    private static final int TARGET_COUNT = 16;

    static int chooseCount(long storedBytes, long rowCount) {
        long partBytes = Math.clamp(Math.ceilDiv(storedBytes, TARGET_COUNT), MIN_STORED_BYTES, MAX_STORED_BYTES);
        return countParts(storedBytes, rowCount, partBytes);
    }

    /** For a client that follows links: those are parallel within a part, and the coordinator must encode each row group that a part's end divides. */
    static int chooseMinimumCount(long storedBytes, long rowCount) {
        return countParts(storedBytes, rowCount, MAX_STORED_BYTES);
    }

    private static int countParts(long storedBytes, long rowCount, long partBytes) {
        return Math.clamp(Math.min(rowCount, Math.ceilDiv(storedBytes, partBytes)), 1, MAX_COUNT);
    }

    /** The inverse of {@link #formatName}. */
    static Optional<ResultPart> parseName(String name) {
        Matcher matcher = NAME_PATTERN.matcher(name);
        return matcher.matches()
                ? Optional.of(new ResultPart(Integer.parseInt(matcher.group(1)), Integer.parseInt(matcher.group(2))))
                        .filter(part -> part.number >= 1 && part.number <= part.count)
                : Optional.empty();
    }

    /** Returns the file name without an extension. */
    String formatName() {
        return String.format(Locale.ROOT, "part-%05d-of-%05d", number, count);
    }

    long getFirstRow(long resultRowCount) {
        return Math.multiplyExact(resultRowCount, number - 1) / count;
    }

    long getRowCount(long resultRowCount) {
        return Math.multiplyExact(resultRowCount, number) / count - getFirstRow(resultRowCount);
    }

    /** Closing the returned result closes {@code source}. */
    QueryResult selectRows(QueryResult source) {
        long partFirstRow = getFirstRow(source.getRowCount());
        RowGroupSource rowGroups = source.getRowGroups();
        return new StreamedResult(
                        source.getRelease(),
                        source.getColumns(),
                        getRowCount(source.getRowCount()),
                        source.isOverflow(),
                        (firstRow, rowCount) -> source.openRows(partFirstRow + firstRow, rowCount),
                        rowGroups == null ? null : rowGroups.skipRows(partFirstRow),
                        source::close)
                .setByteCount(source.getByteCount() / count);
    }
}
