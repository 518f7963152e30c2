package org.skyshard.tap.security;

import java.net.URI;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;

/**
 * The identity provider whose JWTs are accepted as bearer tokens.
 *
 * @param jwksUrl the provider's public keys: an https URL, or a file URL of a copy
 * @param userClaim the claim that holds the user name; {@code sub} if absent
 * @param groupsClaim the claim that lists the user's groups; {@code groups} if absent
 * @param operatorGroup the group whose members are operators
 */
public record OidcSettings(
        String issuer,
        String audience,
        URI jwksUrl,
        @Nullable String userClaim,
        @Nullable String groupsClaim,
        @Nullable String operatorGroup) {
    public OidcSettings {
        if (issuer == null || audience == null || jwksUrl == null) {
            throw new SkyshardException(ErrorCode.INVALID_INPUT, "oidc needs issuer, audience and jwks_url");
        }
        if (!"https".equals(jwksUrl.getScheme()) && !"file".equals(jwksUrl.getScheme())) {
            throw new SkyshardException(ErrorCode.INVALID_INPUT, "jwks_url must be an https or file URL: " + jwksUrl);
        }
    }
}
