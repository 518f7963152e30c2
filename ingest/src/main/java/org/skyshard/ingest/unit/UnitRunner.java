package org.skyshard.ingest.unit;

import com.google.common.base.Throwables;
import io.grpc.Context;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.skyshard.cluster.file.FileInfo;
import org.skyshard.cluster.file.FileStore;
import org.skyshard.cluster.file.LocalFileStore;
import org.skyshard.cluster.file.RemoteFiles;
import org.skyshard.cluster.membership.NodeInfo;
import org.skyshard.cluster.node.Counters;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.common.io.IoClass;
import org.skyshard.exchange.memory.MemoryPool;
import org.skyshard.exchange.memory.MemoryPriority;
import org.skyshard.executor.api.MemoryBudget;
import org.skyshard.ingest.proto.Peer;
import org.skyshard.ingest.proto.PhaseContext;
import org.skyshard.ingest.proto.UnitRequest;
import org.skyshard.ingest.proto.UnitResult;
import org.skyshard.ingest.shuffle.Peers;
import org.skyshard.ingest.shuffle.UnitFileWriter;
import org.skyshard.ingest.shuffle.UnitStore;
import org.skyshard.storage.file.CorruptFileException;
import org.skyshard.storage.release.ChunkWriter;
import org.skyshard.storage.release.ReleaseFiles;
import org.skyshard.storage.release.StoredFile;

/**
 * Runs units on a worker. A unit's output depends only on its request and context, so any attempt can replace any other.
 * A unit that finished here before is not repeated, which is how loads resume. Thread-safe.
 */
public final class UnitRunner {
    private final NodeInfo localNode;
    private final Counters counters;
    private final RemoteFiles remoteFiles;
    private final FileStore files;
    private final UnitStore store;
    private final MemoryPool sortMemory;
    private final long sortBytes;

    /** A unit holds a permit while it computes, but not while it fsyncs. */
    private final Semaphore computePermits;

    /** Each running unit sorts in an equal share of {@code sortMemory} before it spills. */
    public UnitRunner(
            NodeInfo localNode,
            Counters counters,
            FileStore fileStore,
            RemoteFiles remoteFiles,
            UnitStore store,
            int concurrentUnitCount,
            MemoryPool sortMemory) {
        computePermits = new Semaphore(concurrentUnitCount, true);
        this.localNode = localNode;
        this.counters = counters;
        this.remoteFiles = remoteFiles;
        this.store = store;
        this.sortMemory = sortMemory;
        sortBytes = sortMemory.getMaximumBytes() / concurrentUnitCount;
        files = fileStore;
    }

    /** Returns null unless the unit has finished here and its release files are intact. */
    public @Nullable UnitResult findResult(PhaseContext context, UnitRequest request) {
        UnitResult stored = store.findResult(context.getKey(), request.getFingerprint());
        if (stored == null
                || !getReleaseFiles(context, stored).stream()
                        .allMatch(file -> isIntact(file, context.getVerifyChecksums()))) {
            return null;
        }
        countReuse();
        return stored;
    }

    public void countReuse() {
        counters.getCounter("ingest_units_reused").increment();
    }

    /** A release file is durable before it has its name, because it may replace one that was staged, and this worker may miss the staging. */
    public UnitResult runUnit(LoadPhase phase, UnitRequest request) throws IOException, InterruptedException {
        MemoryBudget memory = sortMemory.createBudget(sortBytes, MemoryPriority.LOW);
        try (UnitResources resources = new UnitResources(memory, files)) {
            resources.reserveDisk(0);
            Path outputPath = resources.createSpillFile();
            UnitResult result;
            computePermits.acquire();
            try (UnitFileWriter output =
                            new UnitFileWriter(outputPath, request.getFingerprint(), phase.countOutputPartitions());
                    BaseFiles baseFiles = new BaseFiles(phase, resources)) {
                result = computeResult(phase, request, resources, baseFiles, output);
                if (phase.reportsPartitions()) {
                    result = result.toBuilder()
                            .putAllPartitionRowCounts(output.getRowCountsByPartition())
                            .build();
                }
                output.finish(result);
            } catch (CorruptFileException e) {
                Stream.of(phase.getContext().getParentHash(), phase.getBaseHash())
                        .distinct()
                        .forEach(hash -> phase.getStoredParents().releases().reportDamagedFile(hash, e.getFileName()));
                throw e;
            } finally {
                computePermits.release();
            }
            for (FileInfo file : getReleaseFiles(phase.getContext(), result)) {
                resources.checkCancelled();
                // The temporary file already occupies its space.
                if (files.getReplicaBytes() == 0 && !files.containsFile(file.name())) {
                    throw files.createSpaceError(file.name(), file.sizeBytes(), 0);
                }
                files.moveFileDurably(resources.getDirectory().resolve(file.name()), file.name());
            }
            resources.checkCancelled();
            store.addOutput(outputPath, phase.getContext().getKey(), request.getFingerprint());
            counters.getCounter("ingest_units_run").increment();
            return result;
        } catch (IOException | RuntimeException e) {
            if (Throwables.getCausalChain(e).stream().anyMatch(LocalFileStore::isDiskFull)) {
                throw addWorkerId(localNode, files.createSpaceError("unit " + request.getUnit(), 1, 0));
            } else if (e instanceof SkyshardException failure) {
                throw addWorkerId(localNode, failure);
            }
            throw e;
        } finally {
            memory.release(memory.getReservedBytes());
        }
    }

