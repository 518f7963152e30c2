package org.skyshard.executor;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.params.provider.Arguments.arguments;
import static org.skyshard.executor.expression.Expressions.createCall;
import static org.skyshard.executor.expression.Expressions.createCast;
import static org.skyshard.executor.expression.Expressions.createColumn;
import static org.skyshard.executor.expression.Expressions.createLiteral;
import static org.skyshard.executor.expression.Expressions.createTest;
import static org.skyshard.plan.ValueType.BIGINT;
import static org.skyshard.plan.ValueType.BOOLEAN;
import static org.skyshard.plan.ValueType.DECIMAL;
import static org.skyshard.plan.ValueType.DOUBLE;
import static org.skyshard.plan.ValueType.INTEGER;
import static org.skyshard.plan.ValueType.REAL;
import static org.skyshard.plan.ValueType.SMALLINT;
import static org.skyshard.plan.ValueType.TIMESTAMP;
import static org.skyshard.plan.ValueType.VARCHAR;

import java.math.BigInteger;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.skyshard.common.SkyshardException;
import org.skyshard.common.vector.Batch;
import org.skyshard.executor.expression.ExpressionEvaluator;
import org.skyshard.executor.operator.PlainRowBatch;
import org.skyshard.plan.Expression;
import org.skyshard.plan.Function;

/** Pins the value of each function at the edges of its definition. */
class ConstantFolderTest {
    private static final Expression NULL_DOUBLE = createLiteral(DOUBLE, null);

    static Stream<Arguments> getValues() {
        return Stream.of(
                arguments(createCall(BIGINT, Function.DIVIDE, -7L, 2L), -3L),
                arguments(createCall(BIGINT, Function.MOD, -7L, 2L), -1L),
                arguments(createCall(BIGINT, Function.MOD, Long.MIN_VALUE, -1L), 0L),
                arguments(createCall(BIGINT, Function.DIVIDE, 1L, 0L), null),
                arguments(createCall(BIGINT, Function.BIT_NOT, 5L), -6L),
                arguments(createCall(BIGINT, Function.SIGN, -5L), -1L),
                arguments(createCall(BIGINT, Function.ROUND, -25L, -1L), -30L),
                arguments(createCall(BIGINT, Function.TRUNCATE, 29L, -1L), 20L),
                arguments(createCall(DOUBLE, Function.DIVIDE, 1.0, 0.0), null),
                arguments(createCall(DOUBLE, Function.MOD, 1.0, 0.0), null),
                arguments(createCall(DOUBLE, Function.LN, 0.0), null),
                arguments(createCall(DOUBLE, Function.SQRT, -1.0), null),
                arguments(createCall(DOUBLE, Function.ASIN, 1.5), null),
                arguments(createCall(DOUBLE, Function.COT, 0.0), null),
                arguments(createCall(DOUBLE, Function.POWER, -8.0, 0.5), null),
                arguments(createCall(DOUBLE, Function.POWER, 0.0, -1.0), null),
                arguments(createCall(DOUBLE, Function.POWER, NULL_DOUBLE, 0.0), null),
                arguments(createCall(DOUBLE, Function.POWER, 10.0, 3.0), 1000.0),
                arguments(createCall(DOUBLE, Function.EXP, 1000.0), Double.POSITIVE_INFINITY),
                arguments(createCall(DOUBLE, Function.DEGREES, Math.PI), 180.0),
                arguments(createCall(DOUBLE, Function.ROUND, -2.5, 0L), -3.0),
                arguments(createCall(DOUBLE, Function.ROUND, 0.49999999999999994, 0L), 0.0),
                arguments(createCall(DOUBLE, Function.ROUND, 1.25, 1L), 1.3),
                arguments(createCall(DOUBLE, Function.ROUND, 1250.0, -2L), 1300.0),
                arguments(createCall(DOUBLE, Function.ROUND, 1.5, 400L), 1.5),
                arguments(createCall(DOUBLE, Function.ROUND, 1.5, -400L), 0.0),
                arguments(createCall(DOUBLE, Function.TRUNCATE, -1.29, 1L), -1.2),
                arguments(createCall(DOUBLE, Function.GREATEST, NULL_DOUBLE, 1.0, -2.0), 1.0),
                arguments(createCast(2.5, INTEGER), 2),
                arguments(createCast(3.5, BIGINT), 4L),
                arguments(createCast(" 2.5 ", SMALLINT), 2),
                arguments(createCast("1e-999999999", BIGINT), 0L),
                arguments(createCast(1e20, DECIMAL), BigInteger.TEN.pow(20)),
                arguments(createCast("-Infinity", DOUBLE), Double.NEGATIVE_INFINITY),
                arguments(createCast("NaN", DOUBLE), null),
                arguments(createCast("0.1", REAL), 0.1f),
                arguments(createCast("T", BOOLEAN), true),
                arguments(createCast(true, INTEGER), 1),
                arguments(createCast(100.0, VARCHAR), "100.0"),
                arguments(createCast(0.1f, VARCHAR), "0.1"),
                arguments(createCast(-1.5e-7, VARCHAR), "-1.5e-07"),
                arguments(createCast(1e16, VARCHAR), "1e+16"),
                arguments(createCast("1970-01-02", TIMESTAMP), 86_400_000_000L),
                arguments(createCast("1970-01-01T01:00:01+01:00", TIMESTAMP), 1_000_000L),
                arguments(
                        createCast(createCast("1969-12-31 23:59:59.25", TIMESTAMP), VARCHAR), "1969-12-31 23:59:59.25"),
                arguments(createCall(VARCHAR, Function.SUBSTRING, "a\uD83C\uDF20cd", 2L, 2L), "\uD83C\uDF20c"),
                arguments(createCall(VARCHAR, Function.SUBSTRING, "abcd", 0L, 2L), "a"),
                arguments(createCall(VARCHAR, Function.SUBSTRING, "abcd", -2L), "cd"),
                arguments(createCall(VARCHAR, Function.TRIM, "xyaxyx", "xy"), "a"),
                arguments(createCall(VARCHAR, Function.LEFT_TRIM, " a ", " "), "a "),
                arguments(createCall(VARCHAR, Function.REPLACE, "aba", "", "c"), "aba"),
                arguments(createCall(INTEGER, Function.POSITION, "c", "\uD83C\uDF20c"), 2),
                arguments(createTest(Function.LESS, "\uFFFD", "\uD83C\uDF20"), true),
                arguments(createTest(Function.LIKE, "a%b", "a!%_", "!"), true),
                arguments(createTest(Function.LIKE, "axb", "a!%_", "!"), false),
                arguments(createTest(Function.ILIKE, "Éa", "é%"), true),
                arguments(createTest(Function.EQUAL, -0.0, 0.0), true),
                arguments(createTest(Function.IN, 1.0, 2.0, NULL_DOUBLE), null),
                arguments(createCall(DOUBLE, Function.DISTANCE, 0.0, NULL_DOUBLE, 0.0, 0.0), null),
                arguments(createCall(BIGINT, Function.HEALPIX_INDEX, 0L, 45.0, 60.0), 0L),
                arguments(createCall(BIGINT, Function.HEALPIX_INDEX, 0L, 45.0, 91.0), null),
                arguments(createTest(Function.POLYGON_CONTAINS, 1.0, 1.0, 0.0, 0.0, 5.0, 0.0, 0.0, 5.0), true),
                arguments(createTest(Function.POLYGON_CONTAINS, NULL_DOUBLE, 1.0, 0.0, 0.0, 5.0, 0.0, 0.0, 5.0), null),
                arguments(createCall(BIGINT, Function.FAIL_IF, false, "message", 7L), 7L));
    }

