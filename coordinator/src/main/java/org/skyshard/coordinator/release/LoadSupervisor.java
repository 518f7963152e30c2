package org.skyshard.coordinator.release;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.skyshard.cluster.concurrent.BackgroundTask;
import org.skyshard.cluster.membership.FormatLevel;
import org.skyshard.cluster.membership.Membership;
import org.skyshard.cluster.membership.NodeInfo;
import org.skyshard.cluster.metadata.MetadataStore;
import org.skyshard.cluster.node.Counters;
import org.skyshard.cluster.node.NodeConfiguration;
import org.skyshard.cluster.registry.PlannedShutdowns;
import org.skyshard.cluster.release.LoadRecord;
import org.skyshard.cluster.release.ReleaseCatalog;
import org.skyshard.cluster.rpc.RpcChannels;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.coordinator.archive.ArchiveServices;
import org.skyshard.coordinator.protocol.StoredLoad;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs this coordinator's loads, and resumes those of coordinators that are gone. Ownership only avoids repeated work:
 * units are deterministic, so a paused former owner that continues damages nothing. Thread-safe.
 */
final class LoadSupervisor implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(LoadSupervisor.class);

    /** A load that loses this many owners may be what crashes them. */
    private static final int MAXIMUM_CRASH_COUNT = 8;

    private static final Duration STARTUP_GRACE = Duration.ofSeconds(45);

    private final long startNanos = System.nanoTime();
    private final NodeConfiguration configuration;
    private final Counters counters;
    private final Membership membership;
    private final RpcChannels channels;

    private final ReleaseCatalog catalog;
    private final LoadDirectoryGuard directoryGuard;
    private final String owner;
    private final StoredLoads store;
    private final ArchiveServices archiveServices;
    private final PlannedShutdowns shutdowns;
    private final ExecutorService executor = Executors.newCachedThreadPool(
            Thread.ofPlatform().name("load-", 0).daemon().factory());
    private final BackgroundTask reconciliation =
            new BackgroundTask("load-supervisor", Duration.ofSeconds(1), this::reconcileLoads);

    /** The latest load of each release on this coordinator, until it has ended. */
    private final Map<String, LoadJob> jobs = new ConcurrentHashMap<>();
    /** What remains of an ended job, which would keep its file list and its base's manifest in memory. */
    private final Map<String, LoadStatus> endedStatuses = new ConcurrentHashMap<>();

    /** The releases whose load was resumed here without a command, so that no client waits for it. */
    private final Set<String> unattendedNames = ConcurrentHashMap.newKeySet();

    LoadSupervisor(
            NodeConfiguration configuration,
            NodeInfo localNode,
            Counters counters,
            Membership membership,
            RpcChannels channels,
            MetadataStore metadataStore,
            ReleaseCatalog catalog,
            LoadDirectoryGuard directoryGuard) {
        this.configuration = configuration;
        this.counters = counters;
        this.membership = membership;
        this.channels = channels;

        this.catalog = catalog;
        this.directoryGuard = directoryGuard;
        owner = localNode.getProcessName();
        store = new StoredLoads(metadataStore);
        archiveServices = new ArchiveServices(metadataStore, membership, channels, catalog);
        shutdowns = new PlannedShutdowns(metadataStore);
        reconciliation.start();
    }

    /** Returns once the request is durable. {@code request} needs only its source, options and a generator's release. */
    LoadStatus startLoad(StoredLoad request) {
        ReleaseSource source = createSource(request);
        String name = source.getRelease();
        LoadJob job = new LoadJob(configuration, membership, channels, shutdowns, catalog, directoryGuard, source);
        synchronized (this) {
            LoadRecord record = job.reserveName();
            if (record != null) {
                store.putLoad(request.toBuilder()
                        .setOwner(owner)
                        .setRelease(name)
                        .setDirectory(record.getLoadId())
                        .build());
            }
            unattendedNames.remove(name);
            LoadJob previous = jobs.get(name);
            if (previous != null && record != null && previous.isRunning(record.getLoadId())) {
                return previous.getStatus();
            }
            replaceJob(name, job);
            if (record != null) {
                executor.execute(() -> job.runLoad(record));
            }
            return job.getStatus();
        }
    }

    private ReleaseSource createSource(StoredLoad load) {
        if (load.hasRestore()) {
            return new RestoreSource(
                    archiveServices, load.getRelease(), load.getRestore(), StoredLoads.decodeOptions(load));
        }
        return StoredLoads.createSource(load, catalog, InputWatchdog.fromSettings(configuration.settings()));
    }

    LoadStatus getStatus(String name) {
        LoadJob job = jobs.get(name);
        LoadStatus status = job == null ? endedStatuses.get(name) : job.getStatus();
        if (status == null) {
            throw new SkyshardException(
                    ErrorCode.NOT_FOUND, "this coordinator has not loaded release " + name + " since it started");
        }
        return status;
    }

    private void replaceJob(String name, LoadJob job) {
        LoadJob previous = jobs.put(name, job);
        if (previous != null) {
            previous.supersede();
        }
    }

    private synchronized void reconcileLoads() {
        jobs.forEach((name, job) -> {
            if (job.getStatus().state() != LoadStatus.State.RUNNING) {
                endedStatuses.put(name, job.getStatus());
                jobs.remove(name);
            }
        });
        List<String> liveOwners = membership.getCoordinators().stream()
                .map(NodeInfo::getProcessName)
                .toList();
        if (!liveOwners.contains(owner) || !membership.isConnected()) {
            return;
        }
        for (StoredLoads.Entry entry : store.listEntries()) {
            StoredLoad load = entry.load();
            LoadJob job = jobs.get(load.getRelease());
            boolean running = job != null && job.isRunning(load.getDirectory());
            if (load.getOwner().equals(owner)) {
                if (!running) {
                    store.deleteEntry(entry);
                }
            } else if (!liveOwners.contains(load.getOwner())) {
                takeOverLoad(entry, running);
            } else if (job != null && running && unattendedNames.remove(load.getRelease())) {
                job.supersede();
            }
        }
    }

    private void takeOverLoad(StoredLoads.Entry entry, boolean running) {
        StoredLoad load = entry.load();
        LoadRecord record = catalog.findLoad(load.getRelease())
                .filter(found -> found.getLoadId().equals(load.getDirectory()))
                .orElse(null);
        if (record == null) {
            store.deleteEntry(entry);
        } else if (!areWorkersStarting(record)
                && membership.listUnstoppedNodesBelow(FormatLevel.CURRENT).isEmpty()
                && store.takeOverLoad(entry, owner, !shutdowns.wasStopped(load.getOwner()))
                && !running) {
            try {
                resumeLoad(load, record);
            } catch (SkyshardException e) {
                LOG.warn(
                        "cannot resume the load of release {}; repeat its command: {}",
                        load.getRelease(),
                        e.getMessage());
            }
        }
    }

    /** After a restart of the cluster, a load that resumed without some workers would repeat all their units. */
    private boolean areWorkersStarting(LoadRecord record) {
        return System.nanoTime() - startNanos < STARTUP_GRACE.toNanos()
                && LoadJob.parseSettings(record).getWorkersList().stream()
                        .anyMatch(worker -> membership.findNode(worker.getId()).isEmpty());
    }

    private void resumeLoad(StoredLoad load, LoadRecord record) {
        if (load.getCrashCount() >= MAXIMUM_CRASH_COUNT) {
            throw new SkyshardException(
                    ErrorCode.LIMIT_EXCEEDED, "it lost its coordinator " + MAXIMUM_CRASH_COUNT + " times");
        }
        LoadJob job = new LoadJob(
                configuration, membership, channels, shutdowns, catalog, directoryGuard, createSource(load));
        job.adoptReservation(record);
        LOG.info("took over the load of release {} from {}", load.getRelease(), load.getOwner());
        counters.getCounter("resumed_loads").increment();
        replaceJob(load.getRelease(), job);
        unattendedNames.add(load.getRelease());
        executor.execute(() -> job.resumeLoad(record));
    }

    /** Interrupts the running loads, which pass to another coordinator once this one has left the membership. */
    @Override
    public void close() {
        reconciliation.close();
        executor.shutdownNow();
    }
}
