package org.skyshard.storage.parquet.encoding;

/**
 * Encodes a page of floating-point values as BYTE_STREAM_SPLIT in a Zstandard frame, with one block for the definition
 * levels and then those of each <em>plane</em>: the bytes at one position of every value. A block is raw, constant, or {@link
 * HuffmanLiterals}, so {@link SplitPageDecoder} needs no entropy decoder for it. Reusable, by one thread.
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

    /** A smaller saving would not repay the call of the library for each page that is decoded. */
    private static final int MINIMUM_SAVED_BYTES = 256;

    /** The low half of a measured value does not depend on the parent. */
    private static final int[] NO_STARTS = new int[0];

    private static final double MINIMUM_REPEATED_SHARE = 0.5;

    /** The number of compressed planes and their alphabets, which spare the decoder the Huffman tables. */
    public final ByteSink alphabets = new ByteSink();

    public final ByteSink frame = new ByteSink();
    private final PlaneEncoder planeEncoder;
    private final boolean allowsRepetitivePlanes;

    /** With {@code allowsRepetitivePlanes}, the last planes become {@link RepetitivePlanes} if that halves them. */
    public SplitPageEncoder(boolean allowsRepetitivePlanes, boolean allowsUnaryCodes) {
        planeEncoder = new PlaneEncoder(frame, alphabets, allowsUnaryCodes);
        this.allowsRepetitivePlanes = allowsRepetitivePlanes;
    }

    /** {@code parentStarts} are the strictly ascending indexes in {@code (0, to - from)} at which the parent row changes. */
    public void encodePage(ByteSink levels, long[] words, int from, int to, int width, int[] parentStarts) {
        alphabets.reset();
        alphabets.writeByte(0);
        frame.reset();
        frame.writeInt(FRAME_MAGIC);
        frame.writeByte(FRAME_DESCRIPTOR);
        frame.writeInt(levels.size() + (to - from) * width);
        int header = frame.allocate(BLOCK_HEADER_BYTES);
        frame.write(levels.getArray(), 0, levels.size());
        planeEncoder.setBlockHeader(header, RAW_BLOCK, levels.size());
        int firstRepetitive = width;
        while (allowsRepetitivePlanes
                && firstRepetitive > 0
                && isRepetitive(words, from, to, (firstRepetitive - 1) * Byte.SIZE)) {
            firstRepetitive--;
        }
        int repetitiveOffset = 0;
        int alphabetBytes = 0;
        for (int index = 0; index < width && from < to; index++) {
            if (index == firstRepetitive) {
                repetitiveOffset = frame.size();
                alphabetBytes = alphabets.size();
            }
            header = planeEncoder.encodePlane(
                    words, from, to - from, index * Byte.SIZE, index < width / 2 ? NO_STARTS : parentStarts);
        }
        // Marks the last block.
        frame.getArray()[header] |= 1;
        if (firstRepetitive < width && frame.size() - repetitiveOffset > MINIMUM_SAVED_BYTES) {
            byte[] planes = new byte[(width - firstRepetitive) * (to - from)];
            for (int index = firstRepetitive; index < width; index++) {
                PlaneEncoder.extractPlane(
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

    /** The decoder recognizes {@code blocks} as a compressed block without an alphabet. */
    private void replaceIfSmaller(int frameOffset, int alphabetBytes, byte[] blocks) {
        int savedBytes = frame.size() - frameOffset - blocks.length;
        if (savedBytes >= Math.max(MINIMUM_SAVED_BYTES, blocks.length) && (blocks[0] >> 1 & 3) == COMPRESSED_BLOCK) {
            frame.truncate(frameOffset);
            frame.writeBytes(blocks);
            alphabets.truncate(alphabetBytes);
        }
    }
}
