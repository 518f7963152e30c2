package org.skyshard.storage.release;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import org.skyshard.common.chunk.ColumnReader;
import org.skyshard.common.io.IoClass;
import org.skyshard.common.vector.Batch;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.storage.file.FileCache;
import org.skyshard.storage.file.FileSource;
import org.skyshard.storage.file.OpenFile;
import org.skyshard.storage.parquet.ParquetTable;
import org.skyshard.storage.parquet.directory.PageDirectory;
import org.skyshard.storage.proto.FileEntry;

/** Reads columns of a worker's chunk files for a load, with checksums and in the I/O class LOAD. For one thread. */
public final class ChunkColumnReader implements AutoCloseable {
    private static final long DIRECTORY_CACHE_BYTES = 8 << 20;

    private final ReleaseManifest manifest;
    private final FileCache files;

    /** {@code pathResolver} returns the location of a {@link StoredFile#name}. */
    public ChunkColumnReader(ReleaseManifest manifest, Function<String, Path> pathResolver) {
        this.manifest = manifest;
        files = new FileCache(pathResolver, DIRECTORY_CACHE_BYTES);
    }

    /** Passes the file's rows from {@code firstRow} on. Each batch is valid only during its call. */
    public void readColumns(FileEntry entry, List<Integer> columns, int firstRow, Consumer<Batch> consumer) {
        if (firstRow == entry.getRowCount()) {
            return;
        }
        String name = manifest.toStoredFile(entry).name();
        ParquetTable table = new ScheduledSource(files.openFile(name, entry, IoClass.LOAD)).createTable();
        List<ColumnReader> readers = columns.stream().map(table::openColumn).toList();
        for (int row = firstRow; row < entry.getRowCount(); row += Batch.TARGET_ROW_COUNT) {
            int rowCount = Math.min(Batch.TARGET_ROW_COUNT, entry.getRowCount() - row);
            List<ColumnVector> vectors = new ArrayList<>();
            for (ColumnReader reader : readers) {
                vectors.add(reader.read(row, rowCount));
            }
            consumer.accept(new Batch(rowCount, vectors));
        }
        files.evictFiles(name);
    }

    @Override
    public void close() {
        files.close();
    }

    private static final class ScheduledSource extends FileSource {
        private final PageDirectory directory;

        ScheduledSource(OpenFile file) {
            super(file);
            directory = file.openDirectory(IoClass.LOAD);
        }

        @Override
        public PageDirectory getDirectory() {
            return directory;
        }

        @Override
        public void readPage(int column, int rowGroup, long offset, int length, byte[] target) throws IOException {
            file.readScheduled(IoClass.LOAD, offset, length, target);
        }
    }
}
