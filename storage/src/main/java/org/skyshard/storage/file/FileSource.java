package org.skyshard.storage.file;

import java.io.IOException;
import java.util.List;
import org.skyshard.storage.parquet.PageSource;
import org.skyshard.storage.parquet.ParquetTable;
import org.skyshard.storage.parquet.directory.PageDirectory;

/** The reads of one chunk read from one file. */
public abstract class FileSource implements PageSource {
    public final OpenFile file;

    public FileSource(OpenFile file) {
        this.file = file;
    }

    public abstract PageDirectory getDirectory();

    public final ParquetTable createTable() {
        return new ParquetTable(getDirectory(), this);
    }

    /** Starts reading the extents, if this source reads single pages. */
    public void adviseExtents(List<PageDirectory.Extent> extents) {}

    /** No page may be read afterwards. */
    public void close() {}

    @Override
    public final RuntimeException reportCorruption(IOException cause) {
        return file.reportFailure(cause);
    }
}
