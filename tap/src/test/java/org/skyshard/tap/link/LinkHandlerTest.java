package org.skyshard.tap.link;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.Closer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.time.InstantSource;
import java.util.Arrays;
import java.util.Random;
import java.util.concurrent.atomic.LongAdder;
import org.eclipse.jetty.server.Server;
import org.eclipse.jetty.server.ServerConnector;
import org.eclipse.jetty.util.thread.QueuedThreadPool;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.skyshard.cluster.file.FileInfo;
import org.skyshard.cluster.file.LocalFileStore;

class LinkHandlerTest {
    /** The stalled clients exceed both the threads and the large buffers. */
    @Test
    @Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void servesALinkBesideStalledClients(@TempDir Path directory) throws Exception {
        byte[] contents = new byte[2 << 20];
        new Random(1).nextBytes(contents);
        LocalFileStore files = new LocalFileStore(directory, 0);
        FileInfo file = files.writeFile("jobs/a/result-1/part_1", contents);
        LinkSigner signer = new LinkSigner(() -> new byte[] {1}, InstantSource.system());
        String target = signer.signRange(new FileRange(file.name(), 0, contents.length, file.checksum()));
        Server server = new Server(new QueuedThreadPool(16));
        ServerConnector connector = new ServerConnector(server, 1, 1);
        connector.setHost("127.0.0.1");
        connector.setIdleTimeout(0);
        connector.setAcceptedSendBufferSize(16 << 10);
        server.addConnector(connector);
        server.setHandler(new LinkHandler(signer, files, _ -> {}, (_, _) -> {}, new LongAdder()));
        server.start();
        try (Closer closer = Closer.create()) {
            for (int index = 0; index < 70; index++) {
                assertThat(closer.register(requestLink(connector, target))
                                .getInputStream()
                                .readNBytes(12))
                        .asString(ISO_8859_1)
                        .isEqualTo("HTTP/1.1 200");
            }
            byte[] response = closer.register(requestLink(connector, target))
                    .getInputStream()
                    .readAllBytes();
            assertThat(Arrays.mismatch(
                            Arrays.copyOfRange(response, response.length - contents.length, response.length), contents))
                    .isEqualTo(-1);
        } finally {
            server.stop();
        }
    }

    private static Socket requestLink(ServerConnector connector, String target) throws IOException {
        Socket socket = new Socket();
        socket.setReceiveBufferSize(128 << 10);
        socket.connect(new InetSocketAddress(InetAddress.getLoopbackAddress(), connector.getLocalPort()));
        socket.getOutputStream().write(("GET " + target + " HTTP/1.0\r\n\r\n").getBytes(ISO_8859_1));
        return socket;
    }
}
