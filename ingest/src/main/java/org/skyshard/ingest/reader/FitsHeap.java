package org.skyshard.ingest.reader;

import com.google.common.io.ByteStreams;
import com.google.common.io.CountingInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import org.skyshard.ingest.reader.input.TableFile;

/**
 * The variable-length arrays of a FITS binary table. Writers store each column's arrays in row order, so one stream for
 * each column reads them sequentially, also from a gzipped file. For one thread.
 */
final class FitsHeap implements AutoCloseable {
    /** Each rewind decompresses the file again from its start. */
    private static final int MAXIMUM_COMPRESSED_REWIND_COUNT = 100;

    private final TableFile file;
    private final Map<String, CountingInputStream> streams = new HashMap<>();
    private long startByte;
    private long sizeBytes;
    private int rewindCount;

    FitsHeap(TableFile file) {
        this.file = file;
    }

    /** Selects the heap of the next table. The streams continue, because opening one decompresses a gzipped file from its start. */
    void setRange(long startByte, long sizeBytes) {
        rewindCount = 0;
        this.startByte = startByte;
        this.sizeBytes = sizeBytes;
    }

    ByteBuffer readArray(String column, long offset, long byteCount) throws IOException {
        if (byteCount == 0) {
            return ByteBuffer.allocate(0);
        }
        if (offset < 0 || byteCount < 0 || byteCount > Math.min(sizeBytes - offset, FitsTable.MAXIMUM_ROW_BYTES)) {
            throw file.createError("column " + column + " has an array of " + byteCount + " bytes at offset " + offset
                    + ", beyond the FITS heap of " + sizeBytes + " bytes or the limit of "
                    + FitsTable.MAXIMUM_ROW_BYTES + " bytes for one array");
        }
        CountingInputStream stream = streams.get(column);
        if (stream != null && stream.getCount() > startByte + offset) {
            if (++rewindCount > MAXIMUM_COMPRESSED_REWIND_COUNT && file.isCompressed()) {
                throw file.createError("the arrays of column " + column
                        + " are not stored in row order; decompress the file with gunzip");
            }
            stream.close();
            stream = null;
        }
        if (stream == null) {
            stream = new CountingInputStream(file.openStream());
            streams.put(column, stream);
        }
        stream.skipNBytes(startByte + offset - stream.getCount());
        byte[] bytes = new byte[(int) byteCount];
        ByteStreams.readFully(stream, bytes);

        return ByteBuffer.wrap(bytes);
    }

    @Override
    public void close() throws IOException {
        for (CountingInputStream stream : streams.values()) {
            stream.close();
        }
    }
}
