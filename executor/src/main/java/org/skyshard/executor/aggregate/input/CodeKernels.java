package org.skyshard.executor.aggregate.input;

import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.VectorSpecies;
import org.skyshard.common.vector.Bitmaps;

/** Vector loops over small integer codes. */
public final class CodeKernels {
    private static final VectorSpecies<Integer> INTS = IntVector.SPECIES_PREFERRED;
    private static final int LANES = INTS.length();

    private CodeKernels() {}

    /** Returns the bitmap of the first {@code count} codes that equal {@code code}. */
    public static long[] findCode(int[] codes, int count, int code) {
        long[] bitmap = Bitmaps.allocate(count);
        for (int word = 0; word < count >>> 6; word++) {
            long bits = 0;
            for (int i = 0; i < Long.SIZE; i += LANES) {
                bits |= IntVector.fromArray(INTS, codes, (word << 6) + i)
                                .eq(code)
                                .toLong()
                        << i;
            }
            bitmap[word] = bits;
        }
        for (int i = count & -Long.SIZE; i < count; i++) {
            bitmap[i >>> 6] |= (codes[i] == code ? 1L : 0) << i;
        }
        return bitmap;
    }
}
