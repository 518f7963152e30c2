package org.skyshard.ingest.reader;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.function.IntFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.skyshard.common.SkyshardException;
import org.skyshard.ingest.reader.column.ColumnNames;
import org.skyshard.ingest.reader.input.TableFile;

/** In each text, a tilde is a line break. */
class ConcatenatedTextTest {
    @Test
    void refusesATitleAsTheHeaderOfOneColumn() {
        String text = "# photometry~# name     note        mag    star~  NGC 224  ok          16.33  Vega~"
                + "  Deneb    bad seeing  13.75  Vega~  M31                  12.73  Deneb~  M31      ok          21.64  Mira";
        assertThatThrownBy(() -> countRows(text)).isInstanceOf(SkyshardException.class);
    }

    @ParameterizedTest
    @CsvSource(delimiterString = " => ", textBlock = """
            t.csv => # photometry~flag,star~B,Sirius~B,Deneb~+,Mira~
            t.txt => bright stars~# count name~39 Mira~67419 Mira~5 Mira~
            t.txt => light curve of Mira~# ccd~9744~2694~
            t.csv => Gaia DR3 sample~# x~91.752~72.56~
            """)
    void refusesALineThatMayBeATitleOrTheHeader(String name, String text) {
        TableFile file = TableFile.wrapBytes(text.replace('~', '\n').getBytes(StandardCharsets.UTF_8), name);
        assertThatThrownBy(() -> TableFiles.readTable(file, Long.MAX_VALUE)).hasMessageContaining("ambiguous");
    }

    @ParameterizedTest
    @CsvSource(delimiterString = " => ", quoteCharacter = '`', textBlock = """
            `flag~   -~   +~   B~` => 3
            `flag~   -~   -~   B~` => 3
            `====~flag~====~   -~   B~   +~====~` => 3
            `| flag |~|    - |~|    B |~|    - |~` => 3
            """)
    void readsARightAlignedHyphenAsAValue(String text, int expected) {
        assertThat(countRows(text)).isEqualTo(expected);
    }

    @Test
    void keepsANameWithASpaceInARepeatedHeader() {
        TableFile file = TableFile.wrapBytes(
                "      g mag\n0   100.300\n1    14.800\n".repeat(2).getBytes(StandardCharsets.UTF_8), "t.txt");
        assertThat(ColumnNames.getNames(TableFiles.inspect(file).columns())).containsExactly("col1", "g mag");
    }

    /** pandas writes the same bytes for one column with the name photometry. */
    @Test
    @ExpectedToFail(value = "INPUT31", withExceptions = AssertionError.class)
    void skipsATitleAboveOneColumnOfWords() {
        assertThat(countRows("photometry~band~g~r~")).isEqualTo(2);
    }

    /** NumPy writes the same bytes for two tables. */
    @Test
    @ExpectedToFail(value = "FAIL53", withExceptions = AssertionError.class)
    void skipsACommentWithAWordForEachColumn() {
        assertThatCode(() -> countRows("# mjd mag~1.5 2.5~# cloudy sky~3.5 4.5~"))
                .doesNotThrowAnyException();
    }

    /** pandas writes the same bytes for two tables. */
    @Test
    @ExpectedToFail(value = "FAIL53", withExceptions = AssertionError.class)
    void readsTwoAdjacentRowsOfWordsWithAnotherLength() {
        assertThatCode(() -> countRows(" name type~ Vega star~Sirius galaxy~  Mira quasar~"))
                .doesNotThrowAnyException();
    }

    @Test
    void refusesToNameTheIndexOfRealignedTables() {
        String text = "       g mag  survey~" + "0  -2.339000  galaxy~".repeat(30) + "        g mag survey~"
                + "0  131.746000    qso~".repeat(30);
        assertThatThrownBy(() -> countRows(text)).hasMessageContaining("second table starts at line 32");
    }

    @Test
    void refusesANarrowerTableAfterOneInRestructuredText() {
        String text =
                "===== ======~otype period~===== ======~    r  112.4~    g  173.8~===== ======~=====~visit~=====~    4~=====~";
        assertThatThrownBy(() -> countRows(text)).isInstanceOf(SkyshardException.class);
    }

    @ParameterizedTest
    @CsvSource(delimiterString = " => ", quoteCharacter = '`', textBlock = """
            band,mjd,mag,id~ => g,59000.5,12.5,7~ => mjd,mag,id,band~ => 59000.5,12.5,7,g~
            band,mjd,mag,id~ => g,59000.5,12.5,7~ => x,y,id,filter~ => 59000.5,12.5,7,g~
            band,mjd,mag,n~ => g,59000.5,12.5,7~ => ra,dec,id,filter~ => 10.5,12.5,7,g~
            x,y~ => 1.5,2.5~ => ra,dec,mag~ => 10.5,12.5,7.5~
            `      ra   dec  flux~` => `0  10.25  20.5   1.5~` => `        ra   dec       flux~` => `100  10.25  20.5  12345.678~`
            """)
    void refusesAShortFirstTable(String firstHeader, String firstRow, String secondHeader, String secondRow) {
        for (int rowCount : new int[] {3, 4, 20}) {
            String text = firstHeader + firstRow.repeat(rowCount) + secondHeader + secondRow.repeat(150);
            assertThatThrownBy(() -> countRows(text))
                    .isInstanceOf(SkyshardException.class)
                    .hasMessageMatching("t.txt: .*(is ambiguous|second table|line \\d+|row \\d+).*");
        }
    }

