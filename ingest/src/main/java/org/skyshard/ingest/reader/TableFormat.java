package org.skyshard.ingest.reader;

import java.io.IOException;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.common.schema.ColumnSchema;
import org.skyshard.common.vector.Batch;
import org.skyshard.ingest.reader.input.FileLayout;
import org.skyshard.ingest.reader.input.FileSplit;
import org.skyshard.ingest.reader.input.TableFile;

/** The reader of one file format. An instance serves one file and one thread. */
interface TableFormat {
    FileLayout inspect(TableFile file) throws IOException;

    /** Returns whether the file is a query result that a row limit truncated. Requires an earlier {@link #inspect}. */
    default boolean isTruncatedResult() {
        return false;
    }

    /** Reads a whole file with its own types, and returns its columns. {@code inspection} returns the result of {@link #inspect}. */
    default List<ColumnSchema> readWholeFile(TableFile file, Supplier<FileLayout> inspection, Consumer<Batch> consumer)
            throws IOException {
        FileLayout layout = inspection.get();
        file.limits()
                .checkRowCount(
                        layout.splits().stream().mapToLong(FileSplit::rowCount).sum());
        TableFiles.checkColumns(file, layout.columns());
        if (!layout.typeErrors().isEmpty()) {
            throw new SkyshardException(
                    ErrorCode.INVALID_INPUT,
                    layout.typeErrors().values().iterator().next() + ", or use ECSV, which declares types");
        }
        layout.splits().forEach(split -> TableFiles.read(file, split, layout.columns(), consumer));
        return layout.columns();
    }

    /** See {@link TableFiles#read}. */
    void read(TableFile file, FileSplit split, List<ColumnSchema> columns, Consumer<Batch> consumer) throws IOException;
}
