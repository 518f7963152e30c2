package org.skyshard.storage.merge;

import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.DataType;
import org.skyshard.common.chunk.DictionaryCodes;
import org.skyshard.common.vector.BytesColumn;
import org.skyshard.common.vector.BytesDictionary;
import org.skyshard.common.vector.ColumnBuilder;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.common.vector.IntColumn;

/**
 * Interleaves the codes of several files under one dictionary. That dictionary keeps its identity while those of the files do,
 * since consumers cache results by it. For one thread.
 */
final class DictionaryMerger {
    /** One file's dictionary: a {@link BytesDictionary}, or a vector of numbers. */
    private static final class Source {
        @Nullable
        Object dictionary;

        int[] mergedCodesByCode = new int[0];
        int[] rowCodes = new int[0];
    }

    private final DataType type;
    private final VectorMerger codeMerger = new VectorMerger(DataType.INTEGER);
    private final List<Source> sources = new ArrayList<>();

    /** Has one row for each entry of each source. */
    private @Nullable ColumnVector entries;

    private int entryCount;

    DictionaryMerger(DataType type) {
        this.type = type;
    }

    void clearDictionaries() {
        sources.forEach(source -> source.dictionary = null);
        entries = null;
    }

    ColumnVector mergeText(MergePlan plan, ColumnVector[] columns) {
        int[][] codes = new int[columns.length][];
        for (int index = 0; index < columns.length; index++) {
            BytesColumn column = (BytesColumn) columns[index];
            setDictionary(
                    plan.ranges.get(index).file(),
                    column.dictionary(),
                    column.dictionary().size());
            codes[index] = column.codes();
        }
        BytesDictionary dictionary = ((BytesColumn) getEntries()).dictionary();
        return new BytesColumn(mergeCodes(plan, codes), dictionary);
    }

    DictionaryCodes mergeNumbers(MergePlan plan, DictionaryCodes[] columns) {
        int[][] codes = new int[columns.length][];
        for (int index = 0; index < columns.length; index++) {
            setDictionary(plan.ranges.get(index).file(), columns[index].entries(), columns[index].entryCount());
            codes[index] = columns[index].codes();
        }
        ColumnVector numbers = getEntries();
        return new DictionaryCodes(mergeCodes(plan, codes), numbers, entryCount);
    }

    private void setDictionary(int file, Object dictionary, int size) {
        while (sources.size() <= file) {
            sources.add(new Source());
        }
        Source source = sources.get(file);
        if (!dictionary.equals(source.dictionary)) {
            source.dictionary = dictionary;
            // Element 0 is for NULL_CODE.
            source.mergedCodesByCode = new int[size + 1];
            source.mergedCodesByCode[0] = BytesColumn.NULL_CODE;
            entries = null;
        }
    }

    private ColumnVector getEntries() {
        if (entries != null) {
            return entries;
        }
        ColumnBuilder builder = ColumnBuilder.create(type);
        for (Source source : sources) {
            int firstEntry = builder.getRowCount();
            int size = source.mergedCodesByCode.length - 1;
            if (source.dictionary instanceof BytesDictionary strings) {
                builder.appendRange(new BytesColumn(IntStream.range(0, size).toArray(), strings), 0, size);
                System.arraycopy(
                        ((BytesColumn) builder.getVector()).codes(), firstEntry, source.mergedCodesByCode, 1, size);
            } else if (source.dictionary instanceof ColumnVector numbers) {
                builder.appendRange(numbers, 0, size);
                Arrays.setAll(source.mergedCodesByCode, index -> firstEntry + index - 1);
            }
        }
        entryCount = builder.getRowCount();
        builder.reserve(MergePlan.SPARE_ROW_COUNT);
        entries = builder.build();
        return entries;
    }

    private int[] mergeCodes(MergePlan plan, int[][] codes) {
        ColumnVector[] translated = new ColumnVector[codes.length];
        for (int index = 0; index < codes.length; index++) {
            Source source = sources.get(plan.ranges.get(index).file());
            int rowCount = plan.ranges.get(index).getRowCount();
            source.rowCodes = IntArrays.grow(source.rowCodes, rowCount + MergePlan.SPARE_ROW_COUNT, 0);
            translateCodes(codes[index], rowCount, source.mergedCodesByCode, source.rowCodes);
            translated[index] = new IntColumn(source.rowCodes, null);
        }
        return ((IntColumn) codeMerger.mergeVectors(plan, translated)).values();
    }

    private static void translateCodes(int[] codes, int rowCount, int[] mergedCodesByCode, int[] target) {
        for (int row = 0; row < rowCount; row++) {
            target[row] = mergedCodesByCode[codes[row] + 1];
        }
    }
}
