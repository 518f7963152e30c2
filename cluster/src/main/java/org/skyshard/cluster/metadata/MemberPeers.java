package org.skyshard.cluster.metadata;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.skyshard.cluster.proto.MemberState;
import org.skyshard.cluster.proto.ShutdownClaim;
import org.skyshard.cluster.proto.ShutdownRecord;

/** Asks the other members whether they take this process for its member, and gives them its final position. */
final class MemberPeers {
    static final Duration SHUTDOWN_TIMEOUT = Duration.ofSeconds(1);
    private static final Duration POLL_TIMEOUT = Duration.ofSeconds(2);

    private final MemberConfiguration configuration;
    private final MemberClient client;
    private final long incarnation;

    MemberPeers(MemberConfiguration configuration, MemberClient client, long incarnation) {
        this.configuration = configuration;
        this.client = client;
        this.incarnation = incarnation;
    }

    List<MemberState> fetchStates() {
        return client.fetchStates(POLL_TIMEOUT);
    }

    boolean isLeaderEstablished() {
        return StartupPolicy.findLeader(fetchStates()).isPresent();
    }

    /** Returns why the member with state {@code own} must not start ZooKeeper. */
    Optional<String> findWaitReason(MemberState own, List<MemberState> states, boolean forced) {
        Optional<MemberState> leader = StartupPolicy.findLeader(states);
        return StartupChecks.checkMembership(configuration.index(), own, states, _ -> true, this::isReachedBy)
                .or(() -> StartupPolicy.findWaitReason(configuration.index(), states, forced))
                .or(() -> checkRecognition(
                        states, state -> leader.isEmpty() || leader.get().equals(state), true));
    }

    /**
     * Returns why the member with state {@code own} must stop ZooKeeper. It believes the leader, or else a majority: its votes could
     * keep the others from electing one.
     */
    Optional<String> findReplacementReason(MemberState own, List<MemberState> states, long acceptedEpoch) {
        Optional<MemberState> leader = StartupPolicy.findLeader(states);
        List<String> reasons = leader.map(List::of).orElse(states).stream()
                .flatMap(observer -> StartupChecks.checkMembership(
                        configuration.index(), own, states, observer::equals, this::mayBeReachedBy)
                        .or(() -> checkRecognition(states, observer::equals, false))
                        .stream())
                .toList();
        if (reasons.size() > (leader.isPresent() ? 0 : states.size() / 2)) {
            return Optional.of(reasons.getFirst());
        }
        // A majority had left all lower epochs before the poll, so only a forced start or a restore can have
        // returned it to one.
        long lowerEpochCount = states.stream()
                .filter(state -> MetadataMember.isServing(state) && state.getEpoch() < acceptedEpoch)
                .count();
        return lowerEpochCount > states.size() / 2
                ? Optional.of("a majority serves an epoch below this member's epoch " + acceptedEpoch)
                : Optional.empty();
    }

    /**
     * If this member was needed for the quorum, lets the others accept its vote again without the unreachable members.
     *
     * @param record the position after which this process acknowledges nothing
     * @param states the members' states before this one left the quorum
     */
    void reportShutdown(ShutdownRecord record, List<MemberState> states) {
        List<Integer> otherIndexes = listOtherIndexes(states, StartupChecks::isReachable);
        if (otherIndexes.size() == states.size() / 2
                && StartupPolicy.findLeader(states)
                        .filter(leader -> leader.getEpoch() == record.getEpoch())
                        .isPresent()) {
            client.reportShutdown(
                    otherIndexes,
                    record.toBuilder().setIncarnation(incarnation).build(),
                    SHUTDOWN_TIMEOUT.multipliedBy(2));
        }
    }

    /** Returns whether no later process can use the final position of an earlier one. Must precede each start of ZooKeeper. */
    boolean claimShutdown(List<MemberState> states) {
        ShutdownClaim claim = ShutdownClaim.newBuilder()
                .setMemberIndex(configuration.index())
                .setIncarnation(incarnation)
                .build();
        // A member whose disk hangs reports itself as unreachable, with a reason, but still answers a claim.
        List<Integer> indexes = listOtherIndexes(
                states,
                state -> StartupChecks.isReachable(state)
                        || !state.getWaitReason().isEmpty());
        return ShutdownRegistry.isClaimComplete(
                claim, client.claimShutdown(indexes, claim, POLL_TIMEOUT), states.size());
    }

    private List<Integer> listOtherIndexes(List<MemberState> states, Predicate<MemberState> filter) {
        return IntStream.range(0, states.size())
                .filter(index -> index != configuration.index() && filter.test(states.get(index)))
                .boxed()
                .toList();
    }

    /**
     * Checks that the other members that {@code isObserver} accepts reach this process at its address. A host name may have moved to a
     * replacement, and still resolve to this machine here. A member of an earlier version has no incarnation, and cannot tell.
     */
    private Optional<String> checkRecognition(
            List<MemberState> states, Predicate<MemberState> isObserver, boolean requiresAnswer) {
        for (int index = 0; index < states.size(); index++) {
            if (index != configuration.index()
                    && states.get(index).getIncarnation() != 0
                    && isObserver.test(states.get(index))) {
                MemberState seen = client.probeMember(index, configuration.index(), POLL_TIMEOUT);
                if (seen.getIncarnation() != incarnation && (requiresAnswer || StartupChecks.isReachable(seen))) {
                    return Optional.of("metadata-" + index + " reaches "
                            + (StartupChecks.isReachable(seen) ? "another" : "no")
                            + " process at " + configuration.getOwnAddress().formatClientAddress()
                            + "; if this member was replaced, stop it for good");
                }
            }
        }
        return Optional.empty();
    }

    private boolean isReachedBy(int observerIndex) {
        return client.probeMember(observerIndex, configuration.index(), POLL_TIMEOUT)
                        .getIncarnation()
                == incarnation;
    }

    /** An observer that has just stopped says nothing about this process. */
    private boolean mayBeReachedBy(int observerIndex) {
        return client.tryProbeMember(observerIndex, configuration.index(), POLL_TIMEOUT)
                .map(seen -> seen.getIncarnation() == incarnation)
                .orElse(true);
    }
}
