package org.skyshard.coordinator.assignment;

import com.google.common.collect.EvictingQueue;
import com.google.common.collect.Iterables;
import io.grpc.StatusRuntimeException;
import io.grpc.stub.StreamObserver;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import org.skyshard.cluster.concurrent.Concurrency;
import org.skyshard.cluster.membership.Membership;
import org.skyshard.cluster.membership.NodeInfo;
import org.skyshard.cluster.rpc.PriorityClass;
import org.skyshard.cluster.rpc.RpcChannels;
import org.skyshard.cluster.rpc.RpcErrors;
import org.skyshard.coordinator.protocol.AssignmentChanges;
import org.skyshard.coordinator.protocol.AssignmentCursor;
import org.skyshard.coordinator.protocol.AssignmentServiceGrpc;
import org.skyshard.coordinator.protocol.ScannedColumns;
import org.skyshard.exchange.ColumnSetCodec;
import org.skyshard.plan.Scan;
import org.skyshard.plan.Stage;
import org.skyshard.plan.Stages;
import org.skyshard.storage.release.ReleaseManifest;
import org.skyshard.storage.scan.ColumnKey;

/**
 * This coordinator's copy of the chunks' owners and of the cached columns. Each coordinator regularly fetches the others' moves and
 * scans, so a new one learns the state from any other, and none needs the metadata store. The answering coordinator with the least
 * ID selects the columns. Thread-safe.
 */
public final class ScanAssignment extends AssignmentServiceGrpc.AssignmentServiceImplBase {
    public static final Duration SYNCHRONIZATION_INTERVAL = Duration.ofSeconds(1);

    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(2);
    private static final int REMEMBERED_SCAN_COUNT = 200;

    /** A worker puts a scan with at most this share of uncached bytes in its convoy of cached scans. */
    private static final double MAXIMUM_UNCACHED_SHARE = 0.15;

    private final NodeInfo localNode;
    private final Membership membership;
    private final RpcChannels channels;
    private final ChunkOwners owners = new ChunkOwners();
    private final ColumnSelector selector = new ColumnSelector();
    private final WorkerAligner aligner;
    private final Map<String, AssignmentCursor> cursorsByPeer = new ConcurrentHashMap<>();

    // This object's lock guards these two.
    private final Queue<ScannedColumns> recentScans = EvictingQueue.create(REMEMBERED_SCAN_COUNT);
    private long scanCount;

    private volatile Map<ColumnKey, Long> cachedColumns = Map.of();
    private volatile boolean hasScans;

    public ScanAssignment(NodeInfo localNode, Membership membership, RpcChannels channels) {
        this.localNode = localNode;
        this.membership = membership;
        this.channels = channels;
        aligner = new WorkerAligner(channels);
    }

    public ChunkOwners getOwners() {
        return owners;
    }

    /** Counts a scan of {@code chunkCount} chunks towards the selection of columns, and returns its key in {@link ChunkOwners}. */
    public String registerScan(ReleaseManifest manifest, Stage stage, int chunkCount) {
        List<Scan> scans = Stages.streamScans(stage)
                .filter(scan ->
                        scan.getSource() == Scan.Source.SLICE || scan.getSource() == Scan.Source.CHUNK_WITH_OVERLAP)
                .toList();
        Map<ColumnKey, Long> bytesByColumn = new LinkedHashMap<>();
        for (Scan scan : scans) {
            for (int index : scan.getColumnsList()) {
                bytesByColumn.put(
                        new ColumnKey(manifest, scan.getTable(), index),
                        manifest.getSchema()
                                .getTable(scan.getTable())
                                .statistics()
                                .get(index)
                                .byteCount());
            }
        }
        ScannedColumns message = ScannedColumns.newBuilder()
                .setColumns(ColumnSetCodec.encodeColumns(bytesByColumn))
                .setChunkShare((double) chunkCount / Math.max(1, manifest.getChunkCount()))
                .build();
        recordScan(message);
        synchronized (this) {
            recentScans.add(message);
            scanCount++;
        }
        boolean readsChildren = scans.stream().anyMatch(scan -> !scan.getTable().equals(stage.getSliceTable()));
        return String.join(
                " ",
                manifest.getHash(),
                stage.getSliceTable(),
                readsChildren ? "children" : "parent",
                isMostlyCached(bytesByColumn) ? "cached" : "uncached");
    }

