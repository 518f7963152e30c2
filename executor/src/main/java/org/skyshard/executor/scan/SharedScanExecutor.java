package org.skyshard.executor.scan;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.skyshard.common.chunk.ChunkData;
import org.skyshard.common.chunk.Slice;
import org.skyshard.executor.api.FragmentInstance;
import org.skyshard.executor.api.SharedScan;
import org.skyshard.executor.fragment.CompiledFragment;
import org.skyshard.executor.fragment.CompiledInstance;
import org.skyshard.executor.fragment.Pipeline;
import org.skyshard.executor.fragment.TableRowBatch;
import org.skyshard.executor.kernel.BufferPool;

/** Keeps its compiled passes for as long as successive slices have the same fragments in the same order. */
public final class SharedScanExecutor implements SharedScan {
    /**
     * The columns of many queries exceed the L2 cache at any useful size, so larger batches win by touching each query's
     * own state less often. See journal/shared-scan.md.
     */
    public static final int DEFAULT_BATCH_ROW_COUNT = 16_384;

    private final int batchRowCount;
    private final BufferPool pool = new BufferPool();
    private final SortedMap<Integer, ScanPass> passes = new TreeMap<>();
    private final Map<String, TableRowBatch> tables = new HashMap<>();
    private List<CompiledFragment> compiledFragments = List.of();

    /** @param batchRowCount the most rows in a batch of a few queries, unless one parent has more children */
    public SharedScanExecutor(int batchRowCount) {
        this.batchRowCount = batchRowCount;
    }

    @Override
    public void execute(ChunkData chunk, Slice slice, List<FragmentInstance> instances) {
        List<CompiledInstance> active = new ArrayList<>(instances.size());
        List<CompiledFragment> fragments = new ArrayList<>(instances.size());
        for (FragmentInstance instance : instances) {
            if (instance.getFailure() == null) {
                active.add((CompiledInstance) instance);
                fragments.add(active.getLast().getFragment());
            }
        }
        if (fragments.isEmpty() || !fragments.equals(compiledFragments)) {
            compiledFragments = List.of();
            compiledFragments = compilePasses(slice.table(), active) ? fragments : List.of();
        }
        SliceExecution execution = new SliceExecution(chunk, slice, active, tables);
        try {
            for (ScanPass pass : passes.values()) {
                pass.execute(execution);
            }
        } finally {
            execution.finish();
        }
    }

    /** Returns false if an instance failed. */
    private boolean compilePasses(String sliceTable, List<CompiledInstance> instances) {
        passes.values().forEach(ScanPass::releaseVectors);
        passes.clear();
        if (instances.isEmpty()) {
            tables.clear();
        }
        boolean succeeded = true;
        for (int instanceIndex = 0; instanceIndex < instances.size(); instanceIndex++) {
            CompiledInstance instance = instances.get(instanceIndex);
            List<Pipeline> pipelines = instance.getPipelines();
            try {
                for (int pipelineIndex = 0; pipelineIndex < pipelines.size(); pipelineIndex++) {
                    passes.computeIfAbsent(
                                    pipelines.get(pipelineIndex).pass(),
                                    _ -> new ScanPass(sliceTable, batchRowCount, pool))
                            .addPipeline(instance, instanceIndex, pipelineIndex);
                }
            } catch (RuntimeException | StackOverflowError failure) {
                instance.recordFailure(failure);
                succeeded = false;
            }
        }
        passes.values().forEach(ScanPass::scheduleReleases);
        return succeeded;
    }
}
