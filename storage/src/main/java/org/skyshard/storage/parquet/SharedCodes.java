package org.skyshard.storage.parquet;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.skyshard.storage.parquet.encoding.PageEntry;
import org.skyshard.storage.parquet.encoding.WordDictionary;

/**
 * Finds columns of a row group that an earlier column determines, as a visit's ID determines its time. Such a column
 * takes the earlier one's dictionary codes, so their data pages are equal, and the page directory lists only one copy.
 */
final class SharedCodes {
    /** Each takes 2 bytes of memory for each row. */
    private static final int MAXIMUM_SOURCE_COUNT = 4;

    /** A dictionary-encoded column chunk without NULLs. */
    static final class Source {
        private final char[] codes;
        private final int dictionarySize;
        private final List<PageEntry> pages;

        private Source(char[] codes, int dictionarySize, List<PageEntry> pages) {
            this.codes = codes;
            this.dictionarySize = dictionarySize;
            this.pages = pages;
        }

        /** Gives each of {@code equalPages} the body of this chunk's page. */
        void redirectPages(List<PageEntry> equalPages) {
            for (int index = 0; index < pages.size(); index++) {
                PageEntry page = equalPages.get(index);
                PageEntry source = pages.get(index);
                equalPages.set(
                        index, page.withBody(source.offset(), source.length(), source.checksum(), source.encoding()));
            }
        }
    }

    private final List<Source> sources = new ArrayList<>();

    /** Returns the source whose codes {@code dictionary} has adopted, or null if it is unchanged. */
    @Nullable
    Source adoptCodes(WordDictionary dictionary, long[] words) {
        for (Source source : sources) {
            if (dictionary.tryAdoptCodes(words, source.codes, source.dictionarySize)) {
                return source;
            }
        }
        return null;
    }

    /** Ignores a chunk whose Parquet pages, of {@code byteCount} bytes, take under 4 bits for each row. */
    void addSource(WordDictionary dictionary, int rowCount, long byteCount, List<PageEntry> pages) {
        if (sources.size() < MAXIMUM_SOURCE_COUNT && byteCount > rowCount / 2) {
            char[] codes = new char[rowCount];
            for (int row = 0; row < rowCount; row++) {
                codes[row] = (char) dictionary.getCodes()[row];
            }
            sources.add(new Source(codes, dictionary.getSize(), pages));
        }
    }
}
