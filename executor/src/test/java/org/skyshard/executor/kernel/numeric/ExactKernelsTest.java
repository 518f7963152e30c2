package org.skyshard.executor.kernel.numeric;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.temporal.ChronoField;
import java.time.temporal.ChronoUnit;
import java.time.temporal.IsoFields;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.skyshard.common.DataType;
import org.skyshard.common.SkyshardException;
import org.skyshard.common.vector.ColumnBuilder;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.executor.kernel.BufferPool;
import org.skyshard.executor.kernel.Operation;
import org.skyshard.executor.kernel.RowKernels;
import org.skyshard.executor.kernel.TimestampKernels;
import org.skyshard.executor.kernel.VectorBuffer;
import org.skyshard.plan.Function;

/** Compares the loops over primitive values with java.time, BigInteger and BigDecimal. */
class ExactKernelsTest {
    private static final int TRIAL_COUNT = 5_000;
    private static final String FAILURE = "failure";
    private static final LocalDateTime EPOCH = LocalDateTime.of(1970, 1, 1, 0, 0);

    private final SplittableRandom random = new SplittableRandom(1);

    @Test
    void computesCalendarFieldsOfAllTimestamps() {
        Operation extraction = TimestampKernels.create(Function.TIMESTAMP_FIELD);
        for (int trial = 0; trial < TRIAL_COUNT; trial++) {
            long micros = createLong();
            LocalDateTime time = LocalDateTime.ofInstant(Instant.EPOCH.plus(micros, ChronoUnit.MICROS), ZoneOffset.UTC);
            for (String name : List.of(
                    "YEAR",
                    "PROLEPTIC_MONTH",
                    "MONTH_OF_YEAR",
                    "DAY_OF_YEAR",
                    "DAY_OF_MONTH",
                    "DAY_OF_WEEK",
                    "HOUR_OF_DAY",
                    "MINUTE_OF_HOUR",
                    "MICRO_OF_DAY")) {
                assertThat(applyOperation(extraction, name, micros))
                        .as("%s of %s", name, time)
                        .isEqualTo(time.getLong(ChronoField.valueOf(name)));
            }
            assertThat(applyOperation(extraction, "WEEK_OF_WEEK_BASED_YEAR", micros))
                    .isEqualTo(time.getLong(IsoFields.WEEK_OF_WEEK_BASED_YEAR));
        }
    }

    @Test
    void addsMonthsAndConvertsText() {
        for (int trial = 0; trial < TRIAL_COUNT; trial++) {
            LocalDateTime time = LocalDateTime.of(1, 1, 1, 0, 0)
                    .plusSeconds(random.nextLong(9999L * 365 * 86_400))
                    .plusNanos(1000 * (random.nextInt(1_000_000) / 1000L * random.nextInt(3) + random.nextInt(2)));
            long micros = ChronoUnit.MICROS.between(EPOCH, time);
            long monthCount = random.nextLong(-60_000, 60_000);
            LocalDateTime sum = time.plusMonths(monthCount);
            String text = DateTimeFormatter.ISO_LOCAL_DATE_TIME.format(time);

            assertThat(applyOperation(TimestampKernels.create(Function.TIMESTAMP_ADD), micros, monthCount, 0L))
                    .isEqualTo(
                            sum.getYear() < 1 || sum.getYear() > 9999 ? null : ChronoUnit.MICROS.between(EPOCH, sum));
            assertThat(applyOperation(Casts.create(DataType.TIMESTAMP, DataType.VARCHAR), micros))
                    .isEqualTo(ValueText.formatTimestamp(micros))
                    .isEqualTo(text.replace('T', ' '));
            assertThat(applyOperation(Casts.create(DataType.VARCHAR, DataType.TIMESTAMP), text))
                    .isEqualTo(ValueText.parseTimestamp(text))
                    .isEqualTo(micros);
        }
    }

