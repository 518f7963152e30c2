package org.skyshard.ingest.reader;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.charset.StandardCharsets;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.skyshard.common.SkyshardException;
import org.skyshard.ingest.reader.input.TableFile;

/** In each text, a tilde is a line break. */
class ConcatenatedTextTest {
    @ParameterizedTest
    @CsvSource(delimiterString = " => ", quoteCharacter = '`', textBlock = """
            band,mjd,mag,id~ => g,59000.5,12.5,7~ => mjd,mag,id,band~ => 59000.5,12.5,7,g~
            band,mjd,mag,id~ => g,59000.5,12.5,7~ => x,y,id,filter~ => 59000.5,12.5,7,g~
            band,mjd,mag,n~ => g,59000.5,12.5,7~ => ra,dec,id,filter~ => 10.5,12.5,7,g~
            x,y~ => 1.5,2.5~ => ra,dec,mag~ => 10.5,12.5,7.5~
            `   ra  dec flux~----- ---- ----~` => `10.25 20.5  1.5~` => `   ra  dec      flux~----- ---- ---------~` => `10.25 20.5 12345.678~`
            `      ra   dec  flux~` => `0  10.25  20.5   1.5~` => `        ra   dec       flux~` => `100  10.25  20.5  12345.678~`
            """)
    void readsOrRefusesAShortFirstTable(String firstHeader, String firstRow, String secondHeader, String secondRow) {
        for (int rowCount : new int[] {3, 4, 20}) {
            String text = firstHeader + firstRow.repeat(rowCount) + secondHeader + secondRow.repeat(150);
            try {
                assertThat(countRows(text)).isEqualTo(rowCount + 150);
            } catch (SkyshardException e) {
                assertThat(e).hasMessageMatching("t.txt: .*(is ambiguous|second table|line \\d+|row \\d+).*");
            }
        }
    }

    @ParameterizedTest
    @CsvSource(delimiterString = " => ", quoteCharacter = '`', textBlock = """
            `   ra  dec flux~----- ---- ----~10.25 20.5  1.5~   ra  dec      flux~----- ---- ---------~10.25 20.5 12345.678~` => second table starts at line 4
            band,mjd,mag,id~g,1.5,2.5,7~x,y,id,filter~1.5,2.5,7,g~1.5,2.5,8,g~1.5,2.5,9,g~ => is ambiguous
            """)
    void refusesAFirstTableOfOneRow(String text, String expected) {
        assertThatThrownBy(() -> countRows(text)).hasMessageContaining(expected);
    }

    @ParameterizedTest
    @CsvSource(delimiterString = " => ", textBlock = """
            Positions in ra and dec~Version 2~ra,dec,mag~1.5,2.5,3.5~4.5,5.5,6.5~ => 2
            Exposure,30~Airmass,1.2~Seeing,0.8~ra,dec,mag~1.5,2.5,3.5~ => 1
            """)
    void skipsTitles(String text, int expected) {
        assertThat(countRows(text)).isEqualTo(expected);
    }

    private static int countRows(String text) {
        TableFile file = TableFile.wrapBytes(text.replace('~', '\n').getBytes(StandardCharsets.UTF_8), "t.txt");
        return CsvFormatTest.getRows(TableFiles.readTable(file, Long.MAX_VALUE)).size();
    }
}
