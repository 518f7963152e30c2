package org.skyshard.ingest.reader;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.primitives.Bytes;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.math.BigInteger;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.skyshard.common.DataType;
import org.skyshard.common.SkyshardException;
import org.skyshard.common.schema.ColumnSchema;
import org.skyshard.common.vector.ArrayText;
import org.skyshard.common.vector.Batch;
import org.skyshard.common.vector.Batches;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.ingest.reader.column.ColumnNames;
import org.skyshard.ingest.reader.input.FileLayout;
import org.skyshard.ingest.reader.input.FileSplit;
import org.skyshard.ingest.reader.input.TableFile;

class CsvFormatTest {
    private static final String CLEAN = "id,ra,dec,name\n1152921504606846977,10.5,-20.25,Alpha\n2,,0.5,Gämma\n";
    private static final List<List<Object>> ROWS =
            List.of(List.of(1152921504606846977L, 10.5, -20.25, "Alpha"), Arrays.asList(2L, null, 0.5, "Gämma"));

    @TempDir
    Path directory;

    static Stream<String> createVariants() {
        return Stream.of(
                CLEAN,
                CLEAN.strip(),
                "\uFEFF" + CLEAN.replace("\n", "\r\n"),
                CLEAN.replace('\n', '\r'),
                CLEAN.replace(',', '\t'),
                CLEAN.replace(',', '|'),
                CLEAN.replace(",", " , "),
                CLEAN.replace("\n", ",,\n"),
                CLEAN.replace("\n", "\n\n,,,\n"),
                "sep=;\n" + CLEAN.replace(',', ';').replace('.', ','),
                "Targets, second run\n\n" + CLEAN,
                "# a 5\" aperture, \"quoted\n#\n" + CLEAN + "# end\n",
                "# " + CLEAN,
                "\"" + CLEAN.strip().replace(",", "\",\"").replace("\n", "\"\n\"") + "\"",
                CLEAN.replace(",,", ",NULL,"),
                CLEAN.replace(",,", ",nan,"),
                CLEAN.replace(",,", ",\\N,"),
                CLEAN.replace(",,", ",--,"),
                CLEAN.replace("-20.25", "\u22122.025D+01").replace("10.5", "+1.05e1"),
                CLEAN.replace("977,", "977.0,").replace("\n2,", "\n2.0,"),
                CLEAN.replace("name\n", "name\n,-,-,\n"),
                CLEAN.replace("name\n", "name\n,deg,deg,\n"),
                CLEAN.replace("name\n", "name\n ,h2,x,\n---,---,---,---\n").replace(',', '\t'),
                CLEAN.replace("Alpha\n", "Alpha\nid,ra,dec,name\n"));
    }

    @ParameterizedTest
    @MethodSource("createVariants")
    void readsAVariantLikeTheCleanFile(String text) throws IOException {
        TableFiles.Table table = readTable(text.getBytes(StandardCharsets.UTF_8));
        assertThat(ColumnNames.getNames(table.columns())).containsExactly("id", "ra", "dec", "name");
        assertThat(getRows(table)).isEqualTo(ROWS);
    }

