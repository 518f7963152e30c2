package org.skyshard.cluster.metadata;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.grpc.Status;
import io.grpc.stub.StreamObserver;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.skyshard.cluster.file.LocalFileStore;
import org.skyshard.cluster.proto.EmptyMessage;
import org.skyshard.cluster.proto.ForceRequest;
import org.skyshard.cluster.proto.MemberPhase;
import org.skyshard.cluster.proto.MemberServiceGrpc;
import org.skyshard.cluster.proto.MemberState;
import org.skyshard.cluster.proto.ProbeRequest;
import org.skyshard.cluster.rpc.RpcErrors;
import org.skyshard.cluster.rpc.RpcServer;
import org.skyshard.common.SkyshardException;

/** Starts members with directories or addresses that are not theirs. */
class MemberIdentityTest extends MemberFixture {
    private void createStore(String jobName) throws IOException {
        startMembers(0, 1, 2);
        awaitQuorum();
        createEntry(0, "/jobs/" + jobName);
        for (int index = 0; index < 3; index++) {
            assertThat(listJobs(index)).contains(jobName);
        }
    }

    /** Stops the members, and moves their directories to names with {@code label}. */
    private void unmountDirectories(String label, int... indexes) throws IOException {
        for (int index : indexes) {
            stopMember(index);
            Files.move(configureMember(index).dataDirectory(), directory.resolve(label + index));
        }
    }

    private void mountDirectories(String label, int... indexes) throws IOException {
        for (int index : indexes) {
            stopMember(index);
            LocalFileStore.deleteTree(configureMember(index).dataDirectory());
            Files.move(directory.resolve(label + index), configureMember(index).dataDirectory());
        }
    }

    private void stopMember(int index) {
        if (members.containsKey(index)) {
            members.remove(index).close();
        }
    }

    private void assertRestartRecovers(String... jobNames) throws IOException {
        stopAllMembers();
        startMembers(0, 1, 2);
        awaitQuorum();
        assertThat(listJobs(2)).containsExactly(jobNames);
    }

    @Test
    void refusesDirectoryOfAnotherCluster() throws IOException {
        createStore("foreign");
        assertRestartRecovers("foreign");
        unmountDirectories("foreign", 0, 1, 2);
        createStore("own");
        unmountDirectories("own", 2);
        mountDirectories("foreign", 2);
        startMembers(2);
        awaitWaitReason(2, "but the leader serves the store created at");

        stopAllMembers();
        startMembers(0, 1, 2);
        awaitWaitReason(0, "on metadata-0 and metadata-1, and the store created at");
        mountDirectories("own", 2);
        assertRestartRecovers("own");
    }

    @Test
    void refusesCopyThatHasRunInAnotherCluster() throws IOException {
        createStore("own");
        stopAllMembers();
        for (int index = 0; index < 3; index++) {
            copyTree(configureMember(index).dataDirectory(), directory.resolve("own" + index));
        }
        String ownAddresses = addresses;
        addresses = MemberAddress.allocateLocalAddresses(3);
        createStore("staging");
        stopAllMembers();
        addresses = ownAddresses;
        mountDirectories("own", 0, 1);
        startMembers(0, 1, 2);
        awaitWaitReason(0, "the directory of metadata-2 was last used at");
        mountDirectories("own", 2);
        assertRestartRecovers("own");
    }

    @Test
    void keepsLogIfMembersOnceStartedWithoutTheirVolumes() throws IOException {
        createStore("own");
        unmountDirectories("own", 0, 1, 2);
        startMembers(0, 1, 2);
        awaitQuorum();
        mountDirectories("own", 0);
        startMembers(0);
        awaitWaitReason(0, "the leader serves an empty store");
        stopAllMembers();
        mountDirectories("own", 1);
        assertRestartRecovers("own");
    }

