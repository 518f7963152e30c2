package org.skyshard.common.client;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TruncatedHeaderTest {
    private static final String RESPONSE =
            "HTTP/1.1 303 See Other\r\nLocation: /tap/async/12345678\r\nContent-Length: 0\r\n\r\n";

    @ParameterizedTest
    @ValueSource(strings = {"See", "Location: /tap", "1234", "Content-Length: "})
    void repeatsASubmissionWhoseResponseEndsWithinItsHeaders(String lastText) throws IOException {
        try (ServerSocket server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
                TapClient client = new TapClient("http://127.0.0.1:" + server.getLocalPort())) {
            String prefix = RESPONSE.substring(0, RESPONSE.indexOf(lastText) + lastText.length());
            Thread.startVirtualThread(
                    () -> List.of(prefix, RESPONSE).forEach(response -> sendResponse(server, response)));

            assertThat(client.submitJob(new TapQuery("SELECT 1", "csv"))).isEqualTo("12345678");
        }
    }

    private static void sendResponse(ServerSocket server, String response) {
        try (Socket socket = server.accept()) {
            socket.getOutputStream().write(response.getBytes(US_ASCII));
            socket.shutdownOutput();
            socket.getInputStream().transferTo(OutputStream.nullOutputStream());
        } catch (IOException _) {
            // The client has reset the connection, or the test has ended.
        }
    }
}
