package org.skyshard.executor.spill;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.skyshard.common.chunk.TableData;
import org.skyshard.common.vector.Batch;
import org.skyshard.common.vector.BatchSource;
import org.skyshard.executor.api.ExecutionContext;
import org.skyshard.executor.api.MemoryBudget;

/** A context with a memory limit that records its use of the disk. */
public final class SpillTestContext implements ExecutionContext {
    public final Map<Integer, List<Batch>> inputs = new HashMap<>();
    public final List<Path> spillFiles = new ArrayList<>();
    private final Path directory;
    private final MemoryBudget memory;
    private long diskBytes;

    public SpillTestContext(Path directory, long memoryBytes) {
        this.directory = directory;
        memory = new MemoryBudget(memoryBytes, null);
    }

    public void verifyResourcesReleased() {
        assertThat(memory.getReservedBytes()).isZero();
        assertThat(diskBytes).isZero();
        assertThat(directory).isEmptyDirectory();
    }

    @Override
    public MemoryBudget getMemory() {
        return memory;
    }

    @Override
    public Path createSpillFile() {
        spillFiles.add(directory.resolve("spill-" + spillFiles.size()));
        return spillFiles.getLast();
    }

    @Override
    public void reserveDisk(long bytes) {
        diskBytes += bytes;
    }

    @Override
    public void checkCancelled() {}

    @Override
    public TableData getTable(String table) {
        throw new IllegalArgumentException(table);
    }

    @Override
    public BatchSource openInput(int stageId, int partition) {
        return BatchSource.of(inputs.get(stageId));
    }
}
