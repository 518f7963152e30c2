package org.skyshard.cluster.metadata;

import java.security.SecureRandom;
import java.util.HashSet;
import java.util.Set;
import org.skyshard.cluster.proto.FlagRequest;
import org.skyshard.cluster.proto.FlagState;

/**
 * One member's share of the {@link QuorumFlags}, of which there is one for each publish or drop. When it is full it starts again under
 * a new incarnation, like a restarted member, so that a forgotten flag never counts as unset. Thread-safe.
 */
final class MemberFlags {
    static final int MAX_FLAG_COUNT = 1 << 16;

    private final Set<Long> setFlagIds = new HashSet<>();
    private long incarnation = new SecureRandom().nextLong();

    synchronized FlagState.Builder updateFlag(FlagRequest request) {
        if (request.getSet() && setFlagIds.add(request.getId()) && setFlagIds.size() > MAX_FLAG_COUNT) {
            setFlagIds.retainAll(Set.of(request.getId()));
            incarnation = new SecureRandom().nextLong();
        }
        return FlagState.newBuilder()
                .setSet(setFlagIds.contains(request.getId()))
                .setIncarnation(incarnation);
    }
}