    @Test
    void waitsIfAMajorityIsEmptyAndKeepsLogsThatAForcedStartOmitted() throws IOException {
        createStore("old");
        stopMember(2);
        createEntry(0, "/jobs/new");
        unmountDirectories("own", 0, 1);
        startMembers(0, 1, 2);
        awaitWaitReason(2, "metadata-0 and metadata-1, a majority, are empty or damaged");

        forceStart();
        mountDirectories("own", 0);
        startMembers(0);
        awaitQuorum();
        assertThat(listJobs(0)).containsExactly("old");
        assertThat(configureMember(0).dataDirectory().resolve("replaced"))
                .isDirectoryRecursivelyContaining("glob:**/log.*");
    }

    @Test
    void forcedStartOmitsNoMemberThatTheCommandHasReached() throws IOException {
        createStore("own");
        stopAllMembers();
        unmountDirectories("own", 0, 1);
        startMembers(0, 1);
        try (MemberClient client = openClient()) {
            assertThatThrownBy(() -> client.forceStart(MemberAddress.parseAddresses(addresses)))
                    .isInstanceOf(SkyshardException.class);
        }
        await().during(Duration.ofSeconds(3))
                .atMost(TIMEOUT)
                .until(() -> members.values().stream()
                        .allMatch(member -> member.getState().getPhase() == MemberPhase.MEMBER_PHASE_WAITING));
        startMembers(2);
        forceStart();
        assertThat(listJobs(0)).containsExactly("own");
    }

    @Test
    void omittedMemberDoesNotOverruleAForcedStart() throws IOException {
        createStore("old");
        stopAllMembers();
        copyTree(configureMember(2).dataDirectory(), directory.resolve("old2"));
        for (int restart = 0; restart < 2; restart++) {
            assertRestartRecovers("old");
        }
        unmountDirectories("own", 0, 1);
        mountDirectories("old", 2);
        startMembers(1, 2);
        forceStart();
        createEntry(2, "/jobs/new");
        stopAllMembers();
        mountDirectories("own", 0);
        assertRestartRecovers("new", "old");
    }

    /** Leaves the members stopped, with a forced start on member 0 and a later one, with a lower epoch, on the others. */
    private void forceTwoStartsWithDescendingEpochs() throws IOException {
        createStore("old");
        stopAllMembers();
        // The first forced start gets the epoch of a clock that is far ahead of that of the second.
        for (int index = 0; index < 2; index++) {
            new MemberStorage(configureMember(index).dataDirectory()).raiseAcceptedEpoch(1L << 30);
        }
        startMembers(0, 1);
        forceStart();
        unmountDirectories("own", 0, 1);
        startMembers(1, 2);
        forceStart();
        createEntry(2, "/jobs/new");
        stopAllMembers();
        mountDirectories("own", 0);
    }

    @Test
    void interruptedCatchUpDoesNotRestoreOmittedLogWithHigherEpoch() throws IOException {
        forceTwoStartsWithDescendingEpochs();
        startMembers(1, 2);
        forceStart();
        // The occupied port ends each catch-up of member 0 after its preparation.
        try (ServerSocket _ = new ServerSocket(
                configureMember(0).getOwnAddress().clientPort(), 1, InetAddress.getLoopbackAddress())) {
            startMembers(0);
            await().atMost(TIMEOUT)
                    .until(() -> members.get(0).getState().getForceId()
                            == members.get(1).getState().getForceId());
            stopAllMembers();
        }

        assertRestartRecovers("new", "old");
        assertThat(configureMember(0).dataDirectory().resolve("replaced")).isNotEmptyDirectory();
    }

    @Test
    void waitsIfLaterForcedStartHasLowerEpoch() throws IOException {
        forceTwoStartsWithDescendingEpochs();

        startMembers(0, 1, 2);

        awaitWaitReason(0, "missed the forced start of metadata-1 and metadata-2");
        stopMember(0);
        forceStart();
        startMembers(0);
        awaitQuorum();
        assertRestartRecovers("new", "old");
    }

