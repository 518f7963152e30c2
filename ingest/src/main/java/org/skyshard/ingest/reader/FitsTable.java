package org.skyshard.ingest.reader;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.skyshard.common.DataType;
import org.skyshard.ingest.reader.input.TableFile;
import uk.ac.starlink.fits.AsciiTableStarTable;
import uk.ac.starlink.fits.BintableStarTable;
import uk.ac.starlink.fits.FitsHeader;
import uk.ac.starlink.fits.InputFactory;
import uk.ac.starlink.fits.WideFits;
import uk.ac.starlink.table.StarTable;
import uk.ac.starlink.table.storage.MemoryByteStore;

/**
 * The header of a FITS table extension, as STIL parses it.
 *
 * @param dataOffset the offset of the first row in the decompressed file
 */
record FitsTable(FitsHeader header, int extensionIndex, long dataOffset, long rowCount, int rowBytes) {
    /** The limit on a row, and on a variable-length array. */
    static final int MAXIMUM_ROW_BYTES = 16 << 20;

    static final int MAXIMUM_COLUMN_COUNT = 999;

    static FitsTable createTable(TableFile file, FitsHeader header, int extensionIndex, long dataOffset)
            throws IOException {
        if (Boolean.TRUE.equals(header.getBooleanValue("ZTABLE"))) {
            throw file.createError("the FITS table is tile-compressed; decompress it with funpack");
        }
        long rowBytes = header.getRequiredLongValue("NAXIS1");
        long rowCount = header.getRequiredLongValue("NAXIS2");
        if (rowCount < 0 || rowBytes < Long.signum(rowCount) || rowBytes > MAXIMUM_ROW_BYTES) {
            throw file.createError("the FITS table declares " + rowCount + " rows of " + rowBytes
                    + " bytes; a row must have 1 to " + MAXIMUM_ROW_BYTES + " bytes");
        }
        if (rowCount == 1 && isColumnOriented(header)) {
            throw file.createError("the FITS table is column-oriented (colfits): its only row holds each whole column;"
                    + " save it as ordinary FITS");
        }
        if (!file.isCompressed() && (double) rowCount * rowBytes > (double) (file.getByteCount() - dataOffset)) {
            throw file.createError("the FITS file is truncated: its table declares " + rowCount + " rows");
        }
        return new FitsTable(header, extensionIndex, dataOffset, rowCount, (int) rowBytes);
    }

    /** Returns whether there are several columns, and TDIM gives them all the same last dimension above 1. */
    private static boolean isColumnOriented(FitsHeader header) throws IOException {
        int columnCount = header.getRequiredIntValue("TFIELDS");
        List<String> lengths = IntStream.rangeClosed(1, Math.min(columnCount, MAXIMUM_COLUMN_COUNT))
                .mapToObj(number -> Objects.toString(header.getStringValue("TDIM" + number), "1"))
                .map(dimensions -> dimensions.replaceAll(".*[(,]|[ )]", ""))
                .distinct()
                .toList();
        return columnCount > 1 && lengths.size() == 1 && !lengths.contains("1");
    }

    boolean isBinary() {
        return "BINTABLE".equals(header.getStringValue("XTENSION"));
    }

    /** Requires {@link #isBinary}. */
    List<FitsField> describeColumns() throws IOException {
        // A factory with random access keeps STIL from logging that it cannot read variable-length arrays.
        InputFactory noData = InputFactory.createByteStoreFactory(new MemoryByteStore());
        try (StarTable table = BintableStarTable.createTable(header, noData, WideFits.DEFAULT)) {
            List<FitsField> fields = new ArrayList<>();
            for (int index = 0, offset = 0; index < table.getColumnCount(); index++) {
                fields.add(new FitsField(table.getColumnInfo(index), index, offset));
                offset += fields.getLast().getWidth();
            }
            return fields;
        }
    }

    /** Requires an ASCII table. */
    List<FitsAsciiField> describeAsciiColumns() throws IOException {
        List<FitsAsciiField> fields = new ArrayList<>();
        for (int number = 1; number <= header.getRequiredIntValue("TFIELDS"); number++) {
            fields.add(FitsAsciiField.parseField(header, number, rowBytes));
        }
        return fields;
    }

    /** Returns the columns of an ASCII table, without access to its rows. */
    StarTable createAsciiMetadata() throws IOException {
        List<FitsAsciiField> fields = describeAsciiColumns();
        StarTable table =
                AsciiTableStarTable.createTable(header, InputFactory.createByteStoreFactory(new MemoryByteStore()));
        for (int index = 0; index < fields.size(); index++) {
            table.getColumnInfo(index).setContentClass(fields.get(index).getContentClass());
        }
        return table;
    }

    /** Returns the types that the columns load as, which also depend on TSCAL, TZERO and the width of an ASCII field. */
    List<DataType> findColumnTypes() throws IOException {
        if (isBinary()) {
            return describeColumns().stream()
                    .map(field -> field.getSchema().type())
                    .toList();
        }
        try (StarTable table = createAsciiMetadata()) {
            return IntStream.range(0, table.getColumnCount())
                    .mapToObj(index -> StilFormat.describeColumn(table.getColumnInfo(index), index)
                            .type())
                    .toList();
        }
    }

    void selectHeap(FitsHeap heap) {
        long tableBytes = rowCount * rowBytes;
        long heapOffset = Objects.requireNonNullElse(header.getLongValue("THEAP"), tableBytes);
        long dataBytes = tableBytes + Objects.requireNonNullElse(header.getLongValue("PCOUNT"), 0L);
        heap.setRange(dataOffset + heapOffset, dataBytes - heapOffset);
    }
}
