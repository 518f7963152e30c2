package org.skyshard.ingest.unit;

import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.skyshard.common.SkyshardException;
import org.skyshard.common.geometry.BoundsColumns;
import org.skyshard.common.schema.ColumnSchema;
import org.skyshard.common.schema.TableKind;
import org.skyshard.common.schema.TableSchema;
import org.skyshard.common.vector.Batch;
import org.skyshard.executor.api.ExecutionContext;
import org.skyshard.ingest.proto.InputSplit;
import org.skyshard.ingest.proto.UnitRequest;
import org.skyshard.ingest.reader.input.TableFile;

/** Reads the splits of a unit, or its chunks of the base. IDs and positions are validated, and ra is normalized. For one thread. */
final class InputReader {
    interface RowConsumer {
        /** The rows are valid only during the call. {@code firstSource} locates the first; see {@link InputSplits#getSource}. */
        void acceptRows(long firstSource, Batch rows);
    }

    private final TableSchema table;
    private final TableFile file;
    private long fileRow;

    private InputReader(TableSchema table, InputSplit split) {
        this.table = table;
        file = InputSplits.getFile(split);
        fileRow = split.getFirstRow();
    }

    /** {@code table} is the unit's table, or a projection of it. */
    static void readRows(
            LoadPhase phase, UnitRequest unit, TableSchema table, ExecutionContext context, RowConsumer consumer) {
        if (unit.getStoredChunksCount() > 0) {
            phase.getStoredParents().readRewrittenRows(phase, unit, table, context, consumer);
            return;
        }
        PositionConverter converter = PositionConverter.findConverter(phase.getTable(unit.getTable()), table);
        List<ColumnSchema> fileColumns =
                converter == null ? BoundsColumns.getVisibleColumns(table) : converter.getFileColumns();
        long unitRow = 0;
        for (InputSplit split : unit.getSplitsList()) {
            InputReader reader = new InputReader(table, split);
            long fileSource = InputSplits.getSource(unit.getUnit(), unitRow) - split.getFirstRow();
            Consumer<Batch> fileConsumer = fileRows -> {
                context.checkCancelled();
                Batch rows =
                        converter == null ? fileRows : converter.convertRows(fileRows, reader.file, reader.fileRow);
                reader.validateRows(rows);
                consumer.acceptRows(
                        fileSource + reader.fileRow,
                        GeometryConverter.convertRows(table, rows, reader.file, reader.fileRow));
                reader.fileRow += rows.rowCount();
            };
            if (split.hasResultRows()) {
                phase.getResultSplits().readSplit(split, fileColumns, fileConsumer);
            } else {
                ColumnGroups.readSplit(split, fileColumns, context, fileConsumer);
            }
            unitRow += split.getRowCount();
        }
    }

    private void validateRows(Batch rows) {
        boolean isPartitioned = table.kind() == TableKind.PARTITIONED;
        if (!isPartitioned && !table.hasPosition()) {
            return;
        }
        boolean isRequired = isPartitioned && table.hasPosition();
        Positions positions = Positions.getPositions(table, rows);
        for (int row = 0; row < rows.rowCount(); row++) {
            double ra = positions.getRa(row);
            double dec = positions.getDec(row);
            if (isPartitioned && rows.getColumn(table.idColumn()).isNull(row)) {
                throw createError(row, table.idColumn(), "the ID is NULL");
            }
            if (Math.abs(ra) > 360 || isRequired && Double.isNaN(ra)) {
                throw createPositionError(rows, row, table.raColumn(), 360);
            }
            if (Math.abs(dec) > 90 || isRequired && Double.isNaN(dec)) {
                throw createPositionError(rows, row, table.decColumn(), 90);
            }
            if (ra < 0 || ra == 360) {
                positions.normalizeRa(row);
            }
        }
    }

    private SkyshardException createPositionError(Batch rows, int row, int column, int limit) {
        String value = Objects.toString(rows.getColumn(column).getObject(row), "NULL or NaN");
        return createError(
                row, column, "invalid position " + value + "; expected degrees from -" + limit + " to " + limit);
    }

    private SkyshardException createError(int row, int column, String problem) {
        return file.createError(fileRow + row, table.columns().get(column).name(), problem);
    }
}
