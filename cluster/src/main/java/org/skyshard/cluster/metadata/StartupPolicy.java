package org.skyshard.cluster.metadata;

import java.time.Duration;
import java.time.Instant;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.skyshard.cluster.proto.MemberPhase;
import org.skyshard.cluster.proto.MemberState;

/**
 * Decides when a restarted metadata member may vote. Its disk may be empty or old, so it may have forgotten writes
 * that it acknowledged; if it voted together with a member that never had them, they would be lost.
 *
 * <ul>
 *   <li>If a leader is established, the member copies the leader's state without voting.
 *   <li>Otherwise it needs a position that covers every write that it has acknowledged: the newest log of all members, or its
 *       final position in the {@link ShutdownRegistry}. It then neither leads nor follows with a log below that position.
 * </ul>
 *
 * <p>A write's quorum and a leader's quorum share a member, which either has the write or requires it of the leader. So no
 * election discards an acknowledged write, whichever members vote. At first only a bare quorum with the newest log does, so that the
 * first election succeeds; the other members then catch up.
 *
 * <p>In all cases the member waits while one of the {@link StartupChecks} fails.
 */
final class StartupPolicy {
    enum Action {
        WAIT,
        CATCH_UP,
        VOTE
    }

    static final Comparator<MemberState> LOG_ORDER =
            Comparator.comparingLong(MemberState::getEpoch).thenComparingLong(MemberState::getLastZxid);

    /** The members that a forced start omits may have later epochs, which must be neither reused nor preferred. */
    static final long MIN_FORCED_EPOCH_INCREMENT = 1000;

    private static final Instant FORCED_EPOCH_ORIGIN = Instant.parse("2025-01-01T00:00:00Z");

    /** An epoch has 31 bits, of which a wrong clock must not use up the last. */
    private static final long MAX_CLOCK_EPOCH = 1L << 30;

    /** Elections alone reach no such epoch. */
    private static final long MIN_CLOCK_EPOCH = 1L << 24;

    private StartupPolicy() {}

    /** After an epoch that came from a clock, a forced start can add as little as an election. */
    static boolean maySpanForcedStart(long earlierEpoch, long laterEpoch) {
        return laterEpoch - earlierEpoch >= (earlierEpoch >= MIN_CLOCK_EPOCH ? 1 : MIN_FORCED_EPOCH_INCREMENT);
    }

    /**
     * Returns the seconds since {@link #FORCED_EPOCH_ORIGIN}, so that a forced start has a higher epoch than an earlier one whose log it
     * omits. If that is not far enough above {@code newestEpoch}, the random {@code forceId} keeps two forced starts from one log apart.
     */
    static long computeForcedEpoch(long newestEpoch, long forceId, Instant now) {
        long minimumEpoch = newestEpoch + MIN_FORCED_EPOCH_INCREMENT;
        long clockEpoch = Duration.between(FORCED_EPOCH_ORIGIN, now).toSeconds();
        // An epoch that came from a clock has since grown by less than one for each second, also on the omitted
        // members.
        long minimumClockEpoch = newestEpoch >= MIN_CLOCK_EPOCH ? newestEpoch + 1 : minimumEpoch;
        return clockEpoch >= minimumClockEpoch && clockEpoch <= MAX_CLOCK_EPOCH
                ? clockEpoch
                : minimumEpoch + Math.floorMod(forceId, 100_000);
    }

    /**
     * Returns whether the member should start empty: its store is unused, and its epoch could win against a used one, or the same
     * backup was restored into an earlier member too.
     */
    static boolean isDataRedundant(int ownIndex, MemberState own, List<MemberState> states) {
        if (own.getLastZxid() < 0 || own.getDamaged()) {
            return false;
        }
        return own.getRestored()
                ? states.stream()
                        .limit(ownIndex)
                        .anyMatch(state -> state.getRestored() && state.getLastZxid() == own.getLastZxid())
                : !StartupChecks.hasChanges(own)
                        && states.stream().anyMatch(state -> state.getStoreId() != StoreIdentity.UNUSED);
    }

    /** Returns the leader of the highest epoch; a deposed one reports its former phase for a few seconds. */
    static Optional<MemberState> findLeader(List<MemberState> states) {
        return states.stream()
                .filter(state -> state.getPhase() == MemberPhase.MEMBER_PHASE_LEADING)
                .max(LOG_ORDER);
    }

    /** Returns why the member must wait, unless it may start or merely waits for its turn. */
    static Optional<String> findWaitReason(int ownIndex, List<MemberState> states, boolean forced) {
        if (!StartupChecks.isReachable(states.get(ownIndex))) {
            return Optional.of("this member does not reach itself at its address in --metadata");
        }
        Optional<MemberState> leader = findLeader(states);
        return leader.isPresent()
                ? StartupChecks.checkCatchUp(states.get(ownIndex), leader.get())
                : StartupChecks.checkElection(ownIndex, states, forced);
    }

    static MemberState createPosition(long epoch, long lastZxid) {
        return MemberState.newBuilder().setEpoch(epoch).setLastZxid(lastZxid).build();
    }

    /** Returns the lowest log that member {@code ownIndex} may accept of a leader, if {@code states} allow it to vote without force. */
    static Optional<MemberState> findRequiredPosition(int ownIndex, List<MemberState> states) {
        if (findLeader(states).isPresent()
                || isAnyCatchingUp(states)
                || findWaitReason(ownIndex, states, false).isPresent()) {
            return Optional.empty();
        }
        return states.stream().allMatch(StartupChecks::isReachable)
                ? states.stream().max(LOG_ORDER)
                : StartupChecks.findFinalPosition(ownIndex, states);
    }

    private static boolean isAnyCatchingUp(List<MemberState> states) {
        return states.stream().anyMatch(state -> state.getPhase() == MemberPhase.MEMBER_PHASE_CATCHING_UP);
    }

    /** @param forced whether an operator has accepted the loss of writes that only unreachable, empty or damaged members had */
    static Action chooseAction(int ownIndex, List<MemberState> states, boolean forced) {
        if (findWaitReason(ownIndex, states, forced).isPresent()) {
            return Action.WAIT;
        }
        if (findLeader(states).isPresent()) {
            return Action.CATCH_UP;
        }
        int quorumSize = states.size() / 2 + 1;
        List<Integer> newestFirst = IntStream.range(0, states.size())
                .boxed()
                .filter(index -> states.get(index).getPhase() != MemberPhase.MEMBER_PHASE_UNREACHABLE)
                .sorted(Comparator.comparing(states::get, LOG_ORDER.reversed()))
                .toList();
        if (isAnyCatchingUp(states)) {
            return Action.WAIT;
        }
        if (!forced && newestFirst.size() < states.size()) {
            // Only this member may use its final position.
            return Action.VOTE;
        }
        Set<Integer> voters = newestFirst.stream()
                .filter(index -> states.get(index).getPhase() != MemberPhase.MEMBER_PHASE_WAITING)
                .collect(Collectors.toCollection(HashSet::new));
        for (int index : newestFirst) {
            if (voters.size() < quorumSize) {
                voters.add(index);
            }
        }
        return voters.contains(ownIndex) ? Action.VOTE : Action.WAIT;
    }
}
