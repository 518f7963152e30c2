package org.skyshard.worker;

import com.google.common.primitives.Ints;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.roaringbitmap.RoaringBitmap;
import org.skyshard.common.SkyshardException;
import org.skyshard.common.chunk.Slice;
import org.skyshard.exchange.partial.PartialWriter;
import org.skyshard.exchange.protocol.ChunkRows;
import org.skyshard.exchange.task.ChunkTaskRunner;
import org.skyshard.exchange.task.RowConstraints;
import org.skyshard.exchange.task.RunningTask;
import org.skyshard.executor.Fragment;
import org.skyshard.executor.FragmentInstance;
import org.skyshard.executor.Fragments;
import org.skyshard.executor.SharedScan;
import org.skyshard.plan.Scan;
import org.skyshard.plan.Stage;
import org.skyshard.plan.Stages;
import org.skyshard.storage.ChunkVisit;
import org.skyshard.storage.ReleaseManifest;
import org.skyshard.storage.RowConstraint;
import org.skyshard.storage.SlicePlanner;

/** Runs an interactive task outside the convoys, on the calling thread, reading only the pages that it needs. */
final class LookupRunner implements ChunkTaskRunner {
    private static final int SLICE_ROW_COUNT = 32_768;

    /** Bounds the reads that one request puts in the disk's queue at once, for its ID lists and for each chunk. */
    private static final int MAXIMUM_ADVISED_SLICE_COUNT = 32;

    private final WorkerStorage storage;

    LookupRunner(WorkerStorage storage) {
        this.storage = storage;
    }

    @Override
    public void runTask(RunningTask task, Fragment fragment) {
        try (fragment;
                PartialWriter writer = task.createWriter();
                FragmentInstance instance = fragment.createInstance(writer)) {
            new Lookup(task, instance, writer).execute();
        } catch (RuntimeException | Error e) {
            task.fail(e);
        }
        task.finish(false);
    }

    private final class Lookup {
        private final RunningTask task;
        private final FragmentInstance instance;
        private final PartialWriter writer;
        private final Stage stage;
        private final ReleaseManifest manifest;
        private final List<Scan> sliceScans;
        private final List<String> childTables;
        private final List<RowConstraint> stageConstraints = new ArrayList<>();
        private final Map<Integer, ChunkRows> rowsByChunk = new HashMap<>();
        private final SharedScan scan = Fragments.createSharedScan();

        Lookup(RunningTask task, FragmentInstance instance, PartialWriter writer) {
            this.task = task;
            this.instance = instance;
            this.writer = writer;
            this.stage = task.getStage();
            this.manifest = storage.getManifest(task.getRequest().getManifestHash());
            this.sliceScans = Stages.streamScans(stage)
                    .filter(source -> source.getSource() == Scan.Source.SLICE)
                    .toList();
            this.childTables = sliceScans.stream()
                    .map(Scan::getTable)
                    .filter(table -> !table.equals(stage.getSliceTable()))
                    .distinct()
                    .toList();
            task.getRequest().getChunkRowsList().forEach(rows -> rowsByChunk.put(rows.getChunk(), rows));
            // The ID index has already turned the ID lists into rows.
            stage.getConstraintsList().stream()
                    .filter(constraint -> !constraint.hasIds() || rowsByChunk.isEmpty())
                    .map(constraint -> constraint.hasRouted()
                            ? RowConstraints.readRoutedInput(constraint.getRouted(), task)
                            : RowConstraints.convert(constraint))
                    .forEach(stageConstraints::add);
        }

        void execute() {
            if (rowsByChunk.size() > 1 && needsAdvice()) {
                adviseIdRows();
            }
            RoaringBitmap finishedChunks = new RoaringBitmap();
            for (int chunk : task.getUnits()) {
                try {
                    executeChunk(chunk);
                } catch (RuntimeException e) {
                    if (instance.getFailure() != null || task.isStopped()) {
                        throw e;
                    }
                    // The state includes part of this chunk, so the owner reassigns the others too when the task ends.
                    task.returnUnits(RoaringBitmap.bitmapOf(chunk), SkyshardException.classify(e));
                    return;
                }
                finishedChunks.add(chunk);
                if (hasEnoughRows()) {
                    break;
                }
            }
            instance.flush();
            task.sendLastPartial(writer, finishedChunks);
        }

        private void executeChunk(int chunk) {
            List<RowConstraint> constraints = new ArrayList<>(stageConstraints);
            ChunkRows rows = rowsByChunk.get(chunk);
            if (rows != null) {
                constraints.addFirst(toConstraint(rows));
            }
            try (ChunkVisit visit = storage.openLookup(manifest, chunk)) {
                List<Slice> slices = findSlices(visit, constraints);
                if (needsAdvice()) {
                    adviseSlices(visit, slices, MAXIMUM_ADVISED_SLICE_COUNT);
                }
                for (Slice slice : slices) {
                    task.checkCancelled();
                    scan.execute(visit, slice, List.of(instance));
                    SkyshardException failure = instance.getFailure();
                    if (failure != null) {
                        throw failure;
                    }
                    if (hasEnoughRows()) {
                        return;
                    }
                }
            }
        }

        private List<Slice> findSlices(ChunkVisit visit, List<RowConstraint> constraints) {
            return SlicePlanner.findSlices(visit, stage.getSliceTable(), childTables, constraints, SLICE_ROW_COUNT);
        }

        private RowConstraint toConstraint(ChunkRows rows) {
            return new RowConstraint.Rows(stage.getSliceTable(), Ints.toArray(rows.getRowsList()));
        }

        /** A stage with a row limit may never read most of its slices. */
        private boolean needsAdvice() {
            return !stage.hasRowLimit() && storage.isDiskBound();
        }

        /** Starts the reads of the first chunks together. The rows of an ID list are known without reading a page. */
        private void adviseIdRows() {
            int remainingCount = MAXIMUM_ADVISED_SLICE_COUNT;
            for (int chunk : task.getUnits()) {
                ChunkRows rows = rowsByChunk.get(chunk);
                if (rows == null || remainingCount == 0) {
                    return;
                }
                try (ChunkVisit visit = storage.openLookup(manifest, chunk)) {
                    remainingCount -=
                            adviseSlices(visit, findSlices(visit, List.of(toConstraint(rows))), remainingCount);
                } catch (SkyshardException _) {
                    // Executing the chunk meets the same failure, and returns the chunk to its owner.
                    return;
                }
            }
        }

        /** Returns the number of slices advised. */
        private int adviseSlices(ChunkVisit visit, List<Slice> slices, int maximumCount) {
            List<Slice> advised = slices.subList(0, Math.min(slices.size(), maximumCount));
            for (Scan source : sliceScans) {
                advised.forEach(slice -> visit.adviseSlice(slice, source.getTable(), source.getColumnsList()));
            }
            return advised.size();
        }

        /** Such a partial completes its stage by itself, so it may omit the rest of its last chunk. */
        private boolean hasEnoughRows() {
            if (!stage.hasRowLimit()) {
                return false;
            }
            instance.flush();
            return writer.getRowCount() >= stage.getRowLimit();
        }
    }
}
