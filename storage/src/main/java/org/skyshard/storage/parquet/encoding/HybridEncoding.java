package org.skyshard.storage.parquet.encoding;

import java.util.Arrays;

/** Parquet's RLE/bit-packing hybrid for dictionary codes, preceded by one byte with the bit width. */
public final class HybridEncoding {
    /** Shorter repeats stay bit-packed: switching between runs costs the decoder more than the bytes saved. */
    private static final int MIN_REPEAT_BITS = 256;

    private static final int GROUP_SIZE = 8;

    /** The lowest bit of each of four runs of two bytes. */
    private static final long EACH_RUN = 0x0001_0001_0001_0001L;

    private static final long LOW_BYTES = 0xFF * EACH_RUN;

    private HybridEncoding() {}

    public static void encode(long[] codes, int from, int to, ByteSink output) {
        long union = 1;
        for (int index = from; index < to; index++) {
            union |= codes[index];
        }
        int bitWidth = Long.SIZE - Long.numberOfLeadingZeros(union);
        int minimumRepeat = MIN_REPEAT_BITS / bitWidth;
        output.writeByte(bitWidth);
        int runBytes = 1 + Math.ceilDiv(bitWidth, Byte.SIZE);
        if (hasFewerRuns(codes, from, to, (to - from) * bitWidth / Byte.SIZE / 2 / runBytes)) {
            // Repeated runs alone halve the page, as for flags that are mostly zero.
            for (int start = from, end = from; start < to; start = end) {
                while (end < to && codes[end] == codes[start]) {
                    end++;
                }
                writeRepeatedRun(codes, start, end, bitWidth, output);
            }
            return;
        }
        int packedStart = from;
        int position = from;
        while (position < to) {
            int end = position + 1;
            if (position + minimumRepeat <= to && codes[position + minimumRepeat - 1] == codes[position]) {
                while (end < to && codes[end] == codes[position]) {
                    end++;
                }
            }
            if (end - position < minimumRepeat) {
                position += GROUP_SIZE;
                continue;
            }
            writePackedRun(codes, packedStart, position, bitWidth, output);
            writeRepeatedRun(codes, position, end, bitWidth, output);
            packedStart = end;
            position = end;
        }
        writePackedRun(codes, packedStart, to, bitWidth, output);
    }

    /** Stores {@code base} plus each code from index {@code start} on. {@code codes} needs 32 spare elements. */
    public static void decode(byte[] page, int offset, int count, int base, int[] codes, int start) {
        int bitWidth = page[offset];
        ByteCursor cursor = new ByteCursor(page, offset + 1);
        // The code of the first short repeat fills the rest of the page, so sparse flags take one store for each run.
        int filledCode = -1;
        int decoded = start;
        while (decoded < start + count) {
            int header = (int) cursor.readVarint();
            int length = header >>> 1;
            if ((header & 1) == 0) {
                int code = LittleEndian.getInt(page, cursor.skip((bitWidth + 7) / 8)) & (1 << bitWidth) - 1;
                boolean fillsPage =
                        filledCode < 0 && length > 1 && length < MIN_REPEAT_BITS / Byte.SIZE && bitWidth <= Byte.SIZE;
                if (filledCode < 0) {
                    DecodeKernels.fillCodes(codes, decoded, fillsPage ? start + count - decoded : length, base + code);
                } else if (code != filledCode) {
                    Arrays.fill(codes, decoded, decoded + length, base + code);
                }
                decoded += length;
                filledCode = fillsPage ? code : filledCode;
                if (filledCode >= 0) {
                    decoded = decodeSparseRuns(page, cursor, filledCode, base, codes, decoded, start + count);
                }
            } else {
                DecodeKernels.unpackCodes(
                        page, cursor.skip(length * bitWidth), bitWidth, base, codes, decoded, length * GROUP_SIZE);
                decoded += length * GROUP_SIZE;
                // The last vector may have passed the run's end.
                filledCode = -1;
            }
        }
    }

    /** Decodes runs of two bytes for as long as they have one value or {@code filledCode}, and returns the index after them. */
    private static int decodeSparseRuns(
            byte[] page, ByteCursor cursor, int filledCode, int base, int[] codes, int start, int end) {
        int firstPosition = cursor.skip(0);
        int position = firstPosition;
        int index = start;
        for (long expected = (filledCode << Byte.SIZE | 2) * EACH_RUN; ; position += Long.BYTES) {
            long runs = LittleEndian.getLong(page, position);
            long differences = runs ^ expected;
            // Bit 8 of a sum is set if its byte differs. A run may differ in its header or in its code.
            long irregularRuns =
                    ((differences & LOW_BYTES) + LOW_BYTES) & ((differences >>> 8 & LOW_BYTES) + LOW_BYTES);
            long runEnds = (runs >>> 1 & 0x3F * EACH_RUN) * EACH_RUN;
            int nextIndex = index + (int) (runEnds >>> 48);
            if ((irregularRuns & 0x100 * EACH_RUN | runs & 0x81 * EACH_RUN) != 0 || nextIndex >= end) {
                break;
            }
            codes[index] = base + ((int) runs >>> 8 & 0xFF);
            codes[index + ((int) runEnds & 0xFF)] = base + ((int) runs >>> 24);
            codes[index + ((int) runEnds >>> 16)] = base + ((int) (runs >>> 40) & 0xFF);
            codes[index + ((int) (runEnds >>> 32) & 0xFF)] = base + (int) (runs >>> 56);
            index = nextIndex;
        }
        for (; index < end; position += 2) {
            int header = page[position];
            int code = page[position + 1] & 0xFF;
            // One branch, since the length and the code alone are unpredictable.
            if ((header & 0x81 | (header - 2) * (code ^ filledCode)) != 0) {
                break;
            }
            codes[index] = base + code;
            index += header >> 1;
        }
        cursor.skip(position - firstPosition);
        return index;
    }

    private static boolean hasFewerRuns(long[] codes, int from, int to, int limit) {
        int runCount = 1;
        for (int index = from + 1; index < to && runCount < limit; index++) {
            runCount += Long.signum(codes[index] ^ codes[index - 1]);
        }
        return runCount < limit;
    }

    private static void writeRepeatedRun(long[] codes, int from, int to, int bitWidth, ByteSink output) {
        output.writeVarint((long) (to - from) << 1);
        output.writePacked(codes, from, from + 1, 1, bitWidth);
    }

    private static void writePackedRun(long[] codes, int from, int to, int bitWidth, ByteSink output) {
        if (from < to) {
            int groupCount = Math.ceilDiv(to - from, GROUP_SIZE);
            output.writeVarint((long) groupCount << 1 | 1);
            output.writePacked(codes, from, to, groupCount * GROUP_SIZE, bitWidth);
        }
    }
}
