package org.skyshard.cluster.metadata;

import java.io.IOException;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import org.skyshard.cluster.proto.MemberPhase;
import org.skyshard.cluster.proto.MemberState;
import org.skyshard.cluster.proto.VoteHistory;
import org.skyshard.common.SkyshardException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Tracks the position of a member's stored log, and keeps a copy of the log before a leader may overrule it. */
final class MemberRecovery {
    private static final Logger LOG = LoggerFactory.getLogger(MemberRecovery.class);

    private final MemberStorage storage;
    private final List<String> addresses;
    private final int index;
    private final long incarnation;
    private volatile MemberState storedState;
    private volatile VoteHistory voteHistory;
    private volatile long forceId;
    private volatile boolean relocated;
    private boolean wasAheadOfLeader;
    private boolean hasKeptOmittedData;

    MemberRecovery(MemberStorage storage, List<String> addresses, int index, long incarnation) throws IOException {
        this.storage = storage;
        this.addresses = addresses;
        this.index = index;
        this.incarnation = incarnation;
        storedState = storage.recoverState();
        voteHistory = storage.readVoteHistory();
        forceId = storage.readForceId();
        relocated = storage.isRelocated(addresses);
    }

    /** Returns the position of the log before ZooKeeper last started. */
    MemberState getStoredState() {
        return storedState;
    }

    VoteHistory getVoteHistory() {
        return voteHistory;
    }

    long getForceId() {
        return forceId;
    }

    boolean isRelocated() {
        return relocated;
    }

    /** ZooKeeper must not be running. */
    void reloadState() throws IOException {
        storedState = storage.recoverState();
        voteHistory = storage.readVoteHistory();
    }

    void deleteRedundantData() throws IOException {
        storage.deleteRedundantData();
        reloadState();
    }

    void compareWithLeader(MemberState leader) {
        wasAheadOfLeader |= StartupPolicy.LOG_ORDER.compare(storedState, leader) > 0;
    }

    /** Prepares the directory for an election among the reachable members of {@code states}. */
    void prepareVote(List<MemberState> states, boolean forced) throws IOException {
        MemberState newest = Collections.max(
                states.stream().filter(StartupChecks::isReachable).toList(), StartupPolicy.LOG_ORDER);
        if (!forced) {
            keepDivergentData(newest);
        } else if (!hasKeptOmittedData && StartupChecks.hasChanges(storedState) && hasDiverged(newest)) {
            keepReplacedData();
        }
        storage.prepareVote(storedState);
        continueHistory(newest, states);
        if (forced) {
            storage.raiseAcceptedEpoch(StartupPolicy.computeForcedEpoch(newest.getEpoch(), forceId, Instant.now()));
        }
    }

    /** Prepares the directory for a copy of the state of {@code leader}. */
    void prepareCatchUp(MemberState leader) throws IOException {
        storage.prepareCatchUp();
        continueHistory(leader, List.of());
    }

    private void continueHistory(MemberState leader, List<MemberState> comparedStates) throws IOException {
        VoteHistory continued =
                VoteHistories.continueHistory(voteHistory, leader.getVoteHistory(), index, incarnation, comparedStates);
        storage.writeVoteHistory(continued);
        voteHistory = continued;
    }

    private boolean hasDiverged(MemberState leader) {
        return VoteHistories.hasDiverged(voteHistory, leader.getVoteHistory(), index, incarnation);
    }

    private void keepReplacedData() throws IOException {
        LOG.warn("the leader may lack writes of this member's log, which is kept in {}", storage.keepReplacedData());
    }

    void recordZooKeeperStart() {
        hasKeptOmittedData = false;
    }

    /** Called once the member is synchronized with a leader. */
    void completeRecovery() throws IOException {
        storage.discardOldData();
        storage.recordAddresses(addresses);
        relocated = false;
    }

    /** Keeps a copy of a log that an earlier forced start has omitted. The present one has overwritten the force IDs that show it. */
    void keepOmittedData(List<MemberState> states) throws IOException {
        if (!hasKeptOmittedData
                && StartupChecks.hasChanges(storedState)
                && states.stream()
                        .anyMatch(state -> state.getEpoch() - storedState.getEpoch()
                                > StartupPolicy.MIN_FORCED_EPOCH_INCREMENT / 2)) {
            LOG.warn("a forced start has omitted this member's log, which is kept in {}", storage.keepReplacedData());
            hasKeptOmittedData = true;
        }
    }

    /** Keeps a copy of a log that may have writes which the leader lacks. */
    void keepDivergentData(MemberState leader) throws IOException {
        boolean missedForcedStart = leader.getForceId() != forceId;
        if (StartupChecks.hasChanges(storedState)
                && (wasAheadOfLeader || missedForcedStart || relocated || hasDiverged(leader))) {
            keepReplacedData();
        }
        wasAheadOfLeader = false;
        if (missedForcedStart) {
            if (leader.getForceId() != 0 && StartupPolicy.LOG_ORDER.compare(storedState, leader) > 0) {
                // An interrupted catch-up would restore this log, which would then win an election under the leader's
                // force ID.
                deleteRedundantData();
            }
            recordForceId(leader.getForceId());
        }
    }

    /** A member that follows {@code leader} has its log, even if it was paused or cut off during the forced start. */
    synchronized void adoptForceId(MemberState own, MemberState leader, long polledForceId) {
        if (own.getPhase() == MemberPhase.MEMBER_PHASE_FOLLOWING
                && own.getEpoch() == leader.getEpoch()
                && forceId == polledForceId
                && forceId != leader.getForceId()) {
            try {
                recordForceId(leader.getForceId());
            } catch (IOException failure) {
                throw SkyshardException.classify(failure);
            }
        }
    }

    synchronized void recordForceId(long id) throws IOException {
        storage.writeForceId(id);
        forceId = id;
    }
}
