package org.skyshard.common;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.math.BigDecimal;
import java.math.RoundingMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** In each pattern, # stands for 1,000 zeros. */
class DecimalTextTest {
    private static final String ZEROS = "0".repeat(1000);

    @ParameterizedTest
    @ValueSource(
            strings = {
                "#",
                "-#.",
                ".#",
                "+#12.5#",
                "2.5#1",
                "-2.5#1",
                "1#e-1000",
                "1#1E-999",
                "0.#25e+1002",
                "1e#2",
                "9007199254740993.#",
                "9007199254740993.#1",
                "16777217.#1",
                "1#"
            })
    void roundsLikeTheExactNumber(String pattern) {
        String text = pattern.replace("#", ZEROS);
        BigDecimal expected = new BigDecimal(text);

        BigDecimal actual = DecimalText.parseDecimal(text);

        assertThat(actual.precision()).isLessThan(ZEROS.length());
        assertThat(actual.doubleValue()).isEqualTo(expected.doubleValue());
        assertThat(actual.floatValue()).isEqualTo(expected.floatValue());
        assertThat(actual.setScale(0, RoundingMode.HALF_EVEN)).isEqualTo(expected.setScale(0, RoundingMode.HALF_EVEN));
    }

    @ParameterizedTest
    @ValueSource(strings = {"#x", "1.#.", "e#", "-.e#", "#e", "--#", "1# 1", "1e1#"})
    void refusesAnInvalidNumber(String pattern) {
        assertThatThrownBy(() -> DecimalText.parseDecimal(pattern.replace("#", ZEROS)))
                .isInstanceOf(NumberFormatException.class);
    }
}
