package org.skyshard.executor.operator;

import java.util.Arrays;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.vector.Bitmaps;

/** A reusable selection that owns its arrays and converts between its representations on first use. */
public final class RowSelection implements Selection {
    private static final int[] IDENTITY = IntStream.rangeClosed(0, 1 << 16).toArray();

    private static final long[] NO_WORDS = {};
    private static final int[] NO_ROWS = {};
    private static final int UNROLL_COUNT = 4;
    /** Conversion writes this many indexes at once at most, and so may write them beyond the last one. */
    private static final int SPARE_ROW_COUNT = Math.max(UNROLL_COUNT, RowIndexKernels.LANE_COUNT);

    private final @Nullable ArrayLease lease;
    private long[] bitmap = NO_WORDS;
    private int[] rows = NO_ROWS;
    private int rowCount;
    private int count;
    private boolean hasBitmap = true;
    private boolean hasRows = true;
    private boolean hasSearchedRanges;
    private @Nullable SelectedRanges ranges;
    /** Zero if not counted yet. */
    private int occupiedWordCount;

    /** Returns an array that starts with {@code 0, 1, ..., count - 1}. It may be longer, and must not be modified. */
    public static int[] getIdentity(int count) {
        return count <= IDENTITY.length ? IDENTITY : IntStream.range(0, count).toArray();
    }

    public RowSelection() {
        lease = null;
    }

    /** The selection takes its arrays from the lease, and is valid until that is closed. */
    public RowSelection(ArrayLease lease) {
        this.lease = lease;
    }

    public static RowSelection createAll(int rowCount) {
        return new RowSelection().setAll(rowCount);
    }

    public RowSelection setAll(int batchRowCount) {
        boolean unchanged = count == rowCount && rowCount == batchRowCount;
        rowCount = batchRowCount;
        setCount(batchRowCount);
        if (!unchanged) {
            hasBitmap = false;
            hasRows = false;
        }
        return this;
    }

    /** Selects a copy of the first {@code selectedCount} row indexes, which are ascending and distinct. */
    public RowSelection setRows(int[] selectedRows, int selectedCount, int batchRowCount) {
        rowCount = batchRowCount;
        setCount(selectedCount);
        reserveRows();
        System.arraycopy(selectedRows, 0, rows, 0, selectedCount);
        hasRows = true;
        hasBitmap = false;
        return this;
    }

    /** Selects a copy of the bitmap, ignoring its bits from {@code batchRowCount} on. */
    public RowSelection setBitmap(long[] source, int batchRowCount) {
        int wordCount = reserveBitmap(batchRowCount);
        System.arraycopy(source, 0, bitmap, 0, wordCount);
        return completeBitmap(wordCount);
    }

    /** Selects the rows of {@code source} whose bits are set in {@code mask}. The source may be this object. */
    public RowSelection setIntersection(Selection source, long[] mask, int batchRowCount) {
        long[] words = source.getBitmap();
        int wordCount = reserveBitmap(batchRowCount);
        long[] target = bitmap;
        int total = 0;
        // The source has no bit beyond the last row.
        for (int word = 0; word < wordCount; word++) {
            long bits = words[word] & mask[word];
            target[word] = bits;
            total += Long.bitCount(bits);
        }
        return setBitmapCount(total);
    }

    /** Selects the rows of {@code source} whose bits are clear in {@code mask}. The source may be this object. */
    public RowSelection setDifference(Selection source, long[] mask, int batchRowCount) {
        long[] words = source.getBitmap();
        int wordCount = reserveBitmap(batchRowCount);
        for (int word = 0; word < wordCount; word++) {
            bitmap[word] = words[word] & ~mask[word];
        }
        return completeBitmap(wordCount);
    }

    /** Selects the rows of {@code source} and those set in {@code mask}. The source may be this object. */
    public RowSelection setUnion(Selection source, long[] mask, int batchRowCount) {
        long[] words = source.getBitmap();
        int wordCount = reserveBitmap(batchRowCount);
        for (int word = 0; word < wordCount; word++) {
            bitmap[word] = words[word] | mask[word];
        }
        return completeBitmap(wordCount);
    }

