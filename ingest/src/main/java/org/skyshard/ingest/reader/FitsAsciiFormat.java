package org.skyshard.ingest.reader;

import com.google.common.io.ByteStreams;
import com.google.common.io.CountingInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import org.skyshard.common.schema.ColumnSchema;
import org.skyshard.ingest.reader.input.TableFile;
import uk.ac.starlink.table.StarTable;
import uk.ac.starlink.table.TableSink;

/** FITS ASCII table extensions. STIL parses only the header, because it rounds narrow fields and turns malformed ones into NULL. */
final class FitsAsciiFormat extends StilFormat {
    private List<FitsTable> tables = List.of();

    @Override
    List<ColumnSchema> declareFrames(TableFile file, List<ColumnSchema> columns) throws IOException {
        return FitsExtensions.declareFrames(file, tables, _ -> columns);
    }

    @Override
    void streamTable(TableFile file, InputStream stream, TableSink sink) throws IOException {
        tables = FitsExtensions.listTables(file);
        try (StarTable metadata = tables.getFirst().createAsciiMetadata()) {
            sink.acceptMetadata(metadata);
        }
        CountingInputStream rows = new CountingInputStream(stream);
        for (FitsTable table : tables) {
            rows.skipNBytes(table.dataOffset() - rows.getCount());
            List<FitsAsciiField> fields = table.describeAsciiColumns();
            byte[] row = new byte[table.rowBytes()];
            for (long index = 0; index < table.rowCount(); index++) {
                ByteStreams.readFully(rows, row);
                sink.acceptRow(
                        fields.stream().map(field -> field.parseCell(row)).toArray());
            }
        }
    }
}
