package org.skyshard.tap;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.net.Socket;
import java.net.URLEncoder;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class OtherSitesTest extends ServerFixture {
    @ParameterizedTest
    @ValueSource(
            strings = {
                "DROP TABLE mydb.t",
                "/* a */ -- b\n create table mydb.t AS SELECT 1",
                "/*+ hint */ Drop TABLE IF EXISTS mydb.t"
            })
    void changesNoTableWithGetOrHead(String sql) throws Exception {
        startServer(null);
        String path = "/tap/sync?QUERY=" + URLEncoder.encode(sql, UTF_8);
        assertThat(sendGet(path).body()).contains("need the method POST");
        try (Socket socket = openSocket("HEAD " + path + " HTTP/1.0\r\nHost: localhost\r\n\r\n")) {
            assertThat(new String(socket.getInputStream().readAllBytes(), UTF_8))
                    .startsWith("HTTP/1.1 400");
        }
        assertThat(backend.lastRequest).isNull();
        var _ = sendPost(path, "");
        assertThat(backend.lastRequest.sql()).isEqualTo(sql);
    }

    @ParameterizedTest
    @CsvSource({"document, 200", "iframe, 403", "frame, 403", "embed, 403", "object, 403"})
    void acceptsOnlyTopLevelNavigationFromOtherSites(String destination, int expectedStatus) throws Exception {
        startServer(null);
        String[] headers = {"Sec-Fetch-Site", "cross-site", "Sec-Fetch-Mode", "navigate", "Sec-Fetch-Dest", destination
        };
        assertThat(sendGet("/tap/sync?QUERY=one", headers).statusCode()).isEqualTo(expectedStatus);
    }

    @ParameterizedTest
    @ValueSource(strings = {"http://localhost:1", "http://127.0.0.1", "null"})
    void refusesAnotherOriginWithoutFetchMetadata(String origin) throws Exception {
        startServer(null);
        assertThat(sendPost("/tap/sync", "QUERY=one", "Origin", origin).statusCode())
                .isEqualTo(403);
        assertThat(sendPost("/tap/sync", "QUERY=one", "Origin", server.getUrl()).statusCode())
                .isEqualTo(200);
    }

    @Test
    void acceptsTheOriginOfThePublicUrl() throws Exception {
        startServer(
                "public_url: http://survey.invalid:80/sky/\nallow_anonymous: true\nusers: [{name: admin, token_sha256: "
                        + "ab".repeat(32) + "}]\n");
        assertThat(sendPost("/tap/sync", "QUERY=one", "Origin", "http://survey.invalid")
                        .statusCode())
                .isEqualTo(200);
        assertThat(sendPost("/tap/sync", "QUERY=one", "Origin", "http://survey.invalid:81")
                        .statusCode())
                .isEqualTo(403);
    }
}
