package org.skyshard.tap;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.eclipse.jetty.server.Handler;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.server.Response;
import org.eclipse.jetty.util.Callback;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HttpListenerTest {
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void runsRequestsOnTheSelectedKindOfThread(boolean usesVirtualThreads, @TempDir Path directory) throws Exception {
        CompletableFuture<Thread> thread = new CompletableFuture<>();
        Handler handler = new Handler.Abstract() {
            @Override
            public boolean handle(Request request, Response response, Callback callback) {
                thread.complete(Thread.currentThread());
                callback.succeeded();
                return true;
            }
        };
        try (HttpListener listener = new HttpListener(
                        new TapOptions("127.0.0.1", 0, directory, null),
                        null,
                        Duration.ofMinutes(2),
                        usesVirtualThreads,
                        handler);
                Socket socket = new Socket(InetAddress.getLoopbackAddress(), listener.getPort())) {
            socket.getOutputStream().write("GET / HTTP/1.0\r\n\r\n".getBytes(StandardCharsets.UTF_8));
            assertThat(thread.get().isVirtual()).isEqualTo(usesVirtualThreads);
        }
    }
}
