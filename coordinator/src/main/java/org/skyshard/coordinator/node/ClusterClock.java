package org.skyshard.coordinator.node;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;
import org.skyshard.cluster.membership.Membership;
import org.skyshard.cluster.membership.NodeInfo;
import org.skyshard.cluster.node.NodeConfiguration;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.exchange.protocol.LeaseRequest;

/** Calendar time as the median of the clocks of several failure domains, so that one wrong clock expires no job. */
public final class ClusterClock {
    private static final int CLOCK_COUNT = 5;

    private final NodeConfiguration configuration;
    private final Membership membership;
    private final NodeHealth health;
    private final IntSupplier knownDomainCount;
    private final LongSupplier localClock;
    /** Calendar time minus the monotonic clock, in milliseconds. */
    private volatile long offsetMillis;

    /** Like {@code offsetMillis}, but the later of two middle values. */
    private volatile long laterOffsetMillis;

    private volatile boolean confirmed;

    /** {@code knownDomainCount} counts the failure domains of all workers, including those that are down. */
    public ClusterClock(
            NodeConfiguration configuration, Membership membership, NodeHealth health, IntSupplier knownDomainCount) {
        this(configuration, membership, health, knownDomainCount, System::currentTimeMillis);
    }

    ClusterClock(
            NodeConfiguration configuration,
            Membership membership,
            NodeHealth health,
            IntSupplier knownDomainCount,
            LongSupplier localClock) {
        this.knownDomainCount = knownDomainCount;
        this.localClock = localClock;
        this.offsetMillis = localClock.getAsLong() - getMonotonicMillis();
        this.configuration = configuration;
        this.membership = membership;
        this.health = health;
    }

    public long getMillis() {
        return getMonotonicMillis() + offsetMillis;
    }

    /** Returns a time for computing an expiry: one wrong clock cannot make it too early. */
    public long getLatestMillis() {
        if (!confirmed) {
            synchronize();
        }
        if (!confirmed) {
            throw new SkyshardException(
                    ErrorCode.UNAVAILABLE,
                    "no worker of another failure domain has been reachable yet to confirm this coordinator's clock");
        }
        return estimateLatestMillis();
    }

    /** As {@link #getLatestMillis}, but does not wait for another failure domain's clock. */
    public long estimateLatestMillis() {
        return confirmed ? getMonotonicMillis() + laterOffsetMillis : getMillis();
    }

    /** Returns true if the time has certainly passed: false until another failure domain's clock has been compared. */
    public boolean hasPassed(long millis) {
        return confirmed && getMillis() > millis;
    }

    /** Samples the clocks. Of two middle values it takes the earlier, which expires nothing early. */
    public void synchronize() {
        List<NodeInfo> nodes = new ArrayList<>(membership.getWorkers());
        Collections.shuffle(nodes);
        List<Long> offsets = new ArrayList<>();
        Set<String> domains = new HashSet<>();
        boolean hasLocalSample = false;
        for (NodeInfo node : nodes) {
            if (offsets.size() < CLOCK_COUNT - (hasLocalSample ? 0 : 1)
                    && health.findReachableNode(node.id()).isPresent()
                    && domains.add(node.failureDomain())) {
                try {
                    offsets.add(health.callNode(node, LeaseRequest.getDefaultInstance())
                                    .getEpochMillis()
                            - getMonotonicMillis());
                    hasLocalSample |= node.failureDomain().equals(configuration.failureDomain())
                            || node.host().equals(health.getLocalNode().host());
                } catch (SkyshardException e) {
                    health.reportFailure(node.id());
                }
            }
        }
        // A worker of this host or failure domain may share the local clock, so both count only in a cluster of one
        // domain.
        if (!hasLocalSample || (offsets.size() == 1 && knownDomainCount.getAsInt() <= 1)) {
            offsets.add(localClock.getAsLong() - getMonotonicMillis());
        }
        if (offsets.size() > 1) {
            Collections.sort(offsets);
            offsetMillis = offsets.get((offsets.size() - 1) / 2);
            laterOffsetMillis = offsets.get(offsets.size() / 2);
            confirmed = true;
        }
    }

    private static long getMonotonicMillis() {
        return TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
    }
}
