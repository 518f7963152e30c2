package org.skyshard.tap.security;

import com.google.common.base.Throwables;
import com.google.common.collect.Comparators;
import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JOSEObjectType;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.KeySourceException;
import com.nimbusds.jose.jwk.source.JWKSource;
import com.nimbusds.jose.jwk.source.JWKSourceBuilder;
import com.nimbusds.jose.jwk.source.RateLimitReachedException;
import com.nimbusds.jose.proc.BadJOSEException;
import com.nimbusds.jose.proc.DefaultJOSEObjectTypeVerifier;
import com.nimbusds.jose.proc.JWSVerificationKeySelector;
import com.nimbusds.jose.proc.SecurityContext;
import com.nimbusds.jose.util.DefaultResourceRetriever;
import com.nimbusds.jose.util.Resource;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.proc.DefaultJWTClaimsVerifier;
import com.nimbusds.jwt.proc.DefaultJWTProcessor;
import java.io.Closeable;
import java.io.IOException;
import java.net.MalformedURLException;
import java.net.URL;
import java.nio.charset.StandardCharsets;
import java.text.ParseException;
import java.time.Duration;
import java.time.Instant;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import java.util.stream.Collectors;
import org.skyshard.cluster.concurrent.Concurrency;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;

/** Verifies the signature, issuer, audience and lifetime of a JWT. Thread-safe. */
final class JwtVerifier implements AutoCloseable {
    /** Separates the provider's users from configured accounts, whose names cannot contain a colon. */
    static final String NAME_PREFIX = "oidc:";

    private static final int MAX_KEY_SET_BYTES = 1 << 20;

    /** How long keys, and the verification of a token, are trusted without asking the provider whether it removed a key. */
    private static final Duration KEY_LIFETIME = Duration.ofMinutes(1);

    /** An unknown key ID causes a fetch, which anyone can provoke. */
    private static final Duration MINIMUM_FETCH_INTERVAL = Duration.ofSeconds(1);

    private static final Duration OUTAGE_TOLERANCE = Duration.ofHours(1);

    /** {@code expirationTime} is when the credentials must be verified again. */
    record Identity(User user, Instant expirationTime) {}

    private final OidcSettings settings;
    private final String userClaim;
    private final JWKSource<SecurityContext> keySource;
    private final DefaultJWTProcessor<SecurityContext> processor = new DefaultJWTProcessor<>();

    JwtVerifier(OidcSettings settings) {
        this(settings, KEY_LIFETIME);
    }

    /** Keys are fetched in the background after a third of {@code keyLifetime}, so that no request waits for a hung provider. */
    JwtVerifier(OidcSettings settings, Duration keyLifetime) {
        int fetchTimeoutMillis = Math.toIntExact(keyLifetime.toMillis() / 12);
        this.settings = settings;
        userClaim = Objects.requireNonNullElse(settings.userClaim(), "sub");
        Set<JWSAlgorithm> algorithms = new HashSet<>(JWSAlgorithm.Family.RSA);
        algorithms.addAll(JWSAlgorithm.Family.EC);
        try {
            keySource = JWKSourceBuilder.create(settings.jwksUrl().toURL(), url -> fetchKeys(url, fetchTimeoutMillis))
                    .cache(keyLifetime.toMillis(), 2L * fetchTimeoutMillis)
                    .refreshAheadCache(keyLifetime.toMillis() / 2, true)
                    .rateLimited(MINIMUM_FETCH_INTERVAL.toMillis())
                    .outageTolerant(OUTAGE_TOLERANCE.toMillis())
                    .build();
        } catch (MalformedURLException e) {
            throw new SkyshardException(ErrorCode.INVALID_INPUT, "invalid jwks_url " + settings.jwksUrl(), e);
        }
        processor.setJWSKeySelector(new JWSVerificationKeySelector<>(algorithms, keySource));
        processor.setJWSTypeVerifier(
                new DefaultJOSEObjectTypeVerifier<>(JOSEObjectType.JWT, new JOSEObjectType("at+jwt"), null));
        processor.setJWTClaimsSetVerifier(new DefaultJWTClaimsVerifier<>(
                settings.audience(),
                new JWTClaimsSet.Builder().issuer(settings.issuer()).build(),
                Set.of("exp", userClaim)));
    }

    /**
     * The library holds its cache's lock during a fetch, and its timeout limits only each read. The fetch must therefore end before
     * the requests that wait for that lock time out, after twice {@code timeoutMillis}.
     */
    private static Resource fetchKeys(URL url, int timeoutMillis) throws IOException {
        long totalMillis = 3L * timeoutMillis / 2;
        try {
            return Concurrency.callWithTimeout(
                    () -> new DefaultResourceRetriever(timeoutMillis, timeoutMillis, MAX_KEY_SET_BYTES)
                            .retrieveResource(url),
                    Duration.ofMillis(totalMillis));
        } catch (ExecutionException e) {
            throw new IOException(Throwables.getRootCause(e).getMessage(), e);
        } catch (TimeoutException e) {
            throw new IOException("the fetch took over " + totalMillis + " ms", e);
        }
    }

    Identity verifyToken(String token) {
        try {
            JWTClaimsSet claims = processor.process(token, null);
            String name = claims.getStringClaim(userClaim);
            if (name == null || name.isEmpty() || claims.getExpirationTime() == null) {
                throw new BadJOSEException("claim " + userClaim + " or exp is empty");
            }
            // Names are stored and hashed as UTF-8, in which an unpaired surrogate would become '?'.
            if (!StandardCharsets.UTF_8.newEncoder().canEncode(name)) {
                throw new BadJOSEException("claim " + userClaim + " is not valid Unicode");
            }
            // Anyone can enter another person's address. Providers that manage the addresses themselves omit the claim.
            if (userClaim.equals("email")
                    && !Objects.toString(claims.getClaim("email_verified"), "true")
                            .equals("true")) {
                throw new BadJOSEException("claim email_verified is not true");
            }
            Set<String> groups = claims.getClaim(Objects.requireNonNullElse(settings.groupsClaim(), "groups"))
                            instanceof List<?> values
                    ? values.stream()
                            .filter(String.class::isInstance)
                            .map(String.class::cast)
                            .collect(Collectors.toUnmodifiableSet())
                    : Set.of();
            boolean operator = settings.operatorGroup() != null && groups.contains(settings.operatorGroup());
            return new Identity(
                    new User(NAME_PREFIX + name, operator, false, groups),
                    Comparators.min(
                            claims.getExpirationTime().toInstant(),
                            Instant.now().plus(KEY_LIFETIME)));
        } catch (RateLimitReachedException e) {
            throw new SkyshardException(
                    ErrorCode.UNAUTHENTICATED,
                    "invalid bearer token: its key was not among the identity provider's keys a moment ago",
                    e);
        } catch (KeySourceException e) {
            throw new SkyshardException(
                    ErrorCode.UNAVAILABLE, "cannot load the identity provider's keys: " + e.getMessage(), e);
        } catch (ParseException | BadJOSEException | JOSEException e) {
            throw new SkyshardException(ErrorCode.UNAUTHENTICATED, "invalid bearer token: " + e.getMessage(), e);
        }
    }

    @Override
    public void close() {
        try {
            ((Closeable) keySource).close();
        } catch (IOException e) {
            throw SkyshardException.classify(e);
        }
    }
}
