package org.skyshard.cluster;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import org.skyshard.cluster.concurrent.Concurrency;
import org.skyshard.cluster.concurrent.Subscription;
import org.skyshard.cluster.file.DataDirectory;
import org.skyshard.cluster.node.DirectoryLock;
import org.skyshard.cluster.node.NodeConfiguration;
import org.skyshard.cluster.node.NodeRole;
import org.skyshard.cluster.setting.NodeSettings;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.common.io.HungDisks;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A node's locked data directories and their watchdogs. */
final class NodeDisks implements Subscription {
    private static final Logger LOG = LoggerFactory.getLogger(NodeDisks.class);

    private final List<DataDirectory> directories = new ArrayList<>();
    private final Deque<Subscription> resources = new ArrayDeque<>();
    private final Map<Path, DirectoryIdentity> identities = new LinkedHashMap<>();
    private Optional<String> formerWorkerId = Optional.empty();
    private int configuredCount = 1;

    /** An extra directory that cannot be used is left out, so that a worker with a failed disk starts. */
    NodeDisks(NodeConfiguration configuration) {
        try {
            addDirectory(configuration.dataDirectory(), configuration.role(), configuration.id());
            if (configuration.role() == NodeRole.WORKER) {
                Splitter.on(',')
                        .trimResults()
                        .omitEmptyStrings()
                        .splitToStream(configuration
                                .settings()
                                .findValue(NodeSettings.DISK_EXTRA_DIRECTORIES)
                                .orElse(""))
                        .map(name -> Path.of(name).normalize())
                        .distinct()
                        .forEach(parent -> addExtraDirectory(
                                parent,
                                configuration.id(),
                                configuration.settings().getValue(NodeSettings.DISK_TIMEOUT)));
            }
        } catch (RuntimeException failure) {
            close();
            throw failure;
        }
    }

    /** Returns the identity of the main directory. */
    DirectoryIdentity getIdentity() {
        return identities.values().iterator().next();
    }

    /**
     * Records the cluster in each directory, and refuses one with the replicas of another.
     *
     * @param knowsLocalRelease whether the metadata store lists a release of which this node has files
     */
    void joinCluster(long clusterId, boolean knowsLocalRelease) {
        // Nothing shows that the replicas of an earlier version belong to this store, so none of the node's disks
        // adopts it.
        boolean isUnconfirmed = !knowsLocalRelease
                && identities.entrySet().stream()
                        .anyMatch(entry -> entry.getValue().clusterId() == 0
                                && DirectoryIdentity.findWorkerId(entry.getKey())
                                        .isPresent());
        identities.replaceAll((path, identity) ->
                isUnconfirmed && identity.clusterId() == 0 ? identity : identity.joinCluster(path, clusterId));
    }

    /** Returns the other worker ID under which {@code --dir} was last used; it had no replica. */
    Optional<String> findFormerWorkerId() {
        return formerWorkerId;
    }

    List<DataDirectory> getDirectories() {
        return directories;
    }

    long countFailedDirectories() {
        return configuredCount
                - directories.stream().filter(DataDirectory::isHealthy).count();
    }

    /** {@code hangListener} receives whether every disk hangs. */
    void startWatchdogs(Duration timeout, Consumer<Boolean> hangListener) {
        for (DataDirectory directory : directories) {
            // A node whose only disk hangs leaves the membership instead.
            if (directories.size() > 1) {
                HungDisks.registerDisk(directory.getPath(), directory::isHung);
                resources.push(() -> HungDisks.unregisterDisk(directory.getPath()));
            }
            resources.push(new DiskWatchdog(directory, timeout, hung -> {
                synchronized (this) {
                    directory.setHung(hung);
                    hangListener.accept(directories.stream().allMatch(DataDirectory::isHung));
                }
            }));
        }
    }

    @Override
    public void close() {
        while (!resources.isEmpty()) {
            resources.pop().close();
        }
    }

    private void addExtraDirectory(Path parent, String nodeId, Duration timeout) {
        if (!parent.isAbsolute()) {
            throw new SkyshardException(
                    ErrorCode.INVALID_INPUT,
                    "setting disk.extra_directories must list absolute paths, but has '" + parent + "'");
        }
        configuredCount++;
        if (!Concurrency.runWithTimeout("disk-probe", () -> probeExtraDirectory(parent, nodeId), timeout)) {
            LOG.warn("starting without extra directory {}, in which a write has exceeded disk.timeout", parent);
            return;
        }
        // Creating it could fill the root file system, under the mount point of an absent disk.
        if (!Files.isDirectory(parent)) {
            LOG.warn("starting without extra directory {}, which does not exist", parent);
            return;
        }
        try {
            addDirectory(parent.resolve(nodeId), NodeRole.WORKER, nodeId);
        } catch (SkyshardException failure) {
            if (failure.getCode() == ErrorCode.CONFLICT) {
                throw failure;
            }
            LOG.warn("starting without extra directory {}: {}", parent, failure.getMessage());
        }
    }

    private static void probeExtraDirectory(Path parent, String nodeId) {
        try {
            if (Files.isDirectory(parent)) {
                Files.write(
                        Files.createDirectories(parent.resolve(nodeId)).resolve("skyshard-probe"),
                        new byte[1],
                        StandardOpenOption.CREATE,
                        StandardOpenOption.WRITE,
                        StandardOpenOption.DSYNC,
                        StandardOpenOption.DELETE_ON_CLOSE);
            }
        } catch (IOException _) {
            // The disk has responded. Opening the directory shows whether it is usable.
        }
    }

    private void addDirectory(Path path, NodeRole role, String nodeId) {
        DirectoryIdentity.checkForeignFiles(path);
        resources.push(DirectoryLock.lockDirectory(path));
        DataDirectory directory = new DataDirectory(path);
        if (!DirectoryIdentity.hasIdentityFile(path)) {
            directory.deleteUnprefixedTemporaryFiles();
        }
        if (identities.isEmpty()) {
            formerWorkerId = DirectoryIdentity.findLastWorkerId(path).filter(id -> !id.equals(nodeId));
        }
        DirectoryIdentity claimed = DirectoryIdentity.claimDirectory(path, role, nodeId);
        directories.add(directory.prepareDirectories());
        identities.put(path, claimed);
    }
}
