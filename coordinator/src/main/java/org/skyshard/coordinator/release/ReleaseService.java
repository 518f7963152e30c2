package org.skyshard.coordinator.release;

import com.google.common.base.Strings;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.skyshard.cluster.file.ReplicatedFiles;
import org.skyshard.cluster.membership.FormatLevel;
import org.skyshard.cluster.membership.Membership;
import org.skyshard.cluster.membership.NodeInfo;
import org.skyshard.cluster.metadata.MetadataStore;
import org.skyshard.cluster.node.Counters;
import org.skyshard.cluster.node.NodeConfiguration;
import org.skyshard.cluster.release.DropCondition;
import org.skyshard.cluster.release.PinnedRelease;
import org.skyshard.cluster.release.ReleaseCatalog;
import org.skyshard.cluster.release.ReleaseState;
import org.skyshard.cluster.release.ReleaseStatus;
import org.skyshard.cluster.rpc.RpcChannels;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.coordinator.archive.ArchiveCatalog;
import org.skyshard.coordinator.archive.ArchiveServices;
import org.skyshard.coordinator.archive.ArchiveStatus;
import org.skyshard.coordinator.archive.ReleaseArchives;
import org.skyshard.coordinator.protocol.StoredLoad;
import org.skyshard.coordinator.protocol.StoredRestore;
import org.skyshard.ingest.manifest.LoadManifest;

/** The operations on releases that a coordinator offers. Thread-safe. */
public final class ReleaseService implements AutoCloseable {
    /** {@code replicas} is the number that each chunk has now, and {@code attainableReplicas} the one that the live failure domains allow. */
    public record Replication(int factor, int replicas, int attainableReplicas) {}

    private static final Duration DROP_TIMEOUT = Duration.ofSeconds(30);
    private static final int MAXIMUM_READER_COUNT = 100;
    private static final Pattern GROUP_NAME = Pattern.compile("(?i)(?!PUBLIC$)\\S.{0,255}");

    private final Membership membership;
    private final RpcChannels channels;
    private final ReplicatedFiles replicatedFiles;
    private final ReleaseCatalog catalog;
    private final LoadDirectoryGuard directoryGuard;
    private final LoadSupervisor loads;
    private final ReleaseArchives archives;

    public ReleaseService(
            NodeConfiguration configuration,
            NodeInfo localNode,
            Counters counters,
            Membership membership,
            RpcChannels channels,
            MetadataStore metadataStore,
            ReplicatedFiles replicatedFiles,
            ReleaseCatalog catalog) {
        this.membership = membership;
        this.channels = channels;
        this.replicatedFiles = replicatedFiles;
        this.catalog = catalog;
        directoryGuard = new LoadDirectoryGuard(metadataStore, replicatedFiles, catalog);
        loads = new LoadSupervisor(
                configuration, localNode, counters, membership, channels, metadataStore, catalog, directoryGuard);
        archives = new ReleaseArchives(
                new ArchiveServices(metadataStore, membership, channels, catalog),
                localNode,
                configuration.settings(),
                counters);
    }

    public ReleaseArchives getArchives() {
        return archives;
    }

    /** See {@link ReleaseArchives#startArchive}. */
    public ArchiveStatus startArchive(String name, @Nullable String url) {
        checkFormatLevel("archive release " + name);
        return archives.startArchive(name, url);
    }

    /** Starts or resumes a restore, which continues in the background; see {@link #getLoadStatus}. */
    public LoadStatus startRestore(RestoreRequest request) {
        checkFormatLevel("restore a release");
        String name = Strings.nullToEmpty(request.release());
        String originHash = Strings.nullToEmpty(request.originHash());
        if (LoadManifest.findNameProblem(name) != null || !originHash.matches("\\p{XDigit}{64}")) {
            throw new SkyshardException(
                    ErrorCode.INVALID_INPUT, "release and origin_hash must be those of an archived release");
        }
        return loads.startLoad(encodeOptions(new LoadOptions(request.replication(), null, null))
                .setRelease(name)
                .setRestore(StoredRestore.newBuilder()
                        .setUrl(new ArchiveCatalog(request.url()).getUrl())
                        .setOriginHash(originHash))
                .build());
    }

    /** Returns once the new placement is stored; see {@link #getReplication}. */
    public void setReplication(String name, int replicationFactor) {
        new LoadOptions(replicationFactor, null, null).validate();
        checkFormatLevel("change the replication of release " + name);
        catalog.setReplication(name, replicationFactor, archives::checkArchive);
    }

    public Replication getReplication(String name) {
        ReleaseStatus status = getStagedRelease(name);
        try (PinnedRelease pin = catalog.pinReleaseByHash(status.manifestHash())) {
            return new Replication(
                    status.replicationFactor(),
                    pin.getPlacement().getReplicaCount(),
                    catalog.createReplicaPolicy().countAttainableDomains(status.replicationFactor()));
        }
    }

