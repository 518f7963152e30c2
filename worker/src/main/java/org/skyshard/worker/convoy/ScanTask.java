package org.skyshard.worker.convoy;

import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;
import org.skyshard.exchange.UnitSets;
import org.skyshard.exchange.task.RunningTask;
import org.skyshard.executor.api.Fragment;
import org.skyshard.plan.Stage;
import org.skyshard.plan.StageOutput;
import org.skyshard.storage.scan.ColumnCost;
import org.skyshard.storage.scan.ScanDemand;
import org.skyshard.worker.prefilter.ScanHistory;
import org.skyshard.worker.schedule.ConvoyKey;
import org.skyshard.worker.schedule.Convoys;

/** One query's share of the convoys: the chunks that it still needs here. Guarded by the scheduler's lock. */
final class ScanTask {
    private static final long MINIMUM_RESULT_PARTIAL_BYTES = 8 << 20;
    private static final long MAXIMUM_PARTIAL_BYTES = 128 << 20;

    private static final double CACHED_FOREIGN_SHARE = 0.12;
    private static final int MINIMUM_WIDE_COLUMN_COUNT = 128;
    private static final AtomicInteger UNSHARED_TIER = new AtomicInteger();

    final RunningTask running;
    final Stage stage;
    final ReleaseReader reader;
    final int chunkCount;
    /** The schedule and {@link #late} know chunks by these numbers; partials and readers by their IDs. */
    final ChunkNumbers numbers;

    /** The IDs of the chunks whose first replica is on another worker. */
    final RoaringBitmap foreignChunks;

    final TaskPart allRows;
    /** The chunks whose shared read has failed. */
    final TaskPart unsharedRows;

    final @Nullable LateMaterialization late;
    /** One for the pending chunks, one for each open partial and one for each unsent notice. Zero ends the task. */
    final AtomicInteger referenceCount = new AtomicInteger(1);

    private final Fragment fragment;
    private final Convoys convoys;
    private final ScanHistory history;
    private final boolean expensive;
    private final boolean sharing;
    private final List<ColumnCost> columns;
    private @Nullable OpenPartial openPartial;
    private long earlierPartialBytes;

    /** Needs no lock. */
    ScanTask(
            RunningTask running,
            Fragment fragment,
            ReleaseReader reader,
            ChunkNumbers.Lineage lineage,
            Convoys convoys,
            ScanHistory history,
            boolean expensive,
            boolean sharing) {
        this.running = running;
        this.fragment = fragment;
        this.reader = reader;
        this.convoys = convoys;
        this.history = history;
        this.expensive = expensive;
        this.sharing = sharing;
        stage = running.getStage();
        numbers = new ChunkNumbers(lineage, reader.manifest()::getChunk, running.getUnits());
        foreignChunks = UnitSets.decode(running.getRequest().getForeignChunks());
        chunkCount = running.getUnits().getCardinality();
        ScanDemand demand = ScanDemands.createDemand(stage);
        columns = reader.getColumnCosts(demand, running.getUnits());
        ConvoyKey key = createKey(demand, columns, true);

        allRows = new TaskPart(this, TaskPart.Kind.ALL_ROWS, demand, key, columns);
        unsharedRows = new TaskPart(this, TaskPart.Kind.ALL_ROWS, demand, createKey(demand, columns, false), columns);
        // The tasks of one scan have different chunks, so they share no read.
        if (history.addTask(chunkCount)) {
            reader.store().columnSharing.addScan(columns);
        }
        try {
            late = LateMaterialization.create(this, columns, convoys, history);
        } catch (RuntimeException | Error e) {
            removeFromSharing();
            throw e;
        }
    }

    ConvoyKey createKey(ScanDemand demand, List<ColumnCost> columns, boolean shared) {
        return new ConvoyKey(
                reader.manifest().getLineage(),
                reader.manifest().getSchema().getSimpleName(reader.sliceTable()),
                !demand.sliceColumns().keySet().stream().allMatch(reader.sliceTable()::equals),
                columns.size() >= MINIMUM_WIDE_COLUMN_COUNT,
                expensive,
                expensive ? running.getRequest().getUser() : "",
                shared && sharing ? 0 : UNSHARED_TIER.decrementAndGet() | Integer.MIN_VALUE,
                running.getRequest().getRegional() ? ConvoyKey.Kind.REGIONAL : ConvoyKey.Kind.MAIN);
    }

