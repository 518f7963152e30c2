package org.skyshard.storage.parquet;

import com.google.common.io.CountingOutputStream;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.skyshard.storage.parquet.encoding.ByteSink;
import org.skyshard.storage.parquet.encoding.Checksums;
import org.skyshard.storage.parquet.encoding.CodeBitmaps;
import org.skyshard.storage.parquet.encoding.PageEntry;
import org.skyshard.storage.parquet.encoding.WordDictionary;

/**
 * The {@link CodeBitmaps} pages of a column chunk whose parents list mostly the same values in the same order, as neighboring
 * light curves list visits. Scans read them instead of the Parquet pages.
 */
final class AscendingCodes {
    private static final int MINIMUM_MEAN_CHILD_COUNT = 128;
    private static final int MAXIMUM_ENTRIES_PER_CHILD = 32;
    private static final int MAXIMUM_BITS_PER_ROW = 4;

    private final ByteSink bytes;
    private final int[] pageOffsets;

    private AscendingCodes(ByteSink bytes, int[] pageOffsets) {
        this.bytes = bytes;
        this.pageOffsets = pageOffsets;
    }

    /**
     * Reorders the dictionary of a column chunk without NULLs, or returns null and leaves it unchanged.
     *
     * @param parentStarts the strictly ascending rows in {@code (0, rowCount)} at which the parent changes
     */
    static @Nullable AscendingCodes tryEncodeCodes(
            WordDictionary dictionary, int rowCount, int[] parentStarts, int pageRowCount) {
        int meanChildCount = rowCount / (parentStarts.length + 1);
        if (meanChildCount < MINIMUM_MEAN_CHILD_COUNT
                || dictionary.getSize() < meanChildCount * 0.9
                || dictionary.getSize() > meanChildCount * MAXIMUM_ENTRIES_PER_CHILD) {
            return null;
        }
        char[] ranks = sortTopologically(dictionary.getCodes(), rowCount, dictionary.getSize(), parentStarts);
        char[] codes = new char[rowCount];
        for (int row = 0; row < rowCount; row++) {
            codes[row] = ranks[(int) dictionary.getCodes()[row]];
        }
        ByteSink bytes = new ByteSink();
        int[] pageOffsets = new int[Math.ceilDiv(rowCount, pageRowCount) + 1];
        for (int page = 1; page < pageOffsets.length; page++) {
            CodeBitmaps.encodePage(codes, (page - 1) * pageRowCount, Math.min(rowCount, page * pageRowCount), bytes);
            pageOffsets[page] = bytes.size();
            if (bytes.size() > rowCount / Byte.SIZE * MAXIMUM_BITS_PER_ROW) {
                return null;
            }
        }
        dictionary.reorderEntries(ranks, rowCount);
        return new AscendingCodes(bytes, pageOffsets);
    }

    /** Appends the pages to the file, and makes the entries of the Parquet pages refer to them. */
    void writePages(CountingOutputStream output, List<PageEntry> pages) throws IOException {
        for (int page = 0; page < pages.size(); page++) {
            int length = pageOffsets[page + 1] - pageOffsets[page];
            int checksum = Checksums.computeCrc32c(bytes.getArray(), pageOffsets[page], length);
            pages.set(
                    page,
                    pages.get(page)
                            .withBody(output.getCount() + pageOffsets[page], length, checksum, PageEntry.CODE_BITMAPS));
        }
        bytes.writeTo(output);
    }

    /**
     * Returns each code's rank in the reverse postorder of the graph in which a code precedes that of its parent's next row.
     * A cycle only costs further runs.
     */
    private static char[] sortTopologically(long[] codes, int rowCount, int codeCount, int[] parentStarts) {
        int[] edgeStarts = new int[codeCount + 1];
        for (int row = 0; row < rowCount; row++) {
            edgeStarts[(int) codes[row] + 1]++;
        }
        for (int code = 0; code < codeCount; code++) {
            edgeStarts[code + 1] += edgeStarts[code];
        }
        int[] edgeEnds = edgeStarts.clone();
        char[] successors = new char[rowCount];
        for (int row = 1, parent = 0; row < rowCount; row++) {
            if (parent < parentStarts.length && parentStarts[parent] == row) {
                parent++;
            } else {
                successors[edgeEnds[(int) codes[row - 1]]++] = (char) codes[row];
            }
        }
        char[] ranks = new char[codeCount];
        boolean[] isVisited = new boolean[codeCount];
        int[] stack = new int[codeCount];
        for (int root = 0, rank = codeCount; root < codeCount; root++) {
            int depth = isVisited[root] ? 0 : 1;
            isVisited[root] = true;
            stack[0] = root;
            while (depth > 0) {
                int code = stack[depth - 1];
                if (edgeEnds[code] == edgeStarts[code]) {
                    ranks[code] = (char) --rank;
                    depth--;
                    continue;
                }
                int successor = successors[--edgeEnds[code]];
                if (!isVisited[successor]) {
                    isVisited[successor] = true;
                    stack[depth++] = successor;
                }
            }
        }
        return ranks;
    }
}
