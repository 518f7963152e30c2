package org.skyshard.common.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.Base64;
import java.util.List;
import org.junit.jupiter.api.Test;

class ContinuationTest {
    @Test
    void readsTheExpiryOfAJwtOnly() {
        Instant expiry = Instant.ofEpochSecond(2_000_000_000);
        String token = createJwt(expiry);
        for (Credentials credentials :
                List.of(Credentials.createBearer(token), Credentials.createBasic("oidc", token))) {
            assertThat(credentials.expiresBefore(expiry.plusSeconds(1))).isTrue();
            assertThat(credentials.expiresBefore(expiry)).isFalse();
        }
        assertThat(List.of(Credentials.NONE, Credentials.createBearer("token"), Credentials.createBasic("a.b", "!.c")))
                .noneMatch(credentials -> credentials.expiresBefore(Instant.MAX));
    }

    private static String createJwt(Instant expiry) {
        byte[] claims = ("{\"exp\":" + expiry.getEpochSecond() + "}").getBytes(StandardCharsets.UTF_8);
        return "e30." + Base64.getUrlEncoder().withoutPadding().encodeToString(claims) + ".signature";
    }

    @Test
    void completesADownloadWhoseTokenExpires() throws IOException {
        HttpServer server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        String url = "http://127.0.0.1:" + server.getAddress().getPort();
        server.createContext("/tap", exchange -> sendSegments(exchange, url));
        server.start();
        try (TapClient client = new TapClient(
                        url, Credentials.createBearer(createJwt(Instant.now().plusSeconds(60))));
                TapResult result = client.openResult("1", "parquet")) {
            assertThatCode(result.body()::readAllBytes).doesNotThrowAnyException();
        } finally {
            server.stop(0);
        }
    }

    /** The token is valid only for the first request, whose link has expired. A request without links gets the file's byte. */
    private static void sendSegments(HttpExchange exchange, String url) throws IOException {
        exchange.getResponseHeaders().add(TapHeaders.ROW_COUNT, "1");
        String query = exchange.getRequestURI().getQuery();
        boolean allowsLinks = query.contains("LINKS=true");
        exchange.getResponseHeaders()
                .add("Content-Type", allowsLinks ? ResultSegment.MEDIA_TYPE : "application/vnd.apache.parquet");
        exchange.sendResponseHeaders(query.contains("OFFSET=") ? 401 : 200, 0);
        try (DataOutputStream output = new DataOutputStream(exchange.getResponseBody())) {
            if (allowsLinks) {
                ResultSegment.writeLink(new ResultSegment.Link(1, 0, "/missing", List.of(url)), output);
                ResultSegment.writeEnd(output);
            } else {
                output.write(7);
            }
        }
    }
}
