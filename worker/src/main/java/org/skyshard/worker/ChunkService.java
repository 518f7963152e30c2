package org.skyshard.worker;

import com.google.common.collect.Maps;
import com.google.common.primitives.Longs;
import io.grpc.Context;
import io.grpc.stub.StreamObserver;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.skyshard.cluster.file.FileInfo;
import org.skyshard.cluster.file.FileStore;
import org.skyshard.cluster.rpc.RpcErrors;
import org.skyshard.common.io.DiskFiles;
import org.skyshard.common.io.HungDisks;
import org.skyshard.common.io.IoClass;
import org.skyshard.common.io.IoScheduler;
import org.skyshard.common.io.PacedRates;
import org.skyshard.common.io.ScheduledChannel;
import org.skyshard.exchange.ColumnSetCodec;
import org.skyshard.exchange.UnitSets;
import org.skyshard.exchange.partial.PartialFile;
import org.skyshard.exchange.partial.PartialPacker;
import org.skyshard.exchange.partial.QueryScopes;
import org.skyshard.exchange.partial.RowGroupMeasurer;
import org.skyshard.exchange.protocol.ChunkRows;
import org.skyshard.exchange.protocol.ChunkRowsList;
import org.skyshard.exchange.protocol.ChunkServiceGrpc;
import org.skyshard.exchange.protocol.LocateIdsRequest;
import org.skyshard.exchange.protocol.MeasureRowGroupsRequest;
import org.skyshard.exchange.protocol.MeasureRowGroupsResponse;
import org.skyshard.exchange.protocol.PackPartialsRequest;
import org.skyshard.exchange.protocol.PersistPartialRequest;
import org.skyshard.exchange.protocol.PersistPartialResponse;
import org.skyshard.exchange.protocol.ScanAlignment;
import org.skyshard.exchange.protocol.ScanResources;
import org.skyshard.exchange.protocol.TransferOffer;
import org.skyshard.exchange.protocol.YieldRequest;
import org.skyshard.exchange.protocol.YieldResponse;
import org.skyshard.exchange.task.ExecutionThreads;
import org.skyshard.storage.file.LookupBudget;
import org.skyshard.storage.release.RowLocation;
import org.skyshard.storage.release.TableIndex;
import org.skyshard.storage.scan.ColumnKey;
import org.skyshard.worker.convoy.ConvoyScheduler;

/** The RPCs that only workers serve. */
final class ChunkService extends ChunkServiceGrpc.ChunkServiceImplBase {
    private final WorkerStorage storage;
    private final ConvoyScheduler convoys;
    private final QueryScopes scopes;
    private final FileStore fileStore;
    private final RowGroupMeasurer measurer;
    private final PartialPacker packer;

    /** Long file I/O would occupy the carriers of the virtual threads that serve lookups. Idle threads end by themselves. */
    private final ExecutorService diskThreads =
            Executors.newCachedThreadPool(ExecutionThreads.createBulkFactory("result-sync"));

    ChunkService(
            WorkerStorage storage,
            ConvoyScheduler convoys,
            QueryScopes scopes,
            FileStore fileStore,
            RowGroupMeasurer measurer,
            PartialPacker packer) {
        this.packer = packer;
        this.measurer = measurer;
        this.storage = storage;
        this.convoys = convoys;
        this.scopes = scopes;
        this.fileStore = fileStore;
    }

    @Override
    public void locateIds(LocateIdsRequest request, StreamObserver<ChunkRowsList> observer) {
        RpcErrors.sendResponse(observer, () -> {
            Map<Integer, ChunkRows.Builder> chunks = new TreeMap<>();
            int locationLimit = request.hasLocationLimit() ? request.getLocationLimit() : Integer.MAX_VALUE;
            List<RowLocation> locations = storage.findRows(
                    request.getManifestHash(),
                    new TableIndex(request.getTable(), request.getIndex()),
                    Longs.toArray(request.getKeysList()),
                    locationLimit,
                    request.getBulk() ? LookupBudget.createExhausted() : new LookupBudget());
            if (locations.size() > locationLimit) {
                return ChunkRowsList.newBuilder().setExceedsLimit(true).build();
            }
            for (RowLocation location : locations) {
                ChunkRows.Builder rows = chunks.computeIfAbsent(
                                location.chunkId(),
                                chunk -> ChunkRows.newBuilder().setChunk(chunk))
                        .addRows(location.row());
                if (request.getReturnsKeys()) {
                    rows.addKeys(location.key());
                }
            }
            ChunkRowsList.Builder response = ChunkRowsList.newBuilder();
            chunks.values().forEach(response::addChunks);
            return response.build();
        });
    }

