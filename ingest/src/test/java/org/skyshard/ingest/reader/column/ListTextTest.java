package org.skyshard.ingest.reader.column;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Joiner;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.skyshard.common.DataType;
import org.skyshard.common.vector.ArrayText;

class ListTextTest {
    @ParameterizedTest
    @CsvSource(delimiterString = " => ", quoteCharacter = '`', textBlock = """
            ['g', 'r'] => g|r
            ['faint, blended', None, nan] => faint, blended|<null>|<null>
            ['g' None 'r' "it's"] => g|<null>|r|it's
            ('g',) => g
            [g, NULL, 'a, \\'b\\''] => g|<null>|a, 'b'
            {g,NULL,"NULL"} => g|<null>|NULL
            ["\\u00e9", "a\\\\n", null] => é|a\\n|<null>
            [None, Barnard's star, 5'] => None|Barnard's star|5'
            ['a' 'b' ... 'z'] => invalid
            [np.str_('g'), b'r'] => invalid
            [a,,b] => invalid
            """)
    void parsesAListOfStrings(String text, String expected) {
        List<@Nullable String> elements = ListText.parseElements(text, DataType.VARCHAR);
        assertThat(
                        elements == null
                                ? "invalid"
                                : Joiner.on('|').useForNull("<null>").join(elements))
                .isEqualTo(expected);
    }

    @ParameterizedTest
    @ValueSource(strings = {"NULL", "null", "None", "nan", "nan nan", "'g'", "'g", "b'g'", "5'", "... 'g", "a\\n"})
    void parsesTheTextOfAResult(String element) {
        List<String> elements = List.of(element, element);
        assertThat(ListText.parseElements(ArrayText.formatElements(elements), DataType.VARCHAR))
                .isEqualTo(elements);
    }

    @Test
    void parsesATupleOfOneNumber() {
        assertThat(ListText.parseElements("(1.5,)", DataType.DOUBLE)).containsExactly("1.5");
    }
}
