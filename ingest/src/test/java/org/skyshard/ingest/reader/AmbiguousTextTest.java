package org.skyshard.ingest.reader;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.charset.StandardCharsets;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.skyshard.ingest.reader.column.ColumnNames;
import org.skyshard.ingest.reader.input.TableFile;

/** In each text, a tilde is a line break. */
class AmbiguousTextTest {
    @ParameterizedTest
    @CsvSource(delimiterString = " => ", quoteCharacter = '`', textBlock = """
            t.txt => `# name Vega~# mjd flux~1.5 2.5` => is ambiguous
            t.txt => `# name Vega~# filter m~g 0.5~r 0.7` => is ambiguous
            t.txt => `# id list~# band z~g 0.5~r 0.7` => is ambiguous
            t.txt => `# Filter V~# source_id Vmag~7 12.5~14 13.5` => is ambiguous
            t.txt => `# mjd ra~# Filter V~7 12.5~14 13.5` => is ambiguous
            t.txt => `# name       sptype~  Mira       K2~  Deneb      A0V~  3C 273     K2~  NGC 224    M7IIIe~  Vega       K2~  η Car      K2~  η Car      A0V~  Deneb      M7IIIe~  Alpha Cen  M7IIIe~  η Car      M7IIIe~  Deneb      K2` => is ambiguous
            t.txt => `# star   note~  Vega   bad seeing~  Rigel  ok~  Mira   ok` => is ambiguous
            t.txt => `# mjd flux~# name Vega~1.5 2.5` => is ambiguous
            t.txt => `# 0 good~# 1 saturated~  survey~0      r~1      g~2    A0V` => is ambiguous
            t.txt => `# Filter V~"star" "survey"~"M31" "A0V"` => is ambiguous
            t.txt => `   id      y  g mag~0   8  160.1  194.2~      id        y      g mag~0  33256  347.485 -62.573833` => second table starts at line 3
            t.txt => `sp type  star            Object   type~qso      Alpha Cen       η Car    g   ~qso      Barnard's star  NGC 224  star~g        M 33            NGC 224  A0V ` => is ambiguous
            t.txt => `# Object "SN 2011fe"~# mjd flux~1.5 2.5` => is ambiguous
            t.txt => `# Source ID J1234~# mjd flux err~1.5 2.5 0.5` => is ambiguous
            t.txt => `# object_id 12345~1.5 2.5` => is ambiguous
            t.txt => `# 0 good~# 1 saturated~# 2 blended~# ra dec flag~1.5 2.5 0` => is ambiguous
            t.txt => `# ra dec flag~# 1 Magnitudes are AB~# 2 Positions are J2000~1.5 2.5 0` => is ambiguous
            t.csv => source_id,ra,dec~1,150.5,2.25,15.5~2,151.5,2.5,16.5 => fields
            t.csv => Seq,ra,dec~1,150.5,2.25,15.5~2,151.5,2.5,16.5 => fields
            t.csv => Name,Vega~mjd,mag~1.5,2.5~3.5,4.5 => is ambiguous
            t.csv => Name,Vega~band,mag~g,2.5 => is ambiguous
            t.csv => ID,12345~time,flux~1.5,2.5 => is ambiguous
            t.csv => Name,Vega~Filter,V~mjd,mag~1.5,2.5~3.5,4.5 => is ambiguous
            t.txt => Name Vega~mjd mag~1.5 2.5~3.5 4.5 => is ambiguous
            t.txt => `# id ra dec~1 1.5 2.5~# id dec ra~2 3.5 4.5` => second table starts at line 3
            t.csv => `#id,gmag~1,1.5~#id,rmag~2,3.5` => second table starts at line 3
            t.csv => `name,g mag~M31,1.5~# name,r mag~M32,3.5` => second table starts at line 3
            t.txt => `# x y~1 2~# ra dec~3 4` => second table starts at line 3
            t.txt => `# ra dec~# deg deg~1.5 2.5~# ra dec~# rad rad~0.5 0.25` => second table starts at line 5
            t.cat => `# 1 X~# 2 Y~1.5 2.5~# 1 Y~# 2 X~3.5 4.5` => second table starts at line 5
            t.tsv => g mag~1\t98.3~2\t-35~3\t12.5 => header=
            t.dat => `90.0254 6470 g g;r 329.3~60.0254 63232 "red giant" "" ""~121.0254 9 star a,b 15.0259~71.6 3 g g;r 271.0256~105.6 6 "" "" 77.0251` => t.dat:
            t.txt => `# Filter V~filter survey~     g    qso~galaxy galaxy~  star    A0V` => is ambiguous
            t.csv => id,n~1,2~n,id~3,4 => second table starts at line 3
            t.csv => `# id count~1,5~2,17~3,250` => is ambiguous
            t.csv => id count~1,5~2,17~3,250 => is ambiguous
            t.txt => `# id ra dec~1, 9.5, 20.25~2, 100.5, -3.5` => header=
            t.csv => `# Positions~10.5,20.25~11.5,20.5` => is ambiguous
            t.csv => `# ra dec name~10.5,20.25,M31` => is ambiguous
            t.txt => `     ra   dec~id           ~5   1.5  0.25~6   2.5  0.50` => is ambiguous
            t.txt => `             err~mjd             ~244.225 -56.4375` => t.txt:
            t.txt => `       mag~band      ~g     12.5~r     11.5` => is ambiguous
            t.txt => ra\t\tdeclination\tmag~150.123456\t2.1\t\t12.1 => is ambiguous
            """)
    void refusesAFileWithSeveralReadings(String name, String text, String expected) {
        assertThatThrownBy(() -> System.out.println(readTable(name, text))).hasMessageContaining(expected);
    }

