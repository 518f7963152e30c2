package org.skyshard.ingest.reader;

import com.google.common.io.ByteStreams;
import com.google.common.io.CountingInputStream;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.commons.io.input.CloseShieldInputStream;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.DataType;
import org.skyshard.ingest.reader.column.TextValues;
import org.skyshard.ingest.reader.input.TableFile;
import uk.ac.starlink.fits.AsciiTableStarTable;
import uk.ac.starlink.fits.FitsHeader;
import uk.ac.starlink.fits.FitsUtil;
import uk.ac.starlink.fits.InputFactory;
import uk.ac.starlink.table.StarTable;
import uk.ac.starlink.table.TableFormatException;
import uk.ac.starlink.table.TableSink;

/** A FITS ASCII table extension. STIL turns a number that it cannot parse into NULL, so such a cell gets its text back. */
final class FitsAsciiFormat extends StilFormat {
    private record Field(int offset, int width, String nullText, double scale, double zero) {
        @Nullable
        Object parseCell(byte[] row) {
            String text = new String(row, offset, width, StandardCharsets.US_ASCII).strip();
            if (text.isEmpty() || text.equals(nullText)) {
                return null;
            }
            return TextValues.isNumber(text) && (scale != 1 || zero != 0)
                    ? (Object) (zero + scale * TextValues.parseNumber(text, DataType.DOUBLE))
                    : text;
        }
    }

    private static final Pattern FORM = Pattern.compile(" *[AIFED](\\d+)(\\.\\d+)? *");

    @Override
    void streamTable(TableFile file, InputStream stream, TableSink sink) throws IOException {
        List<FitsTable> tables = FitsExtensions.listTables(file);
        try (CountingInputStream rows = new CountingInputStream(file.openStream());
                CountingInputStream data = new CountingInputStream(file.openStream())) {
            for (int index = 0; index < tables.size(); index++) {
                FitsTable table = tables.get(index);
                rows.skipNBytes(table.dataOffset() - rows.getCount());
                data.skipNBytes(table.dataOffset() - data.getCount());
                streamExtension(file, table, rows, data, sink, index == 0);
            }
        }
    }

    /** Both streams are at the first row; STIL reads {@code data}. */
    private static void streamExtension(
            TableFile file, FitsTable table, InputStream rows, InputStream data, TableSink sink, boolean isFirst)
            throws IOException {
        List<Field> fields = describeFields(file, table);
        byte[] text = new byte[table.rowBytes()];
        TableSink correctingSink = new TableSink() {
            @Override
            public void acceptMetadata(StarTable metadata) throws TableFormatException {
                if (isFirst) {
                    sink.acceptMetadata(metadata);
                }
            }

            @Override
            public void acceptRow(@Nullable Object[] row) throws IOException {
                ByteStreams.readFully(rows, text);
                for (int column = 0; column < row.length; column++) {
                    if (row[column] == null) {
                        row[column] = fields.get(column).parseCell(text);
                    }
                }
                sink.acceptRow(row);
            }

            @Override
            public void endRows() throws IOException {
                sink.endRows();
            }
        };
        // After the last row, STIL skips the used length of the last block instead of its padding, which may pass
        // the end of the file.
        InputStream paddedData = new SequenceInputStream(
                CloseShieldInputStream.wrap(ByteStreams.limit(data, table.rowCount() * table.rowBytes())),
                new ByteArrayInputStream(new byte[FitsUtil.BLOCK_LENG]));
        AsciiTableStarTable.streamStarTable(
                table.header(), InputFactory.createSequentialInput(paddedData), correctingSink);
    }

    private static List<Field> describeFields(TableFile file, FitsTable table) throws IOException {
        FitsHeader header = table.header();
        List<Field> fields = new ArrayList<>();
        for (int number = 1; number <= header.getRequiredIntValue("TFIELDS"); number++) {
            String formText = header.getRequiredStringValue("TFORM" + number);
            Matcher form = FORM.matcher(formText);
            if (!form.matches()) {
                throw file.createError("invalid TFORM" + number + " '" + formText + "'");
            }
            fields.add(new Field(
                    header.getRequiredIntValue("TBCOL" + number) - 1,
                    Integer.parseInt(form.group(1)),
                    Objects.toString(header.getStringValue("TNULL" + number), "")
                            .strip(),
                    Objects.requireNonNullElse(header.getDoubleValue("TSCAL" + number), 1.0),
                    Objects.requireNonNullElse(header.getDoubleValue("TZERO" + number), 0.0)));
        }
        return fields;
    }
}
