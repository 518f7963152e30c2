package org.skyshard.cluster.metadata;

import com.google.common.util.concurrent.FutureCallback;
import com.google.common.util.concurrent.Futures;
import com.google.common.util.concurrent.ListenableFuture;
import com.google.common.util.concurrent.MoreExecutors;
import com.google.common.util.concurrent.Uninterruptibles;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import java.io.IOException;
import java.io.OutputStream;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;
import org.skyshard.cluster.concurrent.Concurrency;
import org.skyshard.cluster.file.FileBlocks;
import org.skyshard.cluster.proto.EmptyMessage;
import org.skyshard.cluster.proto.FileBlock;
import org.skyshard.cluster.proto.FlagRequest;
import org.skyshard.cluster.proto.FlagState;
import org.skyshard.cluster.proto.ForceRequest;
import org.skyshard.cluster.proto.MemberServiceGrpc;
import org.skyshard.cluster.proto.MemberState;
import org.skyshard.cluster.proto.ProbeRequest;
import org.skyshard.cluster.proto.Quota;
import org.skyshard.cluster.proto.QuotaRequest;
import org.skyshard.cluster.proto.ShutdownClaim;
import org.skyshard.cluster.proto.ShutdownRecord;
import org.skyshard.cluster.rpc.GrpcChannels;
import org.skyshard.cluster.rpc.RpcErrors;
import org.skyshard.cluster.security.NodeCredentials;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;

/** Calls the control service of the metadata members. Thread-safe. */
public final class MemberClient implements AutoCloseable {
    private static final Duration SELECTION_TIMEOUT = Duration.ofSeconds(1);
    private static final Duration QUOTA_TIMEOUT = Duration.ofSeconds(5);

    private final List<MemberAddress> members;
    private final GrpcChannels channels;

    public MemberClient(List<MemberAddress> members, @Nullable NodeCredentials credentials) {
        this.members = members;
        channels = new GrpcChannels(credentials);
    }

    /** Returns the state of each member; the phase of one that does not answer is UNREACHABLE. */
    public List<MemberState> fetchStates(Duration timeout) {
        return Concurrency.mapInParallel(members, member -> {
            try {
                return createStub(member, timeout).getMemberState(EmptyMessage.getDefaultInstance());
            } catch (StatusRuntimeException _) {
                return MemberState.getDefaultInstance();
            }
        });
    }

    /**
     * Returns the first member that reports an established quorum, or else any member that answers within a second. It
     * uses no virtual thread, so that an overload does not delay it.
     */
    Optional<MemberAddress> findBestMember() {
        CompletableFuture<MemberAddress> serving = new CompletableFuture<>();
        Queue<MemberAddress> answering = new ConcurrentLinkedQueue<>();
        for (MemberAddress member : members) {
            Futures.addCallback(
                    createFutureStub(member, SELECTION_TIMEOUT).awaitServing(EmptyMessage.getDefaultInstance()),
                    new FutureCallback<>() {
                        @Override
                        public void onSuccess(@Nullable MemberState state) {
                            answering.add(member);
                            if (state != null && MetadataMember.isServing(state)) {
                                serving.complete(member);
                            }
                        }

                        @Override
                        public void onFailure(Throwable failure) {}
                    },
                    MoreExecutors.directExecutor());
        }
        try {
            return Optional.ofNullable(Uninterruptibles.getUninterruptibly(serving, SELECTION_TIMEOUT));
        } catch (ExecutionException | TimeoutException _) {
            return Optional.ofNullable(answering.peek());
        }
    }

    /** Sends the request to all members at once, and returns their answers in the order of arrival. */
    List<ListenableFuture<FlagState>> updateFlag(FlagRequest request, Duration timeout) {
        return Futures.inCompletionOrder(members.stream()
                .map(member -> createFutureStub(member, timeout).updateFlag(request))
                .toList());
    }

    /** Returns the first answer, or {@code maximumBytes} if there is none, as from members of an earlier version. */
    long fetchQuota(String path, long maximumBytes) {
        QuotaRequest request = QuotaRequest.newBuilder()
                .setPath(path)
                .setMaximumBytes(maximumBytes)
                .build();
        for (ListenableFuture<Quota> answer : Futures.inCompletionOrder(members.stream()
                .map(member -> createFutureStub(member, QUOTA_TIMEOUT).getAllowance(request))
                .toList())) {
            try {
                return answer.get().getByteCount();
            } catch (ExecutionException _) {
                // Another member may answer.
            } catch (InterruptedException interruption) {
                throw Concurrency.restoreInterrupt(interruption);
            }
        }
        return maximumBytes;
    }

    /** Returns the state of one member, waiting for a connection; its phase is UNREACHABLE after {@code timeout}. */
    MemberState fetchState(int index, Duration timeout) {
        try {
            return createStub(members.get(index), timeout)
                    .withWaitForReady()
                    .getMemberState(EmptyMessage.getDefaultInstance());
        } catch (StatusRuntimeException _) {
            return MemberState.getDefaultInstance();
        }
    }

