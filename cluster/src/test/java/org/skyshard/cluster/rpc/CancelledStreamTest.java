package org.skyshard.cluster.rpc;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.net.HostAndPort;
import com.google.protobuf.ByteString;
import io.grpc.Context;
import io.grpc.stub.StreamObserver;
import java.lang.management.BufferPoolMXBean;
import java.lang.management.ManagementFactory;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.skyshard.cluster.proto.FileBlock;
import org.skyshard.cluster.proto.FileServiceGrpc;
import org.skyshard.cluster.proto.ReadFileRequest;

class CancelledStreamTest {
    private static final int MESSAGE_BYTES = 1 << 20;
    private static final int STREAM_COUNT = 400;

    /** Sends one message of the requested length. */
    private static final class BlockService extends FileServiceGrpc.FileServiceImplBase {
        @Override
        public void readFile(ReadFileRequest request, StreamObserver<FileBlock> observer) {
            observer.onNext(FileBlock.newBuilder()
                    .setData(ByteString.copyFrom(new byte[(int) request.getLength()]))
                    .build());
            observer.onCompleted();
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void freesTheBuffersOfUnreadMessages(boolean cancelsContext) throws Exception {
        try (RpcServer server = new RpcServer("worker-0", "127.0.0.1", 0, null);
                GrpcChannels channels = new GrpcChannels(null)) {
            server.addService(new BlockService());
            var stub = FileServiceGrpc.newBlockingV2Stub(
                    channels.getChannel("worker-0", HostAndPort.fromParts("127.0.0.1", server.getPort())));
            // The first round fills the allocator's arenas, whose count depends on the machine.
            cancelStreams(stub, cancelsContext);
            long initialBytes = getDirectBytes();
            cancelStreams(stub, cancelsContext);
            assertThat(getDirectBytes() - initialBytes).isLessThan((long) STREAM_COUNT * MESSAGE_BYTES / 4);
        }
    }

    /** Each stream is cancelled after a later and longer one has been read, so its message has usually arrived. */
    private static void cancelStreams(FileServiceGrpc.FileServiceBlockingV2Stub stub, boolean cancelsContext)
            throws Exception {
        ReadFileRequest request =
                ReadFileRequest.newBuilder().setLength(MESSAGE_BYTES).build();
        for (int index = 0; index < STREAM_COUNT; index++) {
            try (Context.CancellableContext context = Context.current().withCancellation()) {
                var unread = context.call(() -> stub.readFile(request));
                var longer = stub.readFile(
                        request.toBuilder().setLength(2L * MESSAGE_BYTES).build());
                assertThat(longer.read().getData().size()).isEqualTo(2 * MESSAGE_BYTES);
                assertThat(longer.read()).isNull();
                if (!cancelsContext) {
                    unread.cancel("the reader was closed", null);
                }
            }
        }
    }

    private static long getDirectBytes() {
        return ManagementFactory.getPlatformMXBeans(BufferPoolMXBean.class).stream()
                .filter(pool -> pool.getName().equals("direct"))
                .mapToLong(BufferPoolMXBean::getMemoryUsed)
                .sum();
    }
}
