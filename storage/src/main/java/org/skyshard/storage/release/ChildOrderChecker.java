package org.skyshard.storage.release;

import java.util.Arrays;
import java.util.stream.Stream;
import org.skyshard.common.schema.TableSchema;
import org.skyshard.common.vector.Batch;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.common.vector.ValueOrder;
import org.skyshard.common.vector.Vectors;

/** Verifies that consecutive rows with equal parent IDs follow {@link TableSchema#orderColumns}. For one thread. */
final class ChildOrderChecker {
    private final TableSchema table;

    /** The parent ID and the order columns of the previous batch's last row. */
    private ColumnVector[] previousKeys = {};

    private int rowCount;

    ChildOrderChecker(TableSchema table) {
        this.table = table;
    }

    void checkRows(Batch batch) {
        if (table.orderColumns().isEmpty() || batch.rowCount() == 0) {
            return;
        }
        ColumnVector[] keys = Stream.concat(Stream.of(table.idColumn()), table.orderColumns().stream())
                .map(batch::getColumn)
                .toArray(ColumnVector[]::new);
        if (rowCount > 0) {
            checkPair(previousKeys, 0, keys, 0);
        }
        for (int row = 1; row < batch.rowCount(); row++) {
            checkPair(keys, row - 1, keys, row);
        }
        rowCount += batch.rowCount();
        previousKeys = Arrays.stream(keys)
                .map(column -> Vectors.copyRange(column, batch.rowCount() - 1, 1))
                .toArray(ColumnVector[]::new);
    }

    private void checkPair(ColumnVector[] previous, int previousRow, ColumnVector[] current, int row) {
        for (int key = 0; key < current.length; key++) {
            int order = ValueOrder.compareNullsLast(previous[key], previousRow, current[key], row);
            if (order > 0 && key > 0) {
                throw new IllegalArgumentException("row %d of table %s violates order_by: %s is %s after %s"
                        .formatted(
                                rowCount + row,
                                table.name(),
                                table.columns()
                                        .get(table.orderColumns().get(key - 1))
                                        .name(),
                                current[key].getObject(row),
                                previous[key].getObject(previousRow)));
            }
            if (order != 0) {
                return;
            }
        }
    }
}
