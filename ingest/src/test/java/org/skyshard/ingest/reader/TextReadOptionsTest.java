package org.skyshard.ingest.reader;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.charset.StandardCharsets;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.skyshard.ingest.reader.column.ColumnNames;
import org.skyshard.ingest.reader.input.ReadOptions;
import org.skyshard.ingest.reader.input.TableFile;

/** In the texts, a tilde is a line break. */
class TextReadOptionsTest {
    @Test
    void showsEachReadingWithItsOptions() {
        assertThatThrownBy(() -> readTable("t.txt", "star type~red giant~white dwarf", ReadOptions.NONE))
                .hasMessage(
                        "t.txt: the file is ambiguous; set the read options of the correct reading:"
                                + " columns ['star type'] and first row ['red giant'] with delimiter=tab header=true;"
                                + " or columns ['star', 'type'] and first row ['red', 'giant'] with delimiter=space header=true");
    }

    @ParameterizedTest
    @CsvSource(delimiterString = " => ", quoteCharacter = '`', textBlock = """
            star type~red giant => delimiter=tab header=true => [star type] [[red giant]]
            star type~red giant => delimiter=space header=true => [star, type] [[red, giant]]
            `# parameter meaning~ra position~mag brightness` => delimiter=space header=false skip_lines=1 => [col1, col2] [[ra, position], [mag, brightness]]
            `# parameter meaning~ra position~mag brightness` => delimiter=space header=true skip_lines=1 => [ra, position] [[mag, brightness]]
            `# colors~shade~red` => delimiter=tab header=true skip_lines=1 => [shade] [[red]]
            a,b~---,---~x,y => delimiter=comma header=false skip_lines=1 => [col1, col2] [[---, ---], [x, y]]
            a,b~---,---~x,y => delimiter=comma header=false skip_lines=2 => [col1, col2] [[x, y]]
            signs~---~++-~+-+ => delimiter=tab header=false skip_lines=1 => [col1] [[---], [++-], [+-+]]
            SpType~MK~------~G2V => delimiter=tab header=false skip_lines=3 => [col1] [[G2V]]
            a\tb~N\tS~Y\tN => delimiter=tab header=false skip_lines=1 => [col1, col2] [[N, S], [Y, N]]
            obs date~--------~    G2 V => delimiter=tab header=false skip_lines=2 => [col1] [[G2 V]]
            used bands~g;r~i;z => delimiter=tab header=true => [used bands] [[g;r], [i;z]]
            My targets~star;kind~Vega;A => delimiter=semicolon header=true skip_lines=1 => [star, kind] [[Vega, A]]
            ` a b~0  1.5~1  2.5` => format=csv delimiter=space header=true => [col1, a, b] [[0, null, 1.5], [1, null, 2.5]]
            ` a b~0  1.5~1  2.5` => delimiter=space header=true => [a, b] [[0, 1.5], [1, 2.5]]
            name       g mag~Leo Dwarf  12.5~UMa Dwarf  9.5 => format=fixed_width header=true => [name, g mag] [[Leo Dwarf, 12.5], [UMa Dwarf, 9.5]]
            RA, deg~155,1~202,09 => delimiter=tab header=true => [RA, deg] [[155.1], [202.09]]
            Night 3, Keck~note,flag~cloudy,STAR => delimiter=comma header=true skip_lines=1 => [note, flag] [[cloudy, STAR]]
            SDSS quasars~~kind status~QSO done => delimiter=space header=true skip_lines=2 => [kind, status] [[QSO, done]]
            Targets~~kind~galaxy => delimiter=tab header=true skip_lines=2 => [kind] [[galaxy]]
            name~S~Vega => delimiter=tab header=false skip_lines=2 => [col1] [[Vega]]
            """)
    void loadsAnAmbiguousFileWithTheSuggestedOptions(String text, String options, String expected) {
        assertThatThrownBy(() -> readTable("t.txt", text, ReadOptions.NONE)).hasMessageContaining(" with " + options);
        assertThat(readTable("t.txt", text, parseOptions(options))).isEqualTo(expected);
    }

