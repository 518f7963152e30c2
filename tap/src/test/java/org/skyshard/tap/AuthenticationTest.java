package org.skyshard.tap;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.JWSObject;
import com.nimbusds.jose.Payload;
import com.nimbusds.jose.crypto.ECDSASigner;
import com.nimbusds.jose.jwk.Curve;
import com.nimbusds.jose.jwk.ECKey;
import com.nimbusds.jose.jwk.JWKSet;
import com.nimbusds.jose.jwk.gen.ECKeyGenerator;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.PlainJWT;
import com.nimbusds.jwt.SignedJWT;
import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.net.Socket;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.common.client.Credentials;
import org.skyshard.common.client.TapClient;
import org.skyshard.common.client.TapQuery;
import org.skyshard.tap.security.Passwords;

class AuthenticationTest extends ServerFixture {
    private static final String USERS = """
            users:
              - {name: first, token_sha256: "%s", password_bcrypt: "%s"}
              - {name: second, token_sha256: "%s"}
              - {name: admin, token_sha256: "%s", operator: true}
            """.formatted(
                    Passwords.hashToken("first-token"),
                    Passwords.hashPassword("pä:ss"),
                    Passwords.hashToken("second-token"),
                    Passwords.hashToken("admin-token"));

    @Test
    void acceptsOnlyConfiguredCredentials() throws Exception {
        startServer(USERS);
        for (Credentials valid : List.of(
                Credentials.createBearer("first-token"),
                Credentials.createBasic("first", "pä:ss"),
                Credentials.createBasic("first", "first-token"))) {
            backend.lastRequest = null;
            createClient(valid).fetchRows("one");
            assertThat(backend.lastRequest.user()).isEqualTo("first");
        }
        for (Credentials invalid : List.of(
                Credentials.NONE,
                Credentials.createBearer("wrong"),
                Credentials.createBasic("first", "wrong"),
                Credentials.createBasic("second", ""),
                Credentials.createBasic("admin", "first-token"),
                new Credentials("Basic ???", null))) {
            assertFailure(ErrorCode.UNAUTHENTICATED, () -> createClient(invalid).fetchRows("one"));
        }
        HttpResponse<String> response = sendGet("/tap/tables");
        assertThat(response.statusCode()).isEqualTo(401);
        assertThat(response.headers().firstValue("WWW-Authenticate").orElseThrow())
                .startsWith("Basic");
        assertThat(sendGet("/tap/capabilities").body()).contains("sso#BasicAA");
        assertThat(sendGet("/tap/availability").statusCode()).isEqualTo(200);
    }

    @Test
    void acceptsAPasswordInLatin1AsPyvoSendsIt() throws Exception {
        startServer(USERS);
        for (String password : List.of("pä:ss", "pö:ss")) {
            String encoded = Base64.getEncoder().encodeToString(("first:" + password).getBytes(ISO_8859_1));
            assertThat(sendGet("/tap/tables", "Authorization", "Basic " + encoded)
                            .statusCode())
                    .isEqualTo(password.equals("pä:ss") ? 200 : 401);
        }
    }

    @Test
    void acceptsAServiceUrlWithAFinalSlashWithoutSkippingAuthentication() throws Exception {
        startServer(USERS);
        for (String path : List.of("/tap//sync?QUERY=one", "/auth/tap//sync?QUERY=one", "/tap//async")) {
            assertThat(sendGet(path).statusCode()).isEqualTo(401);
            assertThat(sendGet(path, "Authorization", "Bearer first-token").statusCode())
                    .isEqualTo(200);
        }
        for (String path : List.of("/tap/async//phase", "//tap/sync?QUERY=one", "/auth//tap/sync?QUERY=one")) {
            assertThat(sendGet(path, "Authorization", "Bearer first-token").statusCode())
                    .isEqualTo(404);
        }
    }

