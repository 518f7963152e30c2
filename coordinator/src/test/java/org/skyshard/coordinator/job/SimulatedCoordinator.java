package org.skyshard.coordinator.job;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.skyshard.cluster.proto.FileReferenceMessage;
import org.skyshard.common.SkyshardException;
import org.skyshard.coordinator.assignment.ChunkOwners;
import org.skyshard.coordinator.job.store.JobLease;
import org.skyshard.coordinator.protocol.ExecutionSnapshot;
import org.skyshard.coordinator.protocol.JobRecord;
import org.skyshard.coordinator.schedule.InlineBudget;
import org.skyshard.coordinator.schedule.QueryExecution;
import org.skyshard.coordinator.schedule.SchedulerEnvironment;
import org.skyshard.coordinator.schedule.SchedulerSettings;
import org.skyshard.coordinator.schedule.Task;
import org.skyshard.coordinator.schedule.WorkerLoads;
import org.skyshard.exchange.Failures;
import org.skyshard.exchange.memory.MemoryPool;
import org.skyshard.exchange.protocol.QueryKey;
import org.skyshard.exchange.protocol.StreamEvent;
import org.skyshard.exchange.protocol.TaskEvent;
import org.skyshard.exchange.protocol.TaskRequest;
import org.skyshard.exchange.protocol.TransferOffer;
import org.skyshard.exchange.protocol.YieldRequest;
import org.skyshard.exchange.stream.OwnedTasks;
import org.skyshard.exchange.stream.ServedTasks;

/** One owner of the simulated job. It drives the production scheduler and writes through the production job lease. */
final class SimulatedCoordinator implements SchedulerEnvironment {
    final QueryExecution execution;
    boolean running = true;
    long pausedUntil;
    /** With so few chunks, the default share would never duplicate one, and no query would reach the default replication age. */
    private static final SchedulerSettings SETTINGS = new SchedulerSettings(
            SchedulerSettings.DEFAULT.heartbeatTimeout(),
            SchedulerSettings.DEFAULT.progressTimeout(),
            SchedulerSettings.DEFAULT.unavailableGrace(),
            SchedulerSettings.DEFAULT.maximumUnavailableGrace(),
            SchedulerSettings.DEFAULT.holderTimeout(),
            Duration.ofSeconds(6),
            SchedulerSettings.DEFAULT.hedgeDelay(),
            15);

    private final WorkerLoads workerLoads = new WorkerLoads(new ChunkOwners());
    final InlineBudget inlineBudget = new InlineBudget(MemoryPool.createStandalone(1 << 30));
    private final Simulation simulation;
    private final JobLease lease;
    private final SimulatedWorker localExecutor;
    private final Map<String, Long> suspicionMillis = new HashMap<>();
    private final Map<String, Long> stallReportNanos = new TreeMap<>();
    private final Map<String, OwnedTasks> streamsByProcess = new HashMap<>();
    private long deliveryMillis;

    SimulatedCoordinator(Simulation simulation, JobRecord record) {
        this.simulation = simulation;
        this.lease = new JobLease(
                simulation.store,
                QueryKey.newBuilder()
                        .setId(record.getId())
                        .setEpoch(record.getEpoch())
                        .build());
        this.localExecutor = new SimulatedWorker(simulation, record.getOwner());
        this.execution = new QueryExecution(
                simulation.createSpecification(lease.key()),
                SETTINGS,
                this,
                simulation.checkpoints.getOrDefault(
                        record.getCheckpoint().getName(), ExecutionSnapshot.getDefaultInstance()));
        tick();
    }

    private void tick() {
        if (!running) {
            return;
        }
        simulation.clock.schedule(250, this::tick);
        if (simulation.clock.getMillis() < pausedUntil) {
            return;
        }
        suspicionMillis.keySet().removeIf(id -> simulation.workers.get(id).isResponsive());
        runStep(() -> {
            execution.advance();
            if (simulation.random.nextInt(4) == 0) {
                String name = "checkpoint-" + simulation.checkpoints.size();
                simulation.checkpoints.put(name, execution.createSnapshot());
                lease.updateRecord(record ->
                        record.setCheckpoint(FileReferenceMessage.newBuilder().setName(name)));
                simulation.recordWrite(this);
            }
        });
    }

    private void runStep(Runnable step) {
        try {
            try {
                step.run();
                simulation.verifyLedgers(execution.createSnapshot());
                if (execution.isComplete()) {
                    lease.updateRecord(record -> record.setPhase(JobRecord.Phase.COMPLETED));
                    simulation.recordWrite(this);
                    simulation.result = execution.getResult();
                }
            } catch (SkyshardException e) {
                lease.updateRecord(
                        record -> record.setPhase(JobRecord.Phase.ERROR).setError(Failures.toMessage(e)));
                simulation.recordWrite(this);
            }
        } catch (JobLease.LostException e) {
            running = false;
            execution.cancel();
        }
    }

