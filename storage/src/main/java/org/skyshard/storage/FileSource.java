package org.skyshard.storage;

import java.io.IOException;
import java.util.List;
import org.skyshard.storage.parquet.PageDirectory;
import org.skyshard.storage.parquet.PageSource;
import org.skyshard.storage.parquet.ParquetTable;

/** The reads of one visit from one file. */
abstract class FileSource implements PageSource {
    final OpenFile file;

    FileSource(OpenFile file) {
        this.file = file;
    }

    abstract PageDirectory getDirectory();

    final ParquetTable createTable() {
        return new ParquetTable(getDirectory(), this);
    }

    /** Starts reading the extents, if this source reads single pages. */
    void adviseExtents(List<PageDirectory.Extent> extents) {}

    /** No page may be read afterwards. */
    void close() {}

    @Override
    public final RuntimeException reportCorruption(IOException cause) {
        return file.reportFailure(cause);
    }
}