    @Test
    void keepsJobsPrivateEvenFromOperators() throws Exception {
        startServer(USERS);
        TapClient owner = signIn("first");
        String jobId = owner.submitJob(new TapQuery("one", "csv"));
        TapQuery chained = new TapQuery("upload", "csv")
                .withParameter("UPLOAD", "t," + server.getUrl() + "/tap/async/" + jobId + "/results/result");
        for (TapClient other : List.of(signIn("second"), signIn("admin"))) {
            assertThat(other.listJobs(10)).isEmpty();
            assertThat(other.getText("/api/jobs")).isEqualTo("[]");
            for (String suffix : List.of(
                    "",
                    "/phase",
                    "/quote",
                    "/owner",
                    "/error",
                    "/parameters",
                    "/parameters/query",
                    "/destruction",
                    "/executionduration",
                    "/results",
                    "/results/result",
                    "/progress")) {
                assertFailure(ErrorCode.FORBIDDEN, () -> other.getText("/tap/async/" + jobId + suffix));
            }
            for (String suffix : List.of("", "/phase", "/parameters", "/destruction", "/executionduration")) {
                assertFailure(ErrorCode.FORBIDDEN, () -> other.sendJson("POST", "/tap/async/" + jobId + suffix, ""));
            }
            assertFailure(ErrorCode.FORBIDDEN, () -> other.getText("/api/jobs/" + jobId));
            assertFailure(ErrorCode.FORBIDDEN, () -> other.abortJob(jobId));

            assertFailure(ErrorCode.FORBIDDEN, () -> other.deleteJob(jobId));
        }
        assertThat(owner.openResult(jobId).readCsvRows()).hasSize(1);
        assertThatThrownBy(() -> owner.executeQuery(chained)).hasMessageContaining("does not fetch URLs");
    }

    @Test
    void reservesAdministrationForOperators() throws Exception {
        startServer(USERS + "allow_anonymous: true\n");
        String jobId = client.submitJob(new TapQuery("hold", "csv"));
        assertThat(client.listJobs(10)).isEmpty();
        assertFailure(ErrorCode.UNAUTHENTICATED, () -> client.getText("/admin/counters"));
        assertFailure(ErrorCode.FORBIDDEN, () -> signIn("first").getText("/metrics"));
        signIn("admin").sendJson("POST", "/admin/jobs/" + jobId + "/abort", "");
        assertThat(client.getJob(jobId).phase()).isEqualTo("ABORTED");
    }

    @Test
    void challengesAnAnonymousCallerWhoNeedsAnAccount() throws Exception {
        startServer(USERS + "allow_anonymous: true\n");
        String jobId = signIn("first").submitJob(new TapQuery("one", "csv"));
        for (HttpResponse<String> response : List.of(
                sendGet("/tap/async/" + jobId),
                sendGet("/auth/tap/capabilities"),
                sendPost("/auth/tap/sync", "QUERY=one"),
                sendPost("/tap/async", "QUERY=SELECT * FROM object, \"MyDB\" . targets"),
                sendPost("/tap/async", "QUERY=DROP TABLE mydb.targets"))) {
            assertThat(response.statusCode()).isEqualTo(401);
            assertThat(response.headers().firstValue("WWW-Authenticate")).isPresent();
        }
        assertThat(sendPost("/auth/tap/async", "QUERY=one", "Authorization", "Bearer first-token")
                        .headers()
                        .firstValue("Location"))
                .hasValueSatisfying(location -> assertThat(location).startsWith(server.getUrl() + "/auth/tap/async/"));
        for (String query : List.of("SELECT 'mydb.x' -- mydb.y", "SELECT mydb.ra FROM object AS mydb")) {
            assertThat(sendPost("/tap/async", "QUERY=" + query).statusCode()).isEqualTo(303);
        }
    }

    @Test
    void listsAllColumnsIfASecondRequestWouldNeedCredentials() throws Exception {
        startServer(USERS);
        assertThat(signIn("first").getText("/tap/tables?detail=min")).contains("<name>RAJ2000</name>");
    }

    @Test
    void listsAllColumnsUnderThePrefixThatRequiresCredentials() throws Exception {
        startServer(USERS + "allow_anonymous: true\n");
        assertThat(signIn("first").getText("/auth/tap/tables?detail=min")).contains("<name>RAJ2000</name>");
    }

    @Test
    void countsNoQueryWhoseResponseIsComplete() throws Exception {
        startServer("quota: {max_sync_queries: 1}");
        CompletableFuture<Void> closing = new CompletableFuture<>();
        FakeResult sample = SampleResults.createRandom(10_000, 1);
        try {
            for (String version : List.of("1.1", "1.0")) {
                backend.queuedResults.add(
                        new FakeResult(sample.columns(), sample.batches(), false, false, closing::join));
                try (Socket socket =
                        openSocket("GET /tap/sync?QUERY=one HTTP/" + version + "\r\nHost: localhost\r\n\r\n")) {
                    BufferedReader response = new BufferedReader(new InputStreamReader(socket.getInputStream(), UTF_8));
                    assertThat(response.readLine()).contains("200");
                    String lastLine = version.equals("1.1") ? "0" : "</VOTABLE>";
                    assertThat(response.lines().anyMatch(lastLine::equals)).isTrue();
                    assertThat(client.fetchRows("one")).hasSize(1);
                }
            }
        } finally {
            closing.complete(null);
        }
    }

