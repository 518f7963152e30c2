package org.skyshard.cluster;

import io.grpc.BindableService;
import java.util.Map;
import org.skyshard.cluster.file.FileStore;
import org.skyshard.cluster.file.RemoteFiles;
import org.skyshard.cluster.file.ReplicatedFiles;
import org.skyshard.cluster.membership.Membership;
import org.skyshard.cluster.membership.NodeInfo;
import org.skyshard.cluster.metadata.MetadataStore;
import org.skyshard.cluster.node.Counters;
import org.skyshard.cluster.node.NodeConfiguration;
import org.skyshard.cluster.release.ReleaseCatalog;
import org.skyshard.cluster.replica.WorkerReleases;
import org.skyshard.cluster.rpc.RpcChannels;

/**
 * The cluster services of one coordinator or worker. Thread-safe.
 *
 * <p>The life cycle is: the runtime connects to the metadata store; the node's components are constructed and started,
 * and call {@link #addService}; the runtime serves RPCs and registers the node in the membership; the components are
 * closed; the runtime is closed. All services can be used from the first step on.
 */
public interface NodeRuntime {
    NodeConfiguration getConfiguration();

    /** Returns this process's identity. Its RPC port is final once the runtime serves. */
    NodeInfo getLocalNode();

    /** Mounts a gRPC service, whose methods run on virtual threads. */
    void addService(BindableService service);

    /** Mounts a gRPC service whose methods wait for the disk, on platform threads. */
    void addDiskBoundService(BindableService service);

    /** Returns this node's counters, which include {@code cpu_nanos}, the CPU time of the process. */
    Counters getCounters();

    /** Fetches the counters of any coordinator or worker. */
    Map<String, Long> fetchCounters(NodeInfo node);

    RpcChannels getChannels();

    MetadataStore getMetadataStore();

    Membership getMembership();

    /** Returns the local file store. On a coordinator it holds only caches. */
    FileStore getFileStore();

    RemoteFiles getRemoteFiles();

    ReplicatedFiles getReplicatedFiles();

    /** Available on coordinators only. */
    ReleaseCatalog getReleaseCatalog();

    /** Available on workers only. */
    WorkerReleases getWorkerReleases();
}
