package org.skyshard.ingest.reader.csv;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.FilterInputStream;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.stream.IntStream;
import org.skyshard.ingest.reader.input.DateOrder;
import org.skyshard.ingest.reader.input.FileSplit;
import org.skyshard.ingest.reader.input.TableFile;

/**
 * Cuts an uncompressed UTF-8 text file into splits while it is parsed. The stream notes where some lines start; such a
 * line starts a split only if the parser then reports a row on it, so a quoted line break is never cut.
 */
public final class CsvSplitter extends FilterInputStream {
    private record LineStart(long lineNumber, long offset) {}

    private final long splitBytes;
    private final Deque<LineStart> lineStarts = new ArrayDeque<>();
    private final LongArrayList firstRows = LongArrayList.of(0);
    private final LongArrayList startBytes = LongArrayList.of(0);
    private long offset;
    private long lineNumber = 1;
    private long nextStartOffset;
    private byte previousByte;
    private boolean isSplittable;

    public CsvSplitter(TableFile file, long splitBytes) throws IOException {
        super(file.openStream());
        this.splitBytes = splitBytes;
        nextStartOffset = splitBytes;
        isSplittable = !file.isCompressed();
    }

    @Override
    public int read() throws IOException {
        byte[] value = new byte[1];
        return read(value, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(value[0]);
    }

    @Override
    public int read(byte[] buffer, int start, int length) throws IOException {
        int count = in.read(buffer, start, length);
        for (int index = start; index < start + count; index++) {
            byte value = buffer[index];
            offset++;
            if (value <= '\r') {
                countControlByte(value);
            }
            previousByte = value;
        }
        return count;
    }

    /** Reports that the data row with this zero-based index starts on this line. */
    public void addRow(long row, long rowLineNumber) {
        while (!lineStarts.isEmpty() && lineStarts.getFirst().lineNumber() <= rowLineNumber) {
            LineStart start = lineStarts.removeFirst();
            if (start.lineNumber() == rowLineNumber && isSplittable) {
                firstRows.add(row);
                startBytes.add(start.offset());
            }
        }
    }

    public List<FileSplit> createSplits(long rowCount, boolean decimalComma, DateOrder dateOrder) {
        firstRows.add(rowCount);
        startBytes.add(Long.MAX_VALUE);
        return IntStream.range(0, firstRows.size() - 1)
                .mapToObj(split -> new FileSplit(
                        firstRows.getLong(split),
                        firstRows.getLong(split + 1) - firstRows.getLong(split),
                        startBytes.getLong(split),
                        startBytes.getLong(split + 1),
                        decimalComma,
                        dateOrder,
                        0))
                .toList();
    }

    private void countControlByte(byte value) {
        // UTF-8 never holds this byte, and the byte order mark of UTF-16 does.
        isSplittable &= value != (byte) 0xFF;
        if (value == '\r' || value == '\n' && previousByte != '\r') {
            lineNumber++;
        }
        if (value == '\n' && offset >= nextStartOffset) {
            lineStarts.add(new LineStart(lineNumber, offset));
            nextStartOffset = offset + splitBytes;
        }
    }
}
