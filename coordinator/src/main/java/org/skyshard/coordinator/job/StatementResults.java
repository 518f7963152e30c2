package org.skyshard.coordinator.job;

import com.google.common.collect.Lists;
import java.util.List;
import org.skyshard.common.DataType;
import org.skyshard.common.schema.ColumnSchema;
import org.skyshard.common.schema.SchemaNames;
import org.skyshard.common.vector.Batch;
import org.skyshard.common.vector.BatchSource;
import org.skyshard.common.vector.Batches;
import org.skyshard.common.vector.RowRangeSource;
import org.skyshard.coordinator.api.QueryResult;
import org.skyshard.coordinator.protocol.JobRecord;
import org.skyshard.coordinator.query.StreamedResult;
import org.skyshard.planner.api.ObjectType;
import org.skyshard.planner.api.TableChange;

/** The one-row results of the statements that change {@code mydb}, from the job's record or its outcome record. */
final class StatementResults {
    private static final ColumnSchema TABLE_NAME = new ColumnSchema("table_name", DataType.VARCHAR);

    private StatementResults() {}

    static QueryResult describeCreation(JobRecord record, String tableName) {
        ObjectType type = ObjectType.fromNumber(record.getObjectType());
        if (type != ObjectType.TABLE) {
            return describeName(record, new TableChange(TableChange.Kind.CREATE, type, tableName));
        }
        return createResult(
                record.getRelease(),
                List.of(
                        TABLE_NAME,
                        new ColumnSchema("row_count", DataType.BIGINT),
                        new ColumnSchema("byte_count", DataType.BIGINT)),
                List.of(
                        SchemaNames.MYDB + "." + tableName,
                        record.getRowCount() - record.getMergedRowCount(),
                        record.getByteCount() - record.getMergedByteCount()));
    }

    static QueryResult describeName(JobRecord record, TableChange change) {
        return createResult(
                record.getRelease(),
                List.of(new ColumnSchema(change.getNameColumn(), DataType.VARCHAR)),
                List.of(SchemaNames.MYDB + "." + change.tableName()));
    }

    private static QueryResult createResult(String release, List<ColumnSchema> columns, List<Object> row) {
        Batch rows = Batches.fromRows(Lists.transform(columns, ColumnSchema::type), List.of(row));
        return new StreamedResult(
                release,
                columns,
                rows.rowCount(),
                false,
                (firstRow, rowCount) -> new RowRangeSource(BatchSource.of(List.of(rows)), firstRow, rowCount),
                () -> {});
    }
}