    static Stream<Arguments> getErrors() {
        return Stream.of(
                arguments(createCall(BIGINT, Function.ADD, Long.MAX_VALUE, 1L), "BIGINT overflow in ADD"),
                arguments(createCall(BIGINT, Function.DIVIDE, Long.MIN_VALUE, -1L), "BIGINT overflow in DIVIDE"),
                arguments(createCall(BIGINT, Function.MULTIPLY, 1L << 32, 1L << 31), "BIGINT overflow in MULTIPLY"),
                arguments(createCall(BIGINT, Function.ABS, Long.MIN_VALUE), "BIGINT overflow in ABS"),
                arguments(
                        createCall(DECIMAL, Function.MULTIPLY, BigInteger.TEN.pow(37), BigInteger.TEN),
                        "DECIMAL overflow"),
                arguments(createCast(32768, SMALLINT), "cannot CAST 32768 to SMALLINT"),
                arguments(createCast(0x1p63, BIGINT), "to BIGINT"),
                arguments(createCast(1e39, REAL), "cannot CAST 1e+39 to REAL"),
                arguments(createCast("1e999999999", BIGINT), "cannot CAST '1e999999999' to BIGINT"),
                arguments(createCast("1d", DOUBLE), "cannot CAST '1d' to DOUBLE"),
                arguments(createCast("2023-02-30", TIMESTAMP), "cannot CAST '2023-02-30' to TIMESTAMP"),
                arguments(createCall(BIGINT, Function.HEALPIX_INDEX, 30L, 0.0, 0.0), "order must be from 0 to 29"),
                arguments(createCall(BIGINT, Function.FAIL_IF, true, "several rows", 7L), "several rows"));
    }

    @ParameterizedTest
    @MethodSource("getValues")
    void foldsToTheDefinedValue(Expression expression, Object expected) {
        assertThat(ConstantFolder.fold(expression)).isEqualTo(createLiteral(expression.getType(), expected));
    }

    @ParameterizedTest
    @MethodSource("getErrors")
    void defersAnErrorUntilARowReachesIt(Expression expression, String message) {
        assertThat(ConstantFolder.fold(expression)).isEqualTo(expression);
        assertThatThrownBy(
                        () -> new ExpressionEvaluator(expression).evaluate(new PlainRowBatch(new Batch(1, List.of()))))
                .isInstanceOf(SkyshardException.class)
                .hasMessageContaining(message);
    }

    @Test
    void foldsBeneathColumnReferences() {
        Expression column = createColumn(0, DOUBLE);

        assertThat(ConstantFolder.fold(
                        createTest(Function.LESS, column, createCall(DOUBLE, Function.DIVIDE, 1.0, 4.0))))
                .isEqualTo(createTest(Function.LESS, column, 0.25));
    }
}
