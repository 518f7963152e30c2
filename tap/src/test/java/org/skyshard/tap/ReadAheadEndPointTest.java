package org.skyshard.tap;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Random;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.eclipse.jetty.io.Content;
import org.eclipse.jetty.server.Handler;
import org.eclipse.jetty.server.HttpConnectionFactory;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.server.Response;
import org.eclipse.jetty.server.Server;
import org.eclipse.jetty.util.Callback;
import org.junit.jupiter.api.Test;

class ReadAheadEndPointTest {
    @Test
    void deliversRequestsOfAnyLengthAndFragmentationOnOneConnection() throws Exception {
        Server server = new Server();
        FailStopConnector connector = new FailStopConnector(server, 1, 1, new HttpConnectionFactory());
        connector.setHost("127.0.0.1");
        server.addConnector(connector);
        server.setHandler(new Handler.Abstract() {
            @Override
            public boolean handle(Request request, Response response, Callback callback) throws IOException {
                Content.Sink.write(response, true, "body=" + Content.Source.asString(request) + "\n", callback);
                return true;
            }
        });
        server.start();
        try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), connector.getLocalPort())) {
            socket.setTcpNoDelay(true);
            socket.setSoTimeout(20_000);
            BufferedReader responses =
                    new BufferedReader(new InputStreamReader(socket.getInputStream(), StandardCharsets.UTF_8));
            Random random = new Random(1);
            for (int round = 0; round < 1000; round++) {
                List<String> bodies = Stream.generate(
                                () -> (random.nextInt(1000) + ",").repeat(random.nextInt(1 << random.nextInt(13))))
                        .limit(random.nextInt(1, 3))
                        .toList();
                byte[] requests = bodies.stream()
                        .map(body -> "POST / HTTP/1.1\r\nHost: localhost\r\nContent-Length: " + body.length()
                                + "\r\n\r\n" + body)
                        .collect(Collectors.joining())
                        .getBytes(StandardCharsets.UTF_8);
                for (int offset = 0; offset < requests.length; ) {
                    int length = Math.min(requests.length - offset, random.nextInt(1, 2 * requests.length));
                    socket.getOutputStream().write(requests, offset, length);
                    offset += length;
                    LockSupport.parkNanos(random.nextInt(2) * 100_000L);
                }
                for (String body : bodies) {
                    assertThat(responses
                                    .lines()
                                    .filter(line -> line.startsWith("body="))
                                    .findFirst())
                            .contains("body=" + body);
                }
            }
        } finally {
            server.stop();
        }
    }
}
