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

    /** Combines the four planes from {@code firstPlane} on into 32-bit values. */
    static void interleavePlanes(
            byte[] source, int[] planeOffsets, int firstPlane, int count, byte[] target, int targetOffset) {
        if (!VECTORIZED) {
            interleavePlanesScalar(source, planeOffsets, firstPlane, count, target, targetOffset);
            return;
        }
        int first = planeOffsets[firstPlane];
        int second = planeOffsets[firstPlane + 1];
        int third = planeOffsets[firstPlane + 2];
        int fourth = planeOffsets[firstPlane + 3];
        for (int index = 0; index < count; index += INTS.length()) {
            widenBytes(source, first + index)
                    .or(widenBytes(source, second + index).lanewise(LSHL, 8))
                    .or(widenBytes(source, third + index).lanewise(LSHL, 16))
                    .or(widenBytes(source, fourth + index).lanewise(LSHL, 24))
                    .reinterpretAsBytes()
                    .intoArray(target, targetOffset + index * Integer.BYTES);
        }
    }

    static void interleavePlanesScalar(
            byte[] source, int[] planeOffsets, int firstPlane, int count, byte[] target, int targetOffset) {
        for (int plane = 0; plane < Integer.BYTES; plane++) {
            int offset = planeOffsets[firstPlane + plane];
            for (int index = 0; index < count; index++) {
                target[targetOffset + index * Integer.BYTES + plane] = source[offset + index];
            }
        }
    }

    /** Combines {@code count} low halves and the high halves that follow them into 64-bit values. */
    static void interleaveHalves(byte[] halves, int count, byte[] target, int targetOffset) {
        int index = 0;
        for (; VECTORIZED && index < count; index += INTS.length() / 2) {
            IntVector low =
                    ByteVector.fromArray(BYTES, halves, index * Integer.BYTES).reinterpretAsInts();
            IntVector high = ByteVector.fromArray(BYTES, halves, (count + index) * Integer.BYTES)
                    .reinterpretAsInts();
            PAIRED_LANES
                    .selectFrom(low)
                    .bitwiseBlend(PAIRED_LANES.selectFrom(high), ODD_LANES)
                    .reinterpretAsBytes()
                    .intoArray(target, targetOffset + index * Long.BYTES);
        }
        for (; index < count; index++) {
            int position = targetOffset + index * Long.BYTES;
            LittleEndian.putInt(target, position, LittleEndian.getInt(halves, index * Integer.BYTES));
            LittleEndian.putInt(
                    target, position + Integer.BYTES, LittleEndian.getInt(halves, (count + index) * Integer.BYTES));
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
