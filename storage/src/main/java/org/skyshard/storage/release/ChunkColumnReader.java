package org.skyshard.storage.release;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Function;
import org.skyshard.common.chunk.ColumnReader;
import org.skyshard.common.io.IoClass;
import org.skyshard.common.vector.Batch;
import org.skyshard.common.vector.BatchSource;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.storage.file.FileCache;
import org.skyshard.storage.file.FileSource;
import org.skyshard.storage.file.OpenFile;
import org.skyshard.storage.merge.ChunkTable;
import org.skyshard.storage.parquet.directory.PageDirectory;
import org.skyshard.storage.proto.FileEntry;

/** Reads columns of a worker's chunk files for a load, with checksums and in the I/O class LOAD. For one thread. */
public final class ChunkColumnReader implements AutoCloseable {
    private static final long DIRECTORY_CACHE_BYTES = 8 << 20;
    private static final int MAXIMUM_BATCH_VALUE_COUNT = 1 << 19;

    private final ReleaseManifest manifest;
    private final FileCache files;

    /** {@code pathResolver} returns the location of a {@link StoredFile#name}. */
    public ChunkColumnReader(ReleaseManifest manifest, Function<String, Path> pathResolver) {
        this.manifest = manifest;
        files = new FileCache(pathResolver, DIRECTORY_CACHE_BYTES);
    }

    /** Passes the entry's rows from {@code firstRow} on. Each batch is valid only during its call. */
    public void readColumns(FileEntry entry, List<Integer> columns, int firstRow, Consumer<Batch> consumer) {
        BatchSource rows = openColumns(entry, columns, firstRow);
        for (Batch batch = rows.readBatch(); batch != null; batch = rows.readBatch()) {
            consumer.accept(batch);
        }
    }

    /** As {@link #readColumns}. Each batch is valid only until the next one is read. */
    public BatchSource openColumns(FileEntry entry, List<Integer> columns, int firstRow) {
        if (firstRow == entry.getRowCount()) {
            return () -> null;
        }
        List<ColumnReader> readers =
                columns.stream().map(openFiles(entry).getRows()::openColumn).toList();
        int batchRowCount = Math.clamp(MAXIMUM_BATCH_VALUE_COUNT / columns.size(), 1, Batch.TARGET_ROW_COUNT);
        AtomicInteger nextRow = new AtomicInteger(firstRow);
        return () -> {
            int row = nextRow.get();
            int rowCount = Math.min(batchRowCount, entry.getRowCount() - row);
            if (rowCount == 0) {
                return null;
            }
            for (ColumnReader reader : readers) {
                rowCount = reader.limitRowCount(row, rowCount);
            }
            List<ColumnVector> vectors = new ArrayList<>();
            for (ColumnReader reader : readers) {
                vectors.add(reader.read(row, rowCount));
            }
            nextRow.set(row + rowCount);
            return new Batch(rowCount, vectors);
        };
    }

    /** The entry must have rows. Unless it starts with its table's oldest file, it must be one file, of which only the rows are valid. */
    public ChunkTable openFiles(FileEntry entry) {
        return new ChunkTable(
                entry,
                file -> new ScheduledSource(
                        files.openFile(manifest.toStoredFile(file).name(), file, IoClass.LOAD)));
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
