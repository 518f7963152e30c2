package org.skyshard.cluster.transfer;

import com.github.benmanes.caffeine.cache.Caffeine;
import io.grpc.StatusRuntimeException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import org.skyshard.cluster.membership.Membership;
import org.skyshard.cluster.membership.NodeInfo;
import org.skyshard.cluster.proto.FileReferenceMessage;
import org.skyshard.cluster.proto.JobRepairServiceGrpc;
import org.skyshard.cluster.rpc.PriorityClass;
import org.skyshard.cluster.rpc.RpcChannels;
import org.skyshard.common.SkyshardException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Passes the damage that a worker's reads find to a coordinator, since only coordinators repair the files of jobs. Thread-safe. */
public final class DamageForwarder {
    private static final Logger LOG = LoggerFactory.getLogger(DamageForwarder.class);
    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(5);

    private final Membership membership;
    private final RpcChannels channels;

    /** A scan finds one damaged file once for each of its blocks. */
    private final Set<String> recentNames = Collections.newSetFromMap(Caffeine.newBuilder()
            .executor(Runnable::run)
            .expireAfterWrite(CALL_TIMEOUT)
            .<String, Boolean>build()
            .asMap());

    public DamageForwarder(Membership membership, RpcChannels channels) {
        this.membership = membership;
        this.channels = channels;
    }

    /** Does not block. If no coordinator answers, a later read or the scrub finds the damage again. */
    public void reportDamage(String fileName) {
        if (!recentNames.contains(fileName) && recentNames.add(fileName)) {
            Thread.startVirtualThread(() -> sendReport(fileName));
        }
    }

    /** Blocks until a coordinator has the report, or none has answered. */
    public void sendReport(String fileName) {
        List<NodeInfo> coordinators = new ArrayList<>(membership.getCoordinators());
        Collections.shuffle(coordinators);
        for (NodeInfo coordinator : coordinators) {
            try {
                var _ = JobRepairServiceGrpc.newBlockingStub(channels.getChannel(coordinator, PriorityClass.BULK))
                        .withDeadlineAfter(CALL_TIMEOUT)
                        .reportDamagedFile(FileReferenceMessage.newBuilder()
                                .setName(fileName)
                                .build());
                return;
            } catch (StatusRuntimeException | SkyshardException failure) {
                LOG.debug("cannot report the damage of {} to {}: {}", fileName, coordinator.id(), failure.getMessage());
            }
        }
    }
}
