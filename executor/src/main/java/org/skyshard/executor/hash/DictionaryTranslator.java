package org.skyshard.executor.hash;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.vector.BytesColumn;
import org.skyshard.common.vector.BytesDictionary;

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
        }
        cachedIds = ids;
        int[] codes = column.codes();
        for (int i = 0; i < count; i++) {
            int code = codes[rows[i]];
            int id = ids == null ? UNTRANSLATED : ids[code + 1];
            if (id == UNTRANSLATED) {
                id = translateCode(dictionary, code);
                if (ids != null) {
                    ids[code + 1] = id;
                }
            }
            words[i] = id;
        }
    }

    private int translateCode(BytesDictionary dictionary, int code) {
        if (code == BytesColumn.NULL_CODE) {
            return code;
        }
        return inserting ? interner.internEntry(dictionary, code) : interner.findId(dictionary, code);
    }
}
