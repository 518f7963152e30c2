package org.skyshard.cli.cluster;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.skyshard.cluster.metadata.MemberAddress;
import org.skyshard.cluster.metadata.MemberClient;
import org.skyshard.cluster.node.NodeRole;
import org.skyshard.cluster.proto.MemberPhase;
import org.skyshard.cluster.proto.MemberState;
import org.skyshard.cluster.security.NodeCredentials;

/** Notices a starting metadata member that waits for an operator: it keeps giving a reason although all running members answer. */
final class BlockedMemberDetector {
    private static final Duration INITIAL_DELAY = Duration.ofSeconds(5);
    private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);
    private static final int BLOCKED_POLL_COUNT = 10;

    private final List<MemberAddress> members;
    private final List<LocalNode> memberNodes;
    private final @Nullable NodeCredentials credentials;
    private long nextPollNanos = System.nanoTime() + INITIAL_DELAY.toNanos();
    private int waitingPollCount;

    BlockedMemberDetector(
            String metadataAddresses, @Nullable NodeCredentials credentials, List<LocalNode> clusterNodes) {
        this.credentials = credentials;
        memberNodes = clusterNodes.stream()
                .filter(node -> node.role() == NodeRole.METADATA)
                .toList();
        members = MemberAddress.parseAddresses(metadataAddresses);
    }

    /** Returns why one of {@code pendingNodes} is blocked. It asks the members at most once for each {@link #POLL_INTERVAL}. */
    Optional<String> findBlockedMember(List<LocalNode> pendingNodes) {
        List<LocalNode> pendingMembers =
                memberNodes.stream().filter(pendingNodes::contains).toList();
        if (pendingMembers.isEmpty() || System.nanoTime() - nextPollNanos < 0) {
            return Optional.empty();
        }
        List<MemberState> states;
        try (MemberClient client = new MemberClient(members, credentials)) {
            states = client.fetchStates(POLL_INTERVAL);
        }
        nextPollNanos = System.nanoTime() + POLL_INTERVAL.toNanos();
        Optional<String> reason = pendingMembers.stream()
                .filter(node -> !states.get(node.index()).getWaitReason().isEmpty())
                .map(node -> node.getId() + " is waiting: "
                        + states.get(node.index()).getWaitReason())
                .findFirst()
                .filter(_ -> memberNodes.stream()
                        .noneMatch(node -> states.get(node.index()).getPhase() == MemberPhase.MEMBER_PHASE_UNREACHABLE
                                && node.findProcess().isPresent()));
        waitingPollCount = reason.isPresent() ? waitingPollCount + 1 : 0;
        return reason.filter(_ -> waitingPollCount >= BLOCKED_POLL_COUNT);
    }
}
