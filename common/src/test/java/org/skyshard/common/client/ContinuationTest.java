package org.skyshard.common.client;

import static org.assertj.core.api.Assertions.assertThatCode;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class ContinuationTest {
    @Test
    @ExpectedToFail(value = "FAIL59", withExceptions = AssertionError.class)
    void completesADownloadWhoseTokenExpires() throws IOException {
        HttpServer server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        String url = "http://127.0.0.1:" + server.getAddress().getPort();
        server.createContext("/tap", exchange -> sendSegments(exchange, url));
        server.start();
        try (TapClient client = new TapClient(url);
                TapResult result = client.openResult("1", "parquet")) {
            assertThatCode(result.body()::readAllBytes).doesNotThrowAnyException();
        } finally {
            server.stop(0);
        }
    }

    /** The token is valid only for the first request, whose link has expired. A request without links gets the file's byte. */
    private static void sendSegments(HttpExchange exchange, String url) throws IOException {
        exchange.getResponseHeaders().add("Content-Type", ResultSegment.MEDIA_TYPE);
        exchange.getResponseHeaders().add(TapHeaders.ROW_COUNT, "1");
        String query = exchange.getRequestURI().getQuery();
        exchange.sendResponseHeaders(query.contains("OFFSET=") ? 401 : 200, 0);
        try (DataOutputStream output = new DataOutputStream(exchange.getResponseBody())) {
            if (query.contains("LINKS=true")) {
                ResultSegment.writeLink(new ResultSegment.Link(1, 0, "/missing", List.of(url)), output);
            } else {
                ResultSegment.writeBytes(ByteBuffer.wrap(new byte[] {7}), output);
            }
            ResultSegment.writeEnd(output);
        }
    }
}