    /** A ZooKeeper without a {@link MetadataMember} votes at once, like a member that has run throughout a partition. */
    @Test
    void followsNoRunningMemberThatLaterForcedStartWithLowerEpochHasOmitted() throws IOException {
        forceTwoStartsWithDescendingEpochs();
        startMembers(1, 2);
        forceStart();
        assertOmittedMemberIsNotFollowed();
    }

    @Test
    void followsNoOmittedMemberAfterForcedStartOfServingQuorum() throws IOException {
        forceTwoStartsWithDescendingEpochs();
        startMembers(1, 2);
        forceStart();
        forceStart();
        assertOmittedMemberIsNotFollowed();
    }

    private void assertOmittedMemberIsNotFollowed() throws IOException {
        stopMember(2);
        long epoch = members.get(1).getState().getEpoch();
        try (EmbeddedZooKeeper _ = new EmbeddedZooKeeper(
                configureMember(0), configureMember(0).dataDirectory().resolve("current"))) {
            MemberState state = await().atMost(TIMEOUT)
                    .until(
                            members.get(1)::getState,
                            current -> current.getPhase() == MemberPhase.MEMBER_PHASE_WAITING
                                    || current.getEpoch() > epoch);
            assertThat(state.getEpoch()).isEqualTo(epoch);
        }

        startMembers(2);
        forceStart();
        assertThat(listJobs(1)).containsExactlyInAnyOrder("new", "old");
    }

    @Test
    void refusesForcedStartThatWouldChooseBetweenTwoEarlierOnes() throws IOException {
        forceTwoStartsWithDescendingEpochs();
        startMembers(0, 2);

        assertThatThrownBy(this::forceStart)
                .hasMessageContaining("metadata-0 and metadata-2 follow different forced starts");

        unmountDirectories("omitted", 0);
        startMembers(0);
        forceStart();
        assertThat(listJobs(0)).containsExactlyInAnyOrder("new", "old");
    }

    @Test
    void waitsIfEmptyMemberMayHaveFollowedLaterForcedStart() throws IOException {
        forceTwoStartsWithDescendingEpochs();
        unmountDirectories("lost", 1);

        startMembers(0, 1, 2);

        awaitWaitReason(0, "metadata-0 and metadata-2 follow different forced starts");
        unmountDirectories("omitted", 0);
        startMembers(0);
        forceStart();
        assertRestartRecovers("new", "old");
    }

    /** Member 2 stands for the leader of a forced start without member 0, 20 s after the first. */
    @Test
    void runningMemberKeepsItsLogAtSecondForcedStartWithCloseEpoch() throws IOException {
        createStore("old");
        stopAllMembers();
        startMembers(0, 1);
        forceStart();
        createEntry(0, "/jobs/lost");
        stopMember(1);
        long epoch = members.get(0).getState().getEpoch() + 20;
        for (String name : List.of("acceptedEpoch", "currentEpoch")) {
            Files.writeString(getVersionDirectory(2).resolve(name), Long.toString(epoch));
        }

        try (EmbeddedZooKeeper _ = new EmbeddedZooKeeper(
                configureMember(2), configureMember(2).dataDirectory().resolve("current"))) {
            assertThat(listJobs(0)).containsExactly("old");
        }
        assertThat(configureMember(0).dataDirectory().resolve("replaced"))
                .isDirectoryRecursivelyContaining("glob:**/log.*");
    }

