package org.skyshard.storage.parquet.encoding;

import java.util.Arrays;

/**
 * Encodes a page of floating-point values as BYTE_STREAM_SPLIT in a Zstandard frame, with one block for the definition
 * levels and one for each <em>plane</em>: the bytes at one position of every value. A plane is raw, constant, or {@link
 * HuffmanLiterals}, so {@link SplitPageDecoder} needs no entropy decoder for it. The last planes become {@link
 * RepetitivePlanes} instead if that halves them. Reusable, by one thread.
 */
public final class SplitPageEncoder {
    static final int FRAME_HEADER_BYTES = 9;
    static final int BLOCK_HEADER_BYTES = 3;
    static final int RAW_BLOCK = 0;
    static final int CONSTANT_BLOCK = 1;
    static final int COMPRESSED_BLOCK = 2;
    public static final int MAXIMUM_ROW_COUNT = 8192;

    private static final int FRAME_MAGIC = 0xFD2FB528;

    /** A single segment, whose size follows in 4 bytes. */
    private static final int FRAME_DESCRIPTOR = 0xA0;

    /** Fewer values would not repay a compressed block's tables. */
    private static final int MINIMUM_COMPRESSED_COUNT = 256;

    /** A smaller saving would not repay the call of the library for each page that is decoded. */
    private static final int MINIMUM_SAVED_BYTES = 256;

    private static final double MINIMUM_REPEATED_SHARE = 0.5;

    /** The number of compressed planes and their alphabets, which spare the decoder the Huffman tables. */
    public final ByteSink alphabets = new ByteSink();

    public final ByteSink frame = new ByteSink();
    private final long[] plane = new long[MAXIMUM_ROW_COUNT];
    private final byte[] seen = new byte[256];

    public void encodePage(ByteSink levels, long[] words, int from, int to, int width) {
        alphabets.reset();
        alphabets.writeByte(0);
        frame.reset();
        frame.writeInt(FRAME_MAGIC);
        frame.writeByte(FRAME_DESCRIPTOR);
        frame.writeInt(levels.size() + (to - from) * width);
        int header = frame.allocate(BLOCK_HEADER_BYTES);
        frame.write(levels.getArray(), 0, levels.size());
        setBlockHeader(header, RAW_BLOCK, levels.size());
        int firstRepetitive = width;
        while (firstRepetitive > 0 && isRepetitive(words, from, to, (firstRepetitive - 1) * Byte.SIZE)) {
            firstRepetitive--;
        }
        int repetitiveOffset = 0;
        int alphabetBytes = 0;
        for (int index = 0; index < width && from < to; index++) {
            header = frame.allocate(BLOCK_HEADER_BYTES);
            if (index == firstRepetitive) {
                repetitiveOffset = header;
                alphabetBytes = alphabets.size();
            }
            encodePlane(header, words, from, to - from, index * Byte.SIZE);
        }
        // Marks the last block.
        frame.getArray()[header] |= 1;
        if (firstRepetitive < width && frame.size() - repetitiveOffset > MINIMUM_SAVED_BYTES) {
            byte[] planes = new byte[(width - firstRepetitive) * (to - from)];
            for (int index = firstRepetitive; index < width; index++) {
                extractPlane(
                        words, from, to - from, index * Byte.SIZE, planes, (index - firstRepetitive) * (to - from));
            }
            replaceIfSmaller(repetitiveOffset, alphabetBytes, RepetitivePlanes.compressBlocks(planes));
        }
        alphabets.setBytes(0, alphabets.size() / ByteAlphabet.STORED_BYTES, 1);
    }

    private static boolean isRepetitive(long[] words, int from, int to, int shift) {
        int repeatCount = 0;
        for (int index = from + 1; index < to; index++) {
            repeatCount += 1 - Long.signum((words[index] ^ words[index - 1]) >>> shift & 0xFF);
        }
        return repeatCount > MINIMUM_REPEATED_SHARE * (to - from);
    }

    private static void extractPlane(long[] words, int from, int count, int shift, byte[] target, int targetOffset) {
        for (int index = 0; index < count; index++) {
            target[targetOffset + index] = (byte) (words[from + index] >>> shift);
        }
    }

    /** The decoder recognizes {@code blocks} as a compressed block without an alphabet. */
    private void replaceIfSmaller(int frameOffset, int alphabetBytes, byte[] blocks) {
        int savedBytes = frame.size() - frameOffset - blocks.length;
        if (savedBytes >= Math.max(MINIMUM_SAVED_BYTES, blocks.length) && (blocks[0] >> 1 & 3) == COMPRESSED_BLOCK) {
            frame.truncate(frameOffset);
            frame.writeBytes(blocks);
            alphabets.truncate(alphabetBytes);
        }
    }

    private void encodePlane(int header, long[] words, int from, int count, int shift) {
        int start = frame.allocate(count);
        byte[] bytes = frame.getArray();
        extractPlane(words, from, count, shift, bytes, start);
        int[] values = findValues(bytes, start, count);
        ByteAlphabet alphabet =
                values.length < 2 || count < MINIMUM_COMPRESSED_COUNT ? null : ByteAlphabet.findAlphabet(values);
        if (values.length == 1) {
            frame.truncate(start + 1);
            setBlockHeader(header, CONSTANT_BLOCK, count);
        } else if (alphabet == null) {
            setBlockHeader(header, RAW_BLOCK, count);
        } else {
            for (int index = 0; index < count; index++) {
                plane[index] = words[from + index] >>> shift & 0xFF;
            }
            frame.truncate(start);
            HuffmanLiterals.encodeBlock(plane, count, alphabet, frame);
            setBlockHeader(header, COMPRESSED_BLOCK, frame.size() - start);
            alphabet.writeTo(alphabets);
        }
    }

    /** Returns the distinct bytes in ascending order, or none if there are too many for an alphabet. */
    private int[] findValues(byte[] bytes, int start, int count) {
        Arrays.fill(seen, (byte) 0);
        int[] values = new int[1 << ByteAlphabet.MAXIMUM_BIT_WIDTH];
        int valueCount = 0;
        for (int index = start; index < start + count; index++) {
            int value = bytes[index] & 0xFF;
            if (seen[value] == 0) {
                if (valueCount == values.length) {
                    return new int[0];
                }
                seen[value] = 1;
                values[valueCount++] = value;
            }
        }
        Arrays.sort(values, 0, valueCount);
        return Arrays.copyOf(values, valueCount);
    }

    private void setBlockHeader(int position, int type, int size) {
        frame.setBytes(position, type << 1 | size << 3, BLOCK_HEADER_BYTES);
    }
}