    @ParameterizedTest
    @CsvSource(delimiterString = " => ", quoteCharacter = '`', textBlock = """
            ,name~0,M31~1,M33 => [col1, name] [[0, M31], [1, M33]]
            ,name~a,M31~b,M33 => [col1, name] [[a, M31], [b, M33]]
            ,,name~a,1,M31~a,2,M33 => [col1, col2, name] [[a, 1, M31], [a, 2, M33]]
            "","name"~"1","M31"~"2","M33" => [col1, name] [[1, M31], [2, M33]]
            ,0,1~0,1.5,2.5 => [col1, 0, 1] [[0, 1.5, 2.5]]
            ` name mag~0 M31 ~1 M33 5.5` => [col1, name, mag] [[0, M31, null], [1, M33, 5.5]]
            ,Targets,~id,ra,dec~1,10.5,-5.5 => [id, ra, dec] [[1, 10.5, -5.5]]
            Targets, second run~ra,dec~10.5,-5.5 => [ra, dec] [[10.5, -5.5]]
            2024-01-31~a,b,c~1,10.5,-5.5 => [a, b, c] [[1, 10.5, -5.5]]
            name,3.6,4.5~M31,1.5,2.5 => [name, 3.6, 4.5] [[M31, 1.5, 2.5]]
            star,"3.6"~Vega,1.5 => [star, 3.6] [[Vega, 1.5]]
            id,x~1,1.5~#2,2.5~#N/A,3.5 => [id, x] [[1, 1.5], [null, 3.5]]
            tag,x~"#a",1.5~b,2.5 => [tag, x] [[#a, 1.5], [b, 2.5]]
            tag,x~#a,1.5~#b,2.5 => [tag, x] [[#a, 1.5], [#b, 2.5]]
            tag,x~a,1.5~# faint, too~b,2.5 => [tag, x] [[a, 1.5], [b, 2.5]]
            name~Vega~# faint~Deneb => [name] [[Vega], [Deneb]]
            id, "x", ra~1, "NGC 224, core" , 10.5 => [id, x, ra] [[1, NGC 224, core, 10.5]]
            x;RA, deg;Dec, deg~1;10,5;20,25~2;11,5;21,25 => [x, RA, deg, Dec, deg] [[1, 10.5, 20.25], [2, 11.5, 21.25]]
            name,flux~,(nmgy)~M31,1.5 => [name, flux] [[M31, 1.5]]
            name,flux~text,[erg/s]~M31,1.5 => [name, flux] [[M31, 1.5]]
            Targets, run 2~Object ID,mag~1,1.5~2,2.5 => [Object ID, mag] [[1, 1.5], [2, 2.5]]
            `# id s~  1  "a \\"q\\" b\\\\"` => [id, s] [[1, a "q" b\\]]
            tyc~1234-5-1~9012-11-2 => [tyc] [[1234-5-1], [9012-11-2]]
            d,m~-0,30~12,5 => [d, m] [[-0.0, 30], [12.0, 5]]
            "catalog name" "n"~NGC 224~NGC 598 => [catalog name, n] [[NGC, 224], [NGC, 598]]
            x,refs~1.5,"1,2"~2.5,"3,4"~3.5,5 => [x, refs] [[1.5, 1,2], [2.5, 3,4], [3.5, 5]]
            "x","s"~1,"1.5"~2,"2.5"~3,"1.5x" => [x, s] [[1, 1.5], [2, 2.5], [3, 1.5x]]
            "x"\t"s"~1\t"C:\\temp" => [x, s] [[1, C:\\temp]]
            `#a,b,c,d~1,,,~2,3,4,5` => [a, b, c, d] [[1, null, null, null], [2, 3, 4, 5]]
            `#a,b,c~x,y,1~z,w,2` => [a, b, c] [[x, y, 1], [z, w, 2]]
            `# id ra dec~1 10.5 -5.5~2 20.25 6.5` => [id, ra, dec] [[1, 10.5, -5.5], [2, 20.25, 6.5]]
            `# my own list~#x   y   z~# deg deg mag~#~  1\t 2  3 ~# bad "row~4 5 6` => [x, y, z] [[1, 2, 3], [4, 5, 6]]
            `# id ra dec~# my own list~1\t10.5\t-5.5` => [id, ra, dec] [[1, 10.5, -5.5]]
            `# name type~M31 galaxy~M42 nebula` => [name, type] [[M31, galaxy], [M42, nebula]]
            `# my list~name type~M31 galaxy` => [name, type] [[M31, galaxy]]
            `# a b c~M31 00:42:44 +41:16:09` => [a, b, c] [[M31, 00:42:44, +41:16:09]]
            `# id, ra~1 10.5` => [id, ra] [[1, 10.5]]
            `# name~NGC 224~NGC 598` => [name] [[NGC 224], [NGC 598]]
            a;b;c~1,5;inf;1e-7 => [a, b, c] [[1.5, Infinity, 1.0E-7]]
            ` a b~ 9 1.5~10  2` => [a, b] [[9, 1.5], [10, 2.0]]
            `# name~M31~M33` => [name] [[M31], [M33]]
            `# name otype z~Sco "X-ray source" ""~Vir galaxy 0.5` => [name, otype, z] [[Sco, X-ray source, null], [Vir, galaxy, 0.5]]
            `# Supernovae of 2024, sorted by type~Host galaxy,SN type~M31,Ia` => [Host galaxy, SN type] [[M31, Ia]]
            `# One row per object~Radio source~Vega` => [Radio source] [[Vega]]
            `# raw target list~frame object mode~a.fits object on` => [frame, object, mode] [[a.fits, object, on]]
            `# source list~name role~M31 source` => [name, role] [[M31, source]]
            `# Smith, 2020~Object Type,Notes~star,ok` => [Object Type, Notes] [[star, ok]]
            `# target list~"planet name" host~Arion Delphini` => [planet name, host] [[Arion, Delphini]]
            `# target list~name host~Arion Delphini~name host` => [name, host] [[Arion, Delphini]]
            `# id ra dec` => [id, ra, dec] []
            `#  1 NUMBER Running number~#  2 FLUX Flux [count]~#  4 X~1 2.5 3.5 4` => [NUMBER, FLUX, FLUX_1, X] [[1, 2.5, 3.5, 4]]
            Targets of run 2~name  ra~"NGC 224"  10.5~M33  "" => [name, ra] [[NGC 224, 10.5], [M33, null]]
            name~Alpha Cen~NGC 224~NGC 598 => [name] [[Alpha Cen], [NGC 224], [NGC 598]]
            `# name ra~  "a\\\\b" 1.5~  "it\\'s" 2.5` => [name, ra] [[a\\b, 1.5], [it's, 2.5]]
            `# name ra~"a \\\\b" 1.5~"it \\'s" 2.5` => [name, ra] [[a \\\\b, 1.5], [it \\'s, 2.5]]
            id n~-- -~ 1 4 => [id, n] [[1, 4]]
            id n~-- --~1 4 => [id, n] [[null, null], [1, 4]]
            id|n~:---|---:~1|4 => [id, n] [[1, 4]]
            name\tn~S\t10N~M31\t4 => [name, n] [[M31, 4]]
            2MASS~J0042+4116~J0133-3039 => [2MASS] [[J0042+4116], [J0133-3039]]
            id,note~1,\\begin{x} & y => [id, note] [[1, \\begin{x} & y]]
            Object Name~NGC 224~NGC 598 => [Object Name] [[NGC 224], [NGC 598]]
            name,note,x~A,ok,1~B, ",2~C,  "  ,3 => [name, note, x] [[A, ok, 1], [B, ", 2], [C, ", 3]]
            x,a,b~1,ok,ok~2, ", "~3, ", " => [x, a, b] [[1, ok, ok], [2, ", "], [3, ", "]]
            x,a~1, ", b"~2,"c, "", d"~3, "" => [x, a] [[1, , b], [2, c, ", d], [3, null]]
            name\tra~"\\tau Cet"\t1.5~"$\\nu$ Oct"\t2.5 => [name, ra] [[\\tau Cet, 1.5], [$\\nu$ Oct, 2.5]]
            name\tra~"a\\tb"\t1.5~"Vega"\t2.5 => [name, ra] [[a\\tb, 1.5], [Vega, 2.5]]
            spectral type~G2 V~K0 III => [spectral type] [[G2 V], [K0 III]]
            planet  name~b  Arion~c  Tadmor => [planet, name] [[b, Arion], [c, Tadmor]]
            id,x~1,"1,5"~2,"2,25"~3,4 => [id, x] [[1, 1.5], [2, 2.25], [3, 4.0]]
            id,x~1,"12,34"~2,"13,56" => [id, x] [[1, 12.34], [2, 13.56]]
            x,y~"1,2","0,3"~5,1 => [x, y] [[1.2, 0.3], [5.0, 1.0]]
            x;y~1,2;1~5;1 => [x, y] [[1.2, 1], [5.0, 1]]
            id,found~1,2020-01-01~2,2020-01-02~3,2021 => [id, found] [[1, 2020-01-01], [2, 2020-01-02], [3, 2021]]
            Observer: Smith~Epoch = 2000~id,ra,dec~1,10.5,-5.5 => [id, ra, dec] [[1, 10.5, -5.5]]
            |name|ra|~|----+--|~|Vega|1.5| => [name, ra] [[Vega, 1.5]]
            |   name |  ra |~| NGC 22 | 1.5 |~|    M33 |     | => [name, ra] [[NGC 22, 1.5], [M33, null]]
            |    | name |~|---:|:-----|~|  0 | Vega | => [col1, name] [[0, Vega]]
            | # | name |~|---|---|~| #1 | Vega |~| #2 | "a|b" | => [#, name] [[#1, Vega], [#2, a|b]]
            |id|name|~|--|--|~|12|Vega| => [id, name] [[12, Vega]]
            |id|name|~|:-|-:|~|12|Vega| => [id, name] [[12, Vega]]
            |sign|~|-|~|+| => [sign] [[-], [+]]
            sign~----~   +~   - => [sign] [[+], [-]]
            `# alias|kind|band|note~|star|g|~|qso|z|` => [alias, kind, band, note] [[null, star, g, null], [null, qso, z, null]]
            mean_mag flag~-------- ----~19.0 A~18.5 B => [mean_mag, flag] [[19.0, A], [18.5, B]]
            `# name ra extra~Vega 279.2 g,r~Deneb 310.4 r,z` => [name, ra, extra] [[Vega, 279.2, g,r], [Deneb, 310.4, r,z]]
            `# name ra extra~Vega 279.2 "Li, X."~Deneb 310.4 "Wu, Y."` => [name, ra, extra] [[Vega, 279.2, Li, X.], [Deneb, 310.4, Wu, Y.]]
            Targets,~star,note~Vega,ok~Deneb, => [star, note] [[Vega, ok], [Deneb, null]]
            Targets,~name,note~Vega,~Deneb, => [name, note] [[Vega, null], [Deneb, null]]
            |name|~|----|~|M 33| => [name] [[M 33]]
            |id|n|~|--|-|~|12|4| => [id, n] [[12, 4]]
            name   kind~-----------~Vega   star~M31    galaxy => [name, kind] [[Vega, star], [M31, galaxy]]
            band~----~  -- => [band] [[--]]
            main_id~M   31~NGC  7 => [main_id] [[M   31], [NGC  7]]
            ` id  ra~    deg~--- ---~  1 1.5` => [id, ra] [[1, 1.5]]
            kind   n   mag~QS   0   14.03~QS   1   14.05 => [kind, n, mag] [[QS, 0, 14.03], [QS, 1, 14.05]]
            a,b~4000000000000000000.0,4000000000000000000.0~4000000000000000001.0,1.0 => [a, b] [[4000000000000000000, 4.0E18], [4000000000000000001, 1.0]]
            `# name role~Vega target~Deneb standard` => [name, role] [[Vega, target], [Deneb, standard]]
            `# name otype~"3C 273" "radio source"~Vega star` => [name, otype] [[3C 273, radio source], [Vega, star]]
            `    ra~0  10.50~1  20.25` => [col1, ra] [[0, 10.5], [1, 20.25]]
            `Title~# id ra~1 10.5~2 3.5` => [id, ra] [[1, 10.5], [2, 3.5]]
            `====~name~====~Vega~====` => [name] [[Vega]]
            `+------+~| name |~+------+~| Vega |~+------+` => [name] [[Vega]]
            `    sp    des~------ ------~K0 III 3C 273` => [sp, des] [[K0 III, 3C 273]]
            `host obs date~ M33    early~ M31     late` => [host, obs date] [[M33, early], [M31, late]]
            `name     kind~-------------~NGC 224  galaxy~Vega     star` => [name, kind] [[NGC 224, galaxy], [Vega, star]]
            `  band~0    z~1    g` => [col1, band] [[0, z], [1, g]]
            `     id  g mag~0   210   12.5~1  1847    9.2` => [col1, id, g mag] [[0, 210, 12.5], [1, 1847, 9.2]]
            `    des g mag~------- -----~Leo Dwf  12.5` => [des, g mag] [[Leo Dwf, 12.5]]
            name~0,M31~1,M33 => [name] [[0,M31], [1,M33]]
            Vega~yes~no => [Vega] [[yes], [no]]
            a,b,c~007,-00,-05.5~12,-05,010.25 => [a, b, c] [[007, -00, -5.5], [12, -05, 10.25]]
            a,b~"007","9007199254740993"~1.5,1.5 => [a, b] [[007, 9007199254740993], [1.5, 1.5]]
            a,b~9007199254740993,1000000000000000000000000000000~2.0,1.5 => [a, b] [[9007199254740993, 1.0E30], [2, 1.5]]
            """)
    void readsTheHeaderAndEveryRow(String text, String expected) throws IOException {
        TableFiles.Table table = readTable(text.replace('~', '\n').getBytes(StandardCharsets.UTF_8));
        assertThat(ColumnNames.getNames(table.columns()) + " " + getRows(table)).isEqualTo(expected);
    }

