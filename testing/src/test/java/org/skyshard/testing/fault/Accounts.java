package org.skyshard.testing.fault;

import com.google.common.hash.Hashing;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.UUID;
import org.skyshard.common.client.Credentials;

/**
 * The credentials of release commands, of personal tables, and of other queries and jobs. Only the first may be an
 * operator's, because an operator can read a release before it is published.
 */
record Accounts(Credentials operator, Credentials tableOwner, Credentials queryUser) {
    private static final String OPERATOR_TOKEN = UUID.randomUUID().toString();
    private static final String OWNER_TOKEN = UUID.randomUUID().toString();

    /** Queries are anonymous, so that a coordinator can redirect them. */
    static final Accounts LOCAL = new Accounts(
            Credentials.createBearer(OPERATOR_TOKEN), Credentials.createBearer(OWNER_TOKEN), Credentials.NONE);

    /** Queries use SKYSHARD_QUERY_TOKEN, or are anonymous without it. */
    static Accounts readEnvironment() {
        Credentials operator = Credentials.readEnvironment();
        String token = System.getenv("SKYSHARD_QUERY_TOKEN");
        Credentials user = new Credentials(
                token == null ? null : Credentials.createBearer(token).authorization(), operator.trustedCertificates());
        return new Accounts(operator, user, user);
    }

    /** Writes the accounts of {@link #LOCAL} into {@code directory}, and returns {@code settings} with that file added. */
    static Map<String, String> configureLocalAccounts(Path directory, Map<String, String> settings) throws IOException {
        Path file = Files.writeString(Files.createDirectories(directory).resolve("http.yaml"), """
                allow_anonymous: true
                users:
                  - {name: admin, operator: true, token_sha256: "%s"}
                  - {name: owner, token_sha256: "%s"}
                """.formatted(
                        hashToken(OPERATOR_TOKEN), hashToken(OWNER_TOKEN)));
        Map<String, String> allSettings = new HashMap<>(settings);
        allSettings.put("http.configuration", file.toString());
        return allSettings;
    }

    private static String hashToken(String token) {
        return Hashing.sha256().hashString(token, StandardCharsets.UTF_8).toString();
    }

    Credentials selectCredentials(Request.Operation operation) {
        return switch (operation) {
            case LOAD, PUBLISH, DROP -> operator;
            case REPEATED_CREATE, REPEATED_DROP -> tableOwner;
            default -> operation.usesTable() ? tableOwner : queryUser;
        };
    }
}
