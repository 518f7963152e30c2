package org.skyshard.storage.parquet.encoding;

import jdk.incubator.vector.ByteVector;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorMask;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorSpecies;

/** The inner loops of decoding. Every array has {@link LittleEndian#PADDING} spare elements, which may be overwritten. */
public final class DecodeKernels {
    /** The bits that fill NULL rows: NaN for floating-point columns, and arbitrary for the others. */
    static final int NULL_INT = 0x7FC00000;

    static final long NULL_LONG = 0x7FF8000000000000L;

    static final VectorSpecies<Byte> BYTES = ByteVector.SPECIES_PREFERRED;
    static final VectorSpecies<Integer> INTS = IntVector.SPECIES_PREFERRED;
    private static final VectorSpecies<Long> LONGS = LongVector.SPECIES_PREFERRED;
    /** Processors with 128-bit vectors have no expand instruction, and hold less than one group of 8 codes. */
    static final boolean VECTORIZED = BYTES.vectorBitSize() == 256 || BYTES.vectorBitSize() == 512;

    private static final IntVector LANE_INDEXES = IntVector.zero(INTS).addIndex(1);

    /** For each byte of validity bits and each of its rows, the index of the row's value, or -1. */
    private static final int[] VALUE_INDEXES = createValueIndexes();

    private DecodeKernels() {}

    /** Unpacks {@code count} codes of 1 to 24 bits, and adds {@code base} to each. */
    static void unpackCodes(
            byte[] source, int offset, int bitWidth, int base, int[] target, int targetOffset, int count) {
        if (!VECTORIZED) {
            unpackCodesScalar(source, offset, bitWidth, base, target, targetOffset, count);
            return;
        }
        IntVector bitOffsets = LANE_INDEXES.mul(bitWidth);
        IntVector lowWords = bitOffsets.lanewise(VectorOperators.LSHR, 5);
        IntVector highWords = lowWords.add(1);
        IntVector lowShifts = bitOffsets.and(31);
        IntVector highShifts = lowShifts.neg().add(31);
        int mask = (1 << bitWidth) - 1;
        int stride = bitWidth * INTS.length() / 8;
        for (int index = 0, position = offset; index < count; index += INTS.length(), position += stride) {
            IntVector words = ByteVector.fromArray(BYTES, source, position).reinterpretAsInts();
            IntVector low = lowWords.selectFrom(words).lanewise(VectorOperators.LSHR, lowShifts);
            IntVector high = highWords
                    .selectFrom(words)
                    .lanewise(VectorOperators.LSHL, 1)
                    .lanewise(VectorOperators.LSHL, highShifts);
            low.or(high).and(mask).add(base).intoArray(target, targetOffset + index);
        }
    }

    static void unpackCodesScalar(
            byte[] source, int offset, int bitWidth, int base, int[] target, int targetOffset, int count) {
        int mask = (1 << bitWidth) - 1;
        for (int index = 0, bit = 0; index < count; index++, bit += bitWidth) {
            target[targetOffset + index] =
                    base + (LittleEndian.getInt(source, offset + (bit >>> 3)) >>> (bit & 7) & mask);
        }
    }

    static void fillCodes(int[] target, int offset, int count, int code) {
        IntVector codes = IntVector.broadcast(INTS, code);
        for (int index = 0; index < count; index += 2 * INTS.length()) {
            codes.intoArray(target, offset + index);
            codes.intoArray(target, offset + index + INTS.length());
        }
    }

    /** Stores {@code base} plus each of {@code codes[first, first + count)}. The target needs no padding. */
    public static void addBase(int base, int[] codes, int first, int[] target, int targetOffset, int count) {
        int index = 0;
        for (; VECTORIZED && index < INTS.loopBound(count); index += INTS.length()) {
            IntVector.fromArray(INTS, codes, first + index).add(base).intoArray(target, targetOffset + index);
        }
        for (; index < count; index++) {
            target[targetOffset + index] = base + codes[first + index];
        }
    }

    /** Spreads consecutive values over the rows whose bit is set in {@code validity}, and stores NaN in the others. The target needs 16 spare elements. */
    public static void expandFloats(
            byte[] source, int offset, long[] validity, float[] target, int targetOffset, int rowCount) {
        if (!VECTORIZED) {
            expandFloatsScalar(source, offset, validity, target, targetOffset, rowCount);
        } else if (INTS.length() == Byte.SIZE) {
            expandFloatsByTable(source, offset, validity, target, targetOffset, rowCount);
        } else {
            expandFloatsByMask(source, offset, validity, target, targetOffset, rowCount);
        }
    }

