package org.skyshard.storage.parquet.encoding;

import java.util.Arrays;
import java.util.BitSet;
import java.util.HexFormat;

/** Writes the weights of a Huffman code with a fixed finite state entropy table (RFC 8878, section 4.2.1.2). Immutable. */
final class HuffmanWeights {
    static final HuffmanWeights ONE_LENGTH = new HuffmanWeights("d00f", 28, 4);
    static final HuffmanWeights MANY_LENGTHS = new HuffmanWeights("6025499274", 21, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1);

    private static final int STATE_BITS = 5;
    private static final int STATE_COUNT = 1 << STATE_BITS;

    /** A decoder in this state emits {@code weight}, and goes to {@code baseline} plus the next {@code bitCount} bits. */
    private record State(int index, int weight, int baseline, int bitCount) {}

    /** For each weight and successor, the state that emits the weight and can reach the successor. */
    private final State[][] predecessors;

    private final byte[] tableDescription;

    /** {@code hexDescription} encodes the number of states of each weight, as in section 4.1.1. */
    private HuffmanWeights(String hexDescription, int... stateCounts) {
        tableDescription = HexFormat.of().parseHex(hexDescription);
        predecessors = createPredecessors(stateCounts);
    }

    /** Two states decode alternate weights, and end when one of them needs a bit before the stream's start. */
    void writeWeights(int[] weights, ByteSink output) {
        // The last weight that is not zero is implied.
        int count = weights.length - 1;
        while (weights[count] == 0) {
            count--;
        }
        BitSet bits = new BitSet();
        int bitCount = 0;
        // The predecessors of the last state read at least one bit.
        int[] states = {STATE_COUNT - 1, STATE_COUNT - 1};
        for (int index = count - 1; index >= 0; index--) {
            State state = predecessors[weights[index]][states[index & 1]];
            if (index < count - 2) {
                bitCount = appendBits(bits, bitCount, states[index & 1] - state.baseline, state.bitCount);
            }
            states[index & 1] = state.index;
        }
        bits.set(appendBits(bits, bitCount, states[0] << STATE_BITS | states[1], 2 * STATE_BITS));
        byte[] stream = bits.toByteArray();
        output.writeByte(tableDescription.length + stream.length);
        output.writeBytes(tableDescription);
        output.writeBytes(stream);
    }

    private static int appendBits(BitSet bits, int position, int value, int bitCount) {
        for (int bit = 0; bit < bitCount; bit++) {
            bits.set(position + bit, (value >>> bit & 1) != 0);
        }
        return position + bitCount;
    }

    private static State[][] createPredecessors(int[] stateCounts) {
        int[] weights = new int[STATE_COUNT];
        int step = (STATE_COUNT >> 1) + (STATE_COUNT >> 3) + 3;
        for (int weight = 0, rank = 0; weight < stateCounts.length; weight++) {
            for (int endRank = rank + stateCounts[weight]; rank < endRank; rank++) {
                weights[rank * step % STATE_COUNT] = weight;
            }
        }
        int[] nextNumbers = stateCounts.clone();
        State[][] predecessors = new State[stateCounts.length][STATE_COUNT];
        for (int index = 0; index < STATE_COUNT; index++) {
            int number = nextNumbers[weights[index]]++;
            int bitCount = Integer.numberOfLeadingZeros(number) - Integer.numberOfLeadingZeros(STATE_COUNT);
            State state = new State(index, weights[index], (number << bitCount) - STATE_COUNT, bitCount);
            Arrays.fill(predecessors[state.weight], state.baseline, state.baseline + (1 << bitCount), state);
        }
        return predecessors;
    }
}
