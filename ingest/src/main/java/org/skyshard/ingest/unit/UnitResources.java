package org.skyshard.ingest.unit;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicInteger;
import org.skyshard.cluster.file.FileStore;
import org.skyshard.cluster.file.LocalFileStore;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.common.chunk.TableData;
import org.skyshard.common.io.IoClass;
import org.skyshard.common.io.SpillAllocator;
import org.skyshard.common.vector.BatchSource;
import org.skyshard.executor.api.ExecutionContext;
import org.skyshard.executor.api.MemoryBudget;
import org.skyshard.ingest.partition.UnitMemory;

/** The memory and the temporary directory of one running unit. Interrupting its thread cancels it. */
public final class UnitResources implements ExecutionContext, AutoCloseable {
    private final MemoryBudget memory;
    private final FileStore files;
    private final Path directory;
    private final SpillAllocator allocator;
    private final AtomicInteger spillFileCount = new AtomicInteger();

    public UnitResources(MemoryBudget memory, FileStore files) throws IOException {
        this.memory = memory;
        this.files = files;
        directory = Files.createDirectories(files.createTemporaryPath());
        allocator = new SpillAllocator(UnitMemory.getParentBytes(memory.getLimitBytes()), this::createSpillFile);
    }

    /** Returns the memory for what the unit keeps for each parent row of a chunk. */
    SpillAllocator getAllocator() {
        return allocator;
    }

    Path getDirectory() {
        return directory;
    }

    @Override
    public MemoryBudget getMemory() {
        return memory;
    }

    @Override
    public Path createSpillFile() {
        return directory.resolve("spill-" + spillFileCount.incrementAndGet());
    }

    @Override
    public IoClass getSpillIoClass() {
        return IoClass.LOAD;
    }

    @Override
    public void reserveDisk(long bytes) {
        if (bytes >= 0 && files.getAvailableBytes() <= bytes) {
            throw new SkyshardException(ErrorCode.RESOURCE_EXHAUSTED, "the disk that holds " + directory + " is full");
        }
    }

    @Override
    public void checkCancelled() {
        if (Thread.currentThread().isInterrupted()) {
            throw new SkyshardException(ErrorCode.CANCELLED, "the unit was cancelled");
        }
    }

    @Override
    public TableData getTable(String table) {
        throw new UnsupportedOperationException("a load has no tables");
    }

    @Override
    public BatchSource openInput(int stageId, int partition) {
        throw new UnsupportedOperationException("a load has no stages");
    }

    @Override
    public void close() throws IOException {
        allocator.close();
        LocalFileStore.deleteTree(directory);
    }
}
