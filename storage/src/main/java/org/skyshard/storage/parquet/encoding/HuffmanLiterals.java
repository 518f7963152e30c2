package org.skyshard.storage.parquet.encoding;

/**
 * The contents of a compressed Zstandard block (RFC 8878, sections 3.1.1.3 and 4.2) that has only literals, in a {@link
 * HuffmanCode}. Any Zstandard library reads it.
 */
final class HuffmanLiterals {
    private static final int STREAM_COUNT = 4;
    private static final int JUMP_TABLE_BYTES = 6;

    /** Compressed literals in four streams, with sizes of 14 bits. */
    private static final int SECTION_TYPE = 0b1010;

    private HuffmanLiterals() {}

    /** Encodes at least 16 and at most 16,383 values, which {@code code} shortens. */
    static void encodeBlock(byte[] values, int from, int count, HuffmanCode code, ByteSink output) {
        int header = output.allocate(Integer.BYTES);
        code.writeWeights(output);
        int jumpTable = output.allocate(JUMP_TABLE_BYTES);
        for (int stream = 0; stream < STREAM_COUNT; stream++) {
            int start = output.size();
            code.encodeStream(
                    values, from + getFirstValue(stream, count), from + getFirstValue(stream + 1, count), output);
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

    /** Decodes the block in {@code bytes[start, end)}, whose {@link UnaryCode} is stored at {@code codeOffset}. */
    static void decodeUnaryBlock(byte[] bytes, int start, int end, int codeOffset, int targetOffset) {
        int count = getValueCount(bytes, start);
        int jumpTable = start + Integer.BYTES + 1 + bytes[start + Integer.BYTES];
        int position = jumpTable + JUMP_TABLE_BYTES;
        for (int stream = 0; stream < STREAM_COUNT; stream++) {
            int streamEnd = stream < STREAM_COUNT - 1
                    ? position + (LittleEndian.getInt(bytes, jumpTable + stream * Short.BYTES) & 0xFFFF)
                    : end - 1;
            int firstValue = getFirstValue(stream, count);
            UnaryCode.listSetBits(bytes, position, streamEnd, targetOffset + firstValue);
            UnaryCode.convertPositions(
                    bytes, codeOffset, targetOffset + firstValue, getFirstValue(stream + 1, count) - firstValue);
            position = streamEnd;
        }
    }

    private static int getFirstValue(int stream, int count) {
        return Math.min(count, stream * Math.ceilDiv(count, STREAM_COUNT));
    }
}
