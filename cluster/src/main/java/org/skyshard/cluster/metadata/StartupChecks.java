package org.skyshard.cluster.metadata;

import static org.skyshard.cluster.metadata.StartupPolicy.LOG_ORDER;
import static org.skyshard.cluster.metadata.StoreIdentity.describeStore;

import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.skyshard.cluster.proto.MemberPhase;
import org.skyshard.cluster.proto.MemberState;
import org.skyshard.cluster.proto.ShutdownClaim;

/**
 * The conditions under which a metadata member must neither vote nor copy a leader. Each check returns a message for the
 * operator. A member of an earlier version reports no store ID and no addresses, and passes the checks that need them.
 */
final class StartupChecks {
    private static final String FORCE_COMMAND = "'skyshard metadata force-start'";

    private StartupChecks() {}

    /**
     * Checks that the members with a state that {@code isRelevant} accepts take the process with state {@code own} for member
     * {@code ownIndex}. ZooKeeper counts acknowledgments by index, so two processes with one index allow two quorums.
     *
     * @param reachesOwnProcess whether the member at an index, which spells the address differently, reaches this process there
     */
    static Optional<String> checkMembership(
            int ownIndex,
            MemberState own,
            List<MemberState> states,
            Predicate<MemberState> isRelevant,
            IntPredicate reachesOwnProcess) {
        String ownAddress = own.getMemberAddresses(ownIndex);
        if (isReachable(states.get(ownIndex)) && states.get(ownIndex).getIncarnation() != own.getIncarnation()) {
            return Optional.of("another process answers as metadata-" + ownIndex + " at " + ownAddress
                    + "; if this member was replaced, stop it for good");
        }
        return IntStream.range(0, states.size())
                .filter(index -> {
                    List<String> addresses = states.get(index).getMemberAddressesList();
                    return isRelevant.test(states.get(index))
                            && !addresses.isEmpty()
                            && (addresses.size() != states.size()
                                    || !(addresses.get(ownIndex).equalsIgnoreCase(ownAddress)
                                            || reachesOwnProcess.test(index)));
                })
                .mapToObj(
                        index -> "this member is metadata-" + ownIndex + " of --metadata "
                                + String.join(",", own.getMemberAddressesList()) + ", but metadata-" + index
                                + " has --metadata "
                                + String.join(",", states.get(index).getMemberAddressesList())
                                + "; if this member was replaced, stop it for good, and otherwise give all members the same list")
                .findFirst();
    }

    /** Checks that the leader's state may replace the member's own. */
    static Optional<String> checkCatchUp(MemberState own, MemberState leader) {
        if (!hasChanges(own)) {
            return Optional.empty();
        }
        if (own.hasStoreId() && leader.hasStoreId() && own.getStoreId() != leader.getStoreId()) {
            return Optional.of("this member's directory holds " + describeStore(own.getStoreId())
                    + ", but the leader serves " + describeStore(leader.getStoreId())
                    + "; stop the members whose --dir is wrong, and correct it or, after a restore, empty it");
        }
        // A forced start has accepted that writes are lost.
        if (LOG_ORDER.compare(own, leader) > 0 && own.getForceId() == leader.getForceId()) {
            return Optional.of("this member's log (" + describePosition(own) + ") is ahead of the leader's ("
                    + describePosition(leader) + "); stop all members, and start each with its newest directory");
        }
        return Optional.empty();
    }

