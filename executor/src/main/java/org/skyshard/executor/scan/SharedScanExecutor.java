package org.skyshard.executor.scan;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.chunk.ChunkData;
import org.skyshard.common.chunk.Slice;
import org.skyshard.executor.api.FragmentInstance;
import org.skyshard.executor.api.SharedScan;
import org.skyshard.executor.fragment.CompiledFragment;
import org.skyshard.executor.fragment.CompiledInstance;
import org.skyshard.executor.fragment.Pipeline;
import org.skyshard.executor.fragment.TableRowBatch;
import org.skyshard.executor.kernel.BufferPool;

/**
 * Keeps its compiled passes between slices. A fragment that joins is added to them, and one that leaves is only skipped, since
 * a burst of short scans changes the fragments at almost every slice.
 */
public final class SharedScanExecutor implements SharedScan {
    /**
     * The columns of many queries exceed the L2 cache at any useful size, so larger batches win by touching each query's
     * own state less often. See journal/shared-scan.md.
     */
    public static final int DEFAULT_BATCH_ROW_COUNT = 16_384;

    /** Passes of this age are compiled again if they have a skipped fragment, which releases its tables and nodes. */
    private static final long RECOMPILATION_AGE_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    private final int batchRowCount;
    private final BufferPool pool = new BufferPool();
    private final SortedMap<Integer, ScanPass> passes = new TreeMap<>();
    private final Map<String, TableRowBatch> tables = new HashMap<>();
    /** The fragment of each instance index in the passes; null if its compilation failed. */
    private final List<@Nullable CompiledFragment> compiledFragments = new ArrayList<>();

    private BitSet activeIndexes = new BitSet();
    private long compilationNanos = System.nanoTime();

    /** @param batchRowCount the most rows in a batch of a few queries, unless one parent has up to four times as many children */
    public SharedScanExecutor(int batchRowCount) {
        this.batchRowCount = batchRowCount;
    }

    @Override
    public void execute(ChunkData chunk, Slice slice, List<FragmentInstance> instances) {
        List<CompiledInstance> active = new ArrayList<>(instances.size());
        for (FragmentInstance instance : instances) {
            if (instance instanceof CompiledInstance compiled && compiled.isExecutable()) {
                active.add(compiled);
            }
        }
        try {
            executeInstances(chunk, slice, active);
        } catch (RuntimeException | Error failure) {
            active.forEach(CompiledInstance::invalidateState);
            throw failure;
        }
    }

    private void executeInstances(ChunkData chunk, Slice slice, List<CompiledInstance> active) {
        if (active.isEmpty() || needsRecompilation(slice.table(), active)) {
            discardPasses(active.isEmpty());
        }
        SliceExecution execution = new SliceExecution(chunk, slice, updatePasses(slice.table(), active), tables);
        try {
            for (ScanPass pass : passes.values()) {
                pass.execute(execution);
            }
        } finally {
            execution.finish();
        }
    }

    private boolean needsRecompilation(String sliceTable, List<CompiledInstance> instances) {
        if (!passes.isEmpty() && !passes.firstEntry().getValue().getSliceTable().equals(sliceTable)) {
            return true;
        }
        return compiledFragments.size() > instances.size()
                && System.nanoTime() - compilationNanos > RECOMPILATION_AGE_NANOS;
    }

    private void discardPasses(boolean discardsReaders) {
        passes.values().forEach(ScanPass::releaseVectors);
        passes.clear();
        compiledFragments.clear();
        activeIndexes.clear();
        compilationNanos = System.nanoTime();
        if (discardsReaders) {
            tables.clear();
        }
    }

    /** Makes the passes run exactly these instances, and returns them by instance index, with null for a skipped one. */
    private List<@Nullable CompiledInstance> updatePasses(String sliceTable, List<CompiledInstance> instances) {
        List<@Nullable CompiledInstance> instancesByIndex =
                new ArrayList<>(Collections.nCopies(compiledFragments.size(), null));
        BitSet indexes = new BitSet();
        for (CompiledInstance instance : instances) {
            int index = indexes.nextClearBit(0);
            while (index < compiledFragments.size() && !instance.getFragment().equals(compiledFragments.get(index))) {
                index = indexes.nextClearBit(index + 1);
            }
            if (index == compiledFragments.size()) {
                compiledFragments.add(compilePipelines(sliceTable, instance, index) ? instance.getFragment() : null);
                instancesByIndex.add(null);
            }
            if (instance.getFailure() == null) {
                instancesByIndex.set(index, instance);
                indexes.set(index);
            }
        }
        if (!indexes.equals(activeIndexes)) {
            passes.values().forEach(pass -> pass.activatePipelines(indexes));
            activeIndexes = indexes;
        }
        return instancesByIndex;
    }

    /** Returns false if the instance failed. */
    private boolean compilePipelines(String sliceTable, CompiledInstance instance, int instanceIndex) {
        List<Pipeline> pipelines = instance.getPipelines();
        try {
            for (int pipelineIndex = 0; pipelineIndex < pipelines.size(); pipelineIndex++) {
                passes.computeIfAbsent(
                                pipelines.get(pipelineIndex).pass(), _ -> new ScanPass(sliceTable, batchRowCount, pool))
                        .addPipeline(instance, instanceIndex, pipelineIndex);
            }
            return true;
        } catch (RuntimeException | StackOverflowError failure) {
            instance.recordFailure(failure);
            return false;
        }
    }
}
