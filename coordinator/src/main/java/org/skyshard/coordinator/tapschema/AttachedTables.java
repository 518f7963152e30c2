package org.skyshard.coordinator.tapschema;

import static org.skyshard.common.schema.TableSchema.NO_COLUMN;

import java.util.ArrayList;
import java.util.List;
import org.skyshard.common.schema.AttachedTable;
import org.skyshard.common.schema.ColumnSchema;
import org.skyshard.common.schema.ColumnStatistics;
import org.skyshard.common.schema.TableKind;
import org.skyshard.common.schema.TableSchema;
import org.skyshard.common.vector.Batch;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.common.vector.Vectors;

/** Creates the in-memory tables of TAP_SCHEMA and TAP_UPLOAD. */
public final class AttachedTables {
    private AttachedTables() {}

    /** Returns a table with exact row, NULL and byte counts. */
    public static AttachedTable createTable(String qualifiedName, List<ColumnSchema> columns, List<Batch> batches) {
        long rowCount = batches.stream().mapToLong(Batch::rowCount).sum();
        List<ColumnStatistics> statistics = new ArrayList<>();
        for (int column = 0; column < columns.size(); column++) {
            long nullCount = 0;
            long byteCount = 0;
            for (Batch batch : batches) {
                ColumnVector vector = batch.getColumn(column);
                for (int row = 0; row < batch.rowCount(); row++) {
                    nullCount += vector.isNull(row) ? 1 : 0;
                }
                byteCount += Vectors.getByteSize(vector, batch.rowCount());
            }
            statistics.add(new ColumnStatistics(
                    nullCount, Double.NEGATIVE_INFINITY, Double.POSITIVE_INFINITY, rowCount, byteCount));
        }
        return new AttachedTable(
                new TableSchema(
                        qualifiedName,
                        TableKind.ATTACHED,
                        "",
                        columns,
                        NO_COLUMN,
                        NO_COLUMN,
                        NO_COLUMN,
                        "",
                        rowCount,
                        statistics),
                batches);
    }
}