    @ParameterizedTest
    @CsvSource(delimiterString = " => ", quoteCharacter = '`', textBlock = """
            Vega~Sirius~Deneb => header=false => [col1] [[Vega], [Sirius], [Deneb]]
            NGC 224~Vega~M 33 => header=false column_names=name => [name] [[NGC 224], [Vega], [M 33]]
            NGC 224~Vega~M 33 => header=false => [col1] [[NGC 224], [Vega], [M 33]]
            1,2.5~2,3.5 => header=false => [col1, col2] [[1, 2.5], [2, 3.5]]
            1,25~2,35 => header=false => [col1, col2] [[1, 25], [2, 35]]
            Vega,star~M31,galaxy => header=false => [col1, col2] [[Vega, star], [M31, galaxy]]
            1;2,5~2;3,5 => header=false => [col1, col2] [[1, 2.5], [2, 3.5]]
            1 2.5~2 3.5 => column_names=id,ra => [id, ra] [[1, 2.5], [2, 3.5]]
            a,b~1,2.5 => column_names=id,ra => [id, ra] [[1, 2.5]]
            0,1~1.5,2.5 => header=true => [0, 1] [[1.5, 2.5]]
            x,"y~7,8~a,b~1,2 => skip_lines=2 => [a, b] [[1, 2]]
            a;b~1;2 => format=csv => [a;b] [[1;2]]
            a,b\tc~x,y\tz => format=tsv => [a,b, c] [[x,y, z]]
            a,b c~x,y z => format=ascii => [a,b, c] [[x,y, z]]
            \\alpha~\\beta => format=csv => [\\alpha] [[\\beta]]
            """)
    void appliesTheOptions(String text, String options, String expected) {
        assertThat(readTable("t.txt", text, parseOptions(options))).isEqualTo(expected);
        assertThat(readTable("t.csv", text, parseOptions(options))).isEqualTo(expected);
    }

    @ParameterizedTest
    @CsvSource(delimiterString = " => ", textBlock = """
            a,b~1,2 => column_names=x => column_names has 1 names, but line 1 has 2 fields
            Vega~Deneb => column_names=name => the file is ambiguous
            a,b~1,2 => skip_lines=5 => the file has no header
            Targets~1,2~3,4 => header=false delimiter=comma => line 1 has 1 fields
            """)
    void refusesOptionsThatDoNotDetermineTheTable(String text, String options, String message) {
        assertThatThrownBy(() -> readTable("t.txt", text, parseOptions(options)))
                .hasMessageContaining(message);
    }

