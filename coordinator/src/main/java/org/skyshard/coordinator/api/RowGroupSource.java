package org.skyshard.coordinator.api;

import java.util.List;
import java.util.Optional;
import org.skyshard.cluster.file.FileReference;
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

    /** Returns the file that contains a listed row group, if this coordinator reads it from the workers itself. */
    default Optional<FileReference> findFile(StoredRowGroup rowGroup) {
        return Optional.empty();
    }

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

            @Override
            public Optional<FileReference> findFile(StoredRowGroup rowGroup) {
                return source.findFile(rowGroup);
            }
        };
    }
}
