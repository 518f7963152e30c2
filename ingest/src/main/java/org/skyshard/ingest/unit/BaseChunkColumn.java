package org.skyshard.ingest.unit;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.skyshard.common.DataType;
import org.skyshard.common.schema.TableKind;
import org.skyshard.common.schema.TableSchema;
import org.skyshard.common.vector.Batch;
import org.skyshard.common.vector.Batches;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.common.vector.IntColumn;
import org.skyshard.ingest.partition.ChunkPlanner;
import org.skyshard.ingest.proto.UnitRequest;
import org.skyshard.ingest.reader.column.ColumnTypes;
import org.skyshard.ingest.shuffle.ShuffleReader;

/**
 * The last column of the base's child rows in ROUTE_ROWS: the chunk that they were read from. It breaks ties when they are sorted. Their unit's number
 * cannot, because it depends on the placement, which may change between two attempts that write the same file.
 */
final class BaseChunkColumn {
    private BaseChunkColumn() {}

    /** Returns the types of the rows that a unit of ROUTE_ROWS writes. */
    static List<DataType> listRoutedTypes(TableSchema table, UnitRequest unit) {
        List<DataType> types = new ArrayList<>(ColumnTypes.getTypes(table.columns()));
        if (table.kind() == TableKind.CHILD && unit.getStoredChunksCount() > 0) {
            types.add(DataType.INTEGER);
        }
        return types;
    }

    static Batch addColumn(Batch rows, int baseChunk) {
        int[] baseChunks = new int[rows.rowCount()];
        Arrays.fill(baseChunks, baseChunk);
        List<ColumnVector> columns = new ArrayList<>(rows.columns());
        columns.add(new IntColumn(baseChunks, null));
        return new Batch(rows.rowCount(), columns);
    }

    /** Passes a block without this column. The rows of each base chunk get a negative unit of their own, in the order of the chunks. */
    static void splitBlock(TableSchema table, int unit, Batch block, ShuffleReader.BlockConsumer consumer) {
        int columnCount = table.columns().size();
        if (block.columns().size() == columnCount) {
            consumer.acceptBlock(unit, block);
            return;
        }
        int[] baseChunks = ((IntColumn) block.getColumn(columnCount)).values();
        Batch rows = new Batch(block.rowCount(), block.columns().subList(0, columnCount));
        for (int start = 0, end = 1; start < rows.rowCount(); end++) {
            if (end == rows.rowCount() || baseChunks[end] != baseChunks[start]) {
                consumer.acceptBlock(
                        baseChunks[start] - ChunkPlanner.MAXIMUM_CHUNK_COUNT,
                        end - start == rows.rowCount() ? rows : Batches.slice(rows, start, end - start));
                start = end;
            }
        }
    }
}
