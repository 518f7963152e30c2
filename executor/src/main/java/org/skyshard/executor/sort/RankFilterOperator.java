package org.skyshard.executor.sort;

import java.util.Arrays;
import java.util.List;
import org.skyshard.common.DataType;
import org.skyshard.executor.api.ExecutionContext;
import org.skyshard.executor.hash.CachedGroupTable;
import org.skyshard.executor.operator.ArrayLease;
import org.skyshard.executor.operator.Operator;
import org.skyshard.executor.operator.RowBatch;
import org.skyshard.executor.operator.RowSelection;
import org.skyshard.executor.operator.SubsetRowBatch;
import org.skyshard.executor.spill.MemoryReservation;
import org.skyshard.executor.spill.RowCopier;
import org.skyshard.plan.PlanNode;
import org.skyshard.plan.PlanTypes;
import org.skyshard.plan.RankFilter;

/**
 * Drops each row that follows {@code maximum_rank} earlier rows of its partition in sort order. It retains only the
 * {@link SortWords} prefixes of those rows. Of n rows in random order, about {@code maximum_rank * ln(n)} pass.
 */
public final class RankFilterOperator implements Operator {
    private static final long MAXIMUM_BYTES = 256 << 20;

    private final RankFilter filter;
    private final int rankCount;
    private final List<DataType> keyTypes;
    private final MemoryReservation memory;
    private final Operator downstream;
    private CachedGroupTable partitions;

    /** The least {@code rankCount} prefixes of each partition, in ascending order. */
    private long[] leadingPrefixes = {};

    public RankFilterOperator(PlanNode node, ExecutionContext context, Operator downstream) {
        filter = node.getRankFilter();
        rankCount = filter.getMaximumRank();
        keyTypes = filter.getPartitionColumnsList().stream()
                .map(PlanTypes.getOutputTypes(node)::get)
                .toList();
        memory = new MemoryReservation(context.getMemory());
        partitions = new CachedGroupTable(keyTypes);
        this.downstream = downstream;
    }

    @Override
    public void consume(RowBatch batch) {
        int count = batch.getSelection().getCount();
        int[] rows = batch.getSelection().getRows();
        try (ArrayLease lease = new ArrayLease()) {
            int[] groups = lease.takeInts(count);
            if (keyTypes.isEmpty()) {
                Arrays.fill(groups, 0, count, 0);
            } else {
                partitions.insertSelection(
                        RowCopier.viewColumns(batch, filter.getPartitionColumnsList()),
                        batch.getSelection(),
                        batch.getRowCount(),
                        groups);
            }
            if (!reservePrefixes()) {
                close();
                downstream.consume(batch);
                return;
            }
            long[] prefixes = lease.takeLongs(count);
            SortWords.computePrefixes(
                    batch.getColumn(filter.getOrderKey().getColumn()), filter.getOrderKey(), rows, 0, count, prefixes);
            int[] passedRows = lease.takeInts(count);
            int passedCount = 0;
            for (int i = 0; i < count; i++) {
                int start = groups[i] * rankCount;
                if (prefixes[i] <= leadingPrefixes[start + rankCount - 1]) {
                    passedRows[passedCount++] = rows[i];
                    insertPrefix(start, prefixes[i]);
                }
            }
            if (passedCount > 0) {
                downstream.consume(new SubsetRowBatch(
                        batch, new RowSelection().setRows(passedRows, passedCount, batch.getRowCount())));
            }
        }
    }

    @Override
    public void finishUnit() {
        downstream.finishUnit();
    }

    @Override
    public void flush() {
        close();
        downstream.flush();
    }

    @Override
    public void close() {
        partitions = new CachedGroupTable(keyTypes);
        leadingPrefixes = new long[0];
        memory.close();
    }

    private boolean reservePrefixes() {
        int previousLength = leadingPrefixes.length;
        long requiredLength = (long) Math.max(1, partitions.getGroupCount()) * rankCount;
        long length = requiredLength <= previousLength ? previousLength : requiredLength + requiredLength / 2;
        long bytes = Long.BYTES * length + partitions.getRetainedBytes();
        if (bytes > MAXIMUM_BYTES || !memory.tryResize(bytes)) {
            return false;
        }
        if (length > previousLength) {
            leadingPrefixes = Arrays.copyOf(leadingPrefixes, (int) length);
            Arrays.fill(leadingPrefixes, previousLength, (int) length, Long.MAX_VALUE);
        }
        return true;
    }

    private void insertPrefix(int start, long prefix) {
        int end = start + rankCount;
        int match = Arrays.binarySearch(leadingPrefixes, start, end, prefix);
        if (match < 0 || !filter.getDense()) {
            int index = match < 0 ? -match - 1 : match;
            System.arraycopy(leadingPrefixes, index, leadingPrefixes, index + 1, end - index - 1);
            leadingPrefixes[index] = prefix;
        }
    }
}
