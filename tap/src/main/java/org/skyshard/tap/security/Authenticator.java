package org.skyshard.tap.security;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.base.Utf8;
import java.time.Duration;
import java.time.Instant;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.coordinator.api.UserRole;
import org.skyshard.tap.security.JwtVerifier.Identity;

/** Turns an Authorization header into a user. Thread-safe. */
public final class Authenticator implements AutoCloseable {
    private final Map<String, Account> accountsByName = new HashMap<>();
    private final Map<String, User> usersByTokenHash = new HashMap<>();
    private final @Nullable JwtVerifier jwtVerifier;
    private final boolean allowAnonymous;

    /** Verified credentials by the hash of their header: bcrypt and signature checks cost far more than a lookup. */
    private final Cache<String, Identity> verifiedIdentities = Caffeine.newBuilder()
            .maximumSize(100_000)
            .expireAfterAccess(Duration.ofMinutes(10))
            .build();

    private final PasswordChecker passwordChecker = new PasswordChecker(this::verifyPassword);

    public Authenticator(List<Account> accounts, @Nullable OidcSettings oidc, boolean allowAnonymous) {
        for (Account account : accounts) {
            if (accountsByName.put(account.name(), account) != null
                    || (account.tokenSha256() != null
                            && usersByTokenHash.put(account.tokenSha256(), createUser(account)) != null)) {
                throw new SkyshardException(
                        ErrorCode.INVALID_INPUT, "user " + account.name() + " repeats another user's name or token");
            }
        }
        jwtVerifier = oidc == null ? null : new JwtVerifier(oidc);
        this.allowAnonymous = allowAnonymous;
    }

    /** Returns false if nobody can authenticate, in which case a caller is identified by its local account. */
    public boolean hasCredentials() {
        return !accountsByName.isEmpty() || jwtVerifier != null;
    }

    public boolean allowsAnonymous() {
        return allowAnonymous || !hasCredentials();
    }

    /** Withdraws the operator role from a user who no longer has it. Only a token shows the role of an identity provider's user. */
    public UserRole limitRole(String name, UserRole role) {
        if (role != UserRole.OPERATOR
                || !hasCredentials()
                || (jwtVerifier != null && name.startsWith(JwtVerifier.NAME_PREFIX))) {
            return role;
        }
        Account account = accountsByName.get(name);
        if (account != null && account.operator()) {
            return role;
        }
        return name.equals(User.ANONYMOUS_NAME) ? UserRole.ANONYMOUS : UserRole.USER;
    }

    /** Returns the values of the WWW-Authenticate header. */
    public List<String> getChallenges() {
        return List.of("Basic realm=\"Skyshard\", charset=\"UTF-8\"", "Bearer realm=\"Skyshard\"");
    }

    /** Requires {@link #hasCredentials}. */
    public User authenticateUser(String clientAddress, @Nullable String header, boolean requiresCredentials) {
        if (header == null && allowAnonymous && !requiresCredentials) {
            return new User(User.ANONYMOUS_NAME, false);
        }
        if (header == null) {
            throw createError("authentication is required: send a bearer token, or a user name and password");
        }
        String cacheKey = Passwords.hashToken(header);
        Identity identity = verifiedIdentities.getIfPresent(cacheKey);
        if (identity == null || identity.expirationTime().isBefore(Instant.now())) {
            identity = verifyHeader(clientAddress, header);
            verifiedIdentities.put(cacheKey, identity);
        }
        return identity.user();
    }

    @Override
    public void close() {
        passwordChecker.close();
        if (jwtVerifier != null) {
            jwtVerifier.close();
        }
    }

    private Identity verifyHeader(String clientAddress, String header) {
        String[] words = header.strip().split(" +", 2);
        if (words.length == 2 && words[0].equalsIgnoreCase("Bearer")) {
            User user = usersByTokenHash.get(Passwords.hashToken(words[1]));
            if (user != null) {
                return new Identity(user, Instant.MAX);
            } else if (jwtVerifier != null) {
                return jwtVerifier.verifyToken(words[1]);
            }
            throw createError("invalid bearer token");
        } else if (words.length == 2 && words[0].equalsIgnoreCase("Basic")) {
            return verifyBasic(clientAddress, words[1]);
        }
        throw createError("unsupported Authorization header: use Bearer or Basic");
    }

    private Identity verifyBasic(String clientAddress, String encoded) {
        String[] fields;
        try {
            byte[] bytes = Base64.getDecoder().decode(encoded);
            // Python's requests, and so pyvo, encodes in Latin-1 whatever the challenge's charset.
            fields = new String(bytes, Utf8.isWellFormed(bytes) ? UTF_8 : ISO_8859_1).split(":", 2);
        } catch (IllegalArgumentException e) {
            throw createError("Basic credentials are not valid Base64");
        }
        String password = fields.length == 2 ? fields[1] : "";
        // Clients that know only Basic, such as TOPCAT, can send a bearer token as the password.
        User tokenUser = usersByTokenHash.get(Passwords.hashToken(password));
        if (tokenUser != null && tokenUser.name().equals(fields[0])) {
            return new Identity(tokenUser, Instant.MAX);
        } else if (jwtVerifier != null && fields[0].equals("oidc")) {
            return jwtVerifier.verifyToken(password);
        }
        boolean isCorrect = passwordChecker.checkPassword(clientAddress, fields[0], password);
        Account account = accountsByName.get(fields[0]);
        if (!isCorrect || account == null) {
            throw createError("wrong user name or password");
        }
        return new Identity(createUser(account), Instant.MAX);
    }

    private boolean verifyPassword(String name, String password) {
        Account account = accountsByName.get(name);
        if (account == null || account.passwordBcrypt() == null) {
            // Take as long as a real check, so that timing does not reveal which names exist.
            Passwords.hashPassword(password);
            return false;
        }
        return Passwords.verifyPassword(password, account.passwordBcrypt());
    }

    private static User createUser(Account account) {
        return new User(account.name(), account.operator());
    }

    private static SkyshardException createError(String message) {
        return new SkyshardException(ErrorCode.UNAUTHENTICATED, message);
    }
}
