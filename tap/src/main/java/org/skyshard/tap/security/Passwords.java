package org.skyshard.tap.security;

import static java.nio.charset.StandardCharsets.UTF_8;

import at.favre.lib.crypto.bcrypt.BCrypt;
import at.favre.lib.crypto.bcrypt.LongPasswordStrategies;
import com.google.common.hash.Hashing;
import java.security.SecureRandom;
import java.util.Base64;

/** Creates and verifies the hashes that the configuration file stores. */
public final class Passwords {
    private static final int BCRYPT_COST = 10;
    private static final BCrypt.Version VERSION = BCrypt.Version.VERSION_2Y;
    private static final SecureRandom RANDOM = new SecureRandom();

    private Passwords() {}

    /** Returns a URL-safe secret of 192 random bits. */
    public static String generateSecret() {
        byte[] bytes = new byte[24];
        RANDOM.nextBytes(bytes);
        return Base64.getUrlEncoder().encodeToString(bytes);
    }

    public static String hashPassword(String password) {
        return BCrypt.with(VERSION, LongPasswordStrategies.hashSha512(VERSION))
                .hashToString(BCRYPT_COST, password.toCharArray());
    }

    public static String hashToken(String token) {
        return Hashing.sha256().hashString(token, UTF_8).toString();
    }

    static boolean verifyPassword(String password, String hash) {
        return BCrypt.verifyer(VERSION, LongPasswordStrategies.hashSha512(VERSION))
                .verify(password.toCharArray(), hash)
                .verified;
    }
}
