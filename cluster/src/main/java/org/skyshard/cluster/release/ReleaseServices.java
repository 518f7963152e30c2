package org.skyshard.cluster.release;

import com.google.common.collect.Iterables;
import io.grpc.StatusRuntimeException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.skyshard.cluster.file.LocalFileStore;
import org.skyshard.cluster.file.RemoteFiles;
import org.skyshard.cluster.file.ReplicatedFiles;
import org.skyshard.cluster.membership.Membership;
import org.skyshard.cluster.membership.NodeInfo;
import org.skyshard.cluster.metadata.MetadataStore;
import org.skyshard.cluster.node.Counters;
import org.skyshard.cluster.proto.FileReferenceMessage;
import org.skyshard.cluster.proto.ReplicaServiceGrpc;
import org.skyshard.cluster.registry.NodeRegistration;
import org.skyshard.cluster.rpc.PriorityClass;
import org.skyshard.cluster.rpc.RpcChannels;
import org.skyshard.cluster.setting.NodeSettings;
import org.skyshard.cluster.setting.Settings;
import org.skyshard.cluster.transfer.FileFetcher;

/** The services of a node on which its release components are built. */
public record ReleaseServices(
        NodeInfo localNode,
        Settings settings,
        Counters counters,
        MetadataStore metadata,
        Membership membership,
        RpcChannels channels,
        LocalFileStore files,
        RemoteFiles remoteFiles,
        FileFetcher fetcher,
        ReplicatedFiles replicatedFiles) {
    private static final Duration REPORT_TIMEOUT = Duration.ofSeconds(5);

    /** The sync of a large file takes longer than the small write that {@code disk.timeout} limits. */
    public static final int HUNG_FILE_TIMEOUT_FACTOR = 5;

    public ReplicaServiceGrpc.ReplicaServiceBlockingStub createReplicaStub(NodeInfo worker) {
        return ReplicaServiceGrpc.newBlockingStub(channels.getChannel(worker, PriorityClass.BULK));
    }

    /** Returns a local file that blocks a load. */
    public Optional<Path> findHungFile() {
        return files.findHungFile(settings.getValue(NodeSettings.DISK_TIMEOUT).multipliedBy(HUNG_FILE_TIMEOUT_FACTOR));
    }

    /** Makes a worker checksum its replica of a release's file. */
    public void reportDamagedFile(NodeInfo worker, String fileName) {
        try {
            var _ = createReplicaStub(worker)
                    .withDeadlineAfter(REPORT_TIMEOUT)
                    .reportDamagedFile(
                            FileReferenceMessage.newBuilder().setName(fileName).build());
        } catch (StatusRuntimeException _) {
            // The worker's scrub finds the damage instead.
        }
    }

    /** Returns the registered nodes among {@code nodeIds} other than this one, resolving each only when it is reached. */
    public Iterator<NodeInfo> iteratePeers(Stream<String> nodeIds) {
        return nodeIds.filter(id -> !id.equals(localNode.id()))
                .map(membership::findNode)
                .filter(Optional::isPresent)
                .map(Optional::get)
                .iterator();
    }

    /** Returns the sources of a file that every node stores: its first holders and, only if those fail, all others. */
    public Iterator<NodeInfo> iterateSharedFileSources(List<String> holderIds) {
        Iterable<NodeInfo> others = () ->
                iteratePeers(shuffleIds(NodeRegistration.listNodeIds(metadata)).filter(id -> !holderIds.contains(id)));
        return Iterables.<NodeInfo>concat(() -> iteratePeers(shuffleIds(holderIds)), others)
                .iterator();
    }

    private static Stream<String> shuffleIds(List<String> nodeIds) {
        List<String> shuffled = new ArrayList<>(nodeIds);
        Collections.shuffle(shuffled);
        return shuffled.stream();
    }
}
