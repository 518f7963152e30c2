package org.skyshard.storage.parquet.encoding;

import static org.skyshard.storage.parquet.encoding.DecodeKernels.INTS;
import static org.skyshard.storage.parquet.encoding.DecodeKernels.VECTORIZED;

import jdk.incubator.vector.IntVector;
import org.skyshard.common.chunk.CodeMasks;

/**
 * Encodes dictionary codes as ascending runs: the first code and the byte count as varints, then a bitmap of the codes from
 * the first on. Parquet has no such encoding, so only the page directory lists these pages.
 */
public final class CodeBitmaps {
    /** A larger gap takes more bits than the header of a new run. */
    private static final int MAXIMUM_GAP = 40;

    /** For each byte, eight elements that start with the indexes of its set bits. */
    private static final int[] BIT_INDEXES = createBitIndexes();

    private CodeBitmaps() {}

    public static void encodePage(char[] codes, int from, int to, ByteSink output) {
        for (int start = from, end; start < to; start = end) {
            end = start + 1;
            while (end < to && codes[end] > codes[end - 1] && codes[end] - codes[end - 1] <= MAXIMUM_GAP) {
                end++;
            }
            byte[] bitmap = new byte[(codes[end - 1] - codes[start]) / Byte.SIZE + 1];
            for (int index = start; index < end; index++) {
                int bit = codes[index] - codes[start];
                bitmap[bit >>> 3] |= (byte) (1 << (bit & 7));
            }
            output.writeVarint(codes[start]);
            output.writeVarint(bitmap.length);
            output.writeBytes(bitmap);
        }
    }

    /** Stores {@code base} plus each code from index {@code start} on. {@code codes} needs a vector of spare elements. */
    public static void decodePage(byte[] page, int count, int base, int[] codes, int start) {
        ByteCursor cursor = new ByteCursor(page, 0);
        for (int end = start; end < start + count; ) {
            int firstCode = base + (int) cursor.readVarint();
            int byteCount = (int) cursor.readVarint();
            end = decodeRun(page, cursor.skip(byteCount), byteCount, firstCode, codes, end);
        }
    }

    /** Adds the masks of the page's values {@code [firstValue, endValue)}. No mask is zero. */
    public static void addMasks(byte[] page, int firstValue, int endValue, CodeMasks.Builder masks) {
        ByteCursor cursor = new ByteCursor(page, 0);
        for (int value = 0; value < endValue; ) {
            int firstCode = (int) cursor.readVarint();
            int byteCount = (int) cursor.readVarint();
            int offset = cursor.skip(byteCount);
            long carriedBits = 0;
            for (int index = 0; (index < byteCount || carriedBits != 0) && value < endValue; index += Long.BYTES) {
                long bits = LittleEndian.getLong(page, offset + index) & getLowBits((byteCount - index) * Byte.SIZE);
                long mask = bits << firstCode | carriedBits;
                carriedBits = bits >>> 1 >>> ~firstCode;
                int nextValue = value + Long.bitCount(mask);
                if (value < firstValue || nextValue > endValue) {
                    mask = Long.expand(getLowBits(endValue - value) & ~getLowBits(firstValue - value), mask);
                }
                if (mask != 0) {
                    masks.addMask((firstCode >>> 6) + index / Long.BYTES, mask);
                }
                value = nextValue;
            }
        }
    }

    private static long getLowBits(int count) {
        return count <= 0 ? 0 : -1L >>> Math.max(0, Long.SIZE - count);
    }

    /** Returns the index after the last code. */
    private static int decodeRun(byte[] page, int offset, int byteCount, int firstCode, int[] codes, int start) {
        int end = start;
        for (int index = 0; index < byteCount; index++) {
            int bits = page[offset + index] & 0xFF;
            int base = firstCode + index * Byte.SIZE;
            if (VECTORIZED) {
                IntVector.fromArray(INTS, BIT_INDEXES, bits * Byte.SIZE)
                        .add(base)
                        .intoArray(codes, end);
            } else {
                for (int lane = 0; lane < Byte.SIZE; lane++) {
                    codes[end + lane] = BIT_INDEXES[bits * Byte.SIZE + lane] + base;
                }
            }
            end += Integer.bitCount(bits);
        }
        return end;
    }

    private static int[] createBitIndexes() {
        int[] indexes = new int[256 * Byte.SIZE + INTS.length()];
        for (int bits = 0; bits < 256; bits++) {
            for (int remaining = bits, lane = 0; remaining != 0; remaining &= remaining - 1, lane++) {
                indexes[bits * Byte.SIZE + lane] = Integer.numberOfTrailingZeros(remaining);
            }
        }
        return indexes;
    }
}