    /** Members 0 and 1 are simulated: a leader that is unreachable during the forced start, and its follower. */
    @Test
    void catchesUpAfterForcedStartThatServingMajorityHasIgnored() throws IOException {
        MemberState follower = MemberState.newBuilder()
                .setPhase(MemberPhase.MEMBER_PHASE_FOLLOWING)
                .setEpoch(1)
                .build();
        AtomicReference<MemberState> leader = new AtomicReference<>(MemberState.getDefaultInstance());
        try (RpcServer _ = simulateMember(0, leader::get);
                RpcServer _ = simulateMember(1, () -> follower);
                MemberClient client = openClient()) {
            startMembers(2);
            client.forceStart();
            await().atMost(TIMEOUT)
                    .until(() -> members.get(2).getState().getPhase() == MemberPhase.MEMBER_PHASE_ELECTING);

            leader.set(follower.toBuilder()
                    .setPhase(MemberPhase.MEMBER_PHASE_LEADING)
                    .build());

            await().atMost(TIMEOUT)
                    .until(() -> members.get(2).getState().getPhase() == MemberPhase.MEMBER_PHASE_CATCHING_UP);
        }
    }

    private RpcServer simulateMember(int index, Supplier<MemberState> state) throws IOException {
        MemberAddress address = configureMember(index).getOwnAddress();
        RpcServer server = new RpcServer(
                address.getNodeId(), address.host(), address.getControlAddress().getPort(), null);
        server.addService(new MemberServiceGrpc.MemberServiceImplBase() {
            @Override
            public void getMemberState(EmptyMessage request, StreamObserver<MemberState> observer) {
                RpcErrors.sendResponse(observer, state::get);
            }

            @Override
            public void forceStart(ForceRequest request, StreamObserver<EmptyMessage> observer) {
                RpcErrors.sendResponse(observer, EmptyMessage::getDefaultInstance);
            }
        });
        return server;
    }

    /** Leaves member 0 stopped with the only log that has the job "lost", and member 2 running alone after a forced start. */
    private void omitFirstMember() throws IOException {
        createStore("old");
        stopMember(2);
        createEntry(0, "/jobs/lost");
        stopMember(0);
        unmountDirectories("own", 1);
        startMembers(1, 2);
        forceStart();
        stopMember(1);
    }

    @Test
    void keepsOmittedLogAtTheNextForcedStart() throws IOException {
        omitFirstMember();
        stopMember(2);
        startMembers(0, 2);

        forceStart();

        assertThat(listJobs(0)).containsExactly("old");
        assertThat(configureMember(0).dataDirectory().resolve("replaced"))
                .isDirectoryRecursivelyContaining("glob:**/log.*");
    }

    /** A ZooKeeper without a {@link MetadataMember} votes at once. Member 2 stands for the leader of a forced start without member 0. */
    @Test
    void runningMemberFollowsTheFirstForcedStartWithoutAnOperator() throws IOException {
        createStore("old");
        stopMember(2);
        createEntry(0, "/jobs/lost");
        stopMember(1);
        Path dataDirectory = configureMember(2).dataDirectory().resolve("current");
        for (String name : List.of("acceptedEpoch", "currentEpoch")) {
            Files.writeString(getVersionDirectory(2).resolve(name), "60000000");
        }

        try (EmbeddedZooKeeper _ = new EmbeddedZooKeeper(configureMember(2), dataDirectory)) {
            assertThat(listJobs(0)).containsExactly("old");
        }
        assertThat(configureMember(0).dataDirectory().resolve("replaced"))
                .isDirectoryRecursivelyContaining("glob:**/log.*");
    }

