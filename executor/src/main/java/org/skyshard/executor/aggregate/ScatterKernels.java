package org.skyshard.executor.aggregate;
import java.util.Arrays;
import jdk.incubator.vector.VectorSpecies;
import jdk.incubator.vector.LongVector;

import static org.skyshard.executor.aggregate.StateEncoder.WORD_STRIDE;
import static org.skyshard.executor.aggregate.ValueKernels.LANES;
import static org.skyshard.executor.aggregate.ValueKernels.LONGS;

/** Updates a <em>quad</em>, four adjacent words of a group, with one vector instruction for each row. */
final class ScatterKernels {
    static final int QUAD_LENGTH = 4;

    private static final VectorSpecies<Long> QUADS = LongVector.SPECIES_256;
    private static final LongVector LOW_HALVES = createInterleaving(0);
    private static final LongVector HIGH_HALVES = createInterleaving(LANES / 2);

    private ScatterKernels() {}

    static boolean isSupported() {
        return LANES >= QUAD_LENGTH;
    }

    /** Converts four words of a block (see {@link StateEncoder}) to one quad for each position. */
    static void transposeWords(long[] words, int offset, int length, long[] quads) {
        for (int i = 0; i < length; i += LANES) {
            LongVector first = LongVector.fromArray(LONGS, words, offset + i);
            LongVector second = LongVector.fromArray(LONGS, words, offset + WORD_STRIDE + i);
            LongVector third = LongVector.fromArray(LONGS, words, offset + 2 * WORD_STRIDE + i);
            LongVector fourth = LongVector.fromArray(LONGS, words, offset + 3 * WORD_STRIDE + i);
            LongVector even = LOW_HALVES.selectFrom(first, third);
            LongVector odd = LOW_HALVES.selectFrom(second, fourth);
            LOW_HALVES.selectFrom(even, odd).intoArray(quads, QUAD_LENGTH * i);
            HIGH_HALVES.selectFrom(even, odd).intoArray(quads, QUAD_LENGTH * i + LANES);
            even = HIGH_HALVES.selectFrom(first, third);
            odd = HIGH_HALVES.selectFrom(second, fourth);
            LOW_HALVES.selectFrom(even, odd).intoArray(quads, QUAD_LENGTH * i + 2 * LANES);
            HIGH_HALVES.selectFrom(even, odd).intoArray(quads, QUAD_LENGTH * i + 3 * LANES);
        }
    }

    /**
     * For each i in [start, end), adds quad {@code positions[i] - blockStart} to quad {@code groupIds[i]} of the states.
     * Returns the OR of the sums' first words.
     */
    static long addQuads(long[] quads, int[] positions, int blockStart, int[] groupIds, int start, int end, long[] states) {
        LongVector usedBits = LongVector.zero(QUADS);
        int i = start;
        // A load after a store to a computed address may wait for that address, so four groups are loaded first.
        for (; i < end - 3; i += 4) {
            int first = groupIds[i] * QUAD_LENGTH;
            int second = groupIds[i + 1] * QUAD_LENGTH;
            int third = groupIds[i + 2] * QUAD_LENGTH;
            int fourth = groupIds[i + 3] * QUAD_LENGTH;
            usedBits = usedBits.or(addQuad(quads, positions[i] - blockStart, states, first)
                    .or(addQuad(quads, positions[i + 1] - blockStart, states, second))
                    .or(addQuad(quads, positions[i + 2] - blockStart, states, third))
                    .or(addQuad(quads, positions[i + 3] - blockStart, states, fourth)));
        }
        long bits = usedBits.lane(0);
        for (; i < end; i++) {
            bits |= addQuad(quads, positions[i] - blockStart, states, groupIds[i] * QUAD_LENGTH).lane(0);
        }
        return bits;
    }

    /** As {@link #addQuads}, with the maximum instead of the sum. */
    static void raiseQuads(long[] quads, int[] positions, int blockStart, int[] groupIds, int start, int end, long[] states) {
        for (int i = start; i < end; i++) {
            LongVector state = LongVector.fromArray(QUADS, states, groupIds[i] * QUAD_LENGTH);
            LongVector quad = LongVector.fromArray(QUADS, quads, (positions[i] - blockStart) * QUAD_LENGTH);
            if (state.lt(quad).anyTrue()) {
                state.max(quad).intoArray(states, groupIds[i] * QUAD_LENGTH);
            }
        }
    }

    /** Returns the indexes that alternate between the lanes of two vectors, from {@code firstLane} on. */
private static LongVector createInterleaving(int firstLane) { long[] indexes = new long[LANES]; Arrays.setAll(indexes, lane -> firstLane + lane / 2 + lane % 2 * (long) LANES); return LongVector.fromArray(LONGS, indexes, 0); }

private static LongVector addQuad(long[] quads, int index, long[] states, int offset) {
        LongVector sum = LongVector.fromArray(QUADS, states, offset).add(LongVector.fromArray(QUADS, quads, index * QUAD_LENGTH));
        sum.intoArray(states, offset);
        return sum;
    }
}
