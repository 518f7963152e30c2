package org.skyshard.ingest.reader;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Splitter;
import com.google.common.base.Strings;
import com.google.common.primitives.Bytes;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.skyshard.common.schema.ColumnSchema;
import org.skyshard.common.schema.CoordinateNames;
import org.skyshard.ingest.reader.frame.FrameDeclarations;
import org.skyshard.ingest.reader.input.TableFile;

class FileFramesTest {
    private static final String FK4_SYSTEM = "<COOSYS ID='old' system='eq_FK4' equinox='B1900'/>";
    private static final String ICRS_SYSTEM = "<COOSYS ID='new' system='ICRS'/>";

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            EPOCH=1950.0 | ra dec | FK4
            RADESYS='FK4' EPOCH=1900.0 | ra dec | FK4 B1900
            EQUINOX=2000.0 EPOCH=1950.0 | ra dec | ICRS
            RADESYS='ICRS' EPOCH=2016.0 | ra dec | ICRS
            EPOCH=1955.5 | ra dec | FK4(EPOCH=1955.5)
            EPOCH=2016.0 | ra dec | ICRS
            EQUINOX=1.95D+03 | ra dec | FK4
            EQUINOX='b1950' | ra dec | FK4
            EQUINOX='FK4' | ra dec | FK4
            EQUINOX=0.0 | ra dec | ICRS
            RADESYS='FK5' EQUINOX=1975.0 RADE1='FK5' RADE2='FK5' | ra dec | FK5 J1975
            RADESYS='FK5' EQUI1=1975.0 EQUI2=1975.0 | ra dec | FK5 J1975
            EQUINOX=2000.0 RADE1='FK4' RADE2='FK4' | ra dec | FK4
            EPOCH=2459000.5 | ra dec | ICRS
            EPOCH=1325.3 | ra dec | ICRS
            EPOCH='2019-03-04' | ra dec | ICRS
            FRAME='fk4' | ra dec | FK4
            FRAME='LIGHT' | ra dec | ICRS
            FRAME='barycentricmeanecliptic' | lon lat | ECLIPTIC
            RADESYS='FK4' | OBJ_RA OBJ_DEC GLON GLAT | FK4
            RADESYS='FK4' | X Y GLON GLAT | FK4
            RADESYS='FK4' | ALPHA DELTA RA_PNT DEC_PNT | FK4
            RADESYS='FK4' | GLON GLAT RA DEC | GALACTIC
            RADESYS='FK4' | mag RA DEC | ICRS
            """)
    void readsFitsKeywords(String cards, String names, String expected) {
        assertThat(readFrame(createFits(formatExtension(cards, names)))).isEqualTo(expected);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            NAXIS=0 EQUINOX=1975.0 | INHERIT=T RADESYS='FK5' | FK5 J1975
            NAXIS=0 RADESYS='FK5' | INHERIT=T EQUINOX=1975.0 | FK5 J1975
            NAXIS=0 EQUINOX=1975.0 | INHERIT=T RADE1='FK5' RADE2='FK5' | FK5 J1975
            NAXIS=1 NAXIS1=1 EQUINOX=1950.0 | INHERIT=T | FK4
            NAXIS=1 NAXIS1=1 EQUINOX=1950.0 | OBJECT='M31' | ICRS
            NAXIS=0 EQUINOX=1950.0 | INHERIT=F | ICRS
            NAXIS=0 EQUINOX=1950.0 | OBJECT='M31' | FK4
            NAXIS=0 EQUINOX=1950.0 | INHERIT=T EQUINOX=2000.0 | ICRS
            NAXIS=0 EQUINOX=1950.0 | INHERIT=T RADESYS='ICRS' | ICRS
            NAXIS=0 EQUINOX=1950.0 | RADESYS='FK5' | ICRS
            NAXIS=0 EQUINOX=1975.0 | RADESYS='FK5' | FK5_OR_FK5_J1975
            NAXIS=0 RADESYS='FK4' EQUINOX=1950.0 | INHERIT=T RADESYS='FK5' | FK5_OR_FK5_J1950
            """)
    void inheritsTheKeywordsOfThePrimaryHeader(String primaryCards, String cards, String expected) {
        assertThat(readFrame(Bytes.concat(
                        FitsFormatTest.formatHeader("SIMPLE=T BITPIX=8 " + primaryCards),
                        new byte[primaryCards.contains("NAXIS1") ? 2880 : 0],
                        formatExtension(cards, "ra dec"))))
                .isEqualTo(expected);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            J 1975.0 | FK5 J1975
            1975J | FK5 J1975
            B 1900 | FK4 B1900
            1.950E+03 | FK4
            +1950. | FK4
            B1950 (FK4) | FK4
            FK5 1975 | FK5 J1975
            equinox 1950.0 yr | FK4
            J2000 (ICRS) | ICRS
            -999 | ICRS
            unknown | ICRS
            of date | FK5(OF_DATE)
            33282.0 | FK5(33282.0)
            """)
    void readsEachNotationOfAnEquinox(String text, String expected) {
        assertThat(readVoTableFrame("<PARAM name='equinox' value='" + text + "'/>" + formatTable("")))
                .isEqualTo(expected);
    }

    /** The markers are the links to ra and dec, those to a second position, and an equinox. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            | <GROUP>$equinox $other</GROUP> | | | ICRS
            | <GROUP>$equinox $main</GROUP> | | | FK4 B1900
            | <GROUP>$equinox <GROUP>$main</GROUP></GROUP> | | | FK4 B1900
            | <GROUP ID='g'>$equinox</GROUP> | ref='g' | | FK4 B1900
            | <GROUP>$equinox</GROUP> | | | FK4 B1900
            | $equinox <GROUP><PARAMref ref='e'/>$other</GROUP> | | | ICRS
            | <GROUP>$equinox <PARAM name='ra' value='1'/></GROUP> | | | ICRS
            | <PARAM name='eq' ucd='time.equinox' value='1900'/> | | | FK4 B1900
            | | | <GROUP>$equinox $other</GROUP> | ICRS
            | <GROUP ref='old'>$main</GROUP> | | $old | FK4 B1900
            $old | <GROUP ref='old'><GROUP>$main</GROUP></GROUP> | | | FK4 B1900
            $old | <GROUP ref='old'><GROUP>$other</GROUP>$main</GROUP> | | | FK4 B1900
            $old | <GROUP ref='old'>$other</GROUP> | | | ICRS
            $old <COOSYS ID='new' system='ICRS'/> | <GROUP ref='old'>$main</GROUP> | ref='new' | | ICRS
            <COOSYS ID='c' system='eq_FK4'/> | $equinox | ref='c' | | FK4 B1900
            $old <PARAM name='center' ucd='pos.eq.ra' ref='old' value='1'/> | | | | ICRS
            $old <COOSYS ID='g' system='galactic'>$other</COOSYS> | | | | FK4 B1900
            $equinox <COOSYS ID='g' system='galactic'>$other</COOSYS> | | | | FK4 B1900
            """)
    void appliesAVoTableDeclarationToItsScope(
            @Nullable String before,
            @Nullable String inside,
            @Nullable String attributes,
            @Nullable String after,
            String expected) {
        String table = formatTable(Strings.nullToEmpty(attributes))
                .replace("name='ra'", "ID='a' name='ra'")
                .replace("name='dec'", "ID='d' name='dec'")
                .replace(
                        "<DATA>",
                        "<FIELD ID='x' name='x' datatype='double'/><FIELD ID='y' name='y' datatype='double'/>"
                                + Strings.nullToEmpty(inside) + "<DATA>")
                .replace("</TR>", "<TD>3</TD><TD>4</TD></TR>");
        assertThat(readVoTableFrame((Strings.nullToEmpty(before) + table + Strings.nullToEmpty(after))
                        .replace("$old", FK4_SYSTEM)
                        .replace(
                                "$equinox",
                                "<PARAM ID='e' name='Equinox' datatype='char' arraysize='*' value='B1900'/>")
                        .replace("$main", "<FIELDref ref='a'/><FIELDref ref='d'/>")
                        .replace("$other", "<FIELDref ref='x'/><FIELDref ref='y'/>")))
                .isEqualTo(expected);
    }

    @Test
    void refusesALaterFitsTableInAnotherFrame() {
        byte[] fk4 = formatExtension("RADESYS='FK4'", "ra dec");
        assertThat(readFrame(createFits(fk4, fk4))).isEqualTo("FK4");
        assertThatThrownBy(() -> readFrame(createFits(formatExtension("RADESYS='ICRS'", "ra dec"), fk4)))
                .hasMessageContaining("frame FK4 in FITS extension 2, but ICRS");
    }

    @Test
    void readsTheVoTableOfFitsPlus() {
        String document =
                "<!DOCTYPE VOTABLE SYSTEM 'absent.dtd'><VOTABLE><RESOURCE><RESOURCE>" + FK4_SYSTEM + "</RESOURCE>"
                        + formatTable("ref='old'").replaceFirst("<DATA>.*</DATA>", "") + "</RESOURCE></VOTABLE>";
        assertThat(readFrame(Bytes.concat(
                        FitsFormatTest.formatHeader(
                                "SIMPLE=T BITPIX=8 NAXIS=1 NAXIS1=" + document.length() + " VOTMETA=T"),
                        Arrays.copyOf(document.getBytes(StandardCharsets.UTF_8), 2880),
                        formatExtension("OBJECT='M31'", "ra dec"))))
                .isEqualTo("FK4 B1900");
    }

    @Test
    void readsTheFrameOfEachVoTable() {
        assertThat(readVoTableFrame(formatTable("ref='old'") + FK4_SYSTEM)).isEqualTo("FK4 B1900");
        assertThat(readVoTableFrame(formatTable("")
                        .replaceFirst(
                                "<FIELD", "<PARAM name='RADESYS' datatype='char' arraysize='*' value='FK4'/><FIELD")))
                .isEqualTo("FK4");
        assertThat(readVoTableFrame(FK4_SYSTEM + ICRS_SYSTEM + formatTable(""))).isEqualTo("FK4_B1900_OR_ICRS");
        assertThat(readVoTableFrame(FK4_SYSTEM + formatTable("") + formatTable("ref='old'")))
                .isEqualTo("FK4 B1900");
        for (String tables : List.of(
                FK4_SYSTEM + ICRS_SYSTEM + formatTable("ref='new'") + formatTable("ref='old'"),
                formatTable("") + "</RESOURCE><RESOURCE>" + FK4_SYSTEM + formatTable(""))) {
            assertThatThrownBy(() -> readVoTableFrame(tables))
                    .hasMessageContaining("frame FK4 B1900 in TABLE 2, but ICRS");
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            '' | [{equinox: {jd1: 2442414.0, jd2: -0.25}}, {frame: fk5}] | FK5 J1975
            '' | {RADESYS: FK4, EQUINOX: 1900.0} | FK4 B1900
            '' | {epoch: 1950.0} | FK4(EPOCH=1950.0)
            '' | {epoch: 2016.0, frame: 17} | ICRS
            p. | {__serialized_columns__: {p: {__class__: astropy.coordinates.builtin_frames.fk4.FK4}}} | FK4
            """)
    void readsAstropyMetadata(String prefix, String meta, String expected) {
        assertThat(readFrame("""
                # %ECSV 1.0
                # ---
                # datatype: [{name: ~ra, datatype: float64}, {name: ~dec, datatype: float64}]
                # meta: META
                ~ra ~dec
                1 2
                """.replace("~", prefix).replace("META", meta).getBytes(StandardCharsets.UTF_8)))
                .isEqualTo(expected);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            EQUINOX = 'B1950' | FK4
            RADESYS="FK4" | FK4
            EQUINOX = 'J2000' | ICRS
            """)
    void readsIpacKeywords(String keyword, String expected) {
        assertThat(readFrame(("\\" + keyword + "\n|    ra|   dec|\n|double|double|\n    1.5    2.5\n")
                        .getBytes(StandardCharsets.UTF_8)))
                .isEqualTo(expected);
    }

    @ParameterizedTest
    @CsvSource({
        "(B1950),FK4",
        "'(equinox 1900)',FK4 B1900",
        "(J2000) from B1950,ICRS",
        "at epoch 1950,ICRS",
        "1950,FK4",
        "(FK4),FK4",
        "'(FK4, 1900)',FK4 B1900",
        "(Eq=1950),FK4",
        "(equinox: 1950),FK4",
        "precessed from B1950,ICRS",
        "from Sanduleak (1975),ICRS",
        "(B1950) from Sanduleak (1975),FK4"
    })
    void readsCdsExplanations(String explanation, String expected) {
        assertThat(readFrame("""
                Byte-by-byte Description of file: t.dat
                ------------
                 Bytes Format Units Label Explanations
                ------------
                 1- 3 F3.1 deg RAdeg Right ascension ~
                 5- 7 F3.1 deg DEdeg Declination ~
                ------------
                1.5 2.5
                """.replace("~", explanation).getBytes(StandardCharsets.UTF_8)))
                .isEqualTo(expected);
    }

    @Test
    void appliesAKeywordToTheColumnsThatStateNoOtherFrame() {
        String parameter = "<PARAM name='EQUINOX' datatype='double' value='1950.0'/>";
        assertThat(readVoTableFrame(parameter + formatTable(""))).isEqualTo("FK4");
        assertThat(readVoTableFrame(ICRS_SYSTEM + parameter + formatTable(""))).isEqualTo("ICRS");
        assertThat(readVoTableFrame(
                        parameter + formatTable("").replace("/>", "><DESCRIPTION>ICRS position</DESCRIPTION></FIELD>")))
                .isEqualTo("ICRS");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            eq_FK4 B1900 | Position | FK4 B1900
            eq_FK5 J2000 | Position | ICRS
            eq_FK5 J2000,eq_FK4 B1950 | Position | ICRS_OR_FK4
            eq_FK5 J2000,eq_FK4 B1950 | Position (J2000) | ICRS
            eq_FK5 J2000,eq_FK4 B1950 | Right ascension or declination (FK4) Equinox=B1950 | FK4
            """)
    void readsVizierComments(String systems, String explanation, String expected) {
        String text = ("," + systems).replace(",", "\n#Coosys\tid:\t")
                + "\n#Table\tt:\n#Column\t_RA\t(F3.1)\t~\n#Column\t_DE\t(F3.1)\t~\n_RA\t_DE\ndeg\tdeg\n----\t----\n1.5\t2.5\n"
                        .replace("~", explanation);
        assertThat(readFrame(text.getBytes(StandardCharsets.UTF_8))).isEqualTo(expected);
    }

    private static String formatTable(String attributes) {
        return "<TABLE name='t'><FIELD name='ra' datatype='double' ~/><FIELD name='dec' datatype='double' ~/>"
                        .replace("~", attributes)
                + "<DATA><TABLEDATA><TR><TD>1</TD><TD>2</TD></TR></TABLEDATA></DATA></TABLE>";
    }

    private static String readVoTableFrame(String contents) {
        return readFrame(("<?xml version='1.0'?><VOTABLE><RESOURCE>" + contents + "</RESOURCE></VOTABLE>")
                .getBytes(StandardCharsets.UTF_8));
    }

    private static byte[] formatExtension(String cards, String columnNames) {
        List<String> names = Splitter.on(' ').splitToList(columnNames);
        StringBuilder header = new StringBuilder(
                "XTENSION='BINTABLE' BITPIX=8 NAXIS=2 NAXIS1=%d NAXIS2=1 PCOUNT=0 GCOUNT=1 TFIELDS=%d EXTNAME='T' %s"
                        .formatted(Double.BYTES * names.size(), names.size(), cards));
        for (int number = 1; number <= names.size(); number++) {
            header.append(" TTYPE%d='%s' TFORM%d='D'".formatted(number, names.get(number - 1), number));
        }
        return Bytes.concat(FitsFormatTest.formatHeader(header.toString()), new byte[2880]);
    }

    private static byte[] createFits(byte[]... extensions) {
        return Bytes.concat(FitsFormatTest.formatHeader("SIMPLE=T BITPIX=8 NAXIS=0"), Bytes.concat(extensions));
    }

    /** Returns the frame of the first column, which a load and an upload must agree on. */
    private static String readFrame(byte[] bytes) {
        TableFile file = TableFile.wrapBytes(bytes, "t");
        List<ColumnSchema> columns = TableFiles.inspect(file).columns();
        assertThat(TableFiles.readTable(file, Long.MAX_VALUE).columns())
                .isEqualTo(FrameDeclarations.removeConfirmedDefaults(columns));
        return CoordinateNames.resolveCoordinate(columns.getFirst(), columns)
                .getEffectiveFrame()
                .toString();
    }
}
