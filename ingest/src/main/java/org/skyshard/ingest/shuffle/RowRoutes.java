package org.skyshard.ingest.shuffle;

import it.unimi.dsi.fastutil.ints.IntArrayList;

/** A list of (row, partition) pairs; a row may go to any number of partitions. For one thread. */
public final class RowRoutes {
    interface PartitionVisitor {
        /** The partition's rows are {@code rows[start, end)}. */
        void visitPartition(long partition, int[] rows, int start, int end);
    }

    private final int table;
    private final IntArrayList rows = new IntArrayList();
    private final IntArrayList partitions = new IntArrayList();
    private int partitionCount;

    public RowRoutes(int table) {
        this.table = table;
    }

    /** Returns the shuffle partition that holds one table's part of a chunk, ID partition or index shard. */
    public static long getPartition(int table, int index) {
        return (long) table << Integer.SIZE | index;
    }

    public void add(int row, int partitionIndex) {
        rows.add(row);
        partitions.add(partitionIndex);
        partitionCount = Math.max(partitionCount, partitionIndex + 1);
    }

    /** A counting sort, which is stable. */
    void visitPartitions(PartitionVisitor visitor) {
        int[] ends = new int[partitionCount + 1];
        partitions.forEach(partition -> ends[partition + 1]++);
        for (int partition = 0; partition < partitionCount; partition++) {
            ends[partition + 1] += ends[partition];
        }
        int[] sortedRows = new int[rows.size()];
        for (int route = 0; route < sortedRows.length; route++) {
            sortedRows[ends[partitions.getInt(route)]++] = rows.getInt(route);
        }
        for (int partition = 0, start = 0; partition < partitionCount; start = ends[partition++]) {
            if (ends[partition] > start) {
                visitor.visitPartition(getPartition(table, partition), sortedRows, start, ends[partition]);
            }
        }
    }
}
