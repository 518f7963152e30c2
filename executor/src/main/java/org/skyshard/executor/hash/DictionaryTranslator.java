package org.skyshard.executor.hash;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.vector.BytesColumn;
import org.skyshard.common.vector.BytesDictionary;
import org.skyshard.executor.operator.ArrayLease;

/** Translates dictionary codes to an interner's IDs, and caches the translation of the last dictionary. */
final class DictionaryTranslator {
    private static final int UNTRANSLATED = -3;

    private final BytesInterner interner;
    private final boolean inserting;
    private @Nullable BytesDictionary previousDictionary;
    /** Indexed by code + 1, so that NULL needs no branch. */
    private int @Nullable [] cachedIds;

    DictionaryTranslator(BytesInterner interner, boolean inserting) {
        this.interner = interner;
        this.inserting = inserting;
    }

    void translateCodes(BytesColumn column, int[] rows, int count, long[] words) {
        BytesDictionary dictionary = column.dictionary();
        boolean repeated = dictionary == previousDictionary;
        previousDictionary = dictionary;
        int[] ids = repeated ? cachedIds : null;
        // A large dictionary that serves a single batch would not amortize the cache's initialization.
        if (ids == null && (repeated || dictionary.size() <= 16L * count)) {
            ids = new int[dictionary.size() + 1];
            Arrays.fill(ids, UNTRANSLATED);
            ids[0] = BytesColumn.NULL_CODE;
        }
        cachedIds = ids;
        int[] codes = column.codes();
        try (ArrayLease lease = new ArrayLease()) {
            int[] newCodes = lease.takeInts(count);
            int newCount = listUntranslatedCodes(codes, rows, count, newCodes);
            int[] newIds = lease.takeInts(newCount);
            interner.translateEntries(dictionary, newCodes, newCount, inserting, newIds);
            if (ids == null) {
                for (int i = 0, next = 0; i < count; i++) {
                    words[i] = codes[rows[i]] == BytesColumn.NULL_CODE ? BytesColumn.NULL_CODE : newIds[next++];
                }
                return;
            }
            for (int i = 0; i < newCount; i++) {
                ids[newCodes[i] + 1] = newIds[i];
            }
        }
        for (int i = 0; i < count; i++) {
            words[i] = ids[codes[rows[i]] + 1];
        }
    }

    /** Returns their count. With a cache each code is listed once, and without one for each row that is not NULL. */
    private int listUntranslatedCodes(int[] codes, int[] rows, int count, int[] newCodes) {
        int[] ids = cachedIds;
        int newCount = 0;
        for (int i = 0; i < count; i++) {
            int code = codes[rows[i]];
            if (ids == null ? code != BytesColumn.NULL_CODE : ids[code + 1] == UNTRANSLATED) {
                newCodes[newCount++] = code;
                if (ids != null) {
                    ids[code + 1] = BytesInterner.ABSENT;
                }
            }
        }
        return newCount;
    }
}
