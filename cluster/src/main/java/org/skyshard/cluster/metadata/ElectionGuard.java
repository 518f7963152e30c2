package org.skyshard.cluster.metadata;

import static org.skyshard.cluster.metadata.StartupPolicy.LOG_ORDER;

import org.skyshard.cluster.proto.MemberState;

/** The lowest log that a restarted member accepts of a leader, itself included; see {@link StartupPolicy}. Thread-safe. */
final class ElectionGuard {
    private static final MemberState LOWEST_POSITION = StartupPolicy.createPosition(Long.MIN_VALUE, Long.MIN_VALUE);

    private MemberState requiredPosition;

    ElectionGuard(MemberState requiredPosition) {
        this.requiredPosition = requiredPosition;
    }

    static ElectionGuard createUnrestricted() {
        return new ElectionGuard(LOWEST_POSITION);
    }

    /** For a member that copies an established leader, and must not vote with an incomplete copy. */
    static ElectionGuard createForCatchUp() {
        return new ElectionGuard(StartupPolicy.createPosition(Long.MAX_VALUE, Long.MAX_VALUE));
    }

    synchronized boolean acceptsLeader(long epoch, long lastZxid) {
        return LOG_ORDER.compare(StartupPolicy.createPosition(epoch, lastZxid), requiredPosition) >= 0;
    }

    /** The newest log may end with a write that no quorum had, and lose it; a later comparison of all logs is as valid as the first. */
    synchronized void lowerRequiredPosition(MemberState position) {
        if (LOG_ORDER.compare(position, requiredPosition) < 0) {
            requiredPosition = position;
        }
    }

    /** For a member that has synchronized with a leader, or is part of a forced start. */
    void removeRestriction() {
        lowerRequiredPosition(LOWEST_POSITION);
    }
}
