package org.skyshard.ingest.reader;

import java.io.BufferedReader;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.skyshard.common.schema.ColumnSchema;
import org.skyshard.common.vector.Batch;
import org.skyshard.ingest.reader.column.ColumnNames;
import org.skyshard.ingest.reader.column.RowCollector;
import org.skyshard.ingest.reader.input.FileLayout;
import org.skyshard.ingest.reader.input.FileSplit;
import org.skyshard.ingest.reader.input.TableFile;

/**
 * The machine-readable tables of the AAS journals. STIL's reader is not used: it takes UTF-8 for Latin-1, refuses rows
 * without trailing spaces, and turns every value that merely starts with the null value into NULL.
 */
final class MrtFormat implements TableFormat {
    private static final int MAXIMUM_TITLE_LINE_COUNT = 200;

    static boolean isMrt(TableFile file) throws IOException {
        try (BufferedReader text = new BufferedReader(file.openText())) {
            return text.lines().limit(MAXIMUM_TITLE_LINE_COUNT).anyMatch(MrtRows::isDescriptionTitle);
        }
    }

    @Override
    public FileLayout inspect(TableFile file) throws IOException {
        try (FixedWidthLines text = new FixedWidthLines(file)) {
            MrtRows rows = new MrtRows(file, text);
            long rowCount = 0;
            while (rows.readRow() != null) {
                rowCount++;
            }
            return new FileLayout(rows.getColumns(), Set.of(), List.of(FileSplit.createWholeFile(rowCount)));
        }
    }

    @Override
    public void read(TableFile file, FileSplit split, List<ColumnSchema> columns, Consumer<Batch> consumer)
            throws IOException {
        try (FixedWidthLines text = new FixedWidthLines(file)) {
            MrtRows rows = new MrtRows(file, text);
            int[] indexes = ColumnNames.findAll(file, ColumnNames.getNames(rows.getColumns()), columns);
            RowCollector collector = new RowCollector(file, split, columns, consumer);
            for (List<String> fields; (fields = rows.readRow()) != null; ) {
                collector.addTextRow(fields, indexes);
            }
            collector.flush();
        }
    }
}
