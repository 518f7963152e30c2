package org.skyshard.testing.scale;

import com.google.protobuf.ByteString;
import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.roaringbitmap.RoaringBitmap;
import org.skyshard.cluster.membership.NodeInfo;
import org.skyshard.cluster.rpc.RpcErrors;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.exchange.Failures;
import org.skyshard.exchange.UnitSets;
import org.skyshard.exchange.partial.Partials;
import org.skyshard.exchange.protocol.Frames;
import org.skyshard.exchange.protocol.LeaseRequest;
import org.skyshard.exchange.protocol.LeaseResponse;
import org.skyshard.exchange.protocol.Partial;
import org.skyshard.exchange.protocol.ReadPartialsRequest;
import org.skyshard.exchange.protocol.StreamEvents;
import org.skyshard.exchange.protocol.TaskCommands;
import org.skyshard.exchange.protocol.TaskEvent;
import org.skyshard.exchange.protocol.TaskRequest;
import org.skyshard.exchange.protocol.TaskServiceGrpc;
import org.skyshard.exchange.stream.TaskStreamServer;
import org.skyshard.exchange.task.SealInterval;

/**
 * The task service of one simulated worker process. A lookup is answered at once. A scan advances at a fixed rate
 * however many others run, as in a disk-bound convoy, and sends partials and heartbeats when a real worker would.
 */
final class SimulatedTasks extends TaskServiceGrpc.TaskServiceImplBase {
    static final Duration TICK_INTERVAL = Duration.ofMillis(500);
    private static final long HEARTBEAT_SILENCE_NANOS = TimeUnit.MILLISECONDS.toNanos(1500);

    private final WorkerFleet fleet;
    private final NodeInfo node;
    private final double relativeSpeed;
    private final List<ScanTask> scans = new ArrayList<>();

    private final AtomicLong partialCount = new AtomicLong();

    SimulatedTasks(WorkerFleet fleet, NodeInfo node, double relativeSpeed) {
        this.fleet = fleet;
        this.node = node;
        this.relativeSpeed = relativeSpeed;
    }

    @Override
    public void executeTask(TaskRequest request, StreamObserver<TaskEvent> observer) {
        ServerCallStreamObserver<TaskEvent> call = (ServerCallStreamObserver<TaskEvent>) observer;
        Runnable[] cancellation = new Runnable[1];
        call.setOnCancelHandler(() -> cancellation[0].run());
        cancellation[0] = startTask(request, event -> {
            call.onNext(event);
            if (event.getLast()) {
                call.onCompleted();
            }
        });
    }

    @Override
    public StreamObserver<TaskCommands> executeTasks(StreamObserver<StreamEvents> observer) {
        return new TaskStreamServer(this::startTask, observer);
    }

    private Runnable startTask(TaskRequest request, Consumer<TaskEvent> listener) {
        if (request.getInputsCount() > 0) {
            listener.accept(TaskEvent.newBuilder()
                    .setLast(true)
                    .setFailure(Failures.toMessage(new SkyshardException(
                            ErrorCode.INVALID_INPUT, "a simulated worker runs only stages without inputs")))
                    .build());
            return () -> {};
        }
        if (request.getInteractive()) {
            int[] chunks = UnitSets.decode(request.getUnits()).toArray();
            Partial partial = createPartial(request, new SyntheticOutput(request.getStage()), chunks, Long.MAX_VALUE);
            listener.accept(
                    TaskEvent.newBuilder().setPartial(partial).setLast(true).build());
            return () -> {};
        }
        ScanTask scan = new ScanTask(request, listener);
        fleet.recordDispatch(request.getQuery().getId(), scan.chunks.length);
        synchronized (this) {
            scans.add(scan);
        }
        return () -> scan.cancelled = true;
    }

    synchronized void advanceScans() {
        for (Iterator<ScanTask> iterator = scans.iterator(); iterator.hasNext(); ) {
            ScanTask scan = iterator.next();
            if (scan.cancelled || scan.advanceScan()) {
                iterator.remove();
            }
        }
    }

    /** Moves chunks of only the named scan, since the simulated scans share no reads. */
    synchronized int transferChunks(String queryId, ByteString chunks, String successorId) {
        return scans.stream()
                .filter(scan ->
                        !scan.cancelled && scan.request.getQuery().getId().equals(queryId))
                .mapToInt(scan -> scan.yieldChunks(UnitSets.decode(chunks), successorId))
                .sum();
    }

    synchronized int yieldChunks(ByteString chunks, String successorId) {
        RoaringBitmap candidates = UnitSets.decode(chunks);
        return scans.stream()
                .filter(scan -> !scan.cancelled)
                .mapToInt(scan -> scan.yieldChunks(candidates, successorId))
                .max()
                .orElse(0);
    }

    private Partial createPartial(TaskRequest request, SyntheticOutput output, int[] chunks, long inlineByteLimit) {
        ByteString frames = output.createFrames(chunks);
        Partial.Builder partial = Partial.newBuilder()
                .setName(Long.toUnsignedString(node.incarnation(), 36) + "." + partialCount.incrementAndGet())
                .setUnits(UnitSets.encode(RoaringBitmap.bitmapOf(chunks)))
                .setRowCount(output.getRowCount(chunks))
                .setByteCount(frames.size())
                .setExecutionNanos(1_000_000L * chunks.length);
        if (frames.size() <= inlineByteLimit) {
            return partial.putInlinePartitions(0, frames).build();
        }
        fleet.storedFrames
                .computeIfAbsent(request.getQuery().getId(), _ -> new ConcurrentHashMap<>())
                .put(partial.getName(), frames);
        return partial.setHolderId(node.id())
                .setHolderIncarnation(node.incarnation())
                .setHolderAddress(node.getAddress())
                .setPartitionCount(1)
                .build();
    }

