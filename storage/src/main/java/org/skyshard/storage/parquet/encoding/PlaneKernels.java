package org.skyshard.storage.parquet.encoding;

import static jdk.incubator.vector.VectorOperators.LSHL;
import static jdk.incubator.vector.VectorOperators.LSHR;
import static org.skyshard.storage.parquet.encoding.DecodeKernels.BYTES;
import static org.skyshard.storage.parquet.encoding.DecodeKernels.INTS;
import static org.skyshard.storage.parquet.encoding.DecodeKernels.VECTORIZED;

import jdk.incubator.vector.ByteVector;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorSpecies;

/** The inner loops of {@link SplitPageDecoder}. They may read and write {@link LittleEndian#PADDING} bytes too many. */
final class PlaneKernels {
    /** As many bytes as {@code INTS} has lanes. */
    private static final VectorSpecies<Byte> LANE_BYTES =
            INTS.length() == 16 ? ByteVector.SPECIES_128 : ByteVector.SPECIES_64;

    private static final IntVector REVERSED_LANES =
            IntVector.broadcast(INTS, INTS.length() - 1).addIndex(-1);
    private static final IntVector PAIRED_LANES =
            IntVector.zero(INTS).addIndex(1).lanewise(LSHR, 1);
    private static final IntVector UPPER_PAIRED_LANES = PAIRED_LANES.add(INTS.length() / 2);
    private static final IntVector ODD_LANES =
            IntVector.zero(INTS).addIndex(1).and(1).neg();

    private PlaneKernels() {}

    /** Stores the bytes of {@code count} bit-packed codes, descending from before {@code targetEnd}. */
    static void unpackReversed(
            byte[] source, int offset, int count, ByteAlphabet alphabet, byte[] target, int targetEnd) {
        if (!VECTORIZED) {
            unpackReversedScalar(source, offset, count, alphabet, target, targetEnd);
            return;
        }
        unpackCodes(source, offset, count, alphabet.bitWidth(), target, targetEnd);
        convertCodes(target, targetEnd, count, alphabet);
    }

    static void unpackReversedScalar(
            byte[] source, int offset, int count, ByteAlphabet alphabet, byte[] target, int targetEnd) {
        int mask = (1 << alphabet.bitWidth()) - 1;
        for (int index = 0, bit = 0; index < count; index++, bit += alphabet.bitWidth()) {
            target[targetEnd - 1 - index] =
                    (byte) alphabet.getValue(LittleEndian.getInt(source, offset + (bit >>> 3)) >>> (bit & 7) & mask);
        }
    }

    static void fillBytes(byte[] target, int offset, int count, byte value) {
        ByteVector values = ByteVector.broadcast(BYTES, value);
        for (int index = 0; index < count; index += 2 * BYTES.length()) {
            values.intoArray(target, offset + index);
            values.intoArray(target, offset + index + BYTES.length());
        }
    }

    /** Combines bytes {@code [from, from + count)} of the four planes from {@code firstPlane} on into 32-bit values. */
    static void interleavePlanes(
            byte[] source, int[] planeOffsets, int firstPlane, int from, int count, byte[] target, int targetOffset) {
        if (!VECTORIZED) {
            for (int index = 0; index < count; index++) {
                LittleEndian.putInt(
                        target,
                        targetOffset + index * Integer.BYTES,
                        combineBytes(source, planeOffsets, firstPlane, from + index));
            }
            return;
        }
        int first = planeOffsets[firstPlane] + from;
        int second = planeOffsets[firstPlane + 1] + from;
        int third = planeOffsets[firstPlane + 2] + from;
        int fourth = planeOffsets[firstPlane + 3] + from;
        for (int index = 0; index < count; index += INTS.length()) {
            widenBytes(source, first + index)
                    .or(widenBytes(source, second + index).lanewise(LSHL, 8))
                    .or(widenBytes(source, third + index).lanewise(LSHL, 16))
                    .or(widenBytes(source, fourth + index).lanewise(LSHL, 24))
                    .reinterpretAsBytes()
                    .intoArray(target, targetOffset + index * Integer.BYTES);
        }
    }

    /** As {@link #interleavePlanes}. A shared method that returned the vector would box it unless it is inlined. */
    static void interleaveFloats(
            byte[] source, int[] planeOffsets, int from, int count, float[] target, int targetOffset) {
        if (!VECTORIZED) {
            for (int index = 0; index < count; index++) {
                target[targetOffset + index] =
                        Float.intBitsToFloat(combineBytes(source, planeOffsets, 0, from + index));
            }
            return;
        }
        int first = planeOffsets[0] + from;
        int second = planeOffsets[1] + from;
        int third = planeOffsets[2] + from;
        int fourth = planeOffsets[3] + from;
        for (int index = 0; index < count; index += INTS.length()) {
            widenBytes(source, first + index)
                    .or(widenBytes(source, second + index).lanewise(LSHL, 8))
                    .or(widenBytes(source, third + index).lanewise(LSHL, 16))
                    .or(widenBytes(source, fourth + index).lanewise(LSHL, 24))
                    .reinterpretAsFloats()
                    .intoArray(target, targetOffset + index);
        }
    }

