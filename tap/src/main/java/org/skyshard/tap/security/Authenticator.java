package org.skyshard.tap.security;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.base.Utf8;
import java.time.Duration;
import java.time.Instant;
import java.util.Base64;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.coordinator.api.UserRole;
import org.skyshard.tap.security.JwtVerifier.Identity;

/** Turns an Authorization header into a user. Thread-safe. */
public final class Authenticator implements AutoCloseable {
    /** {@code identities} has verified credentials by the hash of their header: bcrypt and signature checks cost far more than a lookup. */
    private record State(UserDirectory directory, Cache<String, Identity> identities) {
        State(UserDirectory directory) {
            this(
                    directory,
                    Caffeine.newBuilder()
                            .maximumSize(100_000)
                            .expireAfterAccess(Duration.ofMinutes(10))
                            .build());
        }
    }

    private final @Nullable JwtVerifier jwtVerifier;
    private final boolean allowAnonymous;
    private final boolean hasCredentials;
    private final PasswordChecker passwordChecker = new PasswordChecker((_, input) -> verifyPassword(input));

    /** The groups in each user's latest token, for quotas and weights, which apply between requests. */
    private final Cache<String, Set<String>> claimedGroupsByUser =
            Caffeine.newBuilder().maximumSize(100_000).build();

    private volatile State state;

    public Authenticator(UserDirectory directory, @Nullable OidcSettings oidc, boolean allowAnonymous) {
        state = new State(directory);
        hasCredentials = directory.hasAccounts() || oidc != null;
        jwtVerifier = oidc == null ? null : new JwtVerifier(oidc);
        this.allowAnonymous = allowAnonymous;
    }

    /** Returns false if nobody can authenticate, in which case a caller is identified by its local account. */
    public boolean hasCredentials() {
        return hasCredentials;
    }

    /** Applies to all later requests. A server that was started with credentials keeps requiring them, also without any account. */
    public void setDirectory(UserDirectory directory) {
        if (!hasCredentials && directory.hasAccounts()) {
            throw new SkyshardException(ErrorCode.INVALID_INPUT, "the first account needs a restart of the cluster");
        }
        state = new State(directory);
    }

    public Quota getQuota(String name) {
        return state.directory.getQuota(name, listGroups(name));
    }

    public double getWeight(String name) {
        return state.directory.getWeight(listGroups(name));
    }

    /** Returns the present groups of a user who had {@code earlierGroups}. Only a token shows those of an identity provider's user. */
    public Set<String> updateGroups(String name, Set<String> earlierGroups) {
        if (jwtVerifier == null || !name.startsWith(JwtVerifier.NAME_PREFIX)) {
            return listGroups(name);
        }
        // A coordinator that takes over a job may have seen no token of its user.
        claimedGroupsByUser.asMap().putIfAbsent(name, earlierGroups);
        return state.directory.listGroups(name, earlierGroups);
    }

    private Set<String> listGroups(String name) {
        UserDirectory directory = state.directory;
        Set<String> claimedGroups = claimedGroupsByUser.getIfPresent(name);
        return directory.findAccount(name) == null && !name.startsWith(JwtVerifier.NAME_PREFIX)
                ? Set.of()
                : directory.listGroups(name, Objects.requireNonNullElse(claimedGroups, Set.of()));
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
        Account account = state.directory.findAccount(name);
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
        State current = state;
        Identity identity = current.identities.getIfPresent(cacheKey);
        if (identity == null || identity.expirationTime().isBefore(Instant.now())) {
            identity = verifyHeader(current.directory, clientAddress, header);
            current.identities.put(cacheKey, identity);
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

    private Identity verifyHeader(UserDirectory directory, String clientAddress, String header) {
        String[] words = header.strip().split(" +", 2);
        if (words.length == 2 && words[0].equalsIgnoreCase("Bearer")) {
            Account account = directory.findTokenAccount(words[1]);
            if (account != null) {
                return createIdentity(directory, account);
            } else if (jwtVerifier != null) {
                return addListedGroups(directory, jwtVerifier.verifyToken(words[1]));
            }
            throw createError("invalid bearer token");
        } else if (words.length == 2 && words[0].equalsIgnoreCase("Basic")) {
            return verifyBasic(directory, clientAddress, words[1]);
        }
        throw createError("unsupported Authorization header: use Bearer or Basic");
    }

    private Identity verifyBasic(UserDirectory directory, String clientAddress, String encoded) {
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
        Account tokenAccount = directory.findTokenAccount(password);
        if (tokenAccount != null && tokenAccount.name().equals(fields[0])) {
            return createIdentity(directory, tokenAccount);
        } else if (jwtVerifier != null && fields[0].equals("oidc")) {
            return addListedGroups(directory, jwtVerifier.verifyToken(password));
        }
        Account account = directory.findAccount(fields[0]);
        // The checker remembers outcomes, so its input includes the hash, which a reload may change.
        String hash = account == null ? "" : Objects.requireNonNullElse(account.passwordBcrypt(), "");
        if (!passwordChecker.checkPassword(clientAddress, fields[0], hash + ":" + password) || account == null) {
            throw createError("wrong user name or password");
        }
        return createIdentity(directory, account);
    }

    private static boolean verifyPassword(String hashAndPassword) {
        String[] fields = hashAndPassword.split(":", 2);
        if (fields[0].isEmpty()) {
            // Take as long as a real check, so that timing does not reveal which names exist.
            Passwords.hashPassword(fields[1]);
            return false;
        }
        return Passwords.verifyPassword(fields[1], fields[0]);
    }

    private static Identity createIdentity(UserDirectory directory, Account account) {
        return new Identity(
                new User(
                        account.name(),
                        account.operator(),
                        account.monitor(),
                        directory.listGroups(account.name(), Set.of())),
                Instant.MAX);
    }

    private Identity addListedGroups(UserDirectory directory, Identity claimed) {
        User user = claimed.user();
        claimedGroupsByUser.put(user.name(), user.groups());
        return new Identity(
                new User(user.name(), user.operator(), false, directory.listGroups(user.name(), user.groups())),
                claimed.expirationTime());
    }

    private static SkyshardException createError(String message) {
        return new SkyshardException(ErrorCode.UNAUTHENTICATED, message);
    }
}
