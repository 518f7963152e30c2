package org.skyshard.storage.parquet.encoding;

import java.util.Arrays;
import java.util.BitSet;

/**
 * The contents of a compressed Zstandard block (RFC 8878, sections 3.1.1.3 and 4.2) that has only literals, whose Huffman
 * codes all have one length. Any Zstandard library reads it; to {@link #decodeBlock} it is bit packing.
 */
final class HuffmanLiterals {
    private static final int STREAM_COUNT = 4;
    private static final int JUMP_TABLE_BYTES = 6;

    /** Compressed literals in four streams, with sizes of 14 bits. */
    private static final int SECTION_TYPE = 0b1010;

    /** The weights 0 and 1 have 28 and 4 of the 32 states of their finite state entropy table. */
    private static final int[] WEIGHT_FREQUENCIES = {28, 4};

    private static final byte[] WEIGHT_TABLE_DESCRIPTION = {(byte) 0xD0, 0x0F};
    private static final int STATE_BITS = 5;
    private static final int STATE_COUNT = 1 << STATE_BITS;

    /** A decoder in this state emits {@code weight}, and goes to {@code baseline} plus the next {@code bitCount} bits. */
    private record State(int index, int weight, int baseline, int bitCount) {}

    /** For each weight and successor, the state that emits the weight and can reach the successor. */
    private static final State[][] PREDECESSORS = createPredecessors();

    private HuffmanLiterals() {}

    /** Encodes at least 16 and at most 16,383 {@code values}, which it overwrites. */
    static void encodeBlock(long[] values, int count, ByteAlphabet alphabet, ByteSink output) {
        int[] codes = new int[256];
        int[] weights = new int[256];
        for (int code = 0; code < 1 << alphabet.bitWidth(); code++) {
            codes[alphabet.getValue(code)] = code;
            weights[alphabet.getValue(code)] = 1;
        }
        // A stream is read from its end, so its first value has the highest bits.
        for (int low = 0, high = count - 1; low <= high; low++, high--) {
            int code = codes[(int) values[low]];
            values[low] = codes[(int) values[high]];
            values[high] = code;
        }
        int header = output.allocate(Integer.BYTES);
        writeWeights(weights, alphabet.getValue((1 << alphabet.bitWidth()) - 1), output);
        int jumpTable = output.allocate(JUMP_TABLE_BYTES);
        for (int stream = 0; stream < STREAM_COUNT; stream++) {
            int start = output.size();
            int first = getFirstValue(stream, count);
            int end = getFirstValue(stream + 1, count);
            output.writePacked(values, count - end, count - first, end - first, alphabet.bitWidth());
            int usedBitCount = (end - first) * alphabet.bitWidth() % Byte.SIZE;
            if (usedBitCount == 0) {
                output.writeByte(0);
            }
            output.getArray()[output.size() - 1] |= (byte) (1 << usedBitCount);
            if (stream < STREAM_COUNT - 1) {
                output.setBytes(jumpTable + stream * Short.BYTES, output.size() - start, Short.BYTES);
            }
        }
        output.setBytes(
                header, SECTION_TYPE | count << 4 | (output.size() - header - Integer.BYTES) << 18, Integer.BYTES);
        // The number of sequences.
        output.writeByte(0);
    }

    /** {@code offset} is that of the block's contents. */
    static int getValueCount(byte[] source, int offset) {
        return LittleEndian.getInt(source, offset) >>> 4 & 0x3FFF;
    }

    /** Decodes the block that ends at {@code blockEnd}. It may overwrite the padding before {@code targetOffset}. */
    static void decodeBlock(
            byte[] source, int blockEnd, int count, ByteAlphabet alphabet, byte[] target, int targetOffset) {
        int position = blockEnd - 1;
        for (int stream = STREAM_COUNT - 1; stream >= 0; stream--) {
            int end = getFirstValue(stream + 1, count);
            int streamCount = end - getFirstValue(stream, count);
            position -= streamCount * alphabet.bitWidth() / Byte.SIZE + 1;
            PlaneKernels.unpackReversed(source, position, streamCount, alphabet, target, targetOffset + end);
        }
    }

    private static int getFirstValue(int stream, int count) {
        return Math.min(count, stream * Math.ceilDiv(count, STREAM_COUNT));
    }

    /** Two states decode alternate weights, and end when one of them needs a bit before the stream's start. */
    private static void writeWeights(int[] weights, int count, ByteSink output) {
        BitSet bits = new BitSet();
        int bitCount = 0;
        // The predecessors of the last state read at least one bit.
        int[] states = {STATE_COUNT - 1, STATE_COUNT - 1};
        for (int index = count - 1; index >= 0; index--) {
            State state = PREDECESSORS[weights[index]][states[index & 1]];
            if (index < count - 2) {
                bitCount = appendBits(bits, bitCount, states[index & 1] - state.baseline, state.bitCount);
            }
            states[index & 1] = state.index;
        }
        bits.set(appendBits(bits, bitCount, states[0] << STATE_BITS | states[1], 2 * STATE_BITS));
        byte[] stream = bits.toByteArray();
        output.writeByte(WEIGHT_TABLE_DESCRIPTION.length + stream.length);
        output.writeBytes(WEIGHT_TABLE_DESCRIPTION);
        output.writeBytes(stream);
    }

    private static int appendBits(BitSet bits, int position, int value, int bitCount) {
        for (int bit = 0; bit < bitCount; bit++) {
            bits.set(position + bit, (value >>> bit & 1) != 0);
        }
        return position + bitCount;
    }

    private static State[][] createPredecessors() {
        int[] weights = new int[STATE_COUNT];
        int step = (STATE_COUNT >> 1) + (STATE_COUNT >> 3) + 3;
        for (int rank = WEIGHT_FREQUENCIES[0]; rank < STATE_COUNT; rank++) {
            weights[rank * step % STATE_COUNT] = 1;
        }
        int[] nextNumbers = WEIGHT_FREQUENCIES.clone();
        State[][] predecessors = new State[WEIGHT_FREQUENCIES.length][STATE_COUNT];
        for (int index = 0; index < STATE_COUNT; index++) {
            int number = nextNumbers[weights[index]]++;
            int bitCount = Integer.numberOfLeadingZeros(number) - Integer.numberOfLeadingZeros(STATE_COUNT);
            State state = new State(index, weights[index], (number << bitCount) - STATE_COUNT, bitCount);
            Arrays.fill(predecessors[state.weight], state.baseline, state.baseline + (1 << bitCount), state);
        }
        return predecessors;
    }
}