    /** Starts or resumes a load, which continues in the background; see {@link #getLoadStatus}. */
    public LoadStatus startLoad(LoadRequest request) {
        checkFormatLevel("load a release");
        String manifest = request.manifest();
        if (manifest == null || manifest.indexOf(0) >= 0 || !Path.of(manifest).isAbsolute()) {
            throw new SkyshardException(
                    ErrorCode.INVALID_INPUT, "manifest must be an absolute path, but is " + manifest);
        }
        return loads.startLoad(
                encodeOptions(request.options()).setManifestPath(manifest).build());
    }

    /** Starts or resumes a generation, which continues in the background; see {@link #getLoadStatus}. */
    public LoadStatus startGeneration(GenerateRequest request) {
        checkFormatLevel("generate a release");
        String name = Objects.requireNonNullElse(request.release(), "");
        String problem = LoadManifest.findReleaseNameProblem(name);
        if (problem != null) {
            throw new SkyshardException(ErrorCode.INVALID_INPUT, problem);
        }
        return loads.startLoad(encodeOptions(request.options())
                .setRelease(name)
                .setGenerator(request.toGeneratorOptions())
                .build());
    }

    public LoadStatus getLoadStatus(String name) {
        return loads.getStatus(name);
    }

    public List<ReleaseStatus> listReleases() {
        return catalog.listReleases();
    }

    public void publishRelease(String name) {
        checkFormatLevel("publish release " + name);
        catalog.publishRelease(name);
    }

    /** {@code readers} has the names of groups, or only {@code PUBLIC}. */
    public void setReaders(String name, List<String> readers) {
        boolean isPublic = readers.size() == 1 && "PUBLIC".equalsIgnoreCase(readers.getFirst());
        if (!isPublic
                && (readers.isEmpty()
                        || readers.size() > MAXIMUM_READER_COUNT
                        || readers.stream()
                                .anyMatch(group -> group == null
                                        || !GROUP_NAME.matcher(group).matches()))) {
            throw new SkyshardException(
                    ErrorCode.INVALID_INPUT,
                    "the readers must be either PUBLIC, or 1 to " + MAXIMUM_READER_COUNT
                            + " groups whose names have 1 to 256 characters");
        }
        checkFormatLevel("set the readers of release " + name);
        catalog.setReaders(
                name,
                isPublic ? List.of() : readers.stream().distinct().sorted().toList());
        archives.updateReaders(name);
    }

    /** Checksums every replica and the archive, and repairs the bad replicas; returns one line for each problem. */
    public List<String> verifyRelease(String name) {
        return Stream.concat(catalog.verifyRelease(name).stream(), archives.verifyArchive(name).stream())
                .toList();
    }

    /** Also cancels a load, or deletes what a failed one has left. Returns false if queries still use the release, which is then deleted after them. */
    public boolean dropRelease(String name) {
        return dropRelease(name, DropCondition.NONE);
    }

    /** As {@link #dropRelease(String)}, but fails with CONFLICT unless {@code condition} holds in the commit. */
    public boolean dropRelease(String name, DropCondition condition) {
        try {
            var _ = directoryGuard.relocateIfStaged(name, membership.getWorkers());
            return catalog.dropRelease(name, condition, DROP_TIMEOUT);
        } catch (SkyshardException e) {
            if (e.getCode() == ErrorCode.NOT_FOUND
                    && condition.manifestHash() == null
                    && LoadManifest.findNameProblem(name) == null
                    && LoadJob.retainUnits(membership, channels, name, false)) {
                return true;
            }
            throw e;
        }
    }

    /** Opens a staged or published release, which is not deleted until the result is closed. */
    public ReleaseContents openRelease(String name) {
        return new ReleaseContents(
                membership,
                replicatedFiles,
                catalog.pinReleaseByHash(getStagedRelease(name).manifestHash()));
    }

    private ReleaseStatus getStagedRelease(String name) {
        ReleaseStatus status = listReleases().stream()
                .filter(release -> release.name().equals(name) && release.state() != ReleaseState.DROPPING)
                .findFirst()
                .orElseThrow(() -> new SkyshardException(ErrorCode.NOT_FOUND, "there is no release " + name));
        if (status.state() == ReleaseState.LOADING) {
            throw new SkyshardException(ErrorCode.CONFLICT, "release " + name + " is not completely loaded");
        }
        return status;
    }

    /** Interrupts the running loads, which stay resumable. */
    @Override
    public void close() {
        loads.close();
        archives.close();
    }

    private void checkFormatLevel(String operation) {
        FormatLevel.checkRecentNodes(membership, FormatLevel.CURRENT, operation);
    }

    private static StoredLoad.Builder encodeOptions(@Nullable LoadOptions requested) {
        LoadOptions options = Objects.requireNonNullElse(requested, LoadOptions.DEFAULT);
        options.validate();
        return StoredLoads.encodeOptions(options);
    }
}
