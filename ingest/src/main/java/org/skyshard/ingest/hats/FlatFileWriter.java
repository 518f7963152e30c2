package org.skyshard.ingest.hats;

import com.google.common.io.MoreFiles;
import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.skyshard.cluster.file.LocalFileStore;
import org.skyshard.common.schema.ColumnSchema;
import org.skyshard.common.vector.Batch;
import org.skyshard.storage.parquet.ParquetWriter;

/** A Parquet file that is created by the first {@link #writeRows}. For one thread. */
final class FlatFileWriter implements Closeable {
    private final Path path;
    private final List<ColumnSchema> columns;
    private OutputStream output = OutputStream.nullOutputStream();
    private @Nullable ParquetWriter writer;
    private long rowCount;

    FlatFileWriter(Path path, List<ColumnSchema> columns) {
        this.path = path;
        this.columns = columns;
    }

    void writeRows(Batch rows) {
        try {
            if (writer == null) {
                output = createFile(path);
                writer = new ParquetWriter(output, columns, Map.of());
            }
            writer.write(rows);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        rowCount += rows.rowCount();
    }

    /** Completes and syncs the file, if it exists, and returns its row count. */
    long finishFile() throws IOException {
        if (writer != null) {
            writer.finish();
            syncFile(path);
        }
        return rowCount;
    }

    @Override
    public void close() throws IOException {
        output.close();
    }

    static OutputStream createFile(Path path) throws IOException {
        MoreFiles.createParentDirectories(path);
        return Files.newOutputStream(path);
    }

    static void syncFile(Path path) throws IOException {
        LocalFileStore.syncPath(path);
        LocalFileStore.syncPath(path.resolveSibling(""));
    }
}