    /** The selected columns fit the cache for the worker's first replicas, and for a few other chunks that it owns beside those. */
    boolean fitsCache(int chunkId) {
        return !foreignChunks.contains(chunkId)
                || foreignChunks.rank(chunkId) <= CACHED_FOREIGN_SHARE * (chunkCount - foreignChunks.getCardinality());
    }

    RoaringBitmap getChunkNumbers() {
        return numbers.getNumbers(running.getUnits());
    }

    /** Returns the numbers of those of the chunks that are the task's. */
    RoaringBitmap findChunkNumbers(RoaringBitmap chunkIds) {
        return numbers.getNumbers(RoaringBitmap.and(chunkIds, running.getUnits()));
    }

    String getManifestHash() {
        return reader.manifest().getHash();
    }

    List<TaskPart> listParts() {
        return late == null
                ? List.of(allRows, unsharedRows)
                : Stream.concat(Stream.of(allRows, unsharedRows), late.listParts().stream())
                        .toList();
    }

    /** Makes the task's chunks pending. */
    void requestChunks() {
        if (late == null) {
            convoys.addChunks(allRows, getChunkNumbers());
        } else {
            late.addChunks(getChunkNumbers());
        }
    }

    /** Removes those of the chunk numbers that are in no open chunk read and not finished, and returns them. */
    RoaringBitmap removeChunks(RoaringBitmap chunks) {
        RoaringBitmap removed = new RoaringBitmap();
        listParts().forEach(part -> removed.or(convoys.removeChunks(part, chunks)));
        if (late != null) {
            removed.or(late.removeChunks(chunks, removed));
        }
        return removed;
    }

    boolean runsStage(String queryId, int stageId) {
        return running.getRequest().getStageId() == stageId
                && running.getRequest().getQuery().getId().equals(queryId);
    }

    boolean needsChunkRead() {
        return allRows.hasPendingChunks() || unsharedRows.hasPendingChunks() || late != null && late.needsChunkRead();
    }

    /** Needs no lock. */
    void closeFragments() {
        removeFromSharing();
        fragment.close();
        if (late != null) {
            late.closeFragments();
        }
    }

    private void removeFromSharing() {
        if (history.removeTask()) {
            reader.store().columnSharing.removeScan(columns);
        }
    }

    /** Adds a chunk to the open partial, which it returns. */
    OpenPartial beginChunk(int chunk, int threadCount) {
        OpenPartial partial = openPartial;
        if (partial == null || partial.closed) {
            earlierPartialBytes += partial == null ? 0 : partial.writer.getByteCount();
            partial = new OpenPartial(this, fragment, running.createWriter(), threadCount);
            referenceCount.incrementAndGet();
            openPartial = partial;
        }
        partial.chunks.add(chunk);
        partial.unfinishedChunkReadCount++;
        return partial;
    }

    boolean isSealDue(OpenPartial partial) {
        return System.nanoTime() - partial.openNanos > running.getSealIntervalNanos()
                || partial.writer.getByteCount() > getPartialByteLimit()
                || stage.hasRowLimit();
    }

    /** A job stores each gathered partial while the scan goes on, so those start small and grow with the output. */
    private long getPartialByteLimit() {
        StageOutput output = stage.getOutput();
        if (output.getFirstPartialBytes() > 0) {
            return Math.min(Math.max(earlierPartialBytes, output.getFirstPartialBytes()), MAXIMUM_PARTIAL_BYTES);
        }
        return output.getKind() == StageOutput.Kind.GATHER
                ? Math.clamp(earlierPartialBytes / 4, MINIMUM_RESULT_PARTIAL_BYTES, MAXIMUM_PARTIAL_BYTES)
                : MAXIMUM_PARTIAL_BYTES;
    }

    /** Closes the open partial, and returns it if no chunk read remains to seal it. */
    @Nullable
    OpenPartial closePartial() {
        OpenPartial partial = openPartial;
        openPartial = null;
        if (partial == null || partial.closed) {
            return null;
        }
        partial.closed = true;
        return partial.unfinishedChunkReadCount == 0 ? partial : null;
    }
}
