package org.skyshard.ingest.reader;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.StandardCharsets;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.skyshard.ingest.reader.column.ColumnNames;
import org.skyshard.ingest.reader.input.TableFile;

/** The README's known issue INPUT27. Each test asserts the column names and rows of the table that was written. */
class TextTableKnownIssuesTest {
    @Test
    @ExpectedToFail(value = "INPUT27", withExceptions = AssertionError.class)
    void readsUnquotedRowNamesBesideAColumnNameWithASpace() {
        assertThat(readTable("g mag\n1 12.5\n2 13.5\n")).isEqualTo("[col1, g mag] [[1, 12.5], [2, 13.5]]");
    }

    @Test
    @ExpectedToFail(value = "INPUT27", withExceptions = AssertionError.class)
    void skipsAOneWordTitleAboveOneTextColumn() {
        assertThat(readTable("Targets\nkind\ngalaxy\nquasar\n")).isEqualTo("[kind] [[galaxy], [quasar]]");
    }

    @Test
    @ExpectedToFail(value = "INPUT27", withExceptions = AssertionError.class)
    void skipsATitleAboveOneUnderlinedNameInBrackets() {
        assertThat(readTable("Abundances\n[Fe/H]\n------\n  -1.5\n  0.25\n")).isEqualTo("[[Fe/H]] [[-1.5], [0.25]]");
    }

    @Test
    @ExpectedToFail(value = "INPUT27", withExceptions = AssertionError.class)
    void readsAnAlignedRowWithTheWordCountOfItsHeader() {
        assertThat(readTable(" name\nη Car\n")).isEqualTo("[name] [[η Car]]");
    }

    @Test
    @ExpectedToFail(value = "INPUT27", withExceptions = AssertionError.class)
    void readsAnEmptyLineOfOneColumnAsNull() {
        assertThat(readTable("mag\n1.5\n\n2.5\n")).isEqualTo("[mag] [[1.5], [null], [2.5]]");
    }

    private static String readTable(String text) {
        TableFile file = TableFile.wrapBytes(text.getBytes(StandardCharsets.UTF_8), "t.txt");
        TableFiles.Table table = TableFiles.readTable(file, Long.MAX_VALUE);
        return ColumnNames.getNames(table.columns()) + " " + CsvFormatTest.getRows(table);
    }
}