    private void recordScan(ScannedColumns scan) {
        selector.recordScan(ColumnSetCodec.decodeColumns(scan.getColumns()), scan.getChunkShare());
        hasScans = true;
    }

    private boolean isMostlyCached(Map<ColumnKey, Long> bytesByColumn) {
        Map<ColumnKey, Long> cached = cachedColumns;
        long byteCount = 0;
        long uncachedBytes = 0;
        for (Map.Entry<ColumnKey, Long> entry : bytesByColumn.entrySet()) {
            byteCount += entry.getValue();
            uncachedBytes += cached.containsKey(entry.getKey()) ? 0 : entry.getValue();
        }
        return uncachedBytes <= MAXIMUM_UNCACHED_SHARE * byteCount;
    }

    /** Fetches the peers' changes, and selects and publishes the columns if this coordinator leads. For one thread. */
    public void synchronize() {
        List<NodeInfo> peers = new ArrayList<>(membership.getCoordinators());
        peers.removeIf(peer -> peer.id().equals(localNode.id()));
        peers.sort(Comparator.comparing(NodeInfo::id));
        List<Optional<AssignmentChanges>> replies = Concurrency.mapInParallel(peers, this::fetchChanges);
        int firstIndex = Iterables.indexOf(replies, Optional::isPresent);
        boolean leads =
                firstIndex < 0 || localNode.id().compareTo(peers.get(firstIndex).id()) < 0;
        if (firstIndex >= 0 && (!leads || cachedColumns.isEmpty())) {
            cachedColumns = ColumnSetCodec.decodeColumns(
                    replies.get(firstIndex).orElseThrow().getCachedColumns());
        }
        if (hasScans) {
            // A follower's counts decay here too.
            List<NodeInfo> workers = membership.getWorkers();
            Map<ColumnKey, Long> previous = cachedColumns;
            long capacityBytes = aligner.estimateCapacityBytes(workers);
            Map<ColumnKey, Long> selected = selector.selectColumns(capacityBytes, previous.keySet());
            if (leads) {
                cachedColumns = capacityBytes < 0 ? previous : selected;
                aligner.alignWorkers(workers, cachedColumns, !cachedColumns.equals(previous));
            }
        }
    }

    /** Merges a peer's moves and scans, and returns its reply. */
    private Optional<AssignmentChanges> fetchChanges(NodeInfo peer) {
        long requestNanos = System.nanoTime();
        AssignmentChanges changes;
        try {
            changes = AssignmentServiceGrpc.newBlockingStub(channels.getChannel(peer, PriorityClass.BULK))
                    .withDeadlineAfter(CALL_TIMEOUT)
                    .listChanges(cursorsByPeer.getOrDefault(peer.id(), AssignmentCursor.getDefaultInstance()));
        } catch (StatusRuntimeException _) {
            return Optional.empty();
        }
        cursorsByPeer.put(peer.id(), changes.getCursor());
        owners.mergeChanges(changes.getPassesList(), requestNanos);
        changes.getScansList().forEach(this::recordScan);
        return Optional.of(changes);
    }

    @Override
    public void listChanges(AssignmentCursor request, StreamObserver<AssignmentChanges> observer) {
        RpcErrors.sendResponse(observer, () -> {
            AssignmentCursor known = request.getIncarnation() == localNode.incarnation()
                    ? request
                    : AssignmentCursor.getDefaultInstance();
            ChunkOwners.Changes moves = owners.listChanges(known.getOwnerChangeCount(), System.nanoTime());
            AssignmentChanges.Builder changes = AssignmentChanges.newBuilder()
                    .addAllPasses(moves.passes())
                    .setCachedColumns(ColumnSetCodec.encodeColumns(cachedColumns));
            synchronized (this) {
                long newScanCount = Math.min(recentScans.size(), scanCount - known.getScanCount());
                return changes.addAllScans(Iterables.skip(recentScans, recentScans.size() - (int) newScanCount))
                        .setCursor(AssignmentCursor.newBuilder()
                                .setIncarnation(localNode.incarnation())
                                .setOwnerChangeCount(moves.changeCount())
                                .setScanCount(scanCount))
                        .build();
            }
        });
    }
}