    @Test
    void verifiesJwts() throws Exception {
        ECKey key = new ECKeyGenerator(Curve.P_256).keyID("key").generate();
        Path keySet = Files.writeString(directory.resolve("keys.json"), new JWKSet(key).toString());
        startServer("oidc: {issuer: provider, audience: skyshard, operator_group: staff, jwks_url: '" + keySet.toUri()
                + "'}");
        createClient(signToken(key, Map.of())).fetchRows("one");
        assertThat(backend.lastRequest.user()).isEqualTo("oidc:subject");
        assertFailure(
                ErrorCode.FORBIDDEN,
                () -> createClient(signToken(key, Map.of())).getText("/admin/counters"));
        assertThat(createClient(signToken(key, Map.of("groups", List.of("staff"))))
                        .getText("/admin/counters"))
                .isEqualTo("{\"worker-0\":{\"scan_bytes_read\":42}}");
        for (Credentials invalid : List.of(
                signToken(key, Map.of("iss", "other")),
                signToken(key, Map.of("aud", "other")),
                signToken(key, Map.of("exp", 1000)),
                signSubject(key, "a\\ud800"),
                signToken(new ECKeyGenerator(Curve.P_256).keyID("key").generate(), Map.of()),
                Credentials.createBearer(new PlainJWT(createClaims(Map.of())).serialize()))) {
            assertFailure(ErrorCode.UNAUTHENTICATED, () -> createClient(invalid).fetchRows("one"));
        }
    }

    /** {@code jsonSubject} is inserted into the claims as it is, so it may hold JSON escapes. */
    private static Credentials signSubject(ECKey key, String jsonSubject) throws Exception {
        JWSObject token = new JWSObject(
                new JWSHeader.Builder(JWSAlgorithm.ES256).keyID(key.getKeyID()).build(),
                new Payload(createClaims(Map.of()).toString().replace("subject", jsonSubject)));
        token.sign(new ECDSASigner(key));
        return Credentials.createBearer(token.serialize());
    }

    @Test
    void followsKeyRotationAndRejectsUnknownKeys() throws Exception {
        ECKey oldKey = new ECKeyGenerator(Curve.P_256).keyID("old").generate();
        ECKey newKey = new ECKeyGenerator(Curve.P_256).keyID("new").generate();
        Path keySet = Files.writeString(directory.resolve("keys.json"), new JWKSet(oldKey).toString());
        startServer("oidc: {issuer: provider, audience: skyshard, jwks_url: '" + keySet.toUri() + "'}");
        TapClient rotated = createClient(signToken(newKey, Map.of()));
        for (int attempt = 0; attempt < 5; attempt++) {
            assertFailure(ErrorCode.UNAUTHENTICATED, () -> rotated.fetchRows("one"));
        }
        Files.writeString(keySet, new JWKSet(newKey).toString());
        await().ignoreExceptions().until(() -> rotated.fetchRows("one").size() == 1);
        assertFailure(
                ErrorCode.UNAUTHENTICATED,
                () -> createClient(signToken(oldKey, Map.of())).fetchRows("one"));
    }

    @Test
    void enforcesQuotasForEachUser() throws Exception {
        startServer(USERS
                + "quota: {max_sync_queries: 1, max_active_jobs: 1}\nuser_quotas: {second: {max_stored_rows: 1}}");
        TapClient first = signIn("first");
        TapClient second = signIn("second");
        String jobId = first.submitJob(new TapQuery("hold", "csv"));
        assertThatThrownBy(() -> first.submitJob(new TapQuery("one", "csv"))).hasMessageContaining("max_active_jobs=1");
        first.abortJob(jobId);
        first.submitJob(new TapQuery("one", "csv"));
        second.submitJob(new TapQuery("one", "csv"));
        assertThatThrownBy(() -> second.submitJob(new TapQuery("one", "csv")))
                .hasMessageContaining("max_stored_rows=1");

        CompletableFuture<?> blocked = CompletableFuture.runAsync(() -> first.fetchRows("block"));
        await().until(() -> backend.blockedCount.get() == 1);
        assertThatThrownBy(() -> first.fetchRows("one")).hasMessageContaining("max_sync_queries=1");
        assertThat(second.fetchRows("one")).hasSize(1);
        backend.unblockLatch.countDown();
        blocked.get();
        await().ignoreExceptions().until(() -> first.fetchRows("one").size() == 1);
    }

