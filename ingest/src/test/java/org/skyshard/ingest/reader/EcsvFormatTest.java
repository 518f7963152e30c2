package org.skyshard.ingest.reader;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.skyshard.ingest.reader.input.FileLayout;
import org.skyshard.ingest.reader.input.TableFile;

class EcsvFormatTest {
    @TempDir
    private Path directory;

    @Test
    void decodesTheStringsOfAJsonColumn() throws IOException {
        assertThat(readCells(
                        "json",
                        "\"M 31\"",
                        "\"\\u03b1\\\"x\\\\\"",
                        "\"null\"",
                        "\"\"",
                        "null",
                        "NaN",
                        "[1,\"a\"]",
                        "25"))
                .containsExactly("M 31", "α\"x\\", "null", null, null, null, "[1,\"a\"]", "25");
    }

    @Test
    void keepsTheQuotesOfAnotherColumn() throws IOException {
        assertThat(readCells("''", "\"M 31\"", "NaN")).containsExactly("\"M 31\"", "NaN");
    }

    @ParameterizedTest
    @ValueSource(strings = {"\"M 31", "\"M\" 31"})
    void rejectsAMalformedJsonString(String cell) {
        assertThatThrownBy(() -> readCells("json", cell)).hasMessageContaining("line 6, column name: invalid JSON");
    }

    private List<Object> readCells(String subtype, String... cells) throws IOException {
        StringBuilder text = new StringBuilder("""
                # %%ECSV 1.0
                # ---
                # datatype: [{name: id, datatype: int32}, {name: name, datatype: string, subtype: %s}]
                # schema: astropy-2.0
                id name
                """.formatted(subtype));
        for (String cell : cells) {
            text.append("1 \"").append(cell.replace("\"", "\"\"")).append("\"\n");
        }
        TableFile file = new TableFile(Files.writeString(directory.resolve("t.ecsv"), text), "t");
        FileLayout layout = TableFiles.inspect(file);
        List<Object> values = new ArrayList<>();
        TableFiles.read(file, layout.splits().getFirst(), layout.columns(), batch -> {
            for (int row = 0; row < batch.rowCount(); row++) {
                values.add(batch.getColumn(1).getObject(row));
            }
        });
        return values;
    }
}
