package org.skyshard.exchange.task;

import com.google.common.collect.Lists;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.skyshard.common.DataType;
import org.skyshard.common.vector.Batch;
import org.skyshard.common.vector.BooleanColumn;
import org.skyshard.common.vector.BytesColumn;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.common.vector.DecimalColumn;
import org.skyshard.common.vector.DoubleColumn;
import org.skyshard.common.vector.FloatColumn;
import org.skyshard.common.vector.IntColumn;
import org.skyshard.common.vector.LongColumn;
import org.skyshard.executor.api.FrameCodec;
import org.skyshard.executor.api.MemoryBudget;
import org.skyshard.executor.api.OutputSink;
import org.skyshard.executor.spill.PartitionBuffer;

/** Divides the rows of a group of partitions by their last column, which it removes. For one thread at a time. */
final class GroupSplitter implements AutoCloseable {
    final FrameCodec.Reader decoder = new FrameCodec.Reader();

    private final int groupSize;
    private final MemoryBudget memory;
    private final OutputSink sink;

    /** A partial aggregate sends both states and unaggregated rows, which have different columns. */
    private final Map<List<DataType>, PartitionBuffer> buffersByTypes = new HashMap<>();

    private int[] allRows = {};

    GroupSplitter(int groupSize, MemoryBudget memory, OutputSink sink) {
        this.groupSize = groupSize;
        this.memory = memory;
        this.sink = sink;
    }

    void splitBatch(Batch batch) {
        if (allRows.length < batch.rowCount()) {
            allRows = IntStream.range(0, batch.rowCount()).toArray();
        }
        List<ColumnVector> columns = batch.columns().subList(0, batch.columns().size() - 1);
        buffersByTypes
                .computeIfAbsent(
                        List.copyOf(Lists.transform(columns, GroupSplitter::getStorageType)),
                        types -> new PartitionBuffer(types, groupSize, memory, sink))
                .append(
                        new Batch(batch.rowCount(), columns),
                        allRows,
                        ((IntColumn) batch.columns().getLast()).values(),
                        batch.rowCount());
    }

    void flushRows() {
        buffersByTypes.values().forEach(PartitionBuffer::flush);
    }

    @Override
    public void close() {
        buffersByTypes.values().forEach(PartitionBuffer::close);
    }

    private static DataType getStorageType(ColumnVector column) {
        return switch (column) {
            case BooleanColumn _ -> DataType.BOOLEAN;
            case IntColumn _ -> DataType.INTEGER;
            case LongColumn _ -> DataType.BIGINT;
            case FloatColumn _ -> DataType.REAL;
            case DoubleColumn _ -> DataType.DOUBLE;
            case DecimalColumn _ -> DataType.DECIMAL;
            case BytesColumn _ -> DataType.BINARY;
        };
    }
}