    /** Checks that the newest log of a cluster without a leader has every acknowledged write. */
    static Optional<String> checkElection(int ownIndex, List<MemberState> states, boolean forced) {
        int quorumSize = states.size() / 2 + 1;
        List<MemberState> reachable =
                states.stream().filter(StartupChecks::isReachable).toList();
        if (reachable.size()
                < (forced || findFinalPosition(ownIndex, states).isPresent() ? quorumSize : states.size())) {
            return Optional.of("there is no leader, and no answer from "
                    + listMembers(states, state -> !isReachable(state))
                    + "; start every member, or, if one is lost for good, run " + FORCE_COMMAND);
        }
        MemberState newest = Collections.max(reachable, LOG_ORDER);
        List<Long> storeIds = reachable.stream()
                .filter(state -> state.hasStoreId() && (hasChanges(state) || state.equals(newest)))
                .map(MemberState::getStoreId)
                .distinct()
                .toList();
        if (storeIds.size() > 1) {
            return Optional.of("the members hold different stores: "
                    + storeIds.stream()
                            .map(id -> describeStore(id) + " on "
                                    + listMembers(states, state -> state.hasStoreId() && state.getStoreId() == id))
                            .collect(Collectors.joining(", and "))
                    + "; stop the members whose --dir is wrong, and correct it or, after a restore, empty it");
        }
        Predicate<MemberState> isRelocated = state -> state.getRelocated() && hasChanges(state);
        if (reachable.stream().anyMatch(isRelocated)
                && reachable.stream().anyMatch(state -> !state.getRelocated() && hasChanges(state))) {
            return Optional.of(
                    "the directory of " + listMembers(states, isRelocated)
                            + " was last used at the addresses in its file skyshard-members, so it may be a copy from another cluster;"
                            + " correct its --dir or empty it, or, if only the addresses have changed, delete that file and restart the member");
        }
        // The epoch of a forced start comes from a clock, so that of a later one can be lower.
        Predicate<MemberState> followsOtherForcedStart =
                state -> hasChanges(state) && state.getForceId() != 0 && state.getForceId() != newest.getForceId();
        if (newest.getForceId() != 0
                && reachable.stream()
                        .filter(followsOtherForcedStart)
                        .collect(Collectors.groupingBy(MemberState::getForceId, Collectors.counting()))
                        .values()
                        .stream()
                        .anyMatch(count -> count >= quorumSize)) {
            String omittedNames =
                    listMembers(states, state -> isReachable(state) && state.getForceId() == newest.getForceId());
            return Optional.of("the log of " + omittedNames + " has the highest epoch, but missed the forced start of "
                    + listMembers(states, followsOtherForcedStart)
                    + ", whose clocks may have been wrong; to keep their writes, stop "
                    + omittedNames + " until " + FORCE_COMMAND + " has returned");
        }
        // An empty member may have been part of the quorum of the other forced start.
        Predicate<MemberState> mayFollowOtherForcedStart =
                followsOtherForcedStart.or(state -> !hasChanges(state) && state.getForceId() != newest.getForceId());
        if (!forced
                && newest.getForceId() != 0
                && reachable.stream().filter(mayFollowOtherForcedStart).count() >= quorumSize) {
            Optional<String> conflict = checkForcedStart(states);
            if (conflict.isPresent()) {
                return conflict;
            }
        }
        if (!hasChanges(newest) && reachable.stream().anyMatch(MemberState::getDamaged)) {
            return Optional.of("the data of " + listMembers(states, MemberState::getDamaged)
                    + " is unreadable, and no member has any other; restore a backup");
        }
        Predicate<MemberState> mayHaveLostWrites =
                state -> isReachable(state) && (!hasChanges(state) || state.getMissingZxid() > newest.getLastZxid());
        if (!forced
                && hasChanges(newest)
                && !newest.getRestored()
                && reachable.stream().filter(mayHaveLostWrites).count() >= quorumSize) {
            return Optional.of("the directories of " + listMembers(states, mayHaveLostWrites)
                    + ", a majority, are empty or damaged, so the newest log (" + describePosition(newest)
                    + ") may lack acknowledged writes; correct their --dir, or accept the loss with " + FORCE_COMMAND);
        }
        return Optional.empty();
    }

    /** Checks that a forced start need not choose between two earlier ones, whose epochs come from clocks that may have been wrong. */
    static Optional<String> checkForcedStart(List<MemberState> states) {
        Predicate<MemberState> followsForcedStart =
                state -> isReachable(state) && hasChanges(state) && state.getForceId() != 0;
        return states.stream().filter(followsForcedStart).max(LOG_ORDER).flatMap(newest -> {
            Predicate<MemberState> followsOther = followsForcedStart.and(
                    state -> state.getForceId() != newest.getForceId() && state.getEpoch() != newest.getEpoch());
            String otherNames = listMembers(states, followsOther);
            return otherNames.isEmpty()
                    ? Optional.empty()
                    : Optional.of(
                            listMembers(states, followsForcedStart.and(followsOther.negate())) + " and " + otherNames
                                    + " follow different forced starts; stop the members that missed the later one ("
                                    + otherNames
                                    + ", if all clocks were right), move their directories aside, start them empty, and run "
                                    + FORCE_COMMAND);
        });
    }

    /**
     * Returns the position at which the previous process of member {@code ownIndex} stopped in order, if this process may use that
     * record and a reachable log has reached the position.
     */
    static Optional<MemberState> findFinalPosition(int ownIndex, List<MemberState> states) {
        ShutdownClaim claim = ShutdownClaim.newBuilder()
                .setMemberIndex(ownIndex)
                .setIncarnation(states.get(ownIndex).getIncarnation())
                .build();
        return ShutdownRegistry.findUsableRecord(
                        claim,
                        states.stream().map(MemberState::getShutdownsList).toList(),
                        states.size())
                .map(record -> StartupPolicy.createPosition(record.getEpoch(), record.getLastZxid()))
                .filter(position -> states.stream()
                        .anyMatch(state -> isReachable(state) && LOG_ORDER.compare(state, position) >= 0));
    }

    static boolean isReachable(MemberState state) {
        return state.getPhase() != MemberPhase.MEMBER_PHASE_UNREACHABLE;
    }

    /** Returns whether anything has been written to the member's store. */
    static boolean hasChanges(MemberState state) {
        return state.hasStoreId() ? state.getStoreId() != StoreIdentity.UNUSED : state.getLastZxid() >= 0;
    }

    private static String describePosition(MemberState state) {
        return "epoch " + state.getEpoch() + ", zxid 0x" + Long.toHexString(state.getLastZxid());
    }

    private static String listMembers(List<MemberState> states, Predicate<MemberState> filter) {
        return IntStream.range(0, states.size())
                .filter(index -> filter.test(states.get(index)))
                .mapToObj(index -> "metadata-" + index)
                .collect(Collectors.joining(" and "));
    }
}
