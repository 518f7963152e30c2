package org.skyshard.common.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.InstanceOfAssertFactories.STRING;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.Instant;
import java.util.Base64;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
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
        assertThat(downloadResult(Instant.now().plusSeconds(60), false))
                .singleElement(STRING)
                .endsWith("LINKS=false");
    }

    @Test
    void renewsAnExpiredLinkWhileTheTokenIsValid() throws IOException {
        List<String> queries = downloadResult(Instant.now().plus(Duration.ofDays(365)), true);
        assertThat(queries.getFirst()).endsWith("LINKS=true");
        assertThat(queries.getLast()).endsWith("OFFSET=0");
    }

    /** Checks the result's bytes, and returns the query strings of the requests. */
    private static List<String> downloadResult(Instant tokenExpiry, boolean acceptsRenewals) throws IOException {
        List<String> queries = new CopyOnWriteArrayList<>();
        HttpServer server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        String url = "http://127.0.0.1:" + server.getAddress().getPort();
        server.createContext("/tap", exchange -> {
            queries.add(exchange.getRequestURI().getQuery());
            sendSegments(exchange, url, acceptsRenewals);
        });
        server.start();
        try (TapClient client = new TapClient(url, Credentials.createBearer(createJwt(tokenExpiry)));
                TapResult result = client.openResult("1", "parquet")) {
            assertThat(result.body()).hasBinaryContent(new byte[] {7});
        } finally {
            server.stop(0);
        }
        return queries;
    }

    /** The link of the first response has expired. A renewal, or a request without links, gets the file's byte. */
    private static void sendSegments(HttpExchange exchange, String url, boolean acceptsRenewals) throws IOException {
        exchange.getResponseHeaders().add(TapHeaders.ROW_COUNT, "1");
        String query = exchange.getRequestURI().getQuery();
        boolean isRenewal = query.contains("OFFSET=");
        boolean hasSegments = isRenewal || query.contains("LINKS=true");
        exchange.getResponseHeaders()
                .add("Content-Type", hasSegments ? ResultSegment.MEDIA_TYPE : "application/vnd.apache.parquet");
        exchange.sendResponseHeaders(isRenewal && !acceptsRenewals ? 401 : 200, 0);
        try (DataOutputStream output = new DataOutputStream(exchange.getResponseBody())) {
            if (!hasSegments) {
                output.write(7);
                return;
            }
            if (isRenewal) {
                ResultSegment.writeBytes(ByteBuffer.wrap(new byte[] {7}), output);
            } else {
                ResultSegment.writeLink(new ResultSegment.Link(1, 0, "/missing", List.of(url)), output);
            }
            ResultSegment.writeEnd(output);
        }
    }
}
