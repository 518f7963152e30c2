package org.skyshard.storage.parquet.encoding;

import static org.skyshard.storage.parquet.encoding.SplitPageEncoder.BLOCK_HEADER_BYTES;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Holds the planes of one page of {@link SplitPageEncoder}, and combines them into values on request. Targets need one vector
 * of spare elements. For one thread at a time.
 */
public final class SplitPageDecoder {
    /** Shared by a thread's columns, so that it stays in cache. */
    private static final class Scratch {
        private byte[] halves = new byte[0];
        private @Nullable RepetitivePlanes repetitivePlanes;
    }

    private static final ThreadLocal<Scratch> SCRATCH = ThreadLocal.withInitial(Scratch::new);

    /** The stored page, followed by the planes that are not one raw block. */
    private byte[] bytes = new byte[0];

    private final int[] planeOffsets = new int[Long.BYTES];
    private int alphabetOffset;
    private int levelsOffset;

    /** Returns the array into which the caller reads the page before {@link #decodePlanes}. */
    public byte[] prepareBuffer(PageEntry page, int width) {
        // The three low planes of measured values are raw.
        bytes = LittleEndian.ensureCapacity(
                bytes, page.length() + (width - 3) * (page.valueCount() + LittleEndian.PADDING));
        return bytes;
    }

    public void decodePlanes(PageEntry page, int width) {
        // The alphabets end the page header, apart from its stop byte.
        int alphabetsEnd = 1 + bytes[0] * ByteAlphabet.STORED_BYTES;
        int position = alphabetsEnd + 1 + SplitPageEncoder.FRAME_HEADER_BYTES;
        levelsOffset = position + BLOCK_HEADER_BYTES;
        position = levelsOffset + getBlockSize(position);
        alphabetOffset = 1;
        int count = page.valueCount();
        for (int plane = 0, freeOffset = page.length() + LittleEndian.PADDING; plane < width && count > 0; plane++) {
            int type = getBlockType(position);
            if (type == SplitPageEncoder.RAW_BLOCK && getBlockSize(position) == count) {
                planeOffsets[plane] = position + BLOCK_HEADER_BYTES;
                position += BLOCK_HEADER_BYTES + count;
            } else if (type == SplitPageEncoder.COMPRESSED_BLOCK && alphabetOffset == alphabetsEnd) {
                decodeLastPlanes(page, plane, width, position, freeOffset);
                break;
            } else {
                planeOffsets[plane] = freeOffset;
                position = decodeBlocks(position, freeOffset, freeOffset + count);
                freeOffset += count + LittleEndian.PADDING;
            }
        }
    }

    public void decodeLevels(int rowCount, long[] validity) {
        DefinitionLevels.decode(bytes, levelsOffset, rowCount, validity);
    }

    public float getFloat(int index) {
        return Float.intBitsToFloat(PlaneKernels.combineBytes(bytes, planeOffsets, 0, index));
    }

    public double getDouble(int index) {
        long low = Integer.toUnsignedLong(PlaneKernels.combineBytes(bytes, planeOffsets, 0, index));
        long high = PlaneKernels.combineBytes(bytes, planeOffsets, Integer.BYTES, index);
        return Double.longBitsToDouble(high << Integer.SIZE | low);
    }

    public void decodeFloats(int first, int count, float[] target, int targetOffset) {
        PlaneKernels.interleaveFloats(bytes, planeOffsets, first, count, target, targetOffset);
    }

    public void decodeDoubles(int first, int count, double[] target, int targetOffset) {
        Scratch scratch = SCRATCH.get();
        byte[] halves = LittleEndian.ensureCapacity(scratch.halves, count * Long.BYTES);
        scratch.halves = halves;
        decodePlainFloats(first, count, halves);
        PlaneKernels.interleavePlanes(bytes, planeOffsets, Integer.BYTES, first, count, halves, count * Integer.BYTES);
        PlaneKernels.interleaveHalves(halves, count, target, targetOffset);
    }

    /** Writes the low 4 bytes of each value to the start of {@code target}. */
    public void decodePlainFloats(int first, int count, byte[] target) {
        PlaneKernels.interleavePlanes(bytes, planeOffsets, 0, first, count, target, 0);
    }

    /** Decodes blocks into {@code bytes[start, end)}, and returns the position after the last one. */
    private int decodeBlocks(int firstPosition, int start, int end) {
        growBuffer(end);
        int position = firstPosition;
        for (int offset = start; offset < end; ) {
            int type = getBlockType(position);
            int size = getBlockSize(position);
            position += BLOCK_HEADER_BYTES;
            if (type == SplitPageEncoder.CONSTANT_BLOCK) {
                PlaneKernels.fillBytes(bytes, offset, size, bytes[position++]);
                offset += size;
            } else if (type == SplitPageEncoder.RAW_BLOCK) {
                System.arraycopy(bytes, position, bytes, offset, size);
                position += size;
                offset += size;
            } else {
                offset += decodeLiterals(position, size, offset, end);
                position += size;
            }
        }
        return position;
    }

    /** Returns the value count. The bytes that unpacking overwrites before {@code offset} are saved at {@code freeOffset}. */
    private int decodeLiterals(int position, int size, int offset, int freeOffset) {
        int count = HuffmanLiterals.getValueCount(bytes, position);
        if (bytes[alphabetOffset] == UnaryCode.MARKER) {
            HuffmanLiterals.decodeUnaryBlock(bytes, position, position + size, alphabetOffset, offset);
            alphabetOffset += UnaryCode.STORED_BYTES;
            return count;
        }
        ByteAlphabet alphabet = ByteAlphabet.parse(bytes, alphabetOffset);
        alphabetOffset += ByteAlphabet.STORED_BYTES;
        System.arraycopy(bytes, offset - LittleEndian.PADDING, bytes, freeOffset, LittleEndian.PADDING);
        HuffmanLiterals.decodeBlock(bytes, position + size, count, alphabet, bytes, offset);
        System.arraycopy(bytes, freeOffset, bytes, offset - LittleEndian.PADDING, LittleEndian.PADDING);
        return count;
    }

    private void decodeLastPlanes(PageEntry page, int firstPlane, int width, int position, int freeOffset) {
        Scratch scratch = SCRATCH.get();
        if (scratch.repetitivePlanes == null) {
            scratch.repetitivePlanes = new RepetitivePlanes();
        }
        int length = (width - firstPlane) * page.valueCount();
        growBuffer(freeOffset + length);
        scratch.repetitivePlanes.decompressBlocks(bytes, position, page.length(), freeOffset, length);
        for (int plane = firstPlane; plane < width; plane++) {
            planeOffsets[plane] = freeOffset + (plane - firstPlane) * page.valueCount();
        }
    }

    private void growBuffer(int length) {
        if (bytes.length < length + LittleEndian.PADDING) {
            bytes = Arrays.copyOf(bytes, length + (length >> 2) + LittleEndian.PADDING);
        }
    }

    private int getBlockType(int position) {
        return bytes[position] >> 1 & 3;
    }

    private int getBlockSize(int position) {
        return (LittleEndian.getInt(bytes, position) & 0xFFFFFF) >>> 3;
    }
}