    @Test
    void readsARealignedTableOnlyAfterALongerFirstOne() {
        IntFunction<String> createText =
                rowCount -> "   ra  dec flux~----- ---- ----~" + "10.25 20.5  1.5~".repeat(rowCount)
                        + "   ra  dec      flux~----- ---- ---------~" + "10.25 20.5 12345.678~".repeat(150);
        assertThatThrownBy(() -> countRows(createText.apply(3))).hasMessageContaining("second table starts at line 6");
        assertThatThrownBy(() -> countRows(createText.apply(4))).hasMessageContaining("second table starts at line 7");
        assertThat(countRows(createText.apply(20))).isEqualTo(170);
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
    @ValueSource(
            strings = {
                "mjd,mag~-22.6,301.7~x,time,star~6.5,-56.4,Vega~",
                "kind,host~r,M31~r,M31~id,g mag~72250,57.1~58431,11.5~84094,173.7~56337,-4.3~",
                "count~981~4~parallax,kind~-27.8,qso~-89.1,g~161.1,A0V~",
                "# x y~1.5 2.5~# a b c~1 2 3~4 5 6~",
                "# dec~24.3~358.9~# time~92488~95900~",
                "# id ra dec~1 10.5 -2.5~# id ra dec~# id dec ra~2 -3.5 20.5~",
                "# u v w~1 10.5 -2.5~# u v w~# p q s~2 -3.5 20.5~",
                "u v w~1 10.5 -2.5~u v w~# p q s~2 -3.5 20.5~",
                "# id ra dec~# first observing run~1 10.5 -2.5~# id ra dec~# id dec ra~2 -3.5 20.5~",
                "x,y~1,2~# time,flux~3,4~",
                "x,y~1,2~ccd,visit~3,4~",
                "name~Deneb~name~Vega~",
                "star~Vega~star~123~",
                "         z survey~---------- ------~-29.295434    A0V~    74.844    qso~ccd  teff~--- -----~  0 162.8~",
                ",x~0,84.2~1,-81.5~,star~0,3C 273~",
                "\"\",\"flag\"~\"1\",4~\"2\",7~\"\",\"flux\"~\"1\",-52.8~\"2\",350.9~",
                "\"star\",\"n\"~\"Vega\",4~\"Mira\",7~\"host\",\"count\"~\"M31\",5~",
                "kind~----~ A0V~star~host~----~Vega~",
                "=====~ kind~=====~  A0V~=====~=====~visit~=====~    4~=====~",
                "count~-----~    9~ 9037~Seq~---~  6~",
                "|   type |~| galaxy |~|    A0V |~|       err |~| -18.62126 |~|   319.366 |~",
                "  Vmag  parallax     ra~ 53.10   235.163 101.64~212.19   -12.667 257.00~filter~     r~  star~",
                "   host~NGC 224~    M31~         y~218.285000~ 63.869000~186.831458~",
                "id,2019,2020~1,2.5,3.5~id,2020,2019~4,5.5,6.5~",
                "name,2019,2020~a,2.5,3.5~name,2020,2019~b,5.5,6.5~",
                "id,x,y~1,2.5,3.5~id,2020,2019~4,5.5,6.5~",
                "id,name~name,id~Vega,1~Mira,2~",
                "id,ra,dec~id,ra,dec~id,dec,ra~2,3.5,4.5~",
                "id ra dec~# id dec ra~1 2.5 3.5~2 3.5 4.5~",
                "======~Object~======~3C 273~======~=======~ Object~=======~NGC 224~=======~",
                "# survey~qso~A0V~# nobs~86048~5~",
                "# star~3C_273~NGC_224~# teff mjd~146.507232 125.582512~",
                "band x~galaxy 174.3~g 187.5~star~\"Alpha Cen\"~Mira~Mira~Vega~\"NGC 224\"~",
                "# host~NGC 224~# flux~-61.940117~216.890187~",
                "# survey,otype~galaxy,qso~# nobs,mjd~48701,-64.486599~",
                "# source_id ccd mjd type~26623 82753 -40.42068 A0V~# teff~348.6~352.738332~-65.946~",
                "# Object count mjd otype~\"Alpha Cen\" 43111 32.7 galaxy~# survey name~qso \"3C 273\"~qso Mira~r Mira~",
                "mjd mag err~1.5 2.5 0.1~# mjd flux sigma~3.5 4500 1~",
                "mjd mag~1.5 2.5~# time flux~3.5 4500~",
                "# mjd mag err~1.5 2.5 0.1~# new old ratio~3.5 4.5 1~",
                "id ra dec~1 10.5 -2.5~# id dec ra~2 -3.5 20.5~",
                "# id ra dec~1 10.5 -2.5~# dec ra below~2 -3.5 20.5~",
                "period\tg mag~1\t33.5\t239.2~2\t85.8\t147.4~period\tg mag~1\t228.4\t-18.5~2\t-13.2\t-39.2~3\t9.5\t26.5~"
            })
    void refusesTablesThatMayDiffer(String text) {
        assertThatThrownBy(() -> countRows(text)).hasMessageMatching("t.txt: .*(is ambiguous|second table|fields).*");
    }

    @ParameterizedTest
    @CsvSource(delimiterString = " => ", quoteCharacter = '`', textBlock = """
            nobs~8~3~nobs~78340~ => 3
            `# id ra dec~1 10.5 -2.5~# id ra dec~# id ra dec~2 20.5 -3.5~` => 2
            `# id ra dec~# first observing run~1 10.5 -2.5~# id ra dec~# second observing run~2 20.5 -3.5~` => 2
            `id ra dec~# first observing run~1 10.5 -2.5~id ra dec~# second observing run~2 20.5 -3.5~` => 2
            `"z"~2.5~"z"~-6.5~3.5~` => 3
            `mjd,mag~1.5,2.5~# bad mag~3.5,4.5~` => 2
            `id ra dec mag~# id ra dec magnitude~1 1.5 2.5 3.5~` => 1
            `star,mag~galaxy,1.5~star,2.5~` => 2
            `otype,star,class~star,Vega,star~qso,M31,agn~` => 2
            `mjd mag~1.5 2.5~# second night~3.5 4.5~` => 2
            `====================~Observed targets~====================~   date     star~---------- -----~2021-03-01  Mira~2021-03-02 Deneb~` => 2
            ` id~---~  1~  2~  3~ id~---~  1~  2~  3~` => 6
            ` id~---~  1~  2~  3~ id~---~ --~  2~  3~` => 6
            `note  name     date        star~ok    NGC_224  2021-03-01  Vega~      M31      2021-03-02  Rigel~      M33      2021-03-03  Deneb~` => 3
            `==== =========~band      note~==== =========~   z saturated~   u~   g~==== =========~` => 3
            `  name          ra         dec  type~  Vega 18:36:56.34 +38:47:01.3  star~   M31 00:42:44.33 +41:16:07.5  galaxy~M33    01:33:50.89 +30:39:36.6  galaxy~` => 3
            `====================~Observed targets~====================~source_id,mjd,id~49,59000.5,1~36,59001.5,2~79,59002.5,3~` => 3
            `A B C~x y z~# bad B value~u v w~` => 2
            `id ra dec mag~1 1.5 2.5 3.5~# high dec targets below~2 4.5 85.5 6.5~` => 2
            `# id ra dec mag~1 1.5 2.5 3.5~# high dec targets below~2 4.5 85.5 6.5~` => 2
            `# id,ra,dec,mag~1,1.5,2.5,3.5~# high dec targets below~2,4.5,85.5,6.5~` => 2
            `# mjd mag~1.5 2.5~# second night~3.5 4.5~# Dome closed.~5.5 6.5~` => 3
            `name   type~Vega   star~Mira   qso~M31    agn~` => 3
            `| name |~| Vega |~| Deneb |~| Spica |~` => 3
            `"id","kind"~"123","star"~"Vega","qso"~` => 2
            time flux~# first night~1.5 2.5~3.5 4.5~ => 2
            g mag~# preliminary~1.5~2.5~ => 2
            a,b~123,456~NGC 224,M31~ => 2
            name,survey~1,3C 273,qso~2,M31,galaxy~ => 2
            `# 0 good~# 1 saturated~| band |~|  qso |~| star |~` => 2
            """)
    void readsRowsThatResembleAHeader(String text, int expected) {
        assertThat(countRows(text)).isEqualTo(expected);
    }

    @ParameterizedTest
    @ValueSource(strings = {"A B C~x y z~B A C~", "# A B C~x y z~# p q r~u v w~"})
    void readsAPossibleHeaderWithTheSuggestedOptions(String text) {
        assertThatThrownBy(() -> countRows(text + "p q r")).hasMessageContaining("header=false");
        TableFile file = TableFile.wrapBytes(text.replace('~', '\n').getBytes(StandardCharsets.UTF_8), "t.txt")
                .withOptions(TextReadOptionsTest.parseOptions("delimiter=space header=false skip_lines=1")
                        .withColumnNames(List.of("A", "B", "C")));
        assertThat(CsvFormatTest.getRows(TableFiles.readTable(file, Long.MAX_VALUE)))
                .hasSize(2);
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