    /** Returns the state of the process that member {@code observerIndex} takes for member {@code index}, like {@link #fetchState}. */
    MemberState probeMember(int observerIndex, int index, Duration timeout) {
        return tryProbeMember(observerIndex, index, timeout).orElse(MemberState.getDefaultInstance());
    }

    /** As {@link #probeMember}, but returns nothing if the observer itself does not answer. */
    Optional<MemberState> tryProbeMember(int observerIndex, int index, Duration timeout) {
        try {
            return Optional.of(createStub(members.get(observerIndex), timeout)
                    .probeMember(ProbeRequest.newBuilder().setMemberIndex(index).build()));
        } catch (StatusRuntimeException _) {
            return Optional.empty();
        }
    }

    /** Sends {@code claim} to the members at {@code indexes}, and returns the records of each that answers. */
    List<List<ShutdownRecord>> claimShutdown(List<Integer> indexes, ShutdownClaim claim, Duration timeout) {
        return Concurrency.mapInParallel(indexes, index -> tryClaimShutdown(index, claim, timeout)).stream()
                .flatMap(Optional::stream)
                .toList();
    }

    private Optional<List<ShutdownRecord>> tryClaimShutdown(int index, ShutdownClaim claim, Duration timeout) {
        try {
            return Optional.of(
                    createStub(members.get(index), timeout).claimShutdown(claim).getRecordsList());
        } catch (StatusRuntimeException failure) {
            // A member of an earlier version holds no record that this version uses.
            return failure.getStatus().getCode() == Status.Code.UNIMPLEMENTED
                    ? Optional.of(List.of())
                    : Optional.empty();
        }
    }

    /** Sends {@code record} to the members at {@code indexes}. Without it they only wait for more members. */
    void reportShutdown(List<Integer> indexes, ShutdownRecord record, Duration timeout) {
        ShutdownClaim claim = ShutdownClaim.newBuilder()
                .setMemberIndex(record.getMemberIndex())
                .setIncarnation(record.getIncarnation())
                .build();
        var _ = Concurrency.mapInParallel(indexes, index -> {
            try {
                var _ = createStub(members.get(index), timeout).claimShutdown(claim);
                return createStub(members.get(index), timeout).recordShutdown(record);
            } catch (StatusRuntimeException _) {
                return EmptyMessage.getDefaultInstance();
            }
        });
    }

    /** Lets the reachable members elect a leader; writes that only unreachable members have are lost. */
    public void forceStart() {
        List<MemberState> states = fetchStates(Duration.ofSeconds(10));
        StartupChecks.checkForcedStart(states).ifPresent(reason -> {
            throw new SkyshardException(ErrorCode.CONFLICT, reason);
        });
        forceStart(members.stream()
                .filter(member -> StartupChecks.isReachable(states.get(member.index())))
                .toList());
    }

    void forceStart(List<MemberAddress> reachable) {
        if (reachable.size() <= members.size() / 2) {
            throw new SkyshardException(
                    ErrorCode.UNAVAILABLE,
                    "only " + reachable.size() + " of " + members.size()
                            + " metadata members are reachable; start a majority, with empty directories if necessary");
        }
        ForceRequest request = ForceRequest.newBuilder()
                .setForceId(new SecureRandom().nextLong())
                .addAllReachableIndexes(
                        reachable.stream().map(MemberAddress::index).toList())
                .build();
        for (MemberAddress member : reachable) {
            RpcErrors.invokeCall(
                    () -> createStub(member, Duration.ofSeconds(10)).forceStart(request));
        }
    }

    /** Writes a consistent backup of the leader, which includes every write acknowledged before this call. */
    public void writeBackup(OutputStream output) throws IOException {
        List<MemberState> states = fetchStates(Duration.ofSeconds(10));
        MemberAddress leader = StartupPolicy.findLeader(states)
                .map(state -> members.get(states.indexOf(state)))
                .orElseThrow(() -> new SkyshardException(
                        ErrorCode.UNAVAILABLE, "no metadata leader is reachable; see 'skyshard metadata status'"));
        try {
            Iterator<FileBlock> blocks =
                    createStub(leader, Duration.ofMinutes(30)).createBackup(EmptyMessage.getDefaultInstance());
            while (blocks.hasNext()) {
                FileBlocks.verifyBlock(blocks.next()).writeTo(output);
            }
        } catch (StatusRuntimeException failure) {
            throw RpcErrors.toSkyshardException(failure);
        }
    }

    @Override
    public void close() {
        channels.close();
    }

    private MemberServiceGrpc.MemberServiceFutureStub createFutureStub(MemberAddress member, Duration timeout) {
        return MemberServiceGrpc.newFutureStub(channels.getChannel(member.getNodeId(), member.getControlAddress()))
                .withExecutor(MoreExecutors.directExecutor())
                .withWaitForReady()
                .withDeadlineAfter(timeout);
    }

    private MemberServiceGrpc.MemberServiceBlockingStub createStub(MemberAddress member, Duration timeout) {
        return MemberServiceGrpc.newBlockingStub(channels.getChannel(member.getNodeId(), member.getControlAddress()))
                .withDeadlineAfter(timeout);
    }
}
