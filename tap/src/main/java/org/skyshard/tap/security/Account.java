package org.skyshard.tap.security;

import org.jspecify.annotations.Nullable;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;

/**
 * A user in the configuration file.
 *
 * @param passwordBcrypt the bcrypt hash of the password for Basic authentication
 * @param tokenSha256 the hexadecimal SHA-256 hash of a random bearer token
 * @param monitor whether the account may read metrics, and nothing else
 */
public record Account(
        String name,
        @Nullable String passwordBcrypt,
        @Nullable String tokenSha256,
        boolean operator,
        boolean monitor) {
    public Account {
        if (operator && monitor) {
            throw new SkyshardException(
                    ErrorCode.INVALID_INPUT, "user " + name + " cannot be both an operator and a monitor");
        }
        if (name == null || !name.matches("[\\w.@+-]{1,128}") || name.equals(User.ANONYMOUS_NAME)) {
            throw new SkyshardException(
                    ErrorCode.INVALID_INPUT,
                    "invalid user name '" + name + "': use letters, digits and _.@+-, and not " + User.ANONYMOUS_NAME);
        }
        if (passwordBcrypt == null && tokenSha256 == null) {
            throw new SkyshardException(
                    ErrorCode.INVALID_INPUT, "user " + name + " needs password_bcrypt or token_sha256");
        }
        if (passwordBcrypt != null && !passwordBcrypt.matches("\\$2[aby]\\$\\d\\d\\$[./A-Za-z0-9]{53}")) {
            throw new SkyshardException(
                    ErrorCode.INVALID_INPUT, "password_bcrypt of user " + name + " is not a bcrypt hash");
        }
        if (tokenSha256 != null && !tokenSha256.matches("[0-9a-f]{64}")) {
            throw new SkyshardException(
                    ErrorCode.INVALID_INPUT,
                    "token_sha256 of user " + name + " is not 64 lower-case hexadecimal digits");
        }
    }
}
