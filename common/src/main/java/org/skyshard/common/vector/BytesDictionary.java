package org.skyshard.common.vector;

import java.nio.charset.StandardCharsets;

/**
 * Byte strings: entry i is {@code data[offsets[i], offsets[i + 1])}. Entries need not be distinct or sorted. The first
 * {@code size} entries never change, so results computed for each entry may be cached by the dictionary's identity.
 */
public record BytesDictionary(byte[] data, int[] offsets, int size) {
    public int getLength(int code) {
        return offsets[code + 1] - offsets[code];
    }

    public String getString(int code) {
        return new String(data, offsets[code], getLength(code), StandardCharsets.UTF_8);
    }
}
