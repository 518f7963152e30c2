package org.skyshard.ingest.reader;

import java.io.IOException;
import java.util.List;
import java.util.function.Consumer;
import org.skyshard.common.schema.ColumnSchema;
import org.skyshard.common.vector.Batch;

/** The reader of one file format. Stateless. */
interface TableFormat {
    FileLayout inspect(TableFile file) throws IOException;

    /** See {@link TableFiles#read}. */
    void read(TableFile file, FileSplit split, List<ColumnSchema> columns, Consumer<Batch> consumer) throws IOException;
}