    /** Returns one value of {@link #interleavePlanes}. */
    static int combineBytes(byte[] source, int[] planeOffsets, int firstPlane, int index) {
        int value = 0;
        for (int plane = 0; plane < Integer.BYTES; plane++) {
            value |= (source[planeOffsets[firstPlane + plane] + index] & 0xFF) << plane * Byte.SIZE;
        }
        return value;
    }

    /** Combines {@code count} low halves and the high halves that follow them into 64-bit values. */
    static void interleaveHalves(byte[] halves, int count, double[] target, int targetOffset) {
        int index = 0;
        for (; VECTORIZED && index < count; index += INTS.length()) {
            IntVector low =
                    ByteVector.fromArray(BYTES, halves, index * Integer.BYTES).reinterpretAsInts();
            IntVector high = ByteVector.fromArray(BYTES, halves, (count + index) * Integer.BYTES)
                    .reinterpretAsInts();
            PAIRED_LANES
                    .selectFrom(low)
                    .bitwiseBlend(PAIRED_LANES.selectFrom(high), ODD_LANES)
                    .reinterpretAsDoubles()
                    .intoArray(target, targetOffset + index);
            UPPER_PAIRED_LANES
                    .selectFrom(low)
                    .bitwiseBlend(UPPER_PAIRED_LANES.selectFrom(high), ODD_LANES)
                    .reinterpretAsDoubles()
                    .intoArray(target, targetOffset + index + INTS.length() / 2);
        }
        for (; index < count; index++) {
            long low = Integer.toUnsignedLong(LittleEndian.getInt(halves, index * Integer.BYTES));
            long high = LittleEndian.getInt(halves, (count + index) * Integer.BYTES);
            target[targetOffset + index] = Double.longBitsToDouble(high << Integer.SIZE | low);
        }
    }

    private static IntVector widenBytes(byte[] source, int offset) {
        return (IntVector)
                ByteVector.fromArray(LANE_BYTES, source, offset).convertShape(VectorOperators.ZERO_EXTEND_B2I, INTS, 0);
    }

    /** Each lane extracts four codes, and spreads them over its bytes. */
    private static void unpackCodes(byte[] source, int offset, int count, int bitWidth, byte[] target, int targetEnd) {
        IntVector bitOffsets = REVERSED_LANES.mul(Integer.BYTES * bitWidth);
        IntVector lowWords = bitOffsets.lanewise(LSHR, 5);
        IntVector highWords = lowWords.add(1);
        IntVector lowShifts = bitOffsets.and(31);
        IntVector highShifts = lowShifts.neg().add(31);
        int mask = (1 << bitWidth) - 1;
        int stride = bitWidth * BYTES.length() / Byte.SIZE;
        for (int index = 0, position = offset; index < count; index += BYTES.length(), position += stride) {
            IntVector words = ByteVector.fromArray(BYTES, source, position).reinterpretAsInts();
            IntVector codes = lowWords.selectFrom(words)
                    .lanewise(LSHR, lowShifts)
                    .or(highWords.selectFrom(words).lanewise(LSHL, 1).lanewise(LSHL, highShifts));
            codes.lanewise(LSHR, 3 * bitWidth)
                    .and(mask)
                    .or(codes.lanewise(LSHR, 2 * bitWidth).and(mask).lanewise(LSHL, 8))
                    .or(codes.lanewise(LSHL, 16 - bitWidth).and(mask << 16))
                    .or(codes.and(mask).lanewise(LSHL, 24))
                    .reinterpretAsBytes()
                    .intoArray(target, targetEnd - BYTES.length() - index);
        }
    }

    private static void convertCodes(byte[] bytes, int end, int count, ByteAlphabet alphabet) {
        ByteVector base = ByteVector.broadcast(BYTES, (byte) alphabet.base());
        ByteVector secondBase = base.add((byte) alphabet.firstGap());
        ByteVector thirdBase = secondBase.add((byte) alphabet.secondGap());
        ByteVector firstSplit = ByteVector.broadcast(BYTES, (byte) alphabet.firstSplit());
        ByteVector secondSplit = ByteVector.broadcast(BYTES, (byte) alphabet.secondSplit());
        for (int index = 0; index < count; index += BYTES.length()) {
            int position = end - BYTES.length() - index;
            ByteVector codes = ByteVector.fromArray(BYTES, bytes, position);
            codes.add(thirdBase.blend(secondBase, codes.lt(secondSplit)).blend(base, codes.lt(firstSplit)))
                    .intoArray(bytes, position);
        }
    }
}