    @Test
    void waitsIfItsLogIsAheadOfTheLeaders() throws IOException {
        createStore("old");
        stopAllMembers();
        for (int index = 0; index < 3; index++) {
            copyTree(configureMember(index).dataDirectory(), directory.resolve("old" + index));
        }
        assertRestartRecovers("old");
        stopAllMembers();
        createStore("new");
        unmountDirectories("new", 0, 1, 2);
        mountDirectories("old", 0, 1, 2);
        assertRestartRecovers("old");
        mountDirectories("new", 0);
        startMembers(0);
        awaitWaitReason(0, "is ahead of the leader's");
        stopAllMembers();
        mountDirectories("new", 1, 2);
        assertRestartRecovers("new", "old");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void keepsNewerLogWhoseEpochMembersFromOldCopiesHaveOvertaken(boolean restartsAllMembers) throws IOException {
        createStore("old");
        stopAllMembers();
        for (int index = 0; index < 3; index++) {
            copyTree(configureMember(index).dataDirectory(), directory.resolve("old" + index));
        }
        createStore("new");
        unmountDirectories("new", 0, 1, 2);
        mountDirectories("old", 0, 1, 2);
        assertRestartRecovers("old");
        assertRestartRecovers("old");
        stopMember(0);
        startMembers(0);
        awaitQuorum();
        for (int index = 0; index < 3; index++) {
            assertThat(configureMember(index).dataDirectory().resolve("replaced"))
                    .doesNotExist();
        }

        mountDirectories("new", 0);
        if (restartsAllMembers) {
            assertRestartRecovers("old");
        } else {
            startMembers(0);
            awaitQuorum();
        }

        Path replaced = configureMember(0).dataDirectory().resolve("replaced");
        assertThat(replaced).isDirectory();
        assertThat(new StoreImage(TransactionLogCursor.listFiles(replaced)[0].toPath())
                        .getTree()
                        .getNode("/jobs/new"))
                .isNotNull();
    }

    @Test
    void refusesDirectoryFromBeforeARestore() throws IOException {
        createStore("old");
        Path backup = writeBackup();
        assertRestartRecovers("old");
        createEntry(0, "/jobs/undone");
        unmountDirectories("before", 0, 1, 2);
        new MemberStorage(configureMember(1).dataDirectory()).restoreBackup(backup);
        mountDirectories("before", 2);
        startMembers(0, 1, 2);
        awaitWaitReason(1, "the members hold different stores");
        unmountDirectories("before", 2);
        assertRestartRecovers("old");
    }

    @Test
    void startsFromOneBackupRestoredIntoEveryMember() throws IOException {
        createStore("own");
        Path backup = writeBackup();
        unmountDirectories("before", 0, 1, 2);
        for (int index = 0; index < 3; index++) {
            new MemberStorage(configureMember(index).dataDirectory()).restoreBackup(backup);
        }
        assertRestartRecovers("own");
    }

    @Test
    void acceptsAnotherSpellingOfTheAddressesInARollingRestart() throws IOException {
        createStore("own");
        addresses = addresses.replace("127.0.0.1", "localhost");
        for (int index = 0; index < 3; index++) {
            stopMember(index);
            startMembers(index);
            awaitQuorum();
        }
        assertThat(listJobs(0)).containsExactly("own");
    }

    @Test
    void runningMemberKeepsItsLogAtAForcedStart() throws IOException {
        createStore("own");
        unmountDirectories("own", 0, 1);
        startMembers(0, 1);
        forceStart();
        assertThat(listJobs(0)).containsExactly("own");
        assertThat(configureMember(2).dataDirectory().resolve("replaced"))
                .isDirectoryRecursivelyContaining("glob:**/log.*");
    }

    @Test
    void refusesReplacedMember() throws IOException {
        MemberConfiguration replaced = MemberConfiguration.createLocal(addresses, 2, directory.resolve("replaced"));
        addresses = addresses.substring(0, addresses.lastIndexOf(',') + 1) + MemberAddress.allocateLocalAddresses(1);
        createStore("own");
        members.put(3, new MetadataMember(replaced));
        awaitWaitReason(3, "if this member was replaced, stop it for good");
    }

    /** The leader is simulated, because one process cannot resolve a host name in two ways. */
    @Test
    void refusesMemberWhoseHostNameHasMovedToAReplacement() throws IOException {
        MemberState leader = MemberState.newBuilder()
                .setPhase(MemberPhase.MEMBER_PHASE_LEADING)
                .setIncarnation(1)
                .build();
        MemberState replacement = MemberState.newBuilder()
                .setPhase(MemberPhase.MEMBER_PHASE_FOLLOWING)
                .setIncarnation(2)
                .build();
        MemberAddress address = configureMember(0).getOwnAddress();
        try (RpcServer server = new RpcServer(
                address.getNodeId(), address.host(), address.getControlAddress().getPort(), null)) {
            server.addService(new MemberServiceGrpc.MemberServiceImplBase() {
                @Override
                public void getMemberState(EmptyMessage request, StreamObserver<MemberState> observer) {
                    RpcErrors.sendResponse(observer, () -> leader);
                }

                @Override
                public void probeMember(ProbeRequest request, StreamObserver<MemberState> observer) {
                    RpcErrors.sendResponse(observer, () -> replacement);
                }
            });
            startMembers(2);
            awaitWaitReason(2, "metadata-0 reaches another process at");
        }
    }

    /** The simulated leader spells the addresses differently, and stops between its state and its probe. */
    @Test
    void staysInTheQuorumIfTheLeaderDoesNotAnswerAProbe() throws IOException {
        createStore("own");
        stopMember(0);
        awaitQuorum();
        MemberState leader = MemberState.newBuilder()
                .setPhase(MemberPhase.MEMBER_PHASE_LEADING)
                .setEpoch(1_000_000)
                .addAllMemberAddresses(
                        List.of(addresses.replace("127.0.0.1", "localhost").split(",")))
                .build();
        AtomicInteger probeCount = new AtomicInteger();
        MemberAddress address = configureMember(0).getOwnAddress();
        try (RpcServer server = new RpcServer(
                address.getNodeId(), address.host(), address.getControlAddress().getPort(), null)) {
            server.addService(new MemberServiceGrpc.MemberServiceImplBase() {
                @Override
                public void getMemberState(EmptyMessage request, StreamObserver<MemberState> observer) {
                    RpcErrors.sendResponse(observer, () -> leader);
                }

                @Override
                public void probeMember(ProbeRequest request, StreamObserver<MemberState> observer) {
                    probeCount.incrementAndGet();
                    observer.onError(Status.UNAVAILABLE.asException());
                }
            });
            await().atMost(TIMEOUT).until(() -> probeCount.get() >= 4);
            awaitQuorum();
        }
    }

    @Test
    void leavesTheQuorumIfItWasReplacedWhileItRan() throws IOException {
        createStore("own");
        members.put(3, members.remove(2));
        stopMember(0);
        stopMember(1);
        addresses = addresses.substring(0, addresses.lastIndexOf(',') + 1) + MemberAddress.allocateLocalAddresses(1);
        startMembers(0, 1);
        awaitWaitReason(3, "if this member was replaced, stop it for good");
        members.put(
                2, new MetadataMember(MemberConfiguration.createLocal(addresses, 2, directory.resolve("replacement"))));
        await().atMost(TIMEOUT)
                .until(() -> IntStream.range(0, 3)
                        .allMatch(index -> members.get(index).isServing()));
        awaitWaitReason(3, "if this member was replaced, stop it for good");
        members.remove(3).close();
        awaitQuorum();
        assertThat(listJobs(2)).containsExactly("own");
    }

    @Test
    void deletesNoFileOfAnotherProgram() throws IOException {
        addresses = MemberAddress.allocateLocalAddresses(1);
        Path root = configureMember(0).dataDirectory();
        List<Path> files = new ArrayList<>();
        for (String name : List.of("previous", "backup", "deleted", "damaged")) {
            files.add(
                    Files.createFile(Files.createDirectories(root.resolve(name)).resolve("notes.txt")));
        }
        assertThatThrownBy(() -> startMembers(0)).hasMessageContaining("previous was not created by Skyshard");
        Files.delete(files.removeFirst());
        startMembers(0);
        awaitQuorum();
        createEntry(0, "/jobs/first");
        writeBackup();
        assertThat(files).allMatch(Files::exists);
    }
}