    @Test
    void readsUtf16AndGzip() throws IOException {
        assertThat(getRows(readTable(CLEAN.getBytes(StandardCharsets.UTF_16)))).isEqualTo(ROWS);
        ByteArrayOutputStream compressed = new ByteArrayOutputStream();
        try (OutputStream output = new GZIPOutputStream(compressed)) {
            output.write(CLEAN.getBytes(StandardCharsets.UTF_8));
        }
        assertThat(getRows(readTable(compressed.toByteArray()))).isEqualTo(ROWS);
        assertThatThrownBy(() -> readTable(Arrays.copyOf(compressed.toByteArray(), 40)))
                .hasMessage("t: the file is truncated");
    }

    @Test
    void infersTypesFromEveryRow() throws IOException {
        String text = "a,b,c,d,e,f\n" + "1,007,true,2020-01-02,1,NA\n".repeat(5000)
                + "1.5,\"7x\",FALSE,1970-01-01 01:00:01+01:00,18446744073709551615,\"NA\"\nx1,,,,,\n"
                        .replace("x1", "inf");
        List<List<Object>> rows = getRows(readTable(text.getBytes(StandardCharsets.UTF_8)));
        assertThat(rows.getFirst()).containsExactly(1.0, "007", true, 1577923200_000_000L, BigInteger.ONE, null);
        assertThat(rows.get(5000))
                .containsExactly(1.5, "7x", false, 1_000_000L, new BigInteger("18446744073709551615"), "NA");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"2024/02/03", "3.2.2024", "3 Feb 2024", "03-FEB-2024 00:00", "3 February 2024", "Feb 3, 2024"})
    void readsUnambiguousDates(String date) throws IOException {
        assertThat(getRows(readTable(("id;time\n1;" + date).getBytes(StandardCharsets.UTF_8))))
                .containsExactly(List.of(1L, 1706918400_000_000L));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            31/01/2024~3/2/2024 | [2024-01-31T00:00, 2024-02-03T00:00]
            02/03/2024~1/31/2024 | [2024-02-03T00:00, 2024-01-31T00:00]
            31-01-2024 9:05~01-01-2024 | [2024-01-31T09:05, 2024-01-01T00:00]
            1/31/2024 12:05:01 AM~1/31/2024, 1:05 pm | [2024-01-31T00:05:01, 2024-01-31T13:05]
            05/05/2024~2024/1/5 | [2024-05-05T00:00, 2024-01-05T00:00]
            2024-01-31 09:05:00.25 UTC~2024-01-31 09:05:00 +0100 | [2024-01-31T09:05:00.250, 2024-01-31T08:05]
            """)
    void infersTheOrderOfDayAndMonth(String dates, String expected) throws IOException {
        TableFiles.Table table =
                readTable(("id;time~" + dates).replace("~", "\n1;").getBytes(StandardCharsets.UTF_8));
        assertThat(getRows(table).stream()
                        .map(row -> LocalDate.EPOCH.atStartOfDay().plus((long) row.get(1), ChronoUnit.MICROS))
                        .toList())
                .hasToString(expected);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            9007199254740993 | DOUBLE | would lose digits in a DOUBLE column
            03/02/2024 | TIMESTAMP | does not show the order of day and month
            1.152921504606847e+18 | BIGINT | is a floating-point number that is too large to identify one BIGINT
            1.23457E+11 | BIGINT | lacks its last digits
            9500000000000000.0 | BIGINT | is a floating-point number that is too large to identify one integer
            4000000000000000512.000000 | BIGINT | is a floating-point number that is too large to identify one integer
            1.2E+11 | BIGINT | lacks its last digits
            1.23457e+06 | BIGINT | lacks its last digits
            45322 | TIMESTAMP | is not a valid TIMESTAMP, because a number may be an MJD
            """)
    void refusesAValueThatTheTablesTypeWouldChange(String value, DataType type, String problem) throws IOException {
        TableFile file = new TableFile(Files.writeString(directory.resolve("t"), "x\n" + value), "t");
        FileSplit split = TableFiles.inspect(file).splits().getFirst();
        assertThatThrownBy(() -> TableFiles.read(file, split, List.of(new ColumnSchema("x", type)), _ -> {}))
                .hasMessageStartingWith("t, row 1, column x: '" + value + "' " + problem);
    }

    @Test
    void keepsACarriageReturnInsideQuotes() throws IOException {
        assertThat(getRows(readTable("id,s\n1,\"a\rb\"\n2,c\n".getBytes(StandardCharsets.UTF_8))))
                .containsExactly(List.of(1L, "a\rb"), List.of(2L, "c"));
    }

    @Test
    void refusesUnknownMarkup() {
        assertThatThrownBy(() ->
                        getRows(readTable("\\starttable\n\\NC\\AR\n\\stoptable\n".getBytes(StandardCharsets.UTF_8))))
                .isInstanceOf(SkyshardException.class);
    }

    @Test
    void keepsDesignationsAsText() throws IOException {
        assertThat(getRows(readTable("name,note\n61,1.5\n61A,faint\n62,double\n".getBytes(StandardCharsets.UTF_8))))
                .containsExactly(List.of("61", "1.5"), List.of("61A", "faint"), List.of("62", "double"));
    }

    @Test
    void keepsAWordThatMeansNullOnlyAmongNumbers() throws IOException {
        assertThat(getRows(readTable("id,variability\n1,None\n2,None\n".getBytes(StandardCharsets.UTF_8)))
                        .getFirst())
                .containsExactly(1L, "None");
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            quoteCharacter = '`',
            value = {
                "a,b~1,2~3~4,5 | t: line 3 has 1 fields, but the header at line 1 has 2",
                "1.5,2.5~3.5,4.5 | t: line 1 holds values, but must be a header",
                "0,M31~1,M33 | t: line 1 holds values, but must be a header",
                "M31,1,2~M33,3,4 | t: line 1 holds values, but must be a header",
                "1 10.5 -5.5~2 20.25 6.5 | t: line 1 holds values, but must be a header",
                "`# name ra dec~NGC 224 10.5 41.2~NGC 598 23.4 30.6` | t: line 2 holds values, but must be a header",
                "`# id ra dec~1 10.5 -5.5~2 20.25~3 1.5 2.5` | t: line 3 has 2 fields, but the header at line 1 has 3",
                "name mag~M31 3.4~NGC 598 5.7~M32 8.1 | t: line 3 has 3 fields, but the header at line 1 has 2",
                "`# des otype~Vega \"radio source\"~Deneb star` | t: the file is ambiguous",
                "`# target list~frame object~a.fits object` | t: the file is ambiguous",
                "`# a b~x y~z w` | t: the file is ambiguous",
                "a~9007199254740993~1.5 | t, row 1, column a: '9007199254740993' would lose digits",
                "a~1.5~-18446744073709551615 | t, row 2, column a: '-18446744073709551615' would lose digits",
                "a~9007199254740993.0~inf | t, row 1, column a: '9007199254740993.0' would lose digits",
                "a;b~1;9007199254740993~2;1,5 | t, row 1, column b: '9007199254740993' would lose digits",
                "a~1234567890123456789012345678901234567891 | t, row 1, column a: '123456789012345678901234567890123",
                "a~007~1.5 | t, row 1, column a: '007' would lose its leading zeros",
                "a~31/01/2024~01/31/2024 | t, row 2, column a: '01/31/2024' and other dates differ in the order",
                "a~31-Jan-24 | t, row 1, column a: '31-Jan-24' does not show the century",
                "a,b,~x,faint,z~y,1,w | t: line 2 has 3 fields, but the header at line 1 has 2",
                "NGC 224~M 33~NGC 5128 | t: line 1 holds values, but must be a header",
                "J0042+4116,galaxy~J0133-3039,star | t: line 1 holds values, but must be a header",
                "% targets~\\begin{tabular}{c}~name \\\\~M31 \\\\ | t: the file is a LaTeX table",
                "name & kind \\\\~M31 & galaxy \\\\ | t: the file is a LaTeX table",
                "[{\"id\":1},{\"id\":2}] | t: the file is JSON",
                "title~name~----~Vega~[EOD] | t: the file is a Starlink TST table",
                "tag,x~#a,1.5~b,2.5 | t: line 2 starts with #, and may be a comment or a row",
                "a,b,c~1,2,3~# see,\"x~4,5,6~# y\"~7,8,9 | t: the comment at line 3 opens a quote",
                "name,mag~M31,(saturated)~M32,8.1~M33,5.7 | t, row 1, column mag: '(saturated)' is text",
                "x,kind,f~A,star,no flux~B,qso,0.5~C,qso,0.25 | t, row 1, column f: 'no flux' is text",
                "a\tb~1\t1.5~2\t12,5~3\t2.5 | t, row 2, column b: '12,5' is a number with a decimal comma",
                "a,b~1,1.5~2,\"12,5\"~3,2.5 | t, row 2, column b: '12,5' is a number with a decimal comma",
                "a;b~1;1.234~2;999,5 | t, row 2, column b: '999,5' is a number with a decimal comma",
                "a;b~1,5;2~2,5;2.1 | t, row 1, column a: '1,5' is a number with a decimal comma",
                "a~1.5~12.05.2024~2.5 | t, row 2, column a: '12.05.2024' is a date, but 2 other values",
                "a;b~1;1,5~2;FALSE~3;2,5 | t, row 2, column b: 'FALSE' is a Boolean",
                "a~2024-01-05~45322~2024-01-06 | t, row 2, column a: '45322' is a number",
                "\"a\"~\"1.5\"~\"2.5\"~\"2.5x\" | t, row 3, column a: '2.5x' is text",
                "a~1152921504606847000~1.5 | t, row 1, column a: '1152921504606847000' would lose digits",
                "host galaxy~NGC 224~NGC 598 | t: the file is ambiguous",
                "- name: Vega~  type: star~- name: Deneb | t: the file is YAML",
                "[~\"Vega\"~] | t: the file is JSON",
                "`{| class=wikitable~! name~|-~| Vega~|}` | t: the file is a wiki",
                "INSERT INTO t VALUES (1);~INSERT INTO t VALUES (2); | t: the file is SQL",
                "fk5~circle(1.5,2.5,1)~circle(2.5,2.5,1) | t: the file is a DS9 region file",
                "a\tb~1\t\"x, \\nu\" | t: the backslashes in field 2 of line 2 may be text",
                "a\tb~1\t\"D:\\raw\" | t: the backslashes in field 2 of line 2 may be text",
                "refs~\"1,2\"~\"3,4\"~5 | t, row 1, column refs: '1,2' may be a list or a number with a decimal comma",
                "planet name~Kepler-22 b~TRAPPIST-1 e | t: the file is ambiguous",
                "name: Vega~ra: 1.5~dec: 2.5 | t: the file is a list of keys and values",
                "[stars]~vega=1.5~deneb=2.5 | t: the file is a list of keys and values",
                "['Vega',~'Deneb'] | t: the file is JSON or a Python literal",
                "@ARTICLE{a,~ year = 2020,~} | t: the file is BibTeX",
                "` name~------~ Vega~(1 row)~` | t: the file is the output of psql",
                "Stars~<table>~<tr><td>Vega</td></tr>~</table> | t: the file is a document with markup",
                "version https://git-lfs.github.com/spec/v1~size 12 | t: the file is a Git LFS pointer",
                "`# host \"obs date\"~M33 early~M31 late` | t: the file is ambiguous",
                "name,~Vega,~Deneb,check~Altair, | t: line 3 has 2 fields, but the header at line 1 has 1",
                "star,kind,,~Vega,A,,~Deneb,A,redo,cloudy | t: line 3 has 4 fields, but the header at line 1 has 2",
                "host type~Vega SB,Var~Rigel SB,Em~Deneb Var,Em | t: the file is ambiguous",
                "a,a~1,2 | t: two columns are named a",
                "a;b~1;1,234 | t, row 1, column b: '1,234' may have a thousands separator",
                "a,b~1,\"1,234.5\"~2,7.5 | t, row 1, column b: '1,234.5' may have a thousands separator",
                "a,b~1,2.5~2,1.2.3~3,4 | t, row 2, column b: '1.2.3' is text, but 2 other values",
                "a;b~1;2,5~2;#DIV/0!~3;4 | t, row 2, column b: '#DIV/0!' is text",
                "a,b~1,(2.5)~2,(1.5)~3,4 | t, row 1, column b: '(2.5)' is text",
                "a,b~1,2~2,3~Total,5 | t, row 3, column a: 'Total' is text",
                "a~1~2~3~4~5~6~7~8~9~1O | t, row 10, column a: '1O' is text",
                "a,b~1,2024-01-15~2,2024-02-30~3,2024-03-01 | t, row 2, column b: '2024-02-30' is text",
                "a,b~1,03/02/2024 | t, row 1, column b: '03/02/2024' does not show the order of day and month",
                "a,b~1,\"open~2,x | t: line 2 has a quote that is never closed",
                "a,b~1,é | t: the text is not valid UTF-8",
                "~~ | t: the file has no header"
            })
    void namesTheCauseOfAnUnreadableFile(String text, String message) {
        assertThatThrownBy(() -> readTable(text.replace('~', '\n').getBytes(StandardCharsets.ISO_8859_1)))
                .hasMessageStartingWith(message);
    }

    @ParameterizedTest
    @ValueSource(strings = {"\n", "\r\n"})
    void splitsNeverCutAQuotedLineBreak(String lineEnd) throws IOException {
        SplittableRandom random = new SplittableRandom(3);
        List<List<Object>> expected = new ArrayList<>();
        StringBuilder text = new StringBuilder("\uFEFF# comment" + lineEnd + "id,note" + lineEnd);
        for (long id = 0; id < 3000; id++) {
            String note = "é" + (lineEnd + "7,x\r\ny").repeat(random.nextInt(3));
            expected.add(List.of(id, note));
            text.append(id).append(",\"").append(note).append('"').append(lineEnd.repeat(1 + random.nextInt(2)));
        }
        TableFile file = new TableFile(Files.writeString(directory.resolve("t"), text), "t");
        FileLayout layout = new CsvFormat(100).inspect(file);
        List<List<Object>> rows = new ArrayList<>();
        layout.splits()
                .forEach(split ->
                        TableFiles.read(file, split, layout.columns(), batch -> rows.addAll(Batches.toRows(batch))));
        assertThat(layout.splits()).hasSizeGreaterThan(50);
        assertThat(rows).isEqualTo(expected);
    }

    @Test
    void keepsTheSpacesOfASingleColumnInACsvFile() throws IOException {
        Path file = Files.writeString(directory.resolve("hosts.csv"), "host galaxy\nNGC 224\nNGC 598\n");
        assertThat(getRows(TableFiles.readTable(file, "hosts.csv", Long.MAX_VALUE)))
                .containsExactly(List.of("NGC 224"), List.of("NGC 598"));
    }

    @ParameterizedTest
    @CsvSource(delimiterString = " => ", textBlock = """
            t.csv => bands~g;r~g;i~g;r => [bands] [[g;r], [g;i], [g;r]]
            t.csv => otypes~G|IR~G|X => [otypes] [[G|IR], [G|X]]
            t.tsv => author~Li, X.~Wu, Y. => [author] [[Li, X.], [Wu, Y.]]
            t.csv => used refs~1;2~3;4 => [used refs] [[1;2], [3;4]]
            t.csv => Targets~star;mag~Vega;1 => [star, mag] [[Vega, 1]]
            t.csv => Targets~name;kind~Vega;A => [name, kind] [[Vega, A]]
            """)
    void distinguishesASingleColumnFromATitleByTheExtension(String name, String text, String expected)
            throws IOException {
        Path file = Files.writeString(directory.resolve(name), text.replace('~', '\n'));
        TableFiles.Table table = TableFiles.readTable(file, name, Long.MAX_VALUE);
        assertThat(ColumnNames.getNames(table.columns()) + " " + getRows(table)).isEqualTo(expected);
    }

    @ParameterizedTest
    @CsvSource(delimiterString = " => ", textBlock = """
            t.csv => # Bright stars~# name,hd_id~Vega,HD 172167~Deneb,HD 197345 => [name, hd_id] [[Vega, HD 172167], [Deneb, HD 197345]]
            t.tsv => #Object name\ttype~NGC 1234\tSb~IC 999\tSc => [Object name, type] [[NGC 1234, Sb], [IC 999, Sc]]
            t.csv => Targets\t\t~star\tsptype\tobserver~Vega\tA0V\tLee => [star, sptype, observer] [[Vega, A0V, Lee]]
            t.txt => time flux~s\tJy~1\t2.5~2\t3.5 => [time, flux] [[1, 2.5], [2, 3.5]]
            """)
    void selectsTheDelimiterOfTheHeader(String name, String text, String expected) throws IOException {
        Path file = Files.writeString(directory.resolve(name), text.replace('~', '\n'));
        TableFiles.Table table = TableFiles.readTable(file, name, Long.MAX_VALUE);
        assertThat(ColumnNames.getNames(table.columns()) + " " + getRows(table)).isEqualTo(expected);
    }

    @Test
    void skipsATitleWithAWordForEachColumn() throws IOException {
        selectsTheDelimiterOfTheHeader(
                "t.tsv",
                "My target list~star\tteff\tnobs~Mira\t3000\t3717~Vega\t9600\t2234",
                "[star, teff, nobs] [[Mira, 3000, 3717], [Vega, 9600, 2234]]");
    }

    private TableFiles.Table readTable(byte[] bytes) throws IOException {
        return TableFiles.readTable(Files.write(directory.resolve("t"), bytes), "t", Long.MAX_VALUE);
    }

    /** An array becomes its text. */
    static List<List<Object>> getRows(TableFiles.Table table) {
        List<List<Object>> rows = new ArrayList<>();
        for (Batch batch : table.batches()) {
            List<ColumnVector> vectors = new ArrayList<>();
            for (ColumnSchema column : table.columns()) {
                ColumnVector vector = batch.getColumn(vectors.size());
                vectors.add(
                        column.type().isArray()
                                ? ArrayText.formatArrays(vector, column.type(), batch.rowCount())
                                : vector);
            }
            rows.addAll(Batches.toRows(new Batch(batch.rowCount(), vectors)));
        }
        return rows;
    }

    @Test
    void dropsNoCompleteRowThatStartsWithAHashAndASpace() throws IOException {
        assertThat(getRows(readTable("star,ra\n# 1,1.5\n# 12,2.5\n".getBytes(StandardCharsets.UTF_8))))
                .containsExactly(List.of("# 1", 1.5), List.of("# 12", 2.5));
        assertThatThrownBy(() -> readTable("star,ra\nVega,0.5\n# 1,1.5\nDeneb,2.5\n".getBytes(StandardCharsets.UTF_8)))
                .hasMessageContaining("may be a comment or a row");
    }

    @Test
    void skipsARowOfSolarUnits() throws IOException {
        assertThat(getRows(readTable(
                        "Name,M,R\n(1),(Msun),(Rsun)\nA,1.5,2.5\nB,2.5,3.5\n".getBytes(StandardCharsets.UTF_8))))
                .containsExactly(List.of("A", 1.5, 2.5), List.of("B", 2.5, 3.5));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            '# id ra dec~# - rad rad~1 2.5 0.5' | [, rad, rad]
            '# id ra dec a b~# - rad rad - -~1 2.5 0.5 1 1' | [, rad, rad, , ]
            '# id ra dec m~# -- -- --- --~# units: - hour rad solMass~1 2.5 0.5 1' | [, hour, rad, solMass]
            '# id ra  dec~#    rad rad~1 2.5 0.5' | [, rad?, ]
            'id ra dec~# - h arcmin~1 2.5 0.5' | [, h, arcmin]
            'id,ra,dec~#,rad,rad~1,2.5,0.5' | [, rad, rad]
            'id,ra,dec~,rad,rad~1,2.5,0.5' | [, rad, rad]
            '# id ra dec~# positions in deg~1 2.5 0.5' | [, , ]
            '# my own list~# x y rad~1 2.5 0.5' | [, , ]
            '# id ra dec m~# 1 2 3 4~# - h deg mag~1 2.5 0.5 1' | [, h, deg, mag]
            'id ra dec~~# second night~# - h deg~1 2.5 0.5' | [, h, deg]
            '# id ra dec mag~# (h) (deg) (mag)~1 2.5 0.5 1' | [, h?, , ]
            '# id ra dec~# h deg~1 2.5 0.5' | [, h?, ]
            'id,RAJ2000,DEJ2000~# [rad] [rad]~1,2.5,0.5' | [, rad?, ]
            '# id t ra dec~# (h) (deg) (deg)~1 1 2.5 0.5' | [, , , ]
            '# id period mag~# (h) (mag)~1 2.5 0.5' | [, , ]
            'id,ra,dec,mag,rad~#id,ra,dec,mag,rad~1,2.5,0.5,1,1' | [, , , , ]
            'id ra dec m~# Observed 2MASS H band~1 2.5 0.5 1' | [, , , ]
            'id ra dec m~# Gaia G mag limited~1 2.5 0.5 1' | [, , , ]
            'id ra dec m~# coordinates J2000 decimal degrees~1 2.5 0.5 1' | [, , , ]
            'id ra dec~# exposure two hours~1 2.5 0.5' | [, , ]
            'id ra dec~# int hours float~1 2.5 0.5' | [, h?, ]
            'a b c~# units: dex Msun mag~1 2.5 0.5' | [dex, Msun, mag]
            '# n t~# - h~1 2.5' | [, h]
            """)
    void readsTheUnitsUnderTheNames(String text, String units) throws IOException {
        TableFiles.Table table = readTable(text.replace('~', '\n').getBytes(StandardCharsets.UTF_8));
        assertThat(table.columns().stream().map(ColumnSchema::unit).toList()).hasToString(units);
        assertThat(getRows(table)).hasSize(1);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            '# RA in hours, Dec in degrees~id,ra,dec~1,2.5,0.5' | [, h?, ]
            'id,ra,dec~# Positions are given in decimal hours and degrees.~1,2.5,0.5' | [, h?, ]
            '# id ra dec~# all angles are in radians~1 2.5 -0.5' | [, rad?, rad?]
            '# Right ascension (J2000, hours)~id,RAJ2000,DEJ2000,ra_err~1,2.5,0.5,1' | [, h?, , ]
            '# R.A. and Dec. are in hours and degrees~id,ra,dec~1,2.5,0.5' | [, h?, ]
            '# alpha: right ascension [h]~# delta: declination [deg]~id,alpha,delta~1,2.5,0.5' | [, h?, ]
            '# x is in hours; y is in degrees~id,x,y~1,2.5,0.5' | [, h?, ]
            '# We use decimal hours for the RA~id,ra,dec~1,2.5,0.5' | [, h?, ]
            '# The right ascension is given~# in hours~id,ra,dec~1,2.5,0.5' | [, h?, ]
            '# Units: hours, degrees~id,ra,dec~1,2.5,0.5' | [, h?, ]
            'Targets with RA in hours~id,ra,dec~1,2.5,0.5' | [, h?, ]
            'id,RA (h),Dec (deg)~1,2.5,0.5' | [, h?, ]
            'id,ra_rad,dec_rad~1,2.5,0.5' | [, rad?, rad?]
            '# RA in hours~id,ra,dec~1,30.5,0.5' | [, , ]
            '# RA in hours~id,ra_deg,dec~1,2.5,0.5' | [, , ]
            '# RA in degrees, not in hours~id,ra,dec~1,2.5,0.5' | [, , ]
            '# RA converted from hours to degrees~id,ra,dec~1,2.5,0.5' | [, , ]
            '# RA was given in hours and is converted to degrees here~id,ra,dec~1,2.5,0.5' | [, h?, ]
            '# Stars with RA between 0 and 1 hours~id,ra,dec~1,2.5,0.5' | [, , ]
            '# RA and Dec of the stars, with the exposure time in hours~id,ra,dec,t~1,2.5,0.5,1' | [, , , ]
            '# columns: id, ra, dec, t (hours)~id,ra,dec,t~1,2.5,0.5,1' | [, , , ]
            '# RA, Dec (hour angle below 2)~id,ra,dec~1,2.5,0.5' | [, , ]
            '# Positions in H band~id,ra,dec~1,2.5,0.5' | [, , ]
            '# Positions from Gaia. Observed in hours of darkness~id,ra,dec~1,2.5,0.5' | [, , ]
            '# ra, dec: position~# position angle in radians~id,ra,dec,pa~1,2.5,0.5,1' | [, , , ]
            '# ra dec (rad is the radius)~id,ra,dec,rad~1,2.5,0.5,1' | [, , , ]
            '# cone search: ra=2.1, dec=0.2, rad=0.5 deg~id,ra,dec~1,2.5,0.5' | [, , ]
            '# RA and Dec in degrees~# theta: angle of the major axis in radians~id,ra,dec~1,2.5,0.5' | [, , ]
            '# All angles in radians except ra and dec, which are in degrees~id,ra,dec~1,2.5,0.5' | [, , ]
            '# RA in hours. All other angles are in degrees~id,ra,dec~1,2.5,0.5' | [, h?, ]
            '# Dec in degrees, RA in h~id,ra,dec~1,2.5,0.5' | [, h?, ]
            '# angles in radians~id,ra,dec~1,150.1,0.5' | [, , ]
            '# angles in radians~id,ra,dec~1,1.5,2.2' | [, , ]
            '# comoving position in h^-1 Mpc~id,ra,dec~1,2.5,0.5' | [, , ]
            '# Coordinates are J2000, h = 0.7~id,ra,dec~1,2.5,0.5' | [, , ]
            '# Field centre RA (h:m:s) = 00:42:44~id,ra,dec~1,2.5,0.5' | [, , ]
            '# logm: halo mass in h^-1 Msun~id,logm,x~1,2.5,0.5' | [, , ]
            '# Coordinates in radians; position errors in degrees~id,ra,dec~1,2.5,0.5' | [, rad?, rad?]
            '# RA in hours (multiply by 15 to get RA in degrees)~id,ra,dec~1,2.5,0.5' | [, h?, ]
            '# RA and Dec in rad (J2000)~id,ra,dec~1,2.5,0.5' | [, rad?, rad?]
            '# ra in h~# dec in deg~id,ra,dec~1,2.5,0.5' | [, h?, ]
            'id,ra_h,dec_h~1,2.5,0.5' | [, , ]
            """)
    void marksHoursAndRadiansFromProseAndColumnNamesAsUncertain(String text, String units) throws IOException {
        readsTheUnitsUnderTheNames(text, units);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            'signs~-+-~++-~+++' | [[-+-], [++-], [+++]]
            'signs~-+-~Vega' | [[-+-], [Vega]]
            'signs~+++~--+-~+-+' | [[+++], [--+-], [+-+]]
            'signs,n~-+-,-~abc,1' | [[-+-, null], [abc, 1]]
            'name~Vega~---~Deneb' | [[Vega], [---], [Deneb]]
            'note,flag~---,~ok,A' | [[---, null], [ok, A]]
            'note,unit~ok,arcsec~---,~bad,mag' | [[ok, arcsec], [---, null], [bad, mag]]
            '"note"~"---"~"ok"' | [[---], [ok]]
            'note~---~ok~bad~---~ok' | [[---], [ok], [bad], [---], [ok]]
            'name~----~Vega~Deneb' | [[Vega], [Deneb]]
            'ra~hms~---~1.5' | [[1.5]]
            """)
    void keepsLeadingValuesThatResembleARule(String text, String rows) throws IOException {
        assertThat(getRows(readTable(text.replace('~', '\n').getBytes(StandardCharsets.UTF_8))))
                .hasToString(rows);
    }

    @ParameterizedTest
    @CsvSource({"H", "h", "rad"})
    void keepsAFirstRowWithOneWordThatMayBeAUnit(String value) throws IOException {
        assertThat(getRows(readTable(("name,band\n-," + value + "\nA,3\nB,4\n").getBytes(StandardCharsets.UTF_8))))
                .containsExactly(List.of("-", value), List.of("A", "3"), List.of("B", "4"));
    }

    @Test
    void findsADittoMarkAtAnyOffsetOfTheParsersBuffer() throws IOException {
        String text = "x,a\n" + "1, \"\n2, \",\"\n".repeat(20_000);
        assertThat(getRows(readTable(text.getBytes(StandardCharsets.UTF_8))))
                .hasSize(40_000)
                .containsOnly(List.of(1L, "\""), List.of(2L, ","));
    }

    @Test
    void readsExactIntegersInExponentNotation() {
        assertThat(readIntegers("1e+05", "1.234567E7", "1.234570000000e+11"))
                .hasToString("[[100000], [12345670], [123457000000]]");
    }

    /** R writes whichever notation is shorter, whereas C's %g abbreviates every integer of that length. */
    @Test
    void readsAnAbbreviatedIntegerIfAnotherOfItsLengthHasAllDigits() {
        assertThat(readIntegers("1.2345e+10", "12344999999")).hasToString("[[12345000000], [12344999999]]");
        assertThatThrownBy(() -> readIntegers("2147483647", "1.2345e+10"))
                .hasMessageStartingWith("t, row 2, column x: '1.2345e+10' lacks its last digits");
        assertThatThrownBy(() -> readIntegers("1.23457E+11", "123456789012"))
                .hasMessageContaining("lacks its last digits");
        assertThatThrownBy(() -> readIntegers("1.23457e+06", "123456789012"))
                .hasMessageContaining("lacks its last digits");
    }

    private static List<List<Object>> readIntegers(String... values) {
        TableFile file = TableFile.wrapBytes(("x\n" + String.join("\n", values)).getBytes(StandardCharsets.UTF_8), "t");
        List<List<Object>> rows = new ArrayList<>();
        TableFiles.read(
                file,
                FileSplit.createWholeFile(values.length),
                List.of(new ColumnSchema("x", DataType.BIGINT)),
                batch -> rows.addAll(Batches.toRows(batch)));
        return rows;
    }

    @Test
    void readsEveryGzipMemberOrReportsTheDamage() throws IOException {
        byte[] first = compressText("x\n" + "1\n".repeat(100_000));
        byte[] members = Bytes.concat(first, compressText("2\n"), compressText(""));
        assertThat(getRows(readTable(members))).hasSize(100_001);
        assertThat(getRows(readTable(Arrays.copyOf(members, members.length + 512))))
                .hasSize(100_001);
        assertThatThrownBy(() -> readTable(Arrays.copyOf(members, first.length + 5)))
                .hasMessageStartingWith("t: the gzip data is damaged");
        members[first.length] ^= 1;
        assertThatThrownBy(() -> readTable(members))
                .hasMessage(
                        "t: the gzip data is damaged: the bytes from offset %d are not a gzip member", first.length);
    }

    private static byte[] compressText(String text) throws IOException {
        ByteArrayOutputStream compressed = new ByteArrayOutputStream();
        try (OutputStream output = new GZIPOutputStream(compressed)) {
            output.write(text.getBytes(StandardCharsets.UTF_8));
        }
        return compressed.toByteArray();
    }
}
