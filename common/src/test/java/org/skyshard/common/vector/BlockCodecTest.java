package org.skyshard.common.vector;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.skyshard.common.DataType;

class BlockCodecTest {
    private static final List<DataType> TYPES = List.of(
            DataType.VARCHAR,
            DataType.INTEGER,
            DataType.BOOLEAN,
            DataType.BIGINT,
            DataType.DECIMAL,
            DataType.REAL,
            DataType.DOUBLE);

    @Test
    void preservesValuesOfEveryWidthShiftAndNullFraction() {
        SplittableRandom random = new SplittableRandom(3);
        BlockCodec codec = new BlockCodec();
        for (int trial = 0; trial < 3000; trial++) {
            long base = new long[] {0, Long.MIN_VALUE, Long.MAX_VALUE, 0x7ff000007f800000L, random.nextLong()}
                    [random.nextInt(5)];
            long mask = -1L >>> random.nextInt(64) << (random.nextBoolean() ? 0 : random.nextInt(64));
            double nullFraction = random.nextInt(3) / 2.0;
            List<List<Object>> values = Stream.generate(() -> TYPES.stream()
                            .map(type -> random.nextDouble() < nullFraction
                                    ? null
                                    : createValue(type, base + (random.nextLong() & mask)))
                            .toList())
                    .limit(random.nextInt(200))
                    .toList();
            Batch rows = Batches.fromRows(TYPES, values);
            int first = random.nextInt(rows.rowCount() + 1);
            ByteBuffer encoded = codec.encode(rows, first, rows.rowCount() - first);
            byte[] bytes = new byte[encoded.limit()];
            encoded.get(bytes);
            assertThat(Batches.toRows(BlockCodec.decode(bytes)))
                    .isEqualTo(Batches.toRows(rows).subList(first, rows.rowCount()));
        }
    }

    private static Object createValue(DataType type, long bits) {
        return switch (type) {
            case INTEGER -> (int) bits;
            case BIGINT -> bits;
            case REAL -> Float.intBitsToFloat((int) bits);
            case DOUBLE -> Double.longBitsToDouble(bits);
            case BOOLEAN -> bits % 3 == 0;
            case DECIMAL -> BigInteger.valueOf(bits).shiftLeft(30);
            default -> "v" + bits;
        };
    }
}