    @ParameterizedTest
    @CsvSource(delimiterString = " => ", textBlock = """
            t.txt => # 0 NAME text~# 1 RA deg~# 2 DEC deg~a 10.5 20.5 => [NAME, RA, DEC] [[a, 10.5, 20.5]]
            t.cat => # 300 s exposure~#   1 NUMBER Index~#   2 FLAGS Bits~# 20 rows follow~    1   0 => [NUMBER, FLAGS] [[1, 0]]
            t.cat => # 1 s exposure~# 1 id Index~# 2 ra Position [deg]~ 1 10.5~ 2 11.5 => [id, ra] [[1, 10.5], [2, 11.5]]
            t.cat => #   1 NUMBER Index~#   2 FLAGS Bits => [NUMBER, FLAGS] []
            t.csv => id,\u00a0ra~1,\u00a010.5\u00a0 => [id, ra] [[1, 10.5]]
            t.csv => name ra bands~Vega 1.5 g;r~Deneb 2.5 g;i => [name, ra, bands] [[Vega, 1.5, g;r], [Deneb, 2.5, g;i]]
            t.txt => id\tra~1\t7\t1.5~2\t9\t2.5 => [col1, id, ra] [[1, 7, 1.5], [2, 9, 2.5]]
            t.txt => "size" "v"~"3\\"" 8.9~"x" 0.5 => [size, v] [[3", 8.9], [x, 0.5]]
            t.dat => source_id~N~12~13 => [source_id] [[12], [13]]
            t.dat => # band survey~g sdss~r des => [band, survey] [[g, sdss], [r, des]]
            t.txt => band survey~g sdss~r des => [band, survey] [[g, sdss], [r, des]]
            t.txt => | mag |~| 1.5 |~|     |~| 2.5 | => [mag] [[1.5], [null], [2.5]]
            t.rst => Stars~===== ====~  Seq note~===== ====~        ok~    7  bad~===== ==== => [Seq, note] [[null, ok], [7, bad]]
            t.txt => bands~g;r~g;i => [bands] [[g;r], [g;i]]
            t.tsv => #RESOURCE=yCat_1~Sp\tn~MK\t ~---\t-~G2V\ta~#Table\tempty: => [Sp, n] [[G2V, a]]
            t.txt => #Table\ta:~#---Details of Columns:~  Name (a4) (H1) Star~  Plx (mas) (F4.1) Parallax~---- ----~     Plx~Name (mas~---- ----~M 31  1.5~Vega~---- ---- => [Name, Plx] [[M 31, 1.5], [Vega, null]]
            t.txt => C.D.S.  -  SIMBAD4~~Vmag < 3~--------~~Number of objects : 1~~# |identifier|Mag V~--|----------|-----~1 |* alf Lyr | 0.03~======== => [col1, identifier, Mag V] [[1, * alf Lyr, 0.03]]
            t.csv => #Table1~class~STAR~QSO => [class] [[STAR], [QSO]]
            t.txt => # RA,_deg note   ~  66.1    "a, \\#2" => [RA,_deg, note] [[66.1, a, #2]]
            t.txt => # name   ~  "Li\\'s " => [name] [[Li's ]]
            t.txt => Targets~| id | bands |~|  1 |  G|IR | => [id, bands] [[1, G|IR]]
            t.txt => Targets~| kind |~| star | => [kind] [[star]]
            t.txt => symbol~b~|z| => [symbol] [[b], [|z|]]
            t.dat => # "Period in days"~58.5 => [Period in days] [[58.5]]
            t.dat => # survey status~"sdss iv" done~des done => [survey, status] [[sdss iv, done], [des, done]]
            t => SDSS quasars~"site";"note"~"Keck";"ok" => [site, note] [[Keck, ok]]
            t.txt => Targets~=======~id ra~1 2.5 => [id, ra] [[1, 2.5]]
            t.csv => Project:,Survey,,~,,,~a,b,c,d~w,x,y,z => [a, b, c, d] [[w, x, y, z]]
            t.csv => Project,Survey~~Name,Kind,Site~Vega,A,Keck => [Name, Kind, Site] [[Vega, A, Keck]]
            t.txt => # data v2~  ra  dec~  1.5 2.5 => [ra, dec] [[1.5, 2.5]]
            t.txt => # ra,dec~  1.5,20 => [ra, dec] [[1.5, 20]]
            t.tsv => a;b\tc~x;y\tz => [a;b, c] [[x;y, z]]
            t.csv => Name;RA, deg~Vega;1,5 => [Name, RA, deg] [[Vega, 1.5]]
            t.csv => star, day~Vega, 5 => [star, day] [[Vega, 5]]
            t.txt => ~     ra_str  n~03 12 00.92 23~16 38 17.36  5 => [ra_str, n] [[03 12 00.92, 23], [16 38 17.36, 5]]
            t => bibcode~good~see it~needs work~too faint => [bibcode] [[good], [see it], [needs work], [too faint]]
            t => # status Name~G2V "BD+20 307" => [status, Name] [[G2V, BD+20 307]]
            t.csv => Mass, kg~1~2 => [Mass, kg] [[1], [2]]
            t.csv => a,b|c~x,y|z => [a, b|c] [[x, y|z]]
            t.txt => | "a" | "id" |~| "x" | "NA" | => [a, id] [[x, NA]]
            t.csv => "Targets"~"star","mag"~"Vega",1.5~"Deneb",2.5 => [star, mag] [[Vega, 1.5], [Deneb, 2.5]]
            t.csv => Survey,,~Targets,,~Name,Kind,Site~Vega,A,Keck => [Name, Kind, Site] [[Vega, A, Keck]]
            t.txt => Stars by type~kind mag~A 1.5 => [kind, mag] [[A, 1.5]]
            t.tsv => Targets~~name~------~Vega => [name] [[Vega]]
            """)
    void needsNoOption(String name, String text, String expected) {
        assertThat(readTable(name, text, ReadOptions.NONE)).isEqualTo(expected);
    }

