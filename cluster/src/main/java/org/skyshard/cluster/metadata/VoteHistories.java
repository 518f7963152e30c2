package org.skyshard.cluster.metadata;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.skyshard.cluster.proto.MemberState;
import org.skyshard.cluster.proto.VoteHistory;

/**
 * Detects that a leader's log descends from an older copy of a member's directory. Positions cannot show that, because the members
 * that start from such copies use the same epochs again. Such a start compares the logs of all members, so the leader knows a process
 * of this member that has never run on this directory.
 */
final class VoteHistories {
    private static final int MAXIMUM_OWN_INCARNATION_COUNT = 16;

    private VoteHistories() {}

    /** Returns whether {@code leader} follows a vote at which the process before {@code incarnation} had another directory than {@code own}. */
    static boolean hasDiverged(VoteHistory own, VoteHistory leader, int ownIndex, long incarnation) {
        long predecessor = findPredecessor(leader, ownIndex, incarnation);
        return predecessor != 0 && !own.getOwnIncarnationsList().contains(predecessor);
    }

    /**
     * Returns the history of a directory that is about to follow {@code leader}.
     *
     * @param comparedStates the states from which the member has decided to vote; empty for a catch-up
     */
    static VoteHistory continueHistory(
            VoteHistory own, VoteHistory leader, int ownIndex, long incarnation, List<MemberState> comparedStates) {
        List<Long> added = Stream.of(findPredecessor(leader, ownIndex, incarnation), incarnation)
                .filter(value -> value != 0)
                .toList();
        List<Long> ownIncarnations = new ArrayList<>(own.getOwnIncarnationsList());
        ownIncarnations.removeAll(added);
        ownIncarnations.addAll(added);
        VoteHistory.Builder history = leader.toBuilder()
                .clearOwnIncarnations()
                .addAllOwnIncarnations(ownIncarnations.subList(
                        Math.max(0, ownIncarnations.size() - MAXIMUM_OWN_INCARNATION_COUNT), ownIncarnations.size()));
        for (int index = 0; index < comparedStates.size(); index++) {
            long compared = comparedStates.get(index).getIncarnation();
            if (compared != 0) {
                history.putPreviousIncarnations(index, findPredecessor(leader, index, compared))
                        .putLatestIncarnations(index, compared);
            }
        }
        return history.build();
    }

    /** Returns the last process of member {@code index} in {@code history} other than {@code incarnation}, or 0. */
    private static long findPredecessor(VoteHistory history, int index, long incarnation) {
        long latest = history.getLatestIncarnationsOrDefault(index, 0);
        return latest == incarnation ? history.getPreviousIncarnationsOrDefault(index, 0) : latest;
    }
}
