package org.skyshard.common.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.security.cert.CertificateFactory;
import java.time.Instant;
import java.util.Base64;
import java.util.List;
import java.util.regex.Pattern;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;

/**
 * How a client authenticates itself and verifies the server.
 *
 * @param authorization the value of the Authorization header
 * @param trustedCertificates a PEM file that replaces the JDK's certificate authorities
 */
public record Credentials(
        @Nullable String authorization, @Nullable Path trustedCertificates) {
    public static final Credentials NONE = new Credentials(null, null);

    /** A nested claim of the same name can only make the expiry seem earlier. */
    private static final Pattern EXPIRY_CLAIM = Pattern.compile("\"exp\"\\s*:\\s*(\\d{1,18})");

    public static Credentials createBearer(String token) {
        return new Credentials("Bearer " + token.strip(), null);
    }

    public static Credentials createBasic(String user, String password) {
        return new Credentials(
                "Basic " + Base64.getEncoder().encodeToString((user + ":" + password).getBytes(UTF_8)), null);
    }

    /** Reads SKYSHARD_TOKEN, or SKYSHARD_USER and SKYSHARD_PASSWORD, and SKYSHARD_CA_FILE. All are optional. */
    public static Credentials readEnvironment() {
        String token = System.getenv("SKYSHARD_TOKEN");
        String user = System.getenv("SKYSHARD_USER");
        String certificates = System.getenv("SKYSHARD_CA_FILE");
        Credentials credentials = token != null
                ? createBearer(token)
                : user != null ? createBasic(user, System.getenv().getOrDefault("SKYSHARD_PASSWORD", "")) : NONE;
        return certificates == null ? credentials : credentials.withTrustedCertificates(Path.of(certificates));
    }

    public Credentials withTrustedCertificates(Path file) {
        return new Credentials(authorization, file);
    }

    /** Returns true if the token or password is a JWT that expires before {@code time}. Its signature is not verified. */
    boolean expiresBefore(Instant time) {
        if (authorization == null) {
            return false;
        }
        try {
            String secret = authorization.startsWith("Basic ")
                    ? new String(Base64.getDecoder().decode(authorization.substring("Basic ".length())), UTF_8)
                    : authorization;
            List<String> parts = Splitter.on('.').splitToList(secret);
            return parts.size() == 3
                    && EXPIRY_CLAIM
                            .matcher(new String(Base64.getUrlDecoder().decode(parts.get(1)), UTF_8))
                            .results()
                            .anyMatch(claim -> Long.parseLong(claim.group(1)) < time.getEpochSecond());
        } catch (IllegalArgumentException _) {
            return false;
        }
    }

    static SSLContext createSslContext(Path certificateFile) {
        try (InputStream input = Files.newInputStream(certificateFile)) {
            KeyStore store = KeyStore.getInstance(KeyStore.getDefaultType());
            store.load(null, null);
            for (Certificate certificate :
                    CertificateFactory.getInstance("X.509").generateCertificates(input)) {
                store.setCertificateEntry("authority" + store.size(), certificate);
            }
            TrustManagerFactory factory = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
            factory.init(store);
            SSLContext context = SSLContext.getInstance("TLS");
            context.init(null, factory.getTrustManagers(), null);
            return context;
        } catch (IOException | GeneralSecurityException e) {
            throw new SkyshardException(
                    ErrorCode.INVALID_INPUT, "cannot read the certificates in " + certificateFile + ": " + e, e);
        }
    }

    @Override
    public String toString() {
        return authorization == null ? "anonymous" : "authenticated";
    }
}
