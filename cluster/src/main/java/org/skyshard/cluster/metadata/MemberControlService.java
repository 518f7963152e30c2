package org.skyshard.cluster.metadata;

import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.time.Duration;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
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
import org.skyshard.cluster.proto.ShutdownRecords;
import org.skyshard.cluster.rpc.RpcErrors;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The requests that a metadata member answers on its control port, whether or not its ZooKeeper runs. */
final class MemberControlService extends MemberServiceGrpc.MemberServiceImplBase {
    private static final Logger LOG = LoggerFactory.getLogger(MemberControlService.class);
    private static final Duration PROBE_TIMEOUT = Duration.ofMillis(500);
    private static final Duration SERVING_TIMEOUT = Duration.ofMillis(500);
    private static final int BACKUP_BUFFER_BYTES = 1 << 20;

    private final MetadataMember member;
    private final int memberCount;
    private final MemberStorage storage;
    private final MemberClient client;
    private final MemberFlags flags = new MemberFlags();
    private final Queue<CompletableFuture<Boolean>> servingWaiters = new ConcurrentLinkedQueue<>();

    MemberControlService(MetadataMember member, int memberCount, MemberStorage storage, MemberClient client) {
        this.member = member;
        this.memberCount = memberCount;
        this.storage = storage;
        this.client = client;
    }

    /** Answers the pending {@link #awaitServing} requests. */
    void notifyServing() {
        servingWaiters.forEach(waiter -> waiter.complete(true));
        servingWaiters.removeIf(CompletableFuture::isDone);
    }

    @Override
    public void getMemberState(EmptyMessage request, StreamObserver<MemberState> observer) {
        RpcErrors.sendResponse(observer, member::getReportedState);
    }

    @Override
    public void awaitServing(EmptyMessage request, StreamObserver<MemberState> observer) {
        if (member.isServing()) {
            getMemberState(request, observer);
            return;
        }
        CompletableFuture<Boolean> waiter = new CompletableFuture<>();
        servingWaiters.removeIf(CompletableFuture::isDone);
        servingWaiters.add(waiter);
        var _ = waiter.completeOnTimeout(false, SERVING_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
                .thenRun(() -> getMemberState(request, observer));
    }

    @Override
    public void updateFlag(FlagRequest request, StreamObserver<FlagState> observer) {
        RpcErrors.sendResponse(
                observer,
                () -> flags.updateFlag(request).setMemberCount(memberCount).build());
    }

    @Override
    public void getAllowance(QuotaRequest request, StreamObserver<Quota> observer) {
        RpcErrors.sendResponse(observer, () -> {
            EmbeddedZooKeeper running = member.getZooKeeper();
            if (running == null || !member.isServing()) {
                throw new SkyshardException(ErrorCode.UNAVAILABLE, "this member is not part of a quorum");
            }
            return Quota.newBuilder()
                    .setByteCount(HeapQuota.computeQuota(
                            running.getTree(),
                            request.getPath(),
                            member.getSmallestHeapBytes(),
                            request.getMaximumBytes()))
                    .build();
        });
    }

    @Override
    public void forceStart(ForceRequest request, StreamObserver<EmptyMessage> observer) {
        LOG.warn("an operator allowed a start without the writes of unreachable, empty or damaged members");
        RpcErrors.sendResponse(observer, () -> {
            member.allowForcedStart(request);
            return EmptyMessage.getDefaultInstance();
        });
    }

    @Override
    public void probeMember(ProbeRequest request, StreamObserver<MemberState> observer) {
        RpcErrors.sendResponse(observer, () -> client.fetchState(request.getMemberIndex(), PROBE_TIMEOUT));
    }

    @Override
    public void recordShutdown(ShutdownRecord request, StreamObserver<EmptyMessage> observer) {
        member.getShutdowns().addRecord(request);
        RpcErrors.sendResponse(observer, EmptyMessage::getDefaultInstance);
    }

    @Override
    public void claimShutdown(ShutdownClaim request, StreamObserver<ShutdownRecords> observer) {
        RpcErrors.sendResponse(
                observer,
                () -> ShutdownRecords.newBuilder()
                        .addAllRecords(member.getShutdowns().claimRecord(request))
                        .build());
    }

    @Override
    public void createBackup(EmptyMessage request, StreamObserver<FileBlock> observer) {
        try {
            EmbeddedZooKeeper running = member.getZooKeeper();
            if (running == null) {
                throw EmbeddedZooKeeper.createLeaderChangeException();
            }
            storage.writeBackup(
                    running,
                    new BufferedOutputStream(
                            new BlockOutputStream((ServerCallStreamObserver<FileBlock>) observer),
                            BACKUP_BUFFER_BYTES));
            observer.onCompleted();
        } catch (IOException | RuntimeException failure) {
            observer.onError(RpcErrors.toStatusException(failure));
        }
    }
}