    /** Copies the unit's release files to its other replicas. */
    public void replicateFiles(PhaseContext context, UnitRequest request, UnitResult result) {
        for (Peer replica : request.getReplicasList()) {
            if (!replica.getId().equals(localNode.id())) {
                for (FileInfo file : getReleaseFiles(context, result)) {
                    NodeInfo target = Peers.toNodeInfo(replica);
                    if (!remoteFiles.verifyFile(target, file, context.getVerifyChecksums())) {
                        copyFile(file, target);
                    }
                }
            }
        }
    }

    /** Deletes a local file that fails to copy because it is damaged, so that the next attempt writes it again. */
    private void copyFile(FileInfo file, NodeInfo target) {
        try {
            remoteFiles.copyFile(target, file, List.of(localNode));
        } catch (SkyshardException e) {
            // An interrupt fails the read of an intact file too.
            if (!Context.current().isCancelled()
                    && !isIntact(file, true)
                    && !Thread.currentThread().isInterrupted()) {
                files.deleteByPrefix(file.name());
            }
            throw addWorkerId(target, e);
        }
    }

    /** Returns other errors than an exhausted resource unchanged. */
    private static SkyshardException addWorkerId(NodeInfo worker, SkyshardException failure) {
        return failure.getCode() != ErrorCode.RESOURCE_EXHAUSTED
                ? failure
                : new SkyshardException(
                        failure.getCode(), "worker " + worker.id() + ": " + failure.getMessage(), failure);
    }

    private static UnitResult computeResult(
            LoadPhase phase, UnitRequest request, UnitResources resources, BaseFiles baseFiles, UnitFileWriter output)
            throws IOException {
        return switch (phase.getContext().getKey().getPhase()) {
            case INSPECT ->
                request.hasBaseColumns()
                        ? NullWordScanner.scanColumns(request, baseFiles, resources)
                        : InputSplits.inspectFiles(
                                request,
                                phase.getTable(request.getTable()).columns(),
                                phase.extendsBase(request.getTable()));
            case READ_KEYS ->
                phase.isStored(request.getTable())
                        ? phase.getStoredParents().readKeys(phase, request, output, resources)
                        : phase.isBaseUnit(request)
                                ? new BaseKeyReader(phase, request, baseFiles).readKeys(output, resources)
                                : new KeyReader(phase, request).readKeys(output, resources);
            case CHECK_IDS -> new IdChecker(phase, request, resources).checkIds(output);
            case ASSIGN_CHUNKS -> ParentChunks.assignChunks(phase, request, output);
            case ROUTE_ROWS ->
                phase.isStored(request.getTable())
                        ? UnitResult.getDefaultInstance()
                        : phase.isBaseUnit(request)
                                ? new BaseRowRouter(phase, request, baseFiles).routeRows(output, resources)
                                : new RowRouter(phase, request).routeRows(output, resources);
            case GROUP_INDEX ->
                new ShuffledRows(phase, resources, baseFiles, new InputDigests(request))
                        .groupIndexEntries(request, output);
            case WRITE_CHUNKS -> new ReleaseFileWriter(phase, request, resources, baseFiles).writeChunk(output);
            case WRITE_INDEX -> new ReleaseFileWriter(phase, request, resources, baseFiles).writeIndexShard();
            case WRITE_REPLICATED ->
                request.hasIndex()
                        ? new ReleaseFileWriter(phase, request, resources, baseFiles).writeReplicatedIndex()
                        : new ReleaseFileWriter(phase, request, resources, baseFiles).writeReplicatedTable();
            case PHASE_UNSPECIFIED, UNRECOGNIZED ->
                throw new SkyshardException(
                        ErrorCode.INTERNAL,
                        "unknown load phase " + phase.getContext().getKey().getPhaseValue());
        };
    }

    private boolean isIntact(FileInfo file, boolean verifyChecksum) {
        return verifyChecksum ? files.isIntact(file, IoClass.LOAD, _ -> {}) : files.hasExpectedSize(file);
    }

    private static List<FileInfo> getReleaseFiles(PhaseContext context, UnitResult result) {
        List<StoredFile> stored = result.hasFile()
                ? List.of(ReleaseFiles.toStoredFile(context.getDirectory(), result.getFile()))
                : ChunkWriter.listFiles(context.getDirectory(), result.getChunk());
        return stored.stream()
                .map(file -> new FileInfo(file.name(), file.size(), file.checksum()))
                .toList();
    }
}
