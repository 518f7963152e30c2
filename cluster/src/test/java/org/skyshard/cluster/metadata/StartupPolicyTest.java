package org.skyshard.cluster.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.skyshard.cluster.proto.MemberPhase;
import org.skyshard.cluster.proto.MemberState;
import org.skyshard.cluster.proto.ShutdownRecord;

class StartupPolicyTest {
    private static MemberState createState(MemberPhase phase, long epoch, long lastZxid) {
        return MemberState.newBuilder()
                .setPhase(phase)
                .setEpoch(epoch)
                .setLastZxid(lastZxid)
                .build();
    }

    @Test
    void startsBareQuorumThatContainsNewestLogInAnyOrder() {
        for (int seed = 0; seed < 2000; seed++) {
            Random random = new Random(seed);
            int memberCount = 1 + 2 * random.nextInt(3);
            List<MemberState> states = new ArrayList<>();
            int runningCount = random.nextInt(memberCount / 2 + 1);
            for (int index = 0; index < memberCount; index++) {
                states.add(createState(
                        index < runningCount ? MemberPhase.MEMBER_PHASE_ELECTING : MemberPhase.MEMBER_PHASE_WAITING,
                        random.nextInt(3),
                        random.nextInt(4)));
            }
            Collections.shuffle(states, random);
            for (int step = 0; step < 200; step++) {
                int index = random.nextInt(memberCount);
                if (StartupPolicy.chooseAction(index, states, false) == StartupPolicy.Action.VOTE) {
                    states.set(
                            index,
                            states.get(index).toBuilder()
                                    .setPhase(MemberPhase.MEMBER_PHASE_ELECTING)
                                    .build());
                }
            }
            List<MemberState> voters = states.stream()
                    .filter(state -> state.getPhase() == MemberPhase.MEMBER_PHASE_ELECTING)
                    .toList();
            assertThat(voters).as("seed %d", seed).hasSize(memberCount / 2 + 1);
            assertThat(Collections.max(voters, StartupPolicy.LOG_ORDER))
                    .usingComparator(StartupPolicy.LOG_ORDER)
                    .isEqualTo(Collections.max(states, StartupPolicy.LOG_ORDER));
        }
    }

    @Test
    void ordersForcedEpochsByTime() {
        Instant first = Instant.parse("2027-01-01T00:00:00Z");
        assertThat(StartupPolicy.computeForcedEpoch(5, 0, first.plusSeconds(1)))
                .isGreaterThan(StartupPolicy.computeForcedEpoch(9, 99_999, first));
        for (Instant wrongTime : List.of(Instant.EPOCH, Instant.parse("2200-01-01T00:00:00Z"))) {
            assertThat(StartupPolicy.computeForcedEpoch(5, 7, wrongTime)).isEqualTo(1012);
        }
    }

    @Test
    void keepsRepeatedForcedEpochsBehindTheClock() {
        Instant first = Instant.parse("2027-01-01T00:00:00Z");
        long firstEpoch = StartupPolicy.computeForcedEpoch(5, 0, first);
        long secondEpoch = StartupPolicy.computeForcedEpoch(firstEpoch + 1, 99_999, first.plusSeconds(20));
        assertThat(secondEpoch)
                .isStrictlyBetween(firstEpoch + 1, StartupPolicy.computeForcedEpoch(5, 0, first.plusSeconds(40)));
    }

    @Test
    void votesWithoutAMemberOnlyIfALogReachesTheRecordedShutdown() {
        MemberState unreachable = MemberState.getDefaultInstance();
        MemberState survivor = createState(MemberPhase.MEMBER_PHASE_ELECTING, 2, 5);
        MemberState witness = survivor.toBuilder()
                .addShutdowns(ShutdownRecord.newBuilder()
                        .setMemberIndex(0)
                        .setEpoch(2)
                        .setLastZxid(7))
                .build();
        MemberState current = createState(MemberPhase.MEMBER_PHASE_WAITING, 2, 7);
        MemberState outdated = createState(MemberPhase.MEMBER_PHASE_WAITING, 2, 6);
        assertThat(StartupPolicy.chooseAction(0, List.of(current, witness, unreachable), false))
                .isEqualTo(StartupPolicy.Action.VOTE);
        assertThat(List.of(
                        StartupPolicy.chooseAction(0, List.of(outdated, witness, unreachable), false),
                        StartupPolicy.chooseAction(0, List.of(current, survivor, unreachable), false),
                        StartupPolicy.chooseAction(2, List.of(unreachable, witness, current), false),
                        StartupPolicy.chooseAction(
                                0, List.of(current, witness, survivor, unreachable, unreachable), false)))
                .containsOnly(StartupPolicy.Action.WAIT);
    }

    @Test
    void doesNotReplaceUnreadableDataByEmptyCluster() {
        MemberState damaged = createState(MemberPhase.MEMBER_PHASE_WAITING, -1, -1).toBuilder()
                .setDamaged(true)
                .build();
        assertThat(StartupPolicy.chooseAction(0, List.of(damaged), false)).isEqualTo(StartupPolicy.Action.WAIT);
    }
}
