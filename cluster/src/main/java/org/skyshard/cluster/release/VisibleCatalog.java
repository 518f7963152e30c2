package org.skyshard.cluster.release;

import com.github.benmanes.caffeine.cache.Caffeine;
import java.time.Duration;
import java.util.Collections;
import java.util.Set;
import org.skyshard.cluster.concurrent.Concurrency;
import org.skyshard.cluster.metadata.QuorumFlags;
import org.skyshard.cluster.proto.CatalogRecord;
import org.skyshard.cluster.proto.QuorumFlag;

/** The catalog that queries see: the cached one, with its pending switch applied if that has taken effect. Thread-safe. */
final class VisibleCatalog {
    private static final Duration SWITCH_TIMEOUT = Duration.ofSeconds(8);
    private static final int MAX_FLAG_COUNT = 1024;

    private final CatalogLease lease;
    private final QuorumFlags flags;

    /** Switches happen one at a time, so only a recent one can be pending in a snapshot. */
    private final Set<Long> setFlagIds = Collections.newSetFromMap(Caffeine.newBuilder()
            .maximumSize(MAX_FLAG_COUNT)
            .<Long, Boolean>build()
            .asMap());

    VisibleCatalog(CatalogLease lease, QuorumFlags flags) {
        this.lease = lease;
        this.flags = flags;
    }

    /** Returns true once {@link #applySwitch} gives a current release that is at least as new as this call. */
    boolean confirmCurrentRelease() {
        return (lease.isValid() || lease.awaitRenewal())
                && Concurrency.waitUntil(() -> !isCurrentReleaseSwitching() || resolveSwitch(), SWITCH_TIMEOUT);
    }

    /** Tries to make {@link #applySwitch} include every publish and drop that has taken effect. */
    void refreshCatalog(boolean hasQuorum) {
        if (lease.isValid() || ((hasQuorum || !lease.isRenewalFailing()) && lease.awaitRenewal())) {
            var _ = resolveSwitch();
        }
    }

    /** Returns whether {@link #confirmCurrentRelease} needs no request. */
    boolean isCurrentReleaseKnown() {
        return lease.isValid() && !isCurrentReleaseSwitching();
    }

    CatalogSnapshot applySwitch(CatalogSnapshot snapshot) {
        return snapshot.catalog().hasPendingSwitch() && !hasUnresolvedSwitch(snapshot.catalog())
                ? new CatalogSnapshot(snapshot.applyPendingSwitch().build(), snapshot.version())
                : snapshot;
    }

    private boolean isCurrentReleaseSwitching() {
        CatalogRecord catalog = lease.getSnapshot().catalog();
        return hasUnresolvedSwitch(catalog)
                && !catalog.getPendingSwitch().getCurrentName().equals(catalog.getCurrentName());
    }

    private boolean hasUnresolvedSwitch(CatalogRecord catalog) {
        return catalog.hasPendingSwitch()
                && !setFlagIds.contains(catalog.getPendingSwitch().getFlag().getId());
    }

    /** Returns false if there is a pending switch whose flag cannot be read. */
    private boolean resolveSwitch() {
        CatalogRecord catalog = lease.getSnapshot().catalog();
        if (!hasUnresolvedSwitch(catalog)) {
            return true;
        }
        QuorumFlag flag = catalog.getPendingSwitch().getFlag();
        QuorumFlags.Value value = flags.readFlag(flag);
        if (value == QuorumFlags.Value.SET) {
            setFlagIds.add(flag.getId());
        }
        return value != QuorumFlags.Value.UNKNOWN;
    }
}
