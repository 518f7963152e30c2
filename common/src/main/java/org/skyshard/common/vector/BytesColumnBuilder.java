package org.skyshard.common.vector;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Copies only the dictionary entries in use, and translates each code of a small source dictionary once. */
final class BytesColumnBuilder extends ColumnBuilder {
    private static final int[] EMPTY = {};
    private static final int UNTRANSLATED = -2;

    private int[] codes = EMPTY;
    private final boolean deduplicates;
    private DictionaryBuilder dictionary;
    private @Nullable BytesDictionary translatedDictionary;
    private int[] translation = EMPTY;

    BytesColumnBuilder(boolean deduplicates) {
        this.deduplicates = deduplicates;
        dictionary = new DictionaryBuilder(deduplicates);
    }

    @Override
    public void appendRange(ColumnVector source, int firstRow, int count) {
        BytesColumn column = (BytesColumn) source;
        reserve(count);
        System.arraycopy(column.codes(), firstRow, codes, rowCount, count);
        translateCodes(column.dictionary(), count);
    }

    @Override
    public void appendRows(ColumnVector source, int[] rows, int offset, int count) {
        BytesColumn column = (BytesColumn) source;
        reserve(count);
        GatherKernels.gatherCodes(column.codes(), rows, offset, codes, rowCount, count);
        translateCodes(column.dictionary(), count);
    }

    @Override
    public void appendRow(ColumnVector source, int row) {
        appendRange(source, row, 1);
    }

    @Override
    public void appendNull() {
        reserve(1);
        codes[rowCount++] = BytesColumn.NULL_CODE;
    }

    @Override
    public void appendBytes(byte[] data, int offset, int length) {
        reserve(1);
        codes[rowCount++] = dictionary.add(data, offset, length);
    }

    @Override
    public ColumnVector getVector() {
        return new BytesColumn(codes, dictionary.getDictionary());
    }

    @Override
    public void clear() {
        super.clear();
        if (!dictionary.isSmall()) {
            resetDictionary();
        }
    }

    @Override
    public long getRetainedBytes() {
        return (long) Integer.BYTES * (capacity + translation.length) + dictionary.getRetainedBytes();
    }

    @Override
    void resize() {
        codes = Arrays.copyOf(codes, capacity);
    }

    @Override
    void releaseArrays() {
        codes = EMPTY;
        resetDictionary();
    }

    private void resetDictionary() {
        dictionary = new DictionaryBuilder(deduplicates);
        translatedDictionary = null;
        translation = EMPTY;
    }

    /** Replaces the {@code count} source codes after the last row by this builder's, and advances the row count. */
    private void translateCodes(BytesDictionary source, int count) {
        if (!deduplicates && count <= source.size() && source.size() > 0) {
            dictionary.reserveEntries(count, (int) ((long) source.offsets()[source.size()] * count / source.size()));
        }
        if (source != translatedDictionary && source.size() <= 4L * count + 16) {
            if (translation.length < source.size()) {
                translation = new int[source.size()];
            }
            Arrays.fill(translation, 0, source.size(), UNTRANSLATED);
            translatedDictionary = source;
        }
        boolean cached = source == translatedDictionary;
        int end = rowCount + count;
        for (int row = rowCount; row < end; row++) {
            int code = codes[row];
            if (code != BytesColumn.NULL_CODE) {
                int translated = cached ? translation[code] : UNTRANSLATED;
                if (translated == UNTRANSLATED) {
                    translated = dictionary.add(source.data(), source.offsets()[code], source.getLength(code));
                    if (cached) {
                        translation[code] = translated;
                    }
                }
                codes[row] = translated;
            }
        }
        rowCount = end;
    }
}
