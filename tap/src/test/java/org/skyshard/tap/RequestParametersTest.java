package org.skyshard.tap;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.Socket;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Sends raw requests, in which each character stands for one byte. */
class RequestParametersTest extends ServerFixture {
    private static final String HEADERS = " HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\n";
    private static final String FORM_HEADERS =
            "POST /tap/sync" + HEADERS + "Content-Type: application/x-www-form-urlencoded\r\n";

    @BeforeEach
    void startServer() throws Exception {
        startServer(null);
    }

    @Test
    void readsParametersThatHaveAFileName() throws Exception {
        assertThat(sendParts(
                        createPart("QUERY", "upload"),
                        createPart("RELEASE", "dr0"),
                        createPart("FORMAT", "csv"),
                        createPart("UPLOAD", "a,param:upload;b,param:query"),
                        createPart("upload", "id\n1\n"),
                        createPart("query", "id\n2\n"),
                        createPart("unknown", "\u00ff\u00fe")))
                .endsWith("\r\n\r\nid\n2\n");
        assertThat(backend.lastRequest.defaultRelease()).isEqualTo("dr0");
        assertThat(backend.lastRequest.uploads()).hasSize(2);
    }

    @ParameterizedTest
    @CsvSource({
        "Content-Transfer-Encoding, base64",
        "Content-Transfer-Encoding, Quoted-Printable",
        "Content-Transfer-Encoding, x-uuencode",
        "Content-Encoding, deflate",
        "Transfer-Encoding, chunked",
        "Content-Type, multipart/mixed; boundary=c"
    })
    void refusesAnEncodedTableOrParameter(String name, String value) throws Exception {
        for (int index = 0; index < 3; index++) {
            String[] parts = {
                createPart("QUERY", "upload"), createPart("UPLOAD", "a,param:file"), createPart("file", "aWQK\nMQo=\n")
            };
            parts[index] = addHeader(parts[index], name + ": " + value);
            assertThat(sendParts(parts)).startsWith("HTTP/1.1 400").contains("unsupported " + name, value);
        }
        assertThat(backend.lastRequest).isNull();
    }

    @ParameterizedTest
    @ValueSource(strings = {"7bit", "8BIT", "binary"})
    void readsAPartWithAnIdentityEncoding(String encoding) throws Exception {
        assertThat(sendUpload(addHeader(createPart("file", "id\n1\n"), "Content-Transfer-Encoding: " + encoding)))
                .endsWith("\r\n\r\nid\n1\n");
    }

    @Test
    void namesTheEncodingOfARequestBody() throws Exception {
        assertThat(sendRequest(FORM_HEADERS + "Content-Encoding: gzip\r\n" + formatChunkedBody("QUERY=one")))
                .startsWith("HTTP/1.1 400")
                .contains("unsupported Content-Encoding");
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "header=false | expected NAME,KEY=VALUE",
                "b,header=false | no upload named b",
                "A,HEADER=2 | header must be true or false",
                "a,heading=true | one of format, delimiter",
                "A,skip_lines=1 | skip_lines is given twice"
            })
    void refusesAnInvalidUploadOption(String option, String expectedMessage) throws Exception {
        assertThat(sendUpload(
                        createPart("file", "id\n1\n"),
                        createPart("UPLOAD_OPTION", "a,skip_lines=0"),
                        createPart("UPLOAD_OPTION", option)))
                .startsWith("HTTP/1.1 400")
                .contains(expectedMessage);
    }

    @Test
    void refusesAnUploadOptionWithoutAnUpload() throws Exception {
        assertThat(sendPost("/tap/async", "QUERY=one&UPLOAD_OPTION=a,header=false")
                        .body())
                .contains("same request as its UPLOAD");
    }

    @Test
    void refusesAPartThatExceedsTheTextLimit() throws Exception {
        assertThat(sendParts(createPart("QUERY", "one"), createPart("RELEASE", " ".repeat(16 << 20) + "dr0")))
                .startsWith("HTTP/1.1 400")
                .contains("with RELEASE, the parameters have");
    }

    @ParameterizedTest
    @ValueSource(strings = {"caf\u00e9", "caf%E9", "caf\u00e9s", "caf%E9s"})
    void refusesBytesThatAreNotUtf8(String value) throws Exception {
        backend.queuedResults.add(backend.results.get("one"));
        assertThat(sendRequest("GET /tap/sync?QUERY=" + value + HEADERS + "\r\n"))
                .startsWith("HTTP/1.1 400");
        assertThat(sendRequest(FORM_HEADERS + formatChunkedBody("QUERY=" + value)))
                .startsWith("HTTP/1.1 400");
        assertThat(sendParts(createPart("QUERY", value.replace("%E9", "\u00e9"))))
                .startsWith("HTTP/1.1 400");
        assertThat(backend.lastRequest).isNull();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 100_000})
    void readsUtf8InUrlsAndChunkedForms(int repeatCount) throws Exception {
        String expected = "\u00e9".repeat(repeatCount);
        String form = "QUERY=" + new String(expected.getBytes(UTF_8), ISO_8859_1);
        backend.results.put(expected, backend.results.get("one"));
        assertThat(sendRequest("GET /tap/sync?" + form + HEADERS + "\r\n")).startsWith("HTTP/1.1 200");
        assertThat(sendRequest(FORM_HEADERS + formatChunkedBody(form))).startsWith("HTTP/1.1 200");
    }

    @Test
    void readsAChunkedBodyToItsEndBeforeAnError() throws Exception {
        assertThat(sendRequest("POST /tap/absent" + HEADERS + formatChunkedBody("x".repeat(64 << 20))))
                .startsWith("HTTP/1.1 404");
    }

    private static String formatChunkedBody(String body) {
        return "Transfer-Encoding: chunked\r\n\r\n" + Integer.toHexString(body.length()) + "\r\n" + body
                + "\r\n0\r\n\r\n";
    }

    private static String createPart(String name, String content) {
        return "--b\r\nContent-Disposition: form-data; name=\"" + name + "\"; filename=\"" + name + "\"\r\n\r\n"
                + content + "\r\n";
    }

    private static String addHeader(String part, String header) {
        return part.replaceFirst("\r\n", "\r\n" + header + "\r\n");
    }

    private String sendUpload(String... parts) throws IOException {
        return sendParts(
                createPart("QUERY", "upload"),
                createPart("FORMAT", "csv"),
                createPart("UPLOAD", "a,param:file"),
                String.join("", parts));
    }

    private String sendParts(String... parts) throws IOException {
        return sendRequest("POST /tap/sync" + HEADERS + "Content-Type: multipart/form-data; boundary=b\r\n"
                + formatChunkedBody(String.join("", parts) + "--b--\r\n"));
    }

    private String sendRequest(String request) throws IOException {
        try (Socket socket = openSocket("")) {
            socket.getOutputStream().write(request.getBytes(ISO_8859_1));
            return new String(socket.getInputStream().readAllBytes(), UTF_8);
        }
    }
}