    @Override
    public Runnable startTask(Task task, TaskRequest request) {
        SimulatedWorker node = simulation.workers.getOrDefault(task.getNodeId(), localExecutor);
        Consumer<TaskEvent> listener = event -> runStep(
                event == null ? () -> execution.handleDisconnect(task) : () -> execution.handleEvent(task, event));
        if (simulation.usesStreams && OwnedTasks.canShareStream(request)) {
            return task.attachStream(streamsByProcess
                    .computeIfAbsent(node.id + "/" + node.incarnation, process -> openStream(node, process))
                    .startTask(request, listener));
        }
        return node.startTask(request, event -> deliverMessage(() -> listener.accept(event)));
    }

    /** Connects the production code of both ends. */
    private OwnedTasks openStream(SimulatedWorker node, String process) {
        Consumer<StreamEvent> sender =
                event -> deliverMessage(() -> streamsByProcess.get(process).handleEvent(event));
        AtomicLong startCount = new AtomicLong();
        ServedTasks served = new ServedTasks(
                (request, listener) -> {
                    StreamEvent disconnection = StreamEvent.newBuilder()
                            .setTaskId(startCount.incrementAndGet())
                            .build();
                    return node.startTask(request, event -> {
                        if (event == null) {
                            sender.accept(disconnection);
                        } else {
                            listener.accept(event);
                        }
                    });
                },
                sender,
                this::getNanos,
                action -> simulation.clock.schedule(0, action));
        return new OwnedTasks(served::handleCommand, this::getNanos);
    }

    private void deliverMessage(Runnable delivery) {
        long millis = simulation.clock.getMillis();
        deliveryMillis = Math.max(Math.max(deliveryMillis, pausedUntil), millis + simulation.random.nextInt(30));
        simulation.clock.schedule(deliveryMillis - millis, () -> {
            if (running) {
                delivery.run();
            }
        });
    }

    @Override
    public void requestYield(String workerId, YieldRequest request) {
        simulation.clock.schedule(5, () -> simulation.workers.get(workerId).yieldChunks(request.getChunks(), ""));
    }

    @Override
    public void offerTransfer(String workerId, TransferOffer offer) {
        TransferOffer.Peer peer = offer.getPeers(0);
        simulation.clock.schedule(
                5, () -> simulation.workers.get(workerId).yieldChunks(peer.getChunks(), peer.getId()));
    }

    @Override
    public WorkerLoads getWorkerLoads() {
        return workerLoads;
    }

    @Override
    public InlineBudget getInlineBudget() {
        return inlineBudget;
    }

    @Override
    public boolean hasQuorum() {
        return true;
    }

    @Override
    public String getFailureDomain(String nodeId) {
        return nodeId;
    }

    @Override
    public long getNanos() {
        return TimeUnit.MILLISECONDS.toNanos(simulation.clock.getMillis());
    }

    @Override
    public String getLocalNodeId() {
        return localExecutor.id;
    }

    @Override
    public List<String> getReachableWorkers() {
        return simulation.workers.keySet().stream().filter(this::isReachable).toList();
    }

    @Override
    public boolean isReachable(String nodeId) {
        return !isLost(nodeId) && !suspicionMillis.containsKey(nodeId);
    }

    @Override
    public boolean isLost(String nodeId) {
        long millis = simulation.clock.getMillis();
        return !simulation.workers.getOrDefault(nodeId, localExecutor).registered
                || millis - suspicionMillis.getOrDefault(nodeId, millis) > 5000;
    }

    @Override
    public boolean isLost(String nodeId, long incarnation) {
        SimulatedWorker worker = simulation.workers.get(nodeId);
        return isLost(nodeId) || worker != null && worker.alive && worker.incarnation != incarnation;
    }

    @Override
    public void reportFailure(String nodeId) {
        if (!nodeId.equals(localExecutor.id)) {
            suspicionMillis.putIfAbsent(nodeId, simulation.clock.getMillis());
        }
    }

    @Override
    public void reportStall(String workerId) {
        stallReportNanos.putIfAbsent(workerId, getNanos());
    }

    @Override
    public long getStallNanos(String workerId) {
        return stallReportNanos.containsKey(workerId) ? getNanos() - stallReportNanos.get(workerId) : -1;
    }

    @Override
    public List<String> listStalledWorkers() {
        return List.copyOf(stallReportNanos.keySet());
    }

    @Override
    public void startTrial(String workerId, Supplier<TaskRequest> request, Duration timeout) {
        Runnable cancellation = simulation.workers.get(workerId).startTask(request.get(), event -> {
            if (event != null && event.hasPartial()) {
                stallReportNanos.remove(workerId);
            }
        });
        simulation.clock.schedule(timeout.toMillis(), cancellation);
    }

    @Override
    public boolean reportSlowTask(String nodeId) {
        return simulation.random.nextBoolean();
    }
}
