package org.skyshard.executor.window;

import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import java.util.function.IntFunction;

/** The values of the most recently used blocks of a spilled partition. */
final class BlockCache<T> {
    /** A frame has up to three ranges, whose ends move through the partition beside the current row. */
    private static final int CAPACITY = 8;

    private final IntFunction<T> loader;
    private final Int2ObjectLinkedOpenHashMap<T> values = new Int2ObjectLinkedOpenHashMap<>();

    BlockCache(IntFunction<T> loader) {
        this.loader = loader;
    }

    T getValue(int block) {
        T value = values.getAndMoveToLast(block);
        if (value == null) {
            value = loader.apply(block);
            values.put(block, value);
            if (values.size() > CAPACITY) {
                values.removeFirst();
            }
        }
        return value;
    }
}
