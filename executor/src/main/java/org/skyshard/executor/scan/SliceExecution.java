package org.skyshard.executor.scan;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.common.chunk.ChunkData;
import org.skyshard.common.chunk.Slice;
import org.skyshard.common.chunk.TableData;
import org.skyshard.executor.fragment.CompiledInstance;
import org.skyshard.executor.fragment.Pipeline;
import org.skyshard.executor.fragment.TableRowBatch;

/** One slice's instances and table readers. It confines failures to their instance, and attributes time. */
final class SliceExecution {
    final ChunkData chunk;
    final Slice slice;

    private final List<@Nullable CompiledInstance> instancesByIndex;
    private final List<CompiledInstance> instances = new ArrayList<>();
    private final Map<String, TableRowBatch> reusableTables;
    private final List<TableRowBatch> tables = new ArrayList<>(2);
    private long lastNanos = System.nanoTime();
    private long lastDecodeNanos;

    /** A pipeline of whichever instance has the index in a slice. */
    record PipelineAddress(int instanceIndex, int pipelineIndex) {}

    /** @param reusableTables the readers of earlier slices by table name, to which this slice's are added */
    SliceExecution(
            ChunkData chunk,
            Slice slice,
            List<@Nullable CompiledInstance> instancesByIndex,
            Map<String, TableRowBatch> reusableTables) {
        this.reusableTables = reusableTables;
        this.chunk = chunk;
        this.slice = slice;
        this.instancesByIndex = instancesByIndex;
        for (CompiledInstance instance : instancesByIndex) {
            if (instance != null) {
                instances.add(instance);
                instance.beginSlice(chunk);
            }
        }
    }

    TableRowBatch openTable(String table, int idColumn) {
        TableData data = chunk.getTable(table);
        TableRowBatch batch = reusableTables.computeIfAbsent(table, _ -> new TableRowBatch(data, idColumn));
        if (!tables.contains(batch)) {
            batch.attachTable(data, idColumn, chunk.getChunkId());
            tables.add(batch);
        }
        return batch;
    }

    /** Runs a step of a pipeline unless its instance has failed. Only a failure to read the chunk is thrown. */
    void runStep(PipelineAddress address, BiConsumer<CompiledInstance, Pipeline> step) {
        CompiledInstance instance = Objects.requireNonNull(instancesByIndex.get(address.instanceIndex()));
        if (instance.getFailure() != null) {
            return;
        }
        try {
            instance.getFragment()
                    .getContext()
                    .runCancellable(
                            () -> step.accept(instance, instance.getPipelines().get(address.pipelineIndex())));
        } catch (RuntimeException | OutOfMemoryError | StackOverflowError failure) {
            rethrowReadFailure(failure);
            instance.recordFailure(failure);
        }
        long nanos = System.nanoTime();
        long decodeNanos = 0;
        for (int index = 0; index < tables.size(); index++) {
            decodeNanos += tables.get(index).getDecodeNanos();
        }
        instance.addExecutionNanos(nanos - lastNanos - (decodeNanos - lastDecodeNanos));
        lastNanos = nanos;
        lastDecodeNanos = decodeNanos;
    }

    /** Divides the time of decoding equally. */
    void finish() {
        for (CompiledInstance instance : instances) {
            instance.addExecutionNanos(lastDecodeNanos / instances.size());
            instance.endUnit();
        }
        tables.forEach(TableRowBatch::detachTable);
    }

    private void rethrowReadFailure(Throwable failure) {
        for (TableRowBatch table : tables) {
            RuntimeException readFailure = table.getFailure();
            if (readFailure != null) {
                throw readFailure;
            }
        }
        // A neighbor join reads the chunk and its overlap by itself.
        if (failure instanceof SkyshardException exception && exception.getCode() == ErrorCode.CORRUPT_DATA) {
            throw exception;
        }
    }
}
