package org.skyshard.storage.parquet;

import java.io.IOException;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import org.skyshard.common.DataType;
import org.skyshard.common.chunk.ColumnReader;
import org.skyshard.common.chunk.TableData;
import org.skyshard.common.vector.BytesDictionary;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.storage.parquet.directory.DirectoryBlock;
import org.skyshard.storage.parquet.directory.PageDirectory;
import org.skyshard.storage.parquet.directory.ValueSet;
import org.skyshard.storage.parquet.encoding.Checksums;
import org.skyshard.storage.parquet.encoding.LittleEndian;
import org.skyshard.storage.parquet.encoding.PageEntry;

/**
 * The rows of one file. Every page is copied to its reader's buffer and checksummed there, so the bytes that are decoded
 * are the bytes that were verified. The readers share each dictionary for the life of this object.
 */
public final class ParquetTable implements TableData {
    private final PageDirectory directory;
    private final PageSource source;
    /** For each column chunk a {@code byte[]} of PLAIN values or a {@link BytesDictionary}. */
    private final Map<Integer, Object> dictionaries = new ConcurrentHashMap<>();

    private final Map<Integer, ColumnVector> entryVectors = new ConcurrentHashMap<>();

    public ParquetTable(PageDirectory directory, PageSource source) {
        this.directory = directory;
        this.source = source;
    }

    public PageDirectory getDirectory() {
        return directory;
    }

    /**
     * Returns the same rows from the row-major copy, which {@link PageDirectory#hasRowCopy} must confirm. It suits many
     * columns of few rows. Threads that read different rows should each open their own.
     */
    public TableData openRowCopy() {
        return new RowCopy(directory, null);
    }

    /** As {@link #openRowCopy()}, for a table of only the listed rows. */
    public TableData openRowCopy(int[] rows) {
        return new RowCopy(directory, rows);
    }

    @Override
    public int getRowCount() {
        return directory.getRowCount();
    }

    @Override
    public ColumnReader openColumn(int columnIndex) {
        return attachDecoder(ColumnDecoder.create(getType(columnIndex)), columnIndex);
    }

    @Override
    public ColumnReader reopenColumn(int columnIndex, ColumnReader detachedReader) {
        return detachedReader instanceof ColumnDecoder decoder && decoder.type == getType(columnIndex)
                ? attachDecoder(decoder, columnIndex)
                : openColumn(columnIndex);
    }

    private DataType getType(int column) {
        return directory.getType(Objects.checkIndex(column, directory.getColumnCount()));
    }

    private ColumnReader attachDecoder(ColumnDecoder decoder, int column) {
        decoder.page.attach(this, column);
        return decoder;
    }

    /** Returns {@code buffer}, or a larger array, with the page's verified body at its start. */
    byte[] readPage(int column, int rowGroup, PageEntry page, byte[] buffer) {
        byte[] body = LittleEndian.ensureCapacity(buffer, page.length());
        try {
            source.readPage(column, rowGroup, page.offset(), page.length(), body);
            int checksum = directory.computePageChecksum(body, page.length());
            if (checksum != page.checksum()) {
                throw new IOException("page checksum mismatch: column=%d, offset=%d, expected=%08x, actual=%08x"
                        .formatted(column, page.offset(), page.checksum(), checksum));
            }
        } catch (IOException e) {
            throw source.reportCorruption(e);
        } catch (InternalError e) {
            // A fault in a mapped file. Compiled code raises it late, but before the checksum's exception is complete.
            throw source.reportCorruption(new IOException("cannot read mapped bytes at offset " + page.offset(), e));
        }
        return body;
    }

    /** Returns a numeric column chunk's dictionary. */
    public ColumnVector getEntryVector(int column, int rowGroup, int entryCount) {
        byte[] dictionary = (byte[]) getDictionary(column, rowGroup);
        return entryVectors.computeIfAbsent(
                rowGroup * directory.getColumnCount() + column,
                _ -> NumberDecoder.parseValues(getType(column), dictionary, entryCount));
    }

    /** Returns the values of a set, without its NULL. */
    public ColumnVector readValueSet(ValueSet set) {
        DirectoryBlock block = set.block();
        byte[] body = new byte[block.length() + LittleEndian.PADDING];
        try {
            source.readPage(set.column(), 0, block.offset(), block.length(), body);
            Checksums.verifyChecksum(
                    "value set", block.offset(), block.checksum(), Checksums.computeCrc32c(body, 0, block.length()));
        } catch (IOException e) {
            throw source.reportCorruption(e);
        }
        return ValueSetWriter.decodeValues(getType(set.column()), body, set.valueCount());
    }

    Object getDictionary(int column, int rowGroup) {
        int index = rowGroup * directory.getColumnCount() + column;
        if (dictionaries.get(index) == null) {
            PageEntry page = directory.getDictionaryPage(column, rowGroup);
            byte[] body = readPage(column, rowGroup, page, new byte[page.length() + LittleEndian.PADDING]);
            Object dictionary = switch (directory.getType(column)) {
                case VARCHAR, BINARY -> BytesDecoder.parseStrings(body, 0, page.length(), page.valueCount());
                default -> body;
            };
            dictionaries.putIfAbsent(index, dictionary);
        }
        return Objects.requireNonNull(dictionaries.get(index));
    }
}
