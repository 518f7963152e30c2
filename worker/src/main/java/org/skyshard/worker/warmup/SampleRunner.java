package org.skyshard.worker.warmup;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;
import org.skyshard.common.chunk.TableData;
import org.skyshard.common.vector.Batch;
import org.skyshard.common.vector.BatchSource;
import org.skyshard.common.vector.Batches;
import org.skyshard.executor.Fragments;
import org.skyshard.executor.api.Fragment;
import org.skyshard.executor.api.FragmentContext;
import org.skyshard.executor.api.FragmentInstance;
import org.skyshard.executor.api.MemoryBudget;
import org.skyshard.executor.api.SharedScan;
import org.skyshard.plan.QueryPlan;
import org.skyshard.plan.Stage;
import org.skyshard.plan.StageOutput;
import org.skyshard.storage.ChunkStore;
import org.skyshard.storage.file.StorageOptions;
import org.skyshard.storage.release.ReleaseManifest;
import org.skyshard.storage.scan.ChunkScan;
import org.skyshard.storage.scan.ChunkScan.ScanSegment;
import org.skyshard.storage.scan.ScanDemand;
import org.skyshard.storage.scan.ScanSizes;
import org.skyshard.storage.scan.SegmentReads;
import org.skyshard.worker.convoy.ScanDemands;

/** Executes plans on a {@link SampleRelease} in the calling thread, with one shared scan as in a convoy. */
final class SampleRunner implements AutoCloseable {
    private static final ScanSizes SIZES = new ScanSizes(32 << 20, 1);
    private static final long MEMORY_BYTES = 128 << 20;

    private final Path root;
    private final ReleaseManifest manifest;
    private final ChunkStore store;
    private final MemoryBudget memory = new MemoryBudget(MEMORY_BYTES, null);
    private final SharedScan scan = Fragments.createSharedScan();

    SampleRunner(Path root, ReleaseManifest manifest) {
        this.root = root;
        this.manifest = manifest;
        store = new ChunkStore(root, StorageOptions.DEFAULTS);
    }

    /** Returns each plan's result row count. Chunk stages with equal IDs share a scan. */
    List<Integer> executePlans(List<QueryPlan> plans) {
        List<Query> queries = plans.stream().map(Query::new).toList();
        int stageCount =
                plans.stream().mapToInt(QueryPlan::getStagesCount).max().orElse(0);
        for (int stageId = 0; stageId < stageCount; stageId++) {
            executeStages(queries, stageId);
        }
        return queries.stream().map(query -> query.resultRowCount).toList();
    }

    private void executeStages(List<Query> queries, int stageId) {
        List<Fragment> fragments = new ArrayList<>();
        List<FragmentInstance> instances = new ArrayList<>();
        List<ScanDemand> demands = new ArrayList<>();
        List<FragmentInstance> attachedScans = new ArrayList<>();
        try {
            for (Query query : queries) {
                if (stageId >= query.plan.getStagesCount()) {
                    continue;
                }
                Stage stage = query.plan.getStages(stageId);
                Fragment fragment = Fragments.compile(stage, query);
                fragments.add(fragment);
                fragment.prepare();
                FragmentInstance instance =
                        fragment.createInstance((partition, batch) -> query.addOutput(stageId, partition, batch));
                instances.add(instance);
                if (stage.getKind() == Stage.Kind.CHUNKS) {
                    demands.add(ScanDemands.createDemand(stage));
                    attachedScans.add(instance);
                } else {
                    for (int unit = 0; unit < Math.max(1, stage.getUnitCount()); unit++) {
                        instance.executeUnit(unit);
                    }
                }
            }
            scanChunk(attachedScans, demands);
            for (FragmentInstance instance : instances) {
                if (instance.getFailure() != null) {
                    throw instance.getFailure();
                }
                instance.flush();
            }
        } finally {
            instances.forEach(FragmentInstance::close);
            fragments.forEach(Fragment::close);
        }
    }

    private void scanChunk(List<FragmentInstance> attachedScans, List<ScanDemand> demands) {
        if (attachedScans.isEmpty()) {
            return;
        }
        try (ChunkScan chunk = store.getScanStore().openScan(manifest, 0, "parent", demands, SIZES)) {
            for (int index = 0; index < chunk.getSegmentBytes().length; index++) {
                ScanSegment segment = chunk.planSegment(index, _ -> true);
                try (SegmentReads reads = segment.reads()) {
                    IntStream.range(0, reads.getReadCount()).forEach(reads::executeRead);
                    segment.slices().forEach(slice -> scan.execute(segment.data(), slice.slice(), attachedScans));
                }
            }
        }
    }

    @Override
    public void close() {
        store.close();
    }

    private final class Query implements FragmentContext {
        private final QueryPlan plan;
        /** Batches by stage ID and partition. */
        private final ListMultimap<List<Integer>, Batch> outputs = ArrayListMultimap.create();

        private int resultRowCount;

        Query(QueryPlan plan) {
            this.plan = plan;
        }

        void addOutput(int stageId, int partition, Batch batch) {
            if (stageId == plan.getStagesCount() - 1) {
                resultRowCount += batch.rowCount();
            } else {
                outputs.put(List.of(stageId, partition), Batches.copy(batch));
            }
        }

        @Override
        public BatchSource openInput(int stageId, int partition) {
            return BatchSource.of(outputs.get(List.of(stageId, partition)));
        }

        @Override
        public boolean isGatherOutput(int stageId) {
            return plan.getStages(stageId).getOutput().getKind() == StageOutput.Kind.GATHER;
        }

        @Override
        public int getIdColumn(String table) {
            return manifest.getSchema().getTable(table).idColumn();
        }

        @Override
        public TableData getTable(String table) {
            return store.openReplicatedTable(manifest, table);
        }

        @Override
        public MemoryBudget getMemory() {
            return memory;
        }

        @Override
        public Path createSpillFile() {
            return root.resolve("spill-" + UUID.randomUUID());
        }

        @Override
        public void reserveDisk(long bytes) {}

        @Override
        public void checkCancelled() {}
    }
}
