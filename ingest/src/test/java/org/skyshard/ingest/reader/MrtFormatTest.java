package org.skyshard.ingest.reader;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.StandardCharsets;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.skyshard.ingest.reader.input.TableFile;

class MrtFormatTest {
    @ParameterizedTest
    @CsvSource(delimiterString = " => ", quoteCharacter = '`', textBlock = """
            3I2 --- N ?=-1 Counts => `101112~   5  ~-1 2 3` => SMALLINT[] [[[10, 11, 12]], [[null, 5, null]], [[null, 2, 3]]]
            4I1 --- N Counts => `1 2 34` => VARCHAR [[1 2 34]]
            A6 --- flag Trend => `-~--~+` => VARCHAR [[-], [--], [+]]
            A6 --- flag ?=- Trend => `-~--~+` => VARCHAR [[null], [null], [+]]
            F6.2 mag V ?=99.99+ Magnitude => ` 99.99~ 12.50~  ---` => DOUBLE [[null], [12.5], [null]]
            F6.2 mag V ?=-9.99-= Magnitude => ` -9.99` => DOUBLE [[null]]
            """)
    void readsAField(String description, String rows, String expected) {
        String text = "Byte-by-byte Description of file: t~RULE~Bytes Format Units Label Explanations~RULE~ 1- 6 "
                + description + "~RULE~" + rows + "~";
        TableFiles.Table table = TableFiles.readTable(
                TableFile.wrapBytes(
                        text.replace("RULE", "-".repeat(20)).replace('~', '\n').getBytes(StandardCharsets.UTF_8), "t"),
                Long.MAX_VALUE);
        assertThat(table.columns().getFirst().type() + " " + CsvFormatTest.getRows(table))
                .isEqualTo(expected);
    }
}