    @Test
    void parsesBytesLikeStrings() {
        List<String> texts = List.of(
                "2024-02-29 23:59:59.250001",
                "2023-12-31T00:00:00",
                "-9223372036854775808",
                "9223372036854775807",
                "2147483647",
                "32767",
                "-0",
                "1.00000017881393432617187499",
                "3.4028235e38",
                "-4.9e-324",
                "1.5E+2");
        for (int trial = 0; trial < 4 * TRIAL_COUNT; trial++) {
            StringBuilder edited = new StringBuilder(texts.get(random.nextInt(texts.size())));
            for (int editCount = random.nextInt(3); editCount > 0 && !edited.isEmpty(); editCount--) {
                int index = random.nextInt(edited.length());
                int character = random.nextInt(18);
                edited.replace(
                        index,
                        index + random.nextInt(2),
                        "0123456789-+.e dé".substring(Math.min(17, character), Math.min(17, character + 1)));
            }
            String text = edited.toString();
            for (DataType type : DataType.values()) {
                if (TextParsingKernel.supportsType(type)) {
                    assertThat(applyOperation(Casts.create(DataType.VARCHAR, type), text))
                            .as("'%s' as %s", text, type)
                            .isEqualTo(applyOperation(
                                    RowKernels.createFunction(
                                            type, _ -> Casts.convertValue(text, DataType.VARCHAR, type)),
                                    text));
                }
            }
        }
    }

    @Test
    void roundsIntegers() {
        for (int trial = 0; trial < TRIAL_COUNT; trial++) {
            long value = trial % 10 == 0 ? Long.MAX_VALUE + random.nextLong(-9, 9) : createLong() / 5 * 5;
            long digits = random.nextInt(-21, 2);
            for (Function function : List.of(Function.ROUND, Function.TRUNCATE)) {
                BigInteger expected = BigDecimal.valueOf(value)
                        .setScale((int) digits, function == Function.ROUND ? RoundingMode.HALF_UP : RoundingMode.DOWN)
                        .toBigInteger();
                assertThat(applyOperation(IntegerKernels.create(function, DataType.BIGINT), value, digits))
                        .as("%s(%d, %d)", function, value, digits)
                        .isEqualTo(expected.bitLength() < Long.SIZE ? expected.longValue() : FAILURE);
            }
        }
    }

    @Test
    void computesWithDecimals() {
        for (int trial = 0; trial < TRIAL_COUNT; trial++) {
            BigInteger left = createDecimal();
            BigInteger right = createDecimal();

            verifyDecimal(Function.ADD, left, right, left.add(right));
            verifyDecimal(Function.SUBTRACT, left, right, left.subtract(right));
            verifyDecimal(Function.MULTIPLY, left, right, left.multiply(right));
            assertThat(applyOperation(Casts.create(DataType.DECIMAL, DataType.DOUBLE), left))
                    .isEqualTo(left.doubleValue());
            assertThat(applyOperation(Casts.create(DataType.DECIMAL, DataType.BIGINT), left))
                    .isEqualTo(left.bitLength() < Long.SIZE ? left.longValue() : FAILURE);
        }
    }

    private static void verifyDecimal(Function function, BigInteger left, BigInteger right, BigInteger expected) {
        assertThat(applyOperation(IntegerKernels.create(function, DataType.DECIMAL), left, right))
                .as("%s of %s and %s", function, left, right)
                .isEqualTo(Casts.isInRange(expected, DataType.DECIMAL) ? expected : FAILURE);
    }

    private long createLong() {
        return random.nextLong() >> random.nextInt(random.nextBoolean() ? 3 : Long.SIZE);
    }

    private BigInteger createDecimal() {
        return BigInteger.valueOf(createLong())
                .multiply(random.nextBoolean() ? BigInteger.ONE : new BigInteger("10800000000000000001"));
    }

    private static Object applyOperation(Operation operation, Object... values) {
        ColumnVector[] arguments = new ColumnVector[values.length];
        for (int index = 0; index < values.length; index++) {
            ColumnBuilder builder = ColumnBuilder.create(
                    values[index] instanceof String
                            ? DataType.VARCHAR
                            : values[index] instanceof Long ? DataType.BIGINT : DataType.DECIMAL);
            builder.appendObject(values[index]);
            arguments[index] = builder.build();
        }
        try {
            return operation
                    .kernel()
                    .apply(arguments, 1, new VectorBuffer(new BufferPool()))
                    .getObject(0);
        } catch (SkyshardException _) {
            return FAILURE;
        }
    }
}
