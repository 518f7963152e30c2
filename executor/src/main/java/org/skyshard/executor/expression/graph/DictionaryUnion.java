package org.skyshard.executor.expression.graph;

import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.vector.BytesDictionary;

/**
 * Concatenates dictionaries. While the same ones recur, the result is the same object, so that consumers keep what they
 * have cached for its entries.
 */
final class DictionaryUnion {
    private final int maximumPartCount;
    private final List<BytesDictionary> parts = new ArrayList<>();
    private final IdentityHashMap<BytesDictionary, Integer> firstCodes = new IdentityHashMap<>(2);
    private int size;
    private @Nullable BytesDictionary union;

    DictionaryUnion(int maximumPartCount) {
        this.maximumPartCount = maximumPartCount;
    }

    /** Drops the parts once some of them must be obsolete. */
    void beginAssembly() {
        if (parts.size() > maximumPartCount) {
            parts.clear();
            firstCodes.clear();
            size = 0;
            union = null;
        }
    }

    /** Returns the code in the union of the dictionary's first entry. */
    int addDictionary(BytesDictionary dictionary) {
        Integer known = firstCodes.putIfAbsent(dictionary, size);
        if (known != null) {
            return known;
        }
        parts.add(dictionary);
        union = null;
        size += dictionary.size();
        return size - dictionary.size();
    }

    BytesDictionary getDictionary() {
        if (union == null) {
            union = parts.size() == 1 ? parts.getFirst() : concatenateParts();
        }
        return union;
    }

    private BytesDictionary concatenateParts() {
        int[] offsets = new int[size + 1];
        int code = 0;
        for (BytesDictionary part : parts) {
            for (int partCode = 0; partCode < part.size(); partCode++, code++) {
                offsets[code + 1] = Math.addExact(offsets[code], part.getLength(partCode));
            }
        }
        byte[] data = new byte[offsets[size]];
        code = 0;
        for (BytesDictionary part : parts) {
            if (part.size() > 0) {
                int length = offsets[code + part.size()] - offsets[code];
                System.arraycopy(part.data(), part.offsets()[0], data, offsets[code], length);
                code += part.size();
            }
        }
        return new BytesDictionary(data, offsets, size);
    }
}