    private static void expandFloatsByTable(
            byte[] source, int offset, long[] validity, float[] target, int targetOffset, int rowCount) {
        IntVector nulls = IntVector.broadcast(INTS, NULL_INT);
        for (int row = 0, position = offset; row < rowCount; row += Byte.SIZE) {
            int bits = (int) (validity[row >>> 6] >>> row) & 0xFF;
            IntVector indexes = IntVector.fromArray(INTS, VALUE_INDEXES, bits * Byte.SIZE);
            indexes.selectFrom(ByteVector.fromArray(BYTES, source, position).reinterpretAsInts())
                    .blend(nulls, indexes.lt(0))
                    .reinterpretAsFloats()
                    .intoArray(target, targetOffset + row);
            position += Integer.bitCount(bits) * Float.BYTES;
        }
    }

    private static void expandFloatsByMask(
            byte[] source, int offset, long[] validity, float[] target, int targetOffset, int rowCount) {
        IntVector nulls = IntVector.broadcast(INTS, NULL_INT);
        for (int row = 0, position = offset; row < rowCount; row += INTS.length()) {
            long bits = validity[row >>> 6] >>> row & (1L << INTS.length()) - 1;
            VectorMask<Integer> valid = VectorMask.fromLong(INTS, bits);
            IntVector values = ByteVector.fromArray(BYTES, source, position).reinterpretAsInts();
            nulls.blend(values.expand(valid), valid).reinterpretAsFloats().intoArray(target, targetOffset + row);
            position += Long.bitCount(bits) * Float.BYTES;
        }
    }

    static void expandFloatsScalar(
            byte[] source, int offset, long[] validity, float[] target, int targetOffset, int rowCount) {
        for (int row = 0, position = offset; row < rowCount; row++) {
            int mask = (int) -(validity[row >>> 6] >>> row & 1);
            target[targetOffset + row] =
                    Float.intBitsToFloat(LittleEndian.getInt(source, position) & mask | NULL_INT & ~mask);
            position += Float.BYTES & mask;
        }
    }

    private static int[] createValueIndexes() {
        int[] indexes = new int[Byte.SIZE << Byte.SIZE];
        for (int index = 0; index < indexes.length; index++) {
            int bits = index / Byte.SIZE;
            int rowBit = 1 << index % Byte.SIZE;
            indexes[index] = (bits & rowBit) == 0 ? -1 : Integer.bitCount(bits & rowBit - 1);
        }
        return indexes;
    }

    /** Spreads consecutive values of 4 or 8 bytes over the rows whose bit is set in {@code validity}. */
    public static void expandValues(
            byte[] source, int offset, int width, long[] validity, int rowCount, byte[] target) {
        if (!VECTORIZED) {
            expandValuesScalar(source, offset, width, validity, rowCount, target);
        } else if (width == Integer.BYTES) {
            expandInts(source, offset, validity, rowCount, target);
        } else {
            expandLongs(source, offset, validity, rowCount, target);
        }
    }

    static void expandValuesScalar(byte[] source, int offset, int width, long[] validity, int rowCount, byte[] target) {
        long nullBits = width == Integer.BYTES ? NULL_INT : NULL_LONG;
        for (int row = 0, position = offset; row < rowCount; row++) {
            long mask = -(validity[row >>> 6] >>> row & 1);
            // A 4-byte value is moved with the next 4 bytes, which the following row overwrites.
            LittleEndian.putLong(target, row * width, LittleEndian.getLong(source, position) & mask | nullBits & ~mask);
            position += width & (int) mask;
        }
    }

    private static void expandInts(byte[] source, int offset, long[] validity, int rowCount, byte[] target) {
        IntVector nulls = IntVector.broadcast(INTS, NULL_INT);
        for (int row = 0, position = offset; row < rowCount; row += INTS.length()) {
            long bits = validity[row >>> 6] >>> row & (1L << INTS.length()) - 1;
            VectorMask<Integer> valid = VectorMask.fromLong(INTS, bits);
            IntVector values = ByteVector.fromArray(BYTES, source, position).reinterpretAsInts();
            nulls.blend(values.expand(valid), valid).reinterpretAsBytes().intoArray(target, row * Integer.BYTES);
            position += Long.bitCount(bits) * Integer.BYTES;
        }
    }

    private static void expandLongs(byte[] source, int offset, long[] validity, int rowCount, byte[] target) {
        LongVector nulls = LongVector.broadcast(LONGS, NULL_LONG);
        for (int row = 0, position = offset; row < rowCount; row += LONGS.length()) {
            long bits = validity[row >>> 6] >>> row & (1L << LONGS.length()) - 1;
            VectorMask<Long> valid = VectorMask.fromLong(LONGS, bits);
            LongVector values = ByteVector.fromArray(BYTES, source, position).reinterpretAsLongs();
            nulls.blend(values.expand(valid), valid).reinterpretAsBytes().intoArray(target, row * Long.BYTES);
            position += Long.bitCount(bits) * Long.BYTES;
        }
    }
}