    @ParameterizedTest
    @CsvSource(delimiterString = " => ", quoteCharacter = '`', textBlock = """
            t.txt => `# object_id 12345~# mjd flux~1.5 2.5` => [mjd, flux] [[1.5, 2.5]]
            t.txt => `# Gaia sample~# id mag~1 2.5` => [id, mag] [[1, 2.5]]
            t.txt => `# 1 ra~# 2 dec~# ra dec~1.5 2.5` => [ra, dec] [[1.5, 2.5]]
            t.txt => source_id\tra\tdec~1\t\t150.5\t2.25~2\t\t151.5\t2.5 => [source_id, ra, dec] [[1, 150.5, 2.25], [2, 151.5, 2.5]]
            t.csv => name,ra~1,Vega,1.5~2,Deneb,2.5 => [col1, name, ra] [[1, Vega, 1.5], [2, Deneb, 2.5]]
            t.txt => `# ra dec~# deg deg~1.5 2.5~# second night~# ra dec~# deg deg~3.5 4.5` => [ra, dec] [[1.5, 2.5], [3.5, 4.5]]
            t.cat => `# 1 X~# 2 Y~1.5 2.5~# 1 X~# 2 Y~3.5 4.5` => [X, Y] [[1.5, 2.5], [3.5, 4.5]]
            t.txt => `# ra dec~1.5 2.5~# dec ra` => [ra, dec] [[1.5, 2.5]]
            t.txt => `# Created by my script~# mjd err~    -47.1375     202.9250~    219.0625      39.7625` => [mjd, err] [[-47.1375, 202.925], [219.0625, 39.7625]]
            t.txt => `# mjd mag~1.5 2.5~# 3 mag outliers removed~3.5 4.5` => [mjd, mag] [[1.5, 2.5], [3.5, 4.5]]
            t.csv => g mag~12,5~13,25 => [g mag] [[12.5], [13.25]]
            t.csv => mag~12,5~13,25 => [mag] [[12.5], [13.25]]
            t.csv => mag~-29,81038~mag~-58,345153~267,0 => [mag] [[-29.81038], [-58.345153], [267.0]]
            t.csv => ra,dec,3.6,4.5~1.5,2.5,3.5,4.25 => [ra, dec, 3.6, 4.5] [[1.5, 2.5, 3.5, 4.25]]
            """)
    void readsAFileWithOneReading(String name, String text, String expected) {
        assertThat(readTable(name, text)).isEqualTo(expected);
    }

    @Test
    void checksTheAlignmentOfRowsAfterTheSample() {
        String sample = "name     mag   z~" + "S000     12.5  0.125~".repeat(300);
        assertThat(readTable("t.txt", sample + "M31            0.25")).endsWith("[M31, null, 0.25]]");
        assertThat(readTable("t.txt", sample + "NGC 224  11.5  0.25")).endsWith("[NGC 224, 11.5, 0.25]]");
        assertThat(readTable("t.txt", sample + "A 1 2")).endsWith("[A, 1.0, 2.0]]");
        assertThatThrownBy(() -> readTable("t.txt", sample + "NGC 224        0.25"))
                .hasMessageContaining("line 302 is not aligned");
        assertThatThrownBy(() -> readTable("t.txt", sample + "M31      12."))
                .hasMessageContaining("line 302 has 2 fields");
    }

    @Test
    void refusesALaterCommentedHeaderWithOnlyOtherNames() {
        assertThatThrownBy(() -> readTable("t.txt", "# x y~1 2~# time flux~3 4"))
                .hasMessageContaining("second table");
    }

    private static String readTable(String name, String text) {
        TableFiles.Table table = TableFiles.readTable(
                TableFile.wrapBytes(text.replace('~', '\n').getBytes(StandardCharsets.UTF_8), name), Long.MAX_VALUE);
        return ColumnNames.getNames(table.columns()) + " " + CsvFormatTest.getRows(table);
    }
}