    @Override
    public void yieldChunks(YieldRequest request, StreamObserver<YieldResponse> observer) {
        RpcErrors.sendResponse(observer, () -> {
            return YieldResponse.newBuilder()
                    .setChunkCount(
                            request.getForced()
                                    ? convoys.yieldChunks(
                                            request.getManifestHash(), UnitSets.decode(request.getChunks()))
                                    : 0)
                    .build();
        });
    }

    @Override
    public void measureRowGroups(MeasureRowGroupsRequest request, StreamObserver<MeasureRowGroupsResponse> observer) {
        diskThreads.execute(() -> RpcErrors.sendResponse(observer, () -> measurer.measureRowGroups(request)));
    }

    @Override
    public void packPartials(PackPartialsRequest request, StreamObserver<PersistPartialResponse> observer) {
        // The reads from other workers end with the call.
        diskThreads.execute(
                Context.current().wrap(() -> RpcErrors.sendResponse(observer, () -> packer.packPartials(request))));
    }

    @Override
    public void transferChunks(TransferOffer offer, StreamObserver<YieldResponse> observer) {
        RpcErrors.sendResponse(
                observer,
                () -> YieldResponse.newBuilder()
                        .setChunkCount(convoys.transferChunks(offer))
                        .build());
    }

    @Override
    public void alignScans(ScanAlignment request, StreamObserver<ScanResources> observer) {
        RpcErrors.sendResponse(observer, () -> {
            Map<ColumnKey, Long> bytesByColumn = Maps.transformValues(
                    ColumnSetCodec.decodeColumns(request.getCachedColumns()),
                    byteCount -> byteCount / Math.max(1, request.getWorkerCount()));
            storage.getScanStore().columnCache.selectColumns(bytesByColumn);
            PacedRates rates = IoScheduler.getPacedRates();
            IoScheduler.raiseAtypicalRates(
                    new PacedRates(request.getPacedBytesPerSecond(), request.getPacedReadsPerSecond()));
            return ScanResources.newBuilder()
                    .setCacheBytes(storage.getScanStore().getColumnCacheBytes())
                    .setPacedBytesPerSecond(rates.bytes())
                    .setPacedReadsPerSecond(rates.operations())
                    .build();
        });
    }

    /** Links the file instead of moving it, so that the partial stays readable if the job has to try again. */
    @Override
    public void persistPartial(PersistPartialRequest request, StreamObserver<PersistPartialResponse> observer) {
        RpcErrors.sendResponse(observer, () -> {
            PartialFile partial = scopes.getFile(request.getQueryId(), request.getName());
            // A hard link must be on the disk of its target.
            Path linkName = fileStore.createTemporaryPath().getFileName();
            Path link = HungDisks.executeCall(
                    partial.path(), () -> Files.createLink(partial.path().resolveSibling(linkName), partial.path()));

            FileInfo file = diskThreads
                    .submit(() -> {
                        // The commit's own sync would write up to 16 MiB in one burst, which stalls lookups.
                        try (ScheduledChannel channel =
                                DiskFiles.openChannel(link, IoClass.RESULT, StandardOpenOption.READ)) {
                            channel.forceAppendedFile();
                        }
                        return fileStore.commitFile(link, request.getFileName());
                    })
                    .get();
            return PersistPartialResponse.newBuilder()
                    .setSizeBytes(file.sizeBytes())
                    .setChecksum(file.checksum())
                    .setIndex(
                            diskThreads.submit(() -> partial.indexFrames(file)).get())
                    .build();
        });
    }
}
