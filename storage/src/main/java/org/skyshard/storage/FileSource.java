package org.skyshard.storage;

import java.io.IOException;
import org.skyshard.storage.parquet.PageSource;
import org.skyshard.storage.parquet.ParquetTable;

/** The reads of one visit from one file. */
abstract class FileSource implements PageSource {
    final OpenFile file;
    private final String name;
    private final FileCache cache;

    FileSource(String name, FileEntry entry, FileCache cache) {
        this.name = name;
        this.cache = cache;
        file = cache.openFile(name, entry);
    }

    final ParquetTable createTable() {
        return new ParquetTable(file.getDirectory(), this);
    }

    /** Blocks until the columns' pages can be read without waiting for the disk, if this source reads ahead. */
    void prefetch(int[] columns) {}

    /** Starts reading the pages of rows {@code [firstRow, endRow)}, if this source reads single pages. */
    void adviseRows(int column, int firstRow, int endRow) {}

    /** No page may be read afterwards. */
    void close() {}

    @Override
    public final RuntimeException reportCorruption(IOException cause) {
        return cache.reportFailure(name, cause);
    }
}
