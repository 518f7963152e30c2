package org.skyshard.executor.hash;

import java.util.stream.IntStream;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorSpecies;

/** Narrows 64-bit lanes in four instructions for two vectors; the Vector API's conversion needs AVX-512 to be as fast. */
public final class LanePacking {
    private static final VectorSpecies<Integer> INTS = IntVector.SPECIES_PREFERRED;
    private static final int HALF_LANE_COUNT = INTS.length() / 2;
    private static final int[] DEINTERLEAVING_INDEXES = IntStream.range(0, INTS.length())
            .map(lane -> 2 * (lane % HALF_LANE_COUNT) + lane / HALF_LANE_COUNT)
            .toArray();

    private LanePacking() {}

    /** Returns the low 32 bits of each lane of the first vector, followed by those of the second. */
    public static IntVector packLowWords(LongVector first, LongVector second) {
        IntVector interleaved = first.and(0xFFFFFFFFL)
                .or(second.lanewise(VectorOperators.LSHL, Integer.SIZE))
                .reinterpretAsInts();
        return IntVector.fromArray(INTS, DEINTERLEAVING_INDEXES, 0).selectFrom(interleaved);
    }
}