    @Override
    public int getCount() {
        return count;
    }

    @Override
    public long[] getBitmap() {
        if (!hasBitmap) {
            int wordCount = reserveBitmap(rowCount);
            if (count == rowCount) {
                Arrays.fill(bitmap, 0, wordCount, -1L);
                clearTail(wordCount);
            } else {
                Arrays.fill(bitmap, 0, wordCount, 0);
                for (int index = 0; index < count; index++) {
                    Bitmaps.set(bitmap, rows[index]);
                }
            }
            hasBitmap = true;
        }
        return bitmap;
    }

    @Override
    public int[] getRows() {
        if (count == rowCount && count + SPARE_ROW_COUNT <= IDENTITY.length) {
            return IDENTITY;
        }
        if (!hasRows) {
            reserveRows();
            if (count == rowCount) {
                Arrays.setAll(rows, row -> row);
            } else {
                convertBitmapToRows();
            }
            hasRows = true;
        }
        return rows;
    }

    @Override
    public boolean isListedBy(int[] candidate) {
        return count == rowCount ? candidate == IDENTITY : hasRows && rows == candidate;
    }

    @Override
    public @Nullable SelectedRanges findRanges() {
        if (!hasSearchedRanges) {
            hasSearchedRanges = true;
            ranges = SelectedRanges.findRanges(getBitmap(), rowCount, count);
        }
        return ranges;
    }

    @Override
    public int countOccupiedWords() {
        if (occupiedWordCount == 0) {
            long[] words = getBitmap();
            long total = 0;
            for (int word = 0, wordCount = Bitmaps.getWordCount(rowCount); word < wordCount; word++) {
                total += (words[word] | -words[word]) >>> 63;
            }
            occupiedWordCount = (int) total;
        }
        return occupiedWordCount;
    }

    private void setCount(int selectedCount) {
        count = selectedCount;
        hasSearchedRanges = false;
        occupiedWordCount = 0;
    }

    private void convertBitmapToRows() {
        if (RowIndexKernels.isFaster(count, rowCount)) {
            RowIndexKernels.convertBitmap(bitmap, rowCount, rows, 0);
            return;
        }
        int[] output = rows;
        int wordCount = Bitmaps.getWordCount(rowCount);
        int position = 0;
        for (int word = 0; word < wordCount; word++) {
            long bits = bitmap[word];
            int firstRow = word << 6;
            int end = position + Long.bitCount(bits);
            for (; position < end; position += UNROLL_COUNT) {
                for (int step = 0; step < UNROLL_COUNT; step++) {
                    output[position + step] = firstRow + Long.numberOfTrailingZeros(bits);
                    bits &= bits - 1;
                }
            }
            position = end;
        }
    }

    private void reserveRows() {
        if (rows.length < count + SPARE_ROW_COUNT) {
            rows = lease != null
                    ? lease.takeInts(count)
                    : new int[Math.min(rowCount + (rowCount >> 3), count * 2) + SPARE_ROW_COUNT];
        }
    }

    private int reserveBitmap(int batchRowCount) {
        rowCount = batchRowCount;
        int wordCount = Bitmaps.getWordCount(batchRowCount);
        if (bitmap.length < wordCount) {
            bitmap = lease != null ? lease.takeLongs(wordCount) : new long[wordCount];
        }
        return wordCount;
    }

    private void clearTail(int wordCount) {
        if (wordCount > 0) {
            bitmap[wordCount - 1] &= -1L >>> -rowCount;
        }
    }

    private RowSelection completeBitmap(int wordCount) {
        clearTail(wordCount);
        int total = 0;
        for (int word = 0; word < wordCount; word++) {
            total += Long.bitCount(bitmap[word]);
        }
        return setBitmapCount(total);
    }

    private RowSelection setBitmapCount(int total) {
        setCount(total);
        hasBitmap = true;
        hasRows = false;
        return this;
    }
}
