package org.skyshard.tap.security;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Preconditions;
import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.crypto.ECDSASigner;
import com.nimbusds.jose.jwk.Curve;
import com.nimbusds.jose.jwk.ECKey;
import com.nimbusds.jose.jwk.JWKSet;
import com.nimbusds.jose.jwk.gen.ECKeyGenerator;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.SignedJWT;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.time.Instant;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Tag("process")
class JwtVerifierTest {
    @TempDir
    Path directory;

    private ECKey key;
    private Path keysFile;
    private OidcSettings settings;

    @BeforeEach
    void writeKeys() throws Exception {
        key = new ECKeyGenerator(Curve.P_256).generate();
        keysFile = Files.writeString(directory.resolve("keys.json"), new JWKSet(key).toString());
        settings = new OidcSettings("provider", "skyshard", keysFile.toUri(), "email", null, null);
    }

    @Test
    void refusesAnUnverifiedEmailAddress() throws Exception {
        try (JwtVerifier verifier = new JwtVerifier(settings)) {
            for (Object verified : new Object[] {true, "true", null}) {
                assertThat(verifier.verifyToken(signToken(verified)).user().name())
                        .isEqualTo("oidc:a@example.org");
            }
            for (Object verified : new Object[] {false, "false"}) {
                assertThatThrownBy(() -> verifier.verifyToken(signToken(verified)))
                        .hasMessageContaining("email_verified");
            }
        }
    }

    /** Opening a named pipe for writing blocks until the verifier opens it for reading. */
    @Test
    @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void refreshesTheKeysWithoutARequest() throws Exception {
        Path pipe = createPipe();
        try (JwtVerifier verifier = new JwtVerifier(settings, Duration.ofSeconds(6))) {
            assertThat(verifier.verifyToken(signToken(true))).isNotNull();
            Files.move(pipe, keysFile, StandardCopyOption.ATOMIC_MOVE);
            try (OutputStream output = Files.newOutputStream(keysFile)) {
                Files.delete(keysFile);
                output.write(new JWKSet(key).toString().getBytes(UTF_8));
            }
        }
    }

    /** The background fetch reads a named pipe that stays open and empty until the cached keys have expired. */
    @Test
    @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void acceptsATokenOfAKnownKeyDuringASlowFetch() throws Exception {
        Path pipe = createPipe();
        String token = signToken(true);
        Duration keyLifetime = Duration.ofSeconds(6);
        try (JwtVerifier verifier = new JwtVerifier(settings, keyLifetime)) {
            var _ = verifier.verifyToken(token);
            Files.move(pipe, keysFile, StandardCopyOption.ATOMIC_MOVE);
            try (var _ = Files.newOutputStream(keysFile)) {
                Files.delete(keysFile);
                Thread.sleep(keyLifetime);
                assertThatCode(() -> verifier.verifyToken(token)).doesNotThrowAnyException();
            }
        }
    }

    private Path createPipe() throws Exception {
        Path pipe = directory.resolve("pipe");
        int exitStatus = new ProcessBuilder("mkfifo", pipe.toString()).start().waitFor();
        Preconditions.checkState(exitStatus == 0, "mkfifo exited with status %s", exitStatus);
        return pipe;
    }

    private String signToken(Object emailVerified) throws JOSEException {
        SignedJWT token = new SignedJWT(
                new JWSHeader(JWSAlgorithm.ES256),
                new JWTClaimsSet.Builder()
                        .issuer("provider")
                        .audience("skyshard")
                        .claim("email", "a@example.org")
                        .claim("email_verified", emailVerified)
                        .claim("exp", Instant.now().getEpochSecond() + 3600)
                        .build());
        token.sign(new ECDSASigner(key));
        return token.serialize();
    }
}
