package org.skyshard.ingest.unit;

import java.util.Objects;
import org.skyshard.common.SkyshardException;
import org.skyshard.common.schema.TableKind;
import org.skyshard.common.schema.TableSchema;
import org.skyshard.common.vector.Batch;
import org.skyshard.executor.ExecutionContext;
import org.skyshard.ingest.InputSplits;
import org.skyshard.ingest.proto.InputSplit;
import org.skyshard.ingest.reader.TableFile;

/**
 * Reads a split in <em>segments</em>: runs of a fixed number of rows that fit in memory. Their boundaries depend only on
 * the plan, so two passes over a split see the same segments. IDs and positions are validated, and ra is normalized.
 */
final class SegmentReader {
    interface SegmentConsumer {
        /** The rows are valid only during the call. */
        void acceptSegment(int segment, Batch rows);
    }

    private final InputSplit split;
    private final TableFile file;
    private final TableSchema table;
    private final int segmentRowCount;
    private final SegmentConsumer consumer;

    private int segmentCount;

    private SegmentReader(LoadPhase phase, InputSplit split, TableSchema table, SegmentConsumer consumer) {
        this.split = split;
        this.table = table;
        this.consumer = consumer;
        file = InputSplits.getFile(split);
        segmentRowCount = phase.getContext().getTables(split.getTable()).getSegmentRowCount();
    }

    /** {@code table} is the split's table, or a projection of it. */
    static void readSegments(
            LoadPhase phase, InputSplit split, TableSchema table, ExecutionContext context, SegmentConsumer consumer) {
        SegmentReader reader = new SegmentReader(phase, split, table, consumer);
        Rebatcher segments =
                new Rebatcher(table.columns(), (int) Math.min(reader.segmentRowCount, split.getRowCount()), segment -> {
                    context.checkCancelled();
                    reader.acceptSegment(segment);
                });
        InputSplits.checkUnchanged(split);
        ColumnGroups.readSplit(split, table.columns(), context, segments::append);
        segments.flush();
        InputSplits.checkUnchanged(split);
    }

    /** See {@link DuplicateId}. */
    static long getSource(int segment, int row) {
        return (long) segment << Integer.SIZE | row;
    }

    private void acceptSegment(Batch segment) {
        validateRows(segment);
        consumer.acceptSegment(split.getFirstSegment() + segmentCount++, segment);
    }

    private void validateRows(Batch segment) {
        if (table.raColumn() == TableSchema.NO_COLUMN) {
            return;
        }
        boolean isRequired = table.kind() == TableKind.PARTITIONED;
        Positions positions = Positions.getPositions(table, segment);
        for (int row = 0; row < segment.rowCount(); row++) {
            double ra = positions.getRa(row);
            double dec = positions.getDec(row);
            if (isRequired && segment.getColumn(table.idColumn()).isNull(row)) {
                throw createError(row, table.idColumn(), "the ID is NULL");
            }
            if (Math.abs(ra) > 360 || isRequired && Double.isNaN(ra)) {
                throw createPositionError(segment, row, table.raColumn(), 360);
            }
            if (Math.abs(dec) > 90 || isRequired && Double.isNaN(dec)) {
                throw createPositionError(segment, row, table.decColumn(), 90);
            }
            if (ra < 0 || ra == 360) {
                positions.normalizeRa(row);
            }
        }
    }

    private SkyshardException createPositionError(Batch segment, int row, int column, int limit) {
        String value = Objects.toString(segment.getColumn(column).getObject(row), "NULL or NaN");
        return createError(
                row, column, "invalid position " + value + "; expected degrees from -" + limit + " to " + limit);
    }

    private SkyshardException createError(int row, int column, String problem) {
        return file.createError(
                split.getFirstRow() + (long) segmentCount * segmentRowCount + row,
                table.columns().get(column).name(),
                problem);
    }
}
