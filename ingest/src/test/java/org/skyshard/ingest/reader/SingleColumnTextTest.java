package org.skyshard.ingest.reader;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.skyshard.ingest.reader.TextReadOptionsTest.parseOptions;
import static org.skyshard.ingest.reader.TextReadOptionsTest.readTable;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.skyshard.ingest.reader.input.ReadOptions;

/** Text that is, or may be, a table of one column. In the texts, a tilde is a line break. */
class SingleColumnTextTest {
    @ParameterizedTest
    @CsvSource(delimiterString = " => ", quoteCharacter = '`', textBlock = """
            mag~1.5~~2.5~ => skip_lines=0 => [mag] [[1.5], [null], [2.5]]
            mag~1.5~ ~2.5 => delimiter=space => [mag] [[1.5], [null], [2.5]]
            mag~~1.5~~2.5~~ => skip_lines=0 => [mag] [[null], [1.5], [null], [2.5], [null]]
            ~1.5~2.5~~~ => header=false => [col1] [[null], [1.5], [2.5], [null], [null]]
            ~~1.5~2.5~ => header=false skip_lines=1 => [col1] [[null], [1.5], [2.5]]
            name~Vega~~Deneb~ => skip_lines=0 => [name] [[Vega], [null], [Deneb]]
            My target list~~ra~1.5~~2.5~ => skip_lines=0 => [ra] [[1.5], [null], [2.5]]
            """)
    void requiresAnOptionForAnEmptyLineAboveAValue(String text, String optionText, String expected) {
        ReadOptions options = parseOptions(optionText);
        for (String name : List.of("t.csv", "t.tsv", "t.txt")) {
            for (String lineTerminator : List.of("\n", "\r\n", "\r")) {
                String content = text.replace("~", lineTerminator);
                assertThatThrownBy(() -> readTable(name, content, options))
                        .hasMessageContainingAll("empty_lines=keep", "empty_lines=skip");
                assertThat(readTable(name, content, options.withOption("empty_lines", "keep")))
                        .isEqualTo(expected);
                assertThat(readTable(name, content, options.withOption("empty_lines", "skip")))
                        .isEqualTo(expected.replace(", [null]", "").replace("[null], ", ""));
            }
        }
    }

    @ParameterizedTest
    @CsvSource(delimiterString = " => ", quoteCharacter = '`', textBlock = """
            mag~""~1.5~""~ => [mag] [[null], [1.5], [null]]
            mag~---~   ~1.5~   ~ => [mag] [[null], [1.5], [null]]
            ===~mag~===~   ~1.5~   ~===~ => [mag] [[null], [1.5], [null]]
            | mag |~|     |~~| 1.5 |~ => [mag] [[null], [1.5]]
            id,mag~1,1.5~~2,2.5~ => [id, mag] [[1, 1.5], [2, 2.5]]
            `  star kind~Sirius  A1V~` => [star, kind] [[Sirius, A1V]]
            APOGEE~n obs my note~    1    Vega~    6  47 Tuc~ => [n obs, my note] [[1, Vega], [6, 47 Tuc]]
            `  mag my note n obs~575.5    Vega     2~333.5    G2 V  2666~` => [mag, my note, n obs] [[575.5, Vega, 2], [333.5, G2 V, 2666]]
            SDSS quasars~  id [Fe/H]~---- ------~2746 890.25~ => [id, [Fe/H]] [[2746, 890.25]]
            SDSS quasars~[Fe/H],[OIII]~4.25,9.5~ => [[Fe/H], [OIII]] [[4.25, 9.5]]
            Velocity~[km/s]~------~  -1.5~ => [Velocity] [[-1.5]]
            """)
    void loadsAnUnambiguousFileWithoutOptions(String text, String expected) {
        assertThat(readTable("t.txt", text, ReadOptions.NONE)).isEqualTo(expected);
    }

    @ParameterizedTest
    @CsvSource(delimiterString = " => ", quoteCharacter = '`', textBlock = """
            Abundances~[Fe/H]~------~  -1.5~  0.25~ => ['[Fe/H]'] and first row ['-1.5'] => skip_lines=1 => [[Fe/H]] [[-1.5], [0.25]]
            Abundances~[Fe/H]~-1.5~0.25~ => ['[Fe/H]'] and first row ['-1.5'] => skip_lines=1 => [[Fe/H]] [[-1.5], [0.25]]
            SDSS Fluxes~[OIII]~------~1.5~ => ['[OIII]'] and first row ['1.5'] => skip_lines=1 => [[OIII]] [[1.5]]
            APOGEE~count~2~5~ => ['count'] and first row ['2'] => skip_lines=1 => [count] [[2], [5]]
            SDSS quasars~mag~1.5~ => ['mag'] and first row ['1.5'] => skip_lines=1 => [mag] [[1.5]]
            SDSS quasars~host count~"G2 V" 5~ => ['host', 'count'] => skip_lines=1 => [host, count] [[G2 V, 5]]
            count my note~ 5579  3C 273~ => ['count', 'my note'] => format=fixed_width header=true => [count, my note] [[5579, 3C 273]]
            my note~-------~ 47 Tuc~ => ['my note'] and first row ['47 Tuc'] => delimiter=tab => [my note] [[47 Tuc]]
            SDSS quasars~  id    host~   2   η Car~ => ['id', 'host'] => skip_lines=1 format=fixed_width => [id, host] [[2, η Car]]
            APOGEE~teff~----~5000~ => ['teff'] and first row ['5000'] => skip_lines=1 => [teff] [[5000]]
            ` name~η Car~` => ['name'] and first row ['η Car'] => delimiter=tab header=true => [name] [[η Car]]
            ` name~η Car~` => ['col1', 'name'] and first row ['η', 'Car'] => format=csv delimiter=space header=true => [col1, name] [[η, Car]]
            `  my note~red giant~` => ['my note'] and first row ['red giant'] => delimiter=tab header=true => [my note] [[red giant]]
            """)
    void showsTheReadingThatATitleOrAlignmentAllows(String text, String reading, String options, String expected) {
        assertThatThrownBy(() -> readTable("t.txt", text, ReadOptions.NONE)).hasMessageContaining(reading);
        assertThat(readTable("t.txt", text, parseOptions(options))).isEqualTo(expected);
    }

    /** Astropy's ascii.basic writes the first two texts for the expected default tables. */
    @ParameterizedTest
    @CsvSource(delimiterString = " => ", quoteCharacter = '`', textBlock = """
            g mag~1 12.5~2 13.5~ => [g, mag] [[1, 12.5], [2, 13.5]] => column_names => col1,g mag => [col1, g mag] [[1, 12.5], [2, 13.5]]
            Targets~kind~galaxy~quasar~ => [Targets] [[kind], [galaxy], [quasar]] => skip_lines => 1 => [kind] [[galaxy], [quasar]]
            mag~1.5~~ => [mag] [[1.5]] => empty_lines => keep => [mag] [[1.5], [null]]
            """)
    void readsTheBytesOfAnOrdinaryFileAsThatFileUnlessAnOptionIsSet(
            String text, String expectedDefault, String key, String value, String expected) {
        assertThat(readTable("t.txt", text, ReadOptions.NONE)).isEqualTo(expectedDefault);
        assertThat(readTable("t.txt", text, ReadOptions.NONE.withOption(key, value)))
                .isEqualTo(expected);
    }
}
