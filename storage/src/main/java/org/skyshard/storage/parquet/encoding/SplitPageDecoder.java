package org.skyshard.storage.parquet.encoding;

import static org.skyshard.storage.parquet.encoding.SplitPageEncoder.BLOCK_HEADER_BYTES;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Converts a page of {@link SplitPageEncoder} to a PLAIN one. Each thread's columns share one, which stays in cache. */
public final class SplitPageDecoder {
    private static final ThreadLocal<SplitPageDecoder> DECODERS = ThreadLocal.withInitial(SplitPageDecoder::new);

    /** The stored page, followed by the planes that are not raw. */
    private byte[] bytes = new byte[0];

    private byte[] halves = bytes;
    private @Nullable RepetitivePlanes repetitivePlanes;
    private int alphabetOffset;
    private final int[] planeOffsets = new int[Long.BYTES];

    public static SplitPageDecoder getThreadDecoder() {
        return DECODERS.get();
    }

    /** Returns the array into which the caller reads the page before {@link #decodePage}. */
    public byte[] prepareBuffer(PageEntry page, int width) {
        bytes = LittleEndian.ensureCapacity(bytes, page.length() + width * (page.valueCount() + LittleEndian.PADDING));
        return bytes;
    }

    /** Returns {@code buffer}, or a larger array, with the definition levels and the values at its start. */
    public byte[] decodePage(PageEntry page, int width, byte[] buffer) {
        // The alphabets end the page header, apart from its stop byte.
        int position = 1 + bytes[0] * ByteAlphabet.STORED_BYTES + 1 + SplitPageEncoder.FRAME_HEADER_BYTES;
        int levelBytes = getBlockSize(position);
        int count = page.valueCount();
        byte[] target = LittleEndian.ensureCapacity(buffer, levelBytes + count * width);
        System.arraycopy(bytes, position + BLOCK_HEADER_BYTES, target, 0, levelBytes);
        position += BLOCK_HEADER_BYTES + levelBytes;
        alphabetOffset = 1;
        for (int plane = 0, end = page.length(); plane < width && count > 0; plane++) {
            if (getBlockType(position) == SplitPageEncoder.COMPRESSED_BLOCK
                    && alphabetOffset > bytes[0] * ByteAlphabet.STORED_BYTES) {
                decodeLastPlanes(page, plane, width, position, end + LittleEndian.PADDING);
                break;
            }
            position = decodePlane(plane, position, count, end + LittleEndian.PADDING);
            end = Math.max(end, planeOffsets[plane] + count);
        }
        if (width == Integer.BYTES) {
            PlaneKernels.interleavePlanes(bytes, planeOffsets, 0, count, target, levelBytes);
        } else {
            halves = LittleEndian.ensureCapacity(halves, count * Long.BYTES);
            PlaneKernels.interleavePlanes(bytes, planeOffsets, 0, count, halves, 0);
            PlaneKernels.interleavePlanes(bytes, planeOffsets, Integer.BYTES, count, halves, count * Integer.BYTES);
            PlaneKernels.interleaveHalves(halves, count, target, levelBytes);
        }
        return target;
    }

    /** Sets the plane's offset, which is {@code freeOffset} unless it is raw, and returns the end of its block. */
    private int decodePlane(int plane, int position, int count, int freeOffset) {
        int type = getBlockType(position);
        int start = position + BLOCK_HEADER_BYTES;
        planeOffsets[plane] = type == SplitPageEncoder.RAW_BLOCK ? start : freeOffset;

        if (type == SplitPageEncoder.CONSTANT_BLOCK) {
            Arrays.fill(bytes, freeOffset, freeOffset + count, bytes[start]);
            return start + 1;
        }
        int end = start + getBlockSize(position);
        if (type == SplitPageEncoder.COMPRESSED_BLOCK) {
            HuffmanLiterals.decodeBlock(
                    bytes, end, count, ByteAlphabet.parse(bytes, alphabetOffset), bytes, freeOffset);
            alphabetOffset += ByteAlphabet.STORED_BYTES;
        }
        return end;
    }

    private void decodeLastPlanes(PageEntry page, int firstPlane, int width, int position, int freeOffset) {
        if (repetitivePlanes == null) {
            repetitivePlanes = new RepetitivePlanes();
        }
        repetitivePlanes.decompressBlocks(
                bytes, position, page.length(), freeOffset, (width - firstPlane) * page.valueCount());
        for (int plane = firstPlane; plane < width; plane++) {
            planeOffsets[plane] = freeOffset + (plane - firstPlane) * page.valueCount();
        }
    }

    private int getBlockType(int position) {
        return bytes[position] >> 1 & 3;
    }

    private int getBlockSize(int position) {
        return (LittleEndian.getInt(bytes, position) & 0xFFFFFF) >>> 3;
    }
}
