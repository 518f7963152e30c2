package org.skyshard.storage.parquet.encoding;

import static org.assertj.core.api.Assertions.assertThat;

import com.github.luben.zstd.Zstd;
import com.google.common.primitives.Bytes;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.apache.parquet.format.Encoding;
import org.junit.jupiter.api.Test;

class SplitPageTest {
    private final Random random = new Random(1);

    @Test
    void zstandardAndOurDecoderReadRandomPlanes() {
        SplitPageEncoder[] encoders = {
            new SplitPageEncoder(false, true), new SplitPageEncoder(true, true), new SplitPageEncoder(true, false)
        };
        Set<Integer> bitWidths = new HashSet<>();
        for (int attempt = 0; attempt < 3000; attempt++) {
            int count = attempt < 300 ? attempt : random.nextInt(256, attempt % 50 == 0 ? 8193 : 700);
            int width = random.nextBoolean() ? 4 : 8;
            SplitPageEncoder encoder = encoders[random.nextInt(encoders.length)];
            int meanChildCount = 1 << random.nextInt(14);
            int[] parentStarts = IntStream.range(1, count)
                    .filter(_ -> random.nextInt(meanChildCount) == 0)
                    .toArray();
            ByteSink levels = new ByteSink();
            levels.writeInt(attempt);
            byte[] split = Arrays.copyOf(levels.toByteArray(), 4 + count * width);
            long[] words = new long[count + 3];
            for (int plane = 0; plane < width; plane++) {
                int[] values = drawByteValues();
                int runLength = random.nextBoolean() ? 1 : random.nextInt(1, 2 << random.nextInt(10));
                long value = values[0];
                boolean isGeometric = random.nextBoolean();
                for (int index = 0; index < count; index++) {
                    if (meanChildCount > 8 && Arrays.binarySearch(parentStarts, index) >= 0) {
                        values = drawByteValues();
                        value = values[0];
                    }
                    int rank = isGeometric
                            ? Integer.numberOfTrailingZeros(random.nextInt()) % values.length
                            : random.nextInt(values.length);
                    value = random.nextInt(runLength) == 0 ? values[rank] : value;
                    words[3 + index] |= value << 8 * plane;
                    split[4 + plane * count + index] = (byte) value;
                }
            }
            encoder.encodePage(levels, words, 3, 3 + count, width, parentStarts);
            assertThat(Arrays.mismatch(Zstd.decompress(encoder.frame.toByteArray(), split.length), split))
                    .isEqualTo(-1);
            assertThat(Arrays.mismatch(decodePage(encoder, count, width), 0, count, words, 3, 3 + count))
                    .isEqualTo(-1);
            if (encoder.alphabets.size() > 1) {
                bitWidths.add(
                        ByteAlphabet.parse(encoder.alphabets.getArray(), 1).bitWidth());
            }
        }
        assertThat(bitWidths).containsExactlyInAnyOrder(UnaryCode.MARKER, 1, 2, 3, 4, 5, 6);
    }

    @Test
    void compressesLeadingBytesThatRepeat() {
        long[] words = new long[4096];
        Arrays.setAll(words, index -> index / 50 * 0x9E3779L << 40 | random.nextLong() >>> 24);
        SplitPageEncoder encoder = new SplitPageEncoder(true, false);
        encoder.encodePage(new ByteSink(), words, 0, words.length, Long.BYTES, new int[0]);
        assertThat((double) encoder.frame.size() / words.length).isBetween(5.0, 5.25);
    }

    @Test
    void vectorKernelsEqualTheScalarOnes() {
        byte[] source = new byte[5000];
        random.nextBytes(source);
        byte[] actual = new byte[5000];
        byte[] expected = new byte[5000];
        for (int bitWidth = 1; bitWidth <= ByteAlphabet.MAXIMUM_BIT_WIDTH; bitWidth++) {
            ByteAlphabet alphabet = new ByteAlphabet(bitWidth, 3, 1, 50, bitWidth, 130);
            PlaneKernels.unpackReversed(source, 3, 999, alphabet, actual, 1200);
            PlaneKernels.unpackReversedScalar(source, 3, 999, alphabet, expected, 1200);
            assertThat(Arrays.copyOfRange(actual, 201, 1300)).isEqualTo(Arrays.copyOfRange(expected, 201, 1300));
        }
        int[] offsets = {0, 7, 3001, 1500, 2222};
        PlaneKernels.interleavePlanes(source, offsets, 1, 5, 999, actual, 0);
        for (int index = 0; index < 999; index++) {
            assertThat(LittleEndian.getInt(actual, 4 * index))
                    .isEqualTo(PlaneKernels.combineBytes(source, offsets, 1, 5 + index));
        }
    }

    private static long[] decodePage(SplitPageEncoder encoder, int count, int width) {
        byte[] stored = Bytes.concat(encoder.alphabets.toByteArray(), new byte[1], encoder.frame.toByteArray());
        PageEntry page = new PageEntry(0, stored.length, 0, count, Encoding.BYTE_STREAM_SPLIT, 0, 0);
        SplitPageDecoder decoder = new SplitPageDecoder();
        System.arraycopy(stored, 0, decoder.prepareBuffer(page, width), 0, stored.length);
        decoder.decodePlanes(page, width);
        if (width == Float.BYTES) {
            float[] floats = new float[count + 16];
            decoder.decodeFloats(0, count, floats, 0);
            return IntStream.range(0, count)
                    .mapToLong(index -> Integer.toUnsignedLong(Float.floatToRawIntBits(floats[index])))
                    .toArray();
        }
        double[] doubles = new double[count + 16];
        decoder.decodeDoubles(0, count, doubles, 0);
        return Arrays.stream(doubles).mapToLong(Double::doubleToRawLongBits).toArray();
    }

    /** Returns a few runs of values, often at the ends of the range. */
    private int[] drawByteValues() {
        return IntStream.range(0, random.nextInt(1, 5))
                .flatMap(_ -> {
                    int start = random.nextInt(4) == 0 ? random.nextInt(-2, 2) : random.nextInt(256);
                    return IntStream.rangeClosed(start, start + random.nextInt(1 << random.nextInt(8)));
                })
                .map(value -> value & 0xFF)
                .toArray();
    }
}