    @Override
    public void readPartials(ReadPartialsRequest request, StreamObserver<Frames> observer) {
        Map<String, ByteString> framesByName = fleet.storedFrames.getOrDefault(request.getQueryId(), Map.of());
        for (int index = 0; index < request.getPartialsCount(); index++) {
            List<String> names = Partials.listFileNames(request.getPartials(index));
            Frames.Builder message = Frames.newBuilder().setPartialIndex(index);
            if (!framesByName.keySet().containsAll(names)) {
                observer.onNext(message.setFailure(Failures.toMessage(new SkyshardException(
                                ErrorCode.UNAVAILABLE, "no worker holds partial results " + names)))
                        .build());
                break;
            }
            observer.onNext(message.setData(ByteString.copyFrom(
                            names.stream().map(framesByName::get).toList()))
                    .build());
        }
        observer.onCompleted();
    }

    @Override
    public void updateLeases(LeaseRequest request, StreamObserver<LeaseResponse> observer) {
        request.getReleasedList().forEach(query -> fleet.storedFrames.remove(query.getId()));
        RpcErrors.sendResponse(
                observer,
                () -> LeaseResponse.newBuilder()
                        .setEpochMillis(System.currentTimeMillis())
                        .build());
    }

    private final class ScanTask {
        final Consumer<TaskEvent> listener;
        volatile boolean cancelled;
        int[] chunks;
        private final TaskRequest request;
        private final SyntheticOutput output;
        private final SealInterval sealInterval;
        private final long startNanos = System.nanoTime();
        private long sealNanos = startNanos;
        private long eventNanos = startNanos;
        private int sealedCount;
        private long inlineByteLimit;

        ScanTask(TaskRequest request, Consumer<TaskEvent> listener) {
            this.request = request;
            this.listener = listener;
            sealInterval = new SealInterval(request, false);
            chunks = UnitSets.decode(request.getUnits()).toArray();
            output = fleet.getScanOutput(request.getStage());
            inlineByteLimit = request.getInlineByteLimit();
        }

        private int countScannedChunks(long nanos) {
            return (int) Math.min(chunks.length, (nanos - startNanos) * relativeSpeed / fleet.getNanosPerChunk());
        }

        /** Returns to the owner at most half of the chunks that the scan has not begun, and returns their count. */
        int yieldChunks(RoaringBitmap candidates, String successorId) {
            int begunCount = Math.min(chunks.length, countScannedChunks(System.nanoTime()) + 1);
            RoaringBitmap yielded = RoaringBitmap.bitmapOf(Arrays.stream(chunks, begunCount, chunks.length)
                    .filter(candidates::contains)
                    .limit((chunks.length - begunCount) / 2)
                    .toArray());
            if (!yielded.isEmpty()) {
                chunks = Arrays.stream(chunks)
                        .filter(chunk -> !yielded.contains(chunk))
                        .toArray();
                sendEvent(
                        "yields",
                        TaskEvent.newBuilder()
                                .setReturned(TaskEvent.ReturnedUnits.newBuilder()
                                        .setUnits(UnitSets.encode(yielded))
                                        .setSuccessorId(successorId)));
            }
            return yielded.getCardinality();
        }

        /** Returns true if the task has ended. */
        boolean advanceScan() {
            long nanos = System.nanoTime();
            int scannedCount = countScannedChunks(nanos);
            boolean finished = scannedCount == chunks.length;
            if (finished || (scannedCount > sealedCount && nanos - sealNanos > sealInterval.getNanos(1))) {
                Partial partial = createPartial(
                        request, output, Arrays.copyOfRange(chunks, sealedCount, scannedCount), inlineByteLimit);
                inlineByteLimit -= partial.getHolderId().isEmpty() ? partial.getByteCount() : 0;
                sealInterval.recordPartial(scannedCount - sealedCount, partial.getByteCount(), nanos - startNanos);
                sealedCount = scannedCount;
                sealNanos = nanos;
                sendEvent("partials", TaskEvent.newBuilder().setPartial(partial));
            } else if (nanos - eventNanos > HEARTBEAT_SILENCE_NANOS) {
                sendEvent("heartbeats", TaskEvent.newBuilder());
            }
            if (finished) {
                sendEvent("finished_tasks", TaskEvent.newBuilder().setLast(true));
            }
            return finished;
        }

        private void sendEvent(String counterName, TaskEvent.Builder event) {
            eventNanos = System.nanoTime();
            fleet.getCounters().getCounter(counterName).increment();
            long backlogNanos = Math.round(
                    (chunks.length - countScannedChunks(eventNanos)) * fleet.getNanosPerChunk() / relativeSpeed);
            listener.accept(event.setProgressCount(eventNanos)
                    .setBacklogNanos(backlogNanos)
                    .build());
        }
    }
}
