package org.skyshard.ingest.reader;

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

/** The first table extension of a FITS file. A split of a binary table is a run of rows. */
final class FitsFormat implements TableFormat {
    private static final long SPLIT_BYTES = 32 << 20;

    private final FitsTable table;

    private FitsFormat(FitsTable table) {
        this.table = table;
    }

    static TableFormat detectFormat(TableFile file) throws IOException {
        FitsTable table = FitsTable.findFirstTable(file);
        return table.isBinary() ? new FitsFormat(table) : new FitsAsciiFormat(table);
    }

    @Override
    public FileLayout inspect(TableFile file) throws IOException {
        long splitRowCount = file.isCompressed() ? table.rowCount() : Math.ceilDiv(SPLIT_BYTES, table.rowBytes() + 1L);
        List<FileSplit> splits = new ArrayList<>();
        for (long firstRow = 0; firstRow < table.rowCount(); firstRow += splitRowCount) {
            long rowCount = Math.min(splitRowCount, table.rowCount() - firstRow);
            long startByte = table.dataOffset() + firstRow * table.rowBytes();
            splits.add(new FileSplit(
                    firstRow,
                    rowCount,
                    startByte,
                    startByte + rowCount * table.rowBytes(),
                    false,
                    DateOrder.UNKNOWN,
                    0));
        }
        return new FileLayout(findMasks(table.describeColumns()).getDataColumns(), Set.of(), splits);
    }

    @Override
    public void read(TableFile file, FileSplit split, List<ColumnSchema> columns, Consumer<Batch> consumer)
            throws IOException {
        List<FitsField> fields = table.describeColumns();
        AstropyMasks masks = findMasks(fields);
        List<ColumnSchema> storedColumns = masks.addMasks(columns);
        int[] indexes = ColumnNames.findAll(
                file, fields.stream().map(field -> field.getSchema().name()).toList(), storedColumns);
        RowCollector collector =
                new RowCollector(file, split, storedColumns, masks.createMaskingConsumer(columns, consumer));
        ByteBuffer row = ByteBuffer.allocate(table.rowBytes());
        try (DataInputStream rows = new DataInputStream(file.openRange(split.startByte(), Long.MAX_VALUE));
                FitsHeap heap = table.openHeap(file)) {

            for (long rowCount = 1; rowCount <= split.rowCount(); rowCount++) {
                rows.readFully(row.array());
                for (int column = 0; column < indexes.length; column++) {
                    collector.append(column, fields.get(indexes[column]).readCell(row, heap));
                }
                collector.finishRow();
            }
            file.verifyChecksum(rows);
        }
        collector.flush();
    }

    private AstropyMasks findMasks(List<FitsField> fields) {
        return new AstropyMasks(
                fields.stream().map(FitsField::getSchema).toList(),
                Arrays.stream(table.header().getCards())
                        .anyMatch(card -> String.valueOf(card.getComment()).contains("ASTROPY-SERIALIZED-COLUMNS")));
    }
}
