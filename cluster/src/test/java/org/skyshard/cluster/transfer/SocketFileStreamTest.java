package org.skyshard.cluster.transfer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.io.Closer;
import com.google.protobuf.ByteString;
import io.grpc.BindableService;
import io.grpc.ServerServiceDefinition;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.skyshard.cluster.membership.NodeInfo;
import org.skyshard.cluster.node.NodeRole;
import org.skyshard.cluster.proto.ReadFileRequest;
import org.skyshard.cluster.rpc.BlockService;
import org.skyshard.cluster.rpc.GrpcChannels;
import org.skyshard.cluster.rpc.RpcServer;
import org.skyshard.cluster.security.CredentialsGenerator;
import org.skyshard.cluster.security.NodeCredentials;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;

class SocketFileStreamTest {
    private static final int BLOCK_BYTES = BlockService.MAXIMUM_BLOCK_BYTES;

    private final byte[] data = new byte[3 * BLOCK_BYTES];
    private final Closer closer = Closer.create();
    private final Set<Thread> serverThreads = ConcurrentHashMap.newKeySet();
    private final List<Long> callOffsets = new ArrayList<>();
    private final CompletableFuture<Boolean> testEnd = new CompletableFuture<>();
    private GrpcChannels channels;
    private NodeInfo node;

    @TempDir
    Path directory;

    /** The file's name selects what follows the first block. */
    private final class FaultyService implements BindableService, BlockService {
        @Override
        public ServerServiceDefinition bindService() {
            return ServerServiceDefinition.builder("test").build();
        }

        @Override
        public void sendBlocks(ByteString request, byte[] buffer, BlockSink sink) throws IOException {
            serverThreads.add(Thread.currentThread());
            for (int offset = 0; offset < data.length; offset += BLOCK_BYTES) {
                System.arraycopy(data, offset, buffer, BLOCK_OFFSET, BLOCK_BYTES);
                sink.sendBlock(BLOCK_BYTES, offset + BLOCK_BYTES == data.length);
                switch (ReadFileRequest.parseFrom(request).getName()) {
                    case "disconnect" -> throw new IOException("closes the connection");
                    case "fail" -> throw new SkyshardException(ErrorCode.CORRUPT_DATA, "the file is damaged");
                    case "stall" -> testEnd.join();
                    default -> {}
                }
            }
        }
    }

    @AfterEach
    void closeNodes() throws IOException {
        testEnd.complete(true);
        closer.close();
    }

    private void startNodes(NodeCredentials serverCredentials, NodeCredentials clientCredentials) {
        new Random(1).nextBytes(data);
        RpcServer server = new RpcServer("worker-0", "127.0.0.1", 0, serverCredentials);
        closer.register(server::close);
        server.addDiskBoundService(new FaultyService());
        channels = new GrpcChannels(clientCredentials);
        closer.register(channels::close);
        node = new NodeInfo("worker-0", NodeRole.WORKER, 1, "127.0.0.1", server.getPort(), "", 1, 0, "");
    }

    private NodeCredentials createCredentials(String name) throws IOException {
        CredentialsGenerator.generateCredentials(directory.resolve(name), List.of());
        return new NodeCredentials(directory.resolve(name));
    }

    private byte[] readFile(String name, Runnable availabilityCheck) throws IOException {
        ReadFileRequest request = ReadFileRequest.newBuilder()
                .setName(name)
                .setLength(data.length)
                .build();
        try (InputStream input = new SocketFileStream(
                channels, node, request, availabilityCheck, Duration.ofMinutes(1), this::openCall)) {
            return input.readAllBytes();
        }
    }

    private BulkInputStream openCall(ReadFileRequest request) {
        callOffsets.add(request.getOffset());
        ByteArrayInputStream bytes =
                new ByteArrayInputStream(data, (int) request.getOffset(), (int) request.getLength());
        return new BulkInputStream() {
            @Override
            int readBytes(byte[] buffer, int offset, int length) {
                return bytes.read(buffer, offset, length);
            }

            @Override
            public void close() {}
        };
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void reusesItsSocketAndResumesAfterItBreaks(boolean usesTls) throws IOException {
        NodeCredentials credentials = usesTls ? createCredentials("cluster") : null;
        startNodes(credentials, credentials);
        for (String name : List.of("intact", "intact", "disconnect")) {
            assertThat(Arrays.mismatch(readFile(name, () -> {}), data)).isEqualTo(-1);
        }
        assertThat(serverThreads).hasSize(1);
        assertThat(callOffsets).containsExactly((long) BLOCK_BYTES);

        assertThatThrownBy(() -> readFile("fail", () -> {}))
                .isInstanceOfSatisfying(
                        SkyshardException.class,
                        failure -> assertThat(failure.getCode()).isEqualTo(ErrorCode.CORRUPT_DATA));
        assertThatThrownBy(() -> readFile("stall", () -> {
                    throw new SkyshardException(ErrorCode.UNAVAILABLE, "no longer registered");
                }))
                .hasMessageContaining("no longer registered");
    }

    @Test
    void servesNoBlockToAnotherCluster() throws IOException {
        startNodes(createCredentials("cluster"), createCredentials("other"));
        readFile("intact", () -> {});
        assertThat(serverThreads).isEmpty();
        assertThat(callOffsets).containsExactly(0L);
    }
}