    @Test
    void refusesAPublicAddressWithoutCredentialsOrTls() {
        assertThatThrownBy(() -> HttpListener.checkAddress("0.0.0.0", TapConfiguration.DEFAULT, false))
                .hasMessageContaining("without credentials");
        assertThatThrownBy(() -> HttpListener.checkAddress("0.0.0.0", TapConfiguration.DEFAULT, true))
                .hasMessageContaining("without TLS");
    }

    @Test
    void refusesAPublicUrlWithoutCredentials() throws Exception {
        String publicUrl = "public_url: https://archive.example.org\n";
        for (String accounts : List.of("", "users: []", "users:", "oidc:", "allow_anonymous: true")) {
            assertThatThrownBy(() -> startServer(publicUrl + accounts))
                    .hasMessageContaining("public_url https://archive.example.org without credentials");
        }
        startServer(publicUrl + USERS + "allow_anonymous: true");
        assertThat(client.fetchRows("one")).hasSize(1);
        assertFailure(ErrorCode.UNAUTHENTICATED, () -> client.getText("/admin/counters"));
    }

    @Test
    void refusesProxiedRequestsWithoutCredentials() throws Exception {
        startServer(null);
        for (String header : List.of("Forwarded", "X-Forwarded-For", "X-Real-IP")) {
            HttpResponse<String> response = sendPost("/tap/async", "QUERY=one", header, "192.0.2.1");
            assertThat(response.statusCode()).isEqualTo(403);
            assertThat(response.body()).contains("through a proxy (header " + header);
        }
    }

    @Test
    void refusesBrowserRequestsFromOtherSites() throws Exception {
        startServer(null);
        assertThat(sendPost("/tap/async", "QUERY=one", "Sec-Fetch-Site", "cross-site")
                        .statusCode())
                .isEqualTo(403);
        assertThat(sendPost("/tap/async", "QUERY=one", "Sec-Fetch-Site", "same-origin")
                        .statusCode())
                .isEqualTo(303);
        try (Socket socket =
                openSocket("GET /tap/tables HTTP/1.1\r\nHost: other.invalid\r\nConnection: close\r\n\r\n")) {
            assertThat(new String(socket.getInputStream().readAllBytes(), UTF_8))
                    .startsWith("HTTP/1.1 403");
        }
    }

    @Test
    void namesTheCauseOfAnInvalidConfiguration() {
        assertThatThrownBy(() -> startServer("user: []")).hasMessageContaining("unknown key user");
        assertThatThrownBy(() -> startServer("users:\n  - {name: first, password_bcrypt: plain}"))
                .hasMessageContaining("line 2")
                .hasMessageContaining("not a bcrypt hash");
        assertFailure(ErrorCode.INVALID_INPUT, () -> startServer(""));
        assertFailure(ErrorCode.INVALID_INPUT, () -> startServer("tls: {certificate_file: a, private_key_file: b}"));
    }

    private TapClient signIn(String user) {
        return createClient(Credentials.createBearer(user + "-token"));
    }

    private static JWTClaimsSet createClaims(Map<String, Object> overrides) {
        JWTClaimsSet.Builder claims = new JWTClaimsSet.Builder()
                .issuer("provider")
                .audience("skyshard")
                .subject("subject")
                .claim("exp", Instant.now().getEpochSecond() + 3600);
        overrides.forEach(claims::claim);
        return claims.build();
    }

    private static Credentials signToken(ECKey key, Map<String, Object> overrides) throws Exception {
        SignedJWT token = new SignedJWT(
                new JWSHeader.Builder(JWSAlgorithm.ES256).keyID(key.getKeyID()).build(), createClaims(overrides));
        token.sign(new ECDSASigner(key));
        return Credentials.createBearer(token.serialize());
    }

    private static void assertFailure(ErrorCode expectedCode, ThrowingCallable call) {
        assertThatThrownBy(call)
                .isInstanceOfSatisfying(
                        SkyshardException.class, e -> assertThat(e.getCode()).isEqualTo(expectedCode));
    }
}
