package org.skyshard.coordinator.api;

import java.util.List;
import org.skyshard.exchange.protocol.StoredRowGroup;

/** The Parquet row groups in which workers have stored some or all of a result's rows. Thread-safe. */
public interface RowGroupSource {
    /**
     * Returns, in order, the row groups that lie wholly within the rows {@code [firstRow, firstRow + rowCount)}, or none if there are more than
     * {@code maximumCount}. The answer is the same on every coordinator.
     */
    List<StoredRowGroup> listRowGroups(long firstRow, long rowCount, int maximumCount);

    /** Copies the verified bytes of a listed row group to the start of {@code target}. */
    void readRowGroup(StoredRowGroup rowGroup, byte[] target);

    /** Returns the source for the rows after the first {@code skippedRowCount}. */
    default RowGroupSource skipRows(long skippedRowCount) {
        RowGroupSource source = this;
        return new RowGroupSource() {
            @Override
            public List<StoredRowGroup> listRowGroups(long firstRow, long rowCount, int maximumCount) {
                return source.listRowGroups(skippedRowCount + firstRow, rowCount, maximumCount).stream()
                        .map(rowGroup -> rowGroup.toBuilder()
                                .setFirstRow(rowGroup.getFirstRow() - skippedRowCount)
                                .build())
                        .toList();
            }

            @Override
            public void readRowGroup(StoredRowGroup rowGroup, byte[] target) {
                source.readRowGroup(rowGroup, target);
            }
        };
    }
}
