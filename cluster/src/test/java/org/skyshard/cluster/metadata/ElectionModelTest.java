package org.skyshard.cluster.metadata;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.skyshard.cluster.proto.MemberPhase;
import org.skyshard.cluster.proto.MemberState;
import org.skyshard.cluster.proto.ShutdownClaim;
import org.skyshard.cluster.proto.ShutdownRecord;

/**
 * Runs {@link StartupPolicy}, {@link ShutdownRegistry} and {@link ElectionGuard} against a seeded model of ZooKeeper, in which any
 * quorum of voters may elect. Members pause, crash, stop in order, act on outdated polls, and return with empty or old disks, of
 * which a minority at a time has not synchronized with a leader.
 */
class ElectionModelTest {
    private static final int SEED_COUNT = 3000;
    private static final int STEP_COUNT = 1500;

    enum Omission {
        NONE,
        ELECTION_GUARD,
        CLAIM
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 5})
    void electsNoLeaderWithoutAnAcknowledgedWrite(int memberCount) {
        int shortcutCount = 0;
        int writeCount = 0;
        for (int seed = 0; seed < SEED_COUNT; seed++) {
            Model model = new Model(memberCount, seed, Omission.NONE);
            assertThat(model.findLoss()).as("seed %d", seed).isFalse();
            shortcutCount += model.shortcutCount;
            writeCount += model.acknowledgedZxids.size();
        }
        assertThat(shortcutCount).isGreaterThan(100);
        assertThat(writeCount).isGreaterThan(SEED_COUNT);
    }

    @ParameterizedTest
    @CsvSource({"3,ELECTION_GUARD", "5,ELECTION_GUARD", "3,CLAIM"})
    void findsALossIfARuleIsOmitted(int memberCount, Omission omission) {
        assertThat(IntStream.range(0, SEED_COUNT).anyMatch(seed -> new Model(memberCount, seed, omission).findLoss()))
                .isTrue();
    }

    private record Disk(long epoch, List<Long> zxids) {
        long getLastZxid() {
            return zxids.isEmpty() ? 0 : zxids.getLast();
        }

        MemberState getPosition() {
            return StartupPolicy.createPosition(epoch, getLastZxid());
        }
    }

    private static final class Member {
        final int index;
        final List<Disk> oldDisks = new ArrayList<>(List.of(new Disk(0, List.of())));
        Disk disk = oldDisks.getFirst();
        boolean hasLostDisk;
        boolean isPaused;
        /** 0 while the process is down. */
        long incarnation;

        MemberPhase phase = MemberPhase.MEMBER_PHASE_WAITING;
        ShutdownRegistry registry = new ShutdownRegistry();
        ElectionGuard guard = ElectionGuard.createUnrestricted();

        @Nullable
        List<MemberState> polledStates;

        Member(int index) {
            this.index = index;
        }

        boolean isActive() {
            return incarnation != 0 && !isPaused;
        }

        boolean isServing() {
            return phase == MemberPhase.MEMBER_PHASE_LEADING || phase == MemberPhase.MEMBER_PHASE_FOLLOWING;
        }

        ShutdownClaim createClaim() {
            return ShutdownClaim.newBuilder()
                    .setMemberIndex(index)
                    .setIncarnation(incarnation)
                    .build();
        }
    }

    private static final class Model {
        final List<Member> members;
        final Random random;
        final Omission omission;
        final int quorumSize;
        final List<Long> acknowledgedZxids = new ArrayList<>();
        final List<Runnable> delayedRequests = new ArrayList<>();
        long lastIncarnation;
        long lastEpoch;
        int shortcutCount;

        Model(int memberCount, int seed, Omission omission) {
            members = IntStream.range(0, memberCount).mapToObj(Member::new).toList();
            random = new Random(seed);
            quorumSize = memberCount / 2 + 1;
            this.omission = omission;
        }

        boolean findLoss() {
            for (int step = 0; step < STEP_COUNT; step++) {
                Member member = members.get(random.nextInt(members.size()));
                int choice = random.nextInt(40);
                if (choice < 6) {
                    member.isPaused = choice < 2 && member.incarnation != 0;
                } else if (member.incarnation == 0) {
                    startProcess(member);
                } else if (member.isPaused) {
                    deliverDelayedRequest();
                } else if (choice < 7) {
                    endProcess(member);
                } else if (choice < 10) {
                    stopInOrder(member);
                } else if (member.phase == MemberPhase.MEMBER_PHASE_WAITING) {
                    advanceStartup(member);
                } else if (choice < 14) {
                    member.phase = MemberPhase.MEMBER_PHASE_ELECTING;
                    StartupPolicy.findRequiredPosition(member.index, pollStates(member))
                            .ifPresent(member.guard::lowerRequiredPosition);
                } else if (member.phase == MemberPhase.MEMBER_PHASE_LEADING) {
                    proposeWrite(member);
                } else if (member.phase == MemberPhase.MEMBER_PHASE_ELECTING && !runElection()) {
                    return true;
                }
            }
            return false;
        }

        void deliverDelayedRequest() {
            if (!delayedRequests.isEmpty() && random.nextInt(4) == 0) {
                delayedRequests.remove(random.nextInt(delayedRequests.size())).run();
            }
        }

        void startProcess(Member member) {
            member.oldDisks.add(member.disk);
            long lostCount = members.stream()
                    .filter(other -> other.hasLostDisk || other == member)
                    .count();
            if (random.nextInt(3) == 0 && lostCount < quorumSize) {
                member.disk = member.oldDisks.get(random.nextInt(member.oldDisks.size()));
                member.hasLostDisk = true;
            }
            member.incarnation = ++lastIncarnation;
            member.registry = new ShutdownRegistry();
        }

        void endProcess(Member member) {
            member.incarnation = 0;
            member.polledStates = null;
            member.phase = MemberPhase.MEMBER_PHASE_WAITING;
        }

        void stopInOrder(Member member) {
            if (!member.isServing()) {
                return;
            }
            List<Member> witnesses = listReachablePeers(member);
            if (witnesses.size() == quorumSize - 1) {
                ShutdownRecord record = ShutdownRecord.newBuilder()
                        .setMemberIndex(member.index)
                        .setIncarnation(member.incarnation)
                        .setEpoch(member.disk.epoch())
                        .setLastZxid(member.disk.getLastZxid())
                        .build();
                for (Member witness : witnesses) {
                    ShutdownRegistry registry = witness.registry;
                    var _ = registry.claimRecord(member.createClaim());
                    if (random.nextInt(5) == 0) {
                        delayedRequests.add(() -> registry.addRecord(record));
                    } else {
                        registry.addRecord(record);
                    }
                }
            }
            endProcess(member);
        }

        List<Member> listReachablePeers(Member member) {
            return members.stream()
                    .filter(other -> other != member && other.isActive() && random.nextInt(10) > 0)
                    .toList();
        }

        List<MemberState> pollStates(Member member) {
            List<Member> peers = listReachablePeers(member);
            return members.stream()
                    .map(other -> other == member || peers.contains(other)
                            ? other.disk.getPosition().toBuilder()
                                    .setPhase(other.phase)
                                    .setIncarnation(other.incarnation)
                                    .addAllShutdowns(other.registry.listRecords())
                                    .build()
                            : MemberState.getDefaultInstance())
                    .toList();
        }

        /** Any member with a required position votes, as after the timeout of the bare quorum. */
        void advanceStartup(Member member) {
            List<MemberState> states = member.polledStates;
            member.polledStates = states == null ? pollStates(member) : null;
            if (states == null) {
                return;
            }
            MemberState position =
                    StartupPolicy.findRequiredPosition(member.index, states).orElse(null);
            boolean catchesUp =
                    StartupPolicy.chooseAction(member.index, states, false) == StartupPolicy.Action.CATCH_UP;
            if ((position == null && !catchesUp) || (omission != Omission.CLAIM && !claimShutdown(member))) {
                return;
            }
            if (catchesUp) {
                copyEstablishedLeader(member);
            } else {
                member.phase = MemberPhase.MEMBER_PHASE_ELECTING;
                member.guard = omission == Omission.ELECTION_GUARD
                        ? ElectionGuard.createUnrestricted()
                        : new ElectionGuard(requireNonNull(position));
                shortcutCount += states.stream().allMatch(StartupChecks::isReachable) ? 0 : 1;
            }
        }

        boolean claimShutdown(Member member) {
            ShutdownClaim claim = member.createClaim();
            return ShutdownRegistry.isClaimComplete(
                    claim,
                    listReachablePeers(member).stream()
                            .map(peer -> peer.registry.claimRecord(claim))
                            .toList(),
                    members.size());
        }

        void copyEstablishedLeader(Member member) {
            for (Member leader : members) {
                if (leader.phase == MemberPhase.MEMBER_PHASE_LEADING
                        && leader.isActive()
                        && listFollowers(leader).size() + 1 >= quorumSize) {
                    followLeader(member, leader);
                }
            }
        }

        List<Member> listFollowers(Member leader) {
            return members.stream()
                    .filter(member -> member.isActive()
                            && member.phase == MemberPhase.MEMBER_PHASE_FOLLOWING
                            && member.disk.epoch() == leader.disk.epoch())
                    .toList();
        }

        void followLeader(Member member, Member leader) {
            member.disk = leader.disk;
            member.hasLostDisk = false;
            member.phase = member == leader ? MemberPhase.MEMBER_PHASE_LEADING : MemberPhase.MEMBER_PHASE_FOLLOWING;
            member.guard.removeRestriction();
        }

        /** Returns false if the new leader lacks an acknowledged write. */
        boolean runElection() {
            List<Member> voters = new ArrayList<>(members.stream()
                    .filter(member -> member.isActive() && member.phase != MemberPhase.MEMBER_PHASE_WAITING)
                    .toList());
            if (voters.size() < quorumSize) {
                return true;
            }
            Collections.shuffle(voters, random);
            List<Member> quorum = voters.subList(0, quorumSize);
            Member leader = Collections.max(
                    quorum, Comparator.comparing(member -> member.disk.getPosition(), StartupPolicy.LOG_ORDER));
            Disk disk = leader.disk;
            if (!quorum.stream().allMatch(member -> member.guard.acceptsLeader(disk.epoch(), disk.getLastZxid()))) {
                return true;
            }
            leader.disk = new Disk(++lastEpoch, disk.zxids());
            quorum.forEach(member -> followLeader(member, leader));
            return disk.zxids().containsAll(acknowledgedZxids);
        }

        void proposeWrite(Member leader) {
            List<Long> zxids = new ArrayList<>(leader.disk.zxids());
            zxids.add((leader.disk.epoch() << 32) + zxids.size() + 1);
            leader.disk = new Disk(leader.disk.epoch(), zxids);
            List<Member> receivers = listFollowers(leader).stream()
                    .filter(_ -> random.nextInt(5) > 0)
                    .toList();
            receivers.forEach(receiver -> receiver.disk = leader.disk);
            if (receivers.size() + 1 >= quorumSize) {
                acknowledgedZxids.add(zxids.getLast());
            }
        }
    }
}