    @ParameterizedTest
    @CsvSource(delimiterString = " => ", textBlock = """
            t.tsv => #Table\ta:~x\ty~---\t---~1\t2~#Table\tb:~x\tz~---\t---~3\t4 => a second table starts at line 5
            t.txt => id\u00a0ra~1\u00a010.5 => U+00A0
            t.txt => :table.~:row.Vega~:etable. => markup
            t.txt => n object mag~1 NGC 224 3.4~2 NGC 598 5.7 => header=false
            t.txt => !id ra~1 10.5 => QDP
            t.csv => #Table1~kind,band~STAR,g~#Table2~name,value~query,x => a second table starts at line 4
            t.csv => Name;RA,deg~Vega;1,5 => ambiguous
            t.txt => Time flux~~s Jy~1.5 2.5 => ambiguous
            t.txt => host galaxy type~early type spiral => ambiguous
            t.txt => ab cd~-- --~xx yy => ambiguous
            t.txt => star  kind~Alpha Cen  dwarf~Beta Pic  giant~Tau Ceti  dwarf => line 2 has 3 fields
            t.txt => Positions of stars~1.5  2.5~3.5  4.5 => header=false
            t.txt => a b c~1.5,  2.5~3.5,  4.5 => header=false
            t.txt => Bright stars~1 2.5 3.5~2 3.5 4.5 => ambiguous
            t.txt => photometry~night one log~star count~Vega 3~Deneb 4 => ambiguous
            """)
    void namesWhatItCannotRead(String name, String text, String message) {
        assertThatThrownBy(() -> readTable(name, text, ReadOptions.NONE)).hasMessageContaining(message);
    }

    @Test
    void refusesALateLineThatCrossesFixedWidthColumns() {
        String text = "name    mag~------- ---~" + "NGC 224 3.4~".repeat(300) + "Andromeda 3";
        assertThatThrownBy(() -> readTable("t.txt", text, ReadOptions.NONE))
                .hasMessageContaining("line 303 is not aligned");
    }

    @Test
    void readsEmptyFieldsAndPaddingAfterSingleSpacedRows() {
        String text = "id mag name~" + "1 2.5 a~".repeat(300) + "2  \"NA\"~ 3.5 b~3 4.5 ~  4   5.5  c";
        assertThat(readTable("t.txt", text, ReadOptions.NONE))
                .endsWith("[2, null, NA], [null, 3.5, b], [3, 4.5, null], [4, 5.5, c]]");
    }

    @Test
    void readsATildeAmongNumbersAsNull() {
        TableFile file = TableFile.wrapBytes("mag|note\n1.5|~\n~|a".getBytes(StandardCharsets.UTF_8), "t");
        assertThat(CsvFormatTest.getRows(TableFiles.readTable(file, Long.MAX_VALUE)))
                .hasToString("[[1.5, ~], [null, a]]");
    }

    static ReadOptions parseOptions(String text) {
        ReadOptions options = ReadOptions.NONE;
        for (String option : text.split(" ", -1)) {
            String[] parts = option.split("=", 2);
            options = options.withOption(parts[0], parts[1]);
        }
        return options;
    }

    static String readTable(String name, String text, ReadOptions options) {
        TableFile file = TableFile.wrapBytes(text.replace('~', '\n').getBytes(StandardCharsets.UTF_8), name);
        TableFiles.Table table = TableFiles.readTable(file.withOptions(options), Long.MAX_VALUE);
        return ColumnNames.getNames(table.columns()) + " " + CsvFormatTest.getRows(table);
    }
}
