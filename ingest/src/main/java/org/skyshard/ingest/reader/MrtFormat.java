package org.skyshard.ingest.reader;

import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.schema.ColumnSchema;
import org.skyshard.common.vector.Batch;
import org.skyshard.ingest.reader.column.ColumnNames;
import org.skyshard.ingest.reader.column.RowCollector;
import org.skyshard.ingest.reader.frame.KeywordFrames;
import org.skyshard.ingest.reader.input.FileLayout;
import org.skyshard.ingest.reader.input.FileSplit;
import org.skyshard.ingest.reader.input.TableFile;

/**
 * The machine-readable tables of the AAS journals, and CDS data files. STIL's reader is not used: it takes UTF-8 for Latin-1, refuses rows
 * without trailing spaces, and turns every value that merely starts with the null value into NULL.
 */
final class MrtFormat implements TableFormat {
    private static final Pattern DESCRIPTION =
            Pattern.compile("(?m)^" + MrtDescription.TITLE + "(?s:.){0,2000}?^ *+[-=]{11,}+\\s++(?i:Bytes\\s++Format)");

    /** From the ReadMe of a CDS data file; null if the file has its own header. */
    private final @Nullable MrtDescription description;

    private final @Nullable Long recordCount;

    MrtFormat() {
        this(null, null);
    }

    private MrtFormat(@Nullable MrtDescription description, @Nullable Long recordCount) {
        this.description = description;
        this.recordCount = recordCount;
    }

    /**
     * Returns null unless the file or its ReadMe has a byte-by-byte description of it.
     *
     * @param prefix the ASCII characters at the start of {@code file}
     */
    static @Nullable MrtFormat detectFormat(TableFile file, String prefix) throws IOException {
        if (DESCRIPTION.matcher(prefix).find()) {
            return new MrtFormat();
        }
        CdsReadMe readMe = CdsReadMe.readFile(CdsReadMe.findPath(file));
        if (readMe == null) {
            return null;
        }
        MrtDescription description = readMe.findDescription(file);
        return description == null
                ? null
                : new MrtFormat(description, readMe.findRecordCount(CdsReadMe.getDataName(file.path())));
    }

    @Override
    public FileLayout inspect(TableFile file) throws IOException {
        try (FixedWidthLines text = new FixedWidthLines(file)) {
            MrtRows rows = new MrtRows(file, text, description);
            long rowCount = 0;
            while (rows.readRow() != null) {
                file.limits().checkRowCount(++rowCount);
            }
            // A blank line is a record, but no row.
            if (recordCount != null && (recordCount < rowCount || recordCount > text.getLineNumber())) {
                throw file.createError("the ReadMe declares " + recordCount + " records, but the file holds " + rowCount
                        + " rows; copy the file again or, if it was changed on purpose, update the File Summary");
            }
            return new FileLayout(
                    KeywordFrames.annotateExplanations(rows.getColumns()),
                    Set.of(),
                    List.of(FileSplit.createWholeFile(rowCount)));
        }
    }

    @Override
    public void read(TableFile file, FileSplit split, List<ColumnSchema> columns, Consumer<Batch> consumer)
            throws IOException {
        try (FixedWidthLines text = new FixedWidthLines(file)) {
            MrtRows rows = new MrtRows(file, text, description);
            int[] indexes = ColumnNames.findAll(file, ColumnNames.getNames(rows.getColumns()), columns);
            RowCollector collector = new RowCollector(file, split, columns, consumer);
            for (List<String> fields; (fields = rows.readRow()) != null; ) {
                collector.addTextRow(fields, indexes);
            }
            collector.flush();
        }
    }
}
