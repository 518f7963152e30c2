package org.skyshard.ingest.reader;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.DataType;
import org.skyshard.common.schema.ColumnSchema;
import org.skyshard.ingest.reader.frame.FitsFrames;
import org.skyshard.ingest.reader.frame.FrameDeclarations;
import org.skyshard.ingest.reader.input.TableFile;
import uk.ac.starlink.fits.FitsHeader;
import uk.ac.starlink.fits.FitsUtil;

/** Finds the extensions of a FITS file that hold its rows: the first table, and the later ones with its columns. */
final class FitsExtensions {
    private static final String EXTENSION_SIGNATURE = "XTENSION";

    interface ColumnDescriber {
        List<ColumnSchema> describeColumns(FitsTable table) throws IOException;
    }

    private FitsExtensions() {}

    /** Returns the columns of the first of {@code tables} with their frames, which the others must have too. */
    static List<ColumnSchema> declareFrames(TableFile file, List<FitsTable> tables, ColumnDescriber describer)
            throws IOException {
        List<ColumnSchema> firstColumns = List.of();
        for (FitsTable table : tables) {
            List<ColumnSchema> columns = FitsFrames.annotateColumns(
                    file, table.header(), table.extensionIndex(), table.dataOffset(), describer.describeColumns(table));
            firstColumns = firstColumns.isEmpty() ? columns : firstColumns;
            FrameDeclarations.checkSameFrames(file, "FITS extension " + table.extensionIndex(), columns, firstColumns);
        }
        return firstColumns;
    }

    static FitsTable findFirstTable(TableFile file) throws IOException {
        return scanFile(file, null, 0, 0, false).getFirst();
    }

    /** Reads every header, and also the data of each returned table that has a checksum. */
    static List<FitsTable> listTables(TableFile file) throws IOException {
        return scanFile(file, null, 0, Long.MAX_VALUE, true);
    }

    /**
     * Returns the tables from the header at {@code startOffset} on, until they hold {@code rowCount} rows. Their extension indexes
     * count from that header.
     */
    static List<FitsTable> listTables(TableFile file, FitsTable firstTable, long startOffset, long rowCount)
            throws IOException {
        return scanFile(file, startOffset == 0 ? null : firstTable, startOffset, rowCount, false);
    }

    /** {@code firstTable} is null if the scan starts before it. */
    private static List<FitsTable> scanFile(
            TableFile file, @Nullable FitsTable firstTable, long startOffset, long rowCount, boolean verifiesChecksums)
            throws IOException {
        List<FitsTable> tables = new ArrayList<>();
        try (InputStream stream = file.openStream()) {
            stream.skipNBytes(startOffset);
            long offset = startOffset;
            long listedRowCount = 0;
            FitsTable first = firstTable;
            for (int index = 0; tables.isEmpty() || hasExtension(file, stream); index++) {
                stream.mark(Integer.MAX_VALUE);
                FitsHeader header = FitsUtil.readHeader(stream);
                stream.reset();
                stream.mark(0);
                Long dataSum =
                        FitsChecksum.findDataSum(header, FitsChecksum.computeSum(stream, header.getHeaderByteCount()));
                offset += header.getHeaderByteCount();
                boolean isRead =
                        isTable(header) && (first == null || continuesTable(file, first, header, index, offset));
                if (isRead) {
                    tables.add(FitsTable.createTable(file, header, index, offset));
                    first = first == null ? tables.getFirst() : first;
                    listedRowCount += tables.getLast().rowCount();
                }
                if (isRead && listedRowCount >= rowCount) {
                    break;
                }
                if (!isRead || !verifiesChecksums || dataSum == null) {
                    FitsChecksum.skipBlocks(stream, header.getDataByteCount());
                } else if (FitsChecksum.computeSum(stream, header.getDataByteCount()) != dataSum) {
                    throw file.createError(
                            "the data of FITS extension " + index + " does not match its DATASUM: the file"
                                    + " is damaged, or was edited without updating its checksums; if it is correct, save it with astropy's checksum=True");
                }
                offset += header.getDataByteCount();
            }
        } catch (EOFException e) {
            throw file.createError(
                    "the FITS file is truncated" + (tables.isEmpty() ? " or has no table extension" : ""));
        }
        return tables;
    }

    private static boolean hasExtension(TableFile file, InputStream stream) throws IOException {
        stream.mark(EXTENSION_SIGNATURE.length());
        String signature = new String(stream.readNBytes(EXTENSION_SIGNATURE.length()), US_ASCII);
        stream.reset();
        if (signature.equals(EXTENSION_SIGNATURE)) {
            return true;
        }
        checkTrailingData(file, stream);
        return false;
    }

    /** Accepts blank padding, and the whole special records that the standard allows after the last extension. */
    private static void checkTrailingData(TableFile file, InputStream stream) throws IOException {
        for (byte[] bytes = stream.readNBytes(FitsUtil.BLOCK_LENG);
                bytes.length > 0;
                bytes = stream.readNBytes(FitsUtil.BLOCK_LENG)) {
            String block = new String(bytes, US_ASCII);
            if (block.contains("SIMPLE  =") || block.contains(EXTENSION_SIGNATURE + "=")) {
                throw file.createError(
                        "the FITS file has another header after the last extension, as concatenated files do; list each file by itself");
            }
            if (block.length() < FitsUtil.BLOCK_LENG && block.chars().anyMatch(character -> character > ' ')) {
                throw file.createError(
                        "the FITS file has data after the last extension; if files were concatenated, list each by itself");
            }
        }
    }

    /** Excludes the binary tables that hold a tile-compressed image or Source Extractor's copy of an image header. */
    private static boolean isTable(FitsHeader header) {
        return getText(header, "XTENSION").matches("(BIN)?TABLE")
                && !Boolean.TRUE.equals(header.getBooleanValue("ZIMAGE"))
                && !getText(header, "EXTNAME").equals("LDAC_IMHEAD");
    }

    private static boolean continuesTable(
            TableFile file, FitsTable first, FitsHeader header, int index, long dataOffset) throws IOException {
        // The names are compared first, because a table with other columns need not be readable.
        return header.getRequiredLongValue("NAXIS2") > 0
                && TableSignature.hasSameColumns(getColumnNames(header), getColumnNames(first.header()))
                && describeTable(FitsTable.createTable(file, header, index, dataOffset))
                        .continuesTable(file, describeTable(first), "FITS extension " + index);
    }

    private static List<String> getColumnNames(FitsHeader header) {
        int columnCount = Math.clamp(
                Objects.requireNonNullElse(header.getLongValue("TFIELDS"), 0L), 0, FitsTable.MAXIMUM_COLUMN_COUNT);
        return IntStream.rangeClosed(1, columnCount)
                .mapToObj(number -> Objects.toString(header.getStringValue("TTYPE" + number), "col" + number)
                        .strip())
                .toList();
    }

    private static TableSignature describeTable(FitsTable table) throws IOException {
        FitsHeader header = table.header();
        List<DataType> types = table.findColumnTypes();
        return new TableSignature(
                getText(header, "EXTNAME"),
                getColumnNames(header),
                IntStream.rangeClosed(1, types.size())
                        .mapToObj(number -> String.join(
                                " ",
                                getText(header, "XTENSION"),
                                getText(header, "TFORM" + number).replaceAll("[^A-Z]", ""),
                                types.get(number - 1).name(),
                                getText(header, "TUNIT" + number)))
                        .toList());
    }

    private static String getText(FitsHeader header, String keyword) {
        return Objects.toString(header.getStringValue(keyword), "").strip();
    }
}
