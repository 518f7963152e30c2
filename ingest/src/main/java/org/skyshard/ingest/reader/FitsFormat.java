package org.skyshard.ingest.reader;

import com.google.common.io.CountingInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.skyshard.common.schema.ColumnSchema;
import org.skyshard.common.vector.Batch;
import org.skyshard.ingest.reader.column.AstropyMasks;
import org.skyshard.ingest.reader.column.ColumnNames;
import org.skyshard.ingest.reader.column.RowCollector;
import org.skyshard.ingest.reader.input.DateOrder;
import org.skyshard.ingest.reader.input.FileLayout;
import org.skyshard.ingest.reader.input.FileSplit;
import org.skyshard.ingest.reader.input.TableFile;

/** The binary tables that {@link FitsExtensions} selects. A split is a run of rows. */
final class FitsFormat implements TableFormat {
    private static final long SPLIT_BYTES = 32 << 20;

    /** The offset makes a worker of an earlier version fail instead of misreading it. */
    private static final long LATER_TABLE_OFFSET = 1L << 60;

    private final FitsTable firstTable;

    private FitsFormat(FitsTable firstTable) {
        this.firstTable = firstTable;
    }

    static TableFormat detectFormat(TableFile file) throws IOException {
        FitsTable table = FitsExtensions.findFirstTable(file);
        return table.isBinary() ? new FitsFormat(table) : new FitsAsciiFormat();
    }

    @Override
    public boolean isTruncatedResult() {
        return "OVERFLOW".equals(firstTable.header().getStringValue("QSTATUS"));
    }

    @Override
    public FileLayout inspect(TableFile file) throws IOException {
        List<FileSplit> splits = new ArrayList<>();
        long firstRow = 0;
        List<FitsTable> tables = FitsExtensions.listTables(file);
        for (FitsTable table : tables) {
            boolean isFirst = table.extensionIndex() == firstTable.extensionIndex();
            long splitRowCount = Math.ceilDiv(SPLIT_BYTES, table.rowBytes() + 1L);
            for (long row = 0; row < table.rowCount(); row += splitRowCount) {
                long rowCount = Math.min(splitRowCount, table.rowCount() - row);
                long startByte = (isFirst ? 0 : LATER_TABLE_OFFSET) + table.dataOffset() + row * table.rowBytes();
                splits.add(new FileSplit(
                        firstRow + row,
                        rowCount,
                        startByte,
                        startByte + rowCount * table.rowBytes(),
                        false,
                        DateOrder.UNKNOWN,
                        0,
                        isFirst ? 0 : table.dataOffset() - table.header().getHeaderByteCount()));
            }
            firstRow += table.rowCount();
        }
        return new FileLayout(
                FitsExtensions.declareFrames(
                        file,
                        tables,
                        table -> findMasks(firstTable, table.describeColumns()).getDataColumns()),
                Set.of(),
                file.isCompressed() && splits.size() > 1 ? List.of(createWholeSplit(firstRow)) : splits);
    }

    /** Each split of a compressed file would decompress all of it. */
    private FileSplit createWholeSplit(long rowCount) {
        long startByte = (rowCount > firstTable.rowCount() ? LATER_TABLE_OFFSET : 0) + firstTable.dataOffset();
        return new FileSplit(
                0, rowCount, startByte, startByte + rowCount * firstTable.rowBytes(), false, DateOrder.UNKNOWN, 0);
    }

    /** A split may span tables. */
    @Override
    public void read(TableFile file, FileSplit split, List<ColumnSchema> columns, Consumer<Batch> consumer)
            throws IOException {
        long endRow = split.firstRow() + split.rowCount();
        // The index of the split's first row among the rows of the listed tables.
        long skippedRowCount = split.firstRow();
        if (split.headerOffset() > 0) {
            FitsTable table = FitsExtensions.listTables(file, firstTable, split.headerOffset(), 0)
                    .getFirst();
            skippedRowCount = (split.startByte() - LATER_TABLE_OFFSET - table.dataOffset()) / table.rowBytes();
        }
        List<FitsTable> tables = endRow <= firstTable.rowCount()
                ? List.of(firstTable)
                : FitsExtensions.listTables(file, firstTable, split.headerOffset(), skippedRowCount + split.rowCount());
        long tableFirstRow = split.firstRow() - skippedRowCount;
        try (CountingInputStream stream = new CountingInputStream(file.openStream());
                FitsHeap heap = new FitsHeap(file)) {
            for (FitsTable table : tables) {
                long firstRow = Math.max(split.firstRow(), tableFirstRow);
                long rowCount = Math.min(endRow, tableFirstRow + table.rowCount()) - firstRow;
                if (rowCount > 0) {
                    long startByte = table.dataOffset() + (firstRow - tableFirstRow) * table.rowBytes();
                    stream.skipNBytes(startByte - stream.getCount());
                    table.selectHeap(heap);
                    FileSplit part =
                            new FileSplit(firstRow, rowCount, startByte, Long.MAX_VALUE, false, DateOrder.UNKNOWN, 0);
                    readRows(file, table, part, new DataInputStream(stream), heap, columns, consumer);
                }
                tableFirstRow += table.rowCount();
            }
            file.verifyChecksum(stream);
        }
    }

    private void readRows(
            TableFile file,
            FitsTable table,
            FileSplit split,
            DataInputStream rows,
            FitsHeap heap,
            List<ColumnSchema> columns,
            Consumer<Batch> consumer)
            throws IOException {
        List<FitsField> fields = table.describeColumns();
        AstropyMasks masks = findMasks(firstTable, fields);
        List<ColumnSchema> storedColumns = masks.addMasks(columns);
        int[] indexes = ColumnNames.findAll(
                file, fields.stream().map(field -> field.getSchema().name()).toList(), storedColumns);
        RowCollector collector =
                new RowCollector(file, split, storedColumns, masks.createMaskingConsumer(columns, consumer));
        ByteBuffer row = ByteBuffer.allocate(table.rowBytes());
        for (long rowCount = 1; rowCount <= split.rowCount(); rowCount++) {
            rows.readFully(row.array());
            for (int column = 0; column < indexes.length; column++) {
                collector.append(column, fields.get(indexes[column]).readCell(row, heap));
            }
            collector.finishRow();
        }
        collector.flush();
    }

    private static AstropyMasks findMasks(FitsTable table, List<FitsField> fields) {
        return new AstropyMasks(
                fields.stream().map(FitsField::getSchema).toList(),
                Arrays.stream(table.header().getCards())
                        .anyMatch(card -> String.valueOf(card.getComment()).contains("ASTROPY-SERIALIZED-COLUMNS")));
    }
}
