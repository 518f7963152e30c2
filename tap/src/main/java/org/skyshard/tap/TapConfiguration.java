package org.skyshard.tap;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.exc.UnrecognizedPropertyException;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.tap.security.Account;
import org.skyshard.tap.security.Group;
import org.skyshard.tap.security.OidcSettings;
import org.skyshard.tap.security.Quota;
import org.skyshard.tap.security.TlsSettings;
import org.skyshard.tap.security.UserDirectory;

/**
 * The contents of the HTTP configuration file, which docs/security.md describes.
 *
 * @param publicUrl the base URL behind a proxy or load balancer
 * @param allowAnonymous whether callers without credentials may query when credentials are configured
 * @param quota the default for every user
 * @param userQuotas overrides by user name
 */
public record TapConfiguration(
        @Nullable URI publicUrl,
        @Nullable TlsSettings tls,
        @JsonSetter(nulls = Nulls.AS_EMPTY) List<Account> users,
        @Nullable OidcSettings oidc,
        boolean allowAnonymous,
        @Nullable Long maxUploadBytes,
        @Nullable Long maxUploadRows,
        @Nullable Long downloadMemoryBytes,
        @Nullable Long downloadBytesPerSecond,
        @Nullable Integer idleTimeoutSeconds,
        @Nullable Quota quota,
        @JsonSetter(nulls = Nulls.AS_EMPTY) Map<String, Quota> userQuotas,

        @JsonSetter(nulls = Nulls.AS_EMPTY, contentNulls = Nulls.FAIL)
        Map<String, Group> groups) {
    public static final TapConfiguration DEFAULT = new TapConfiguration(
            null, null, List.of(), null, false, null, null, null, null, null, null, Map.of(), Map.of());

    public TapConfiguration {
        if (downloadBytesPerSecond != null && downloadBytesPerSecond < 0) {
            throw new SkyshardException(
                    ErrorCode.INVALID_INPUT,
                    "download_bytes_per_second is " + downloadBytesPerSecond + "; expected a rate, or 0 for no limit");
        }
    }

    public static TapConfiguration readFile(Path file) {
        return parseContents(file, readBytes(file));
    }

    static byte[] readBytes(Path file) {
        try (InputStream stream = new FileInputStream(file.toFile())) {
            return stream.readAllBytes();
        } catch (IOException e) {
            throw new SkyshardException(ErrorCode.INVALID_INPUT, "cannot read " + e.getMessage(), e);
        }
    }

    static TapConfiguration parseContents(Path file, byte[] contents) {
        try {
            return YAMLMapper.builder()
                    .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
                    .enable(JsonParser.Feature.STRICT_DUPLICATE_DETECTION)
                    .build()
                    .readValue(contents, TapConfiguration.class);
        } catch (UnrecognizedPropertyException e) {
            throw new SkyshardException(
                    ErrorCode.INVALID_INPUT,
                    file + ": unknown key " + e.getPropertyName() + "; expected one of " + e.getKnownPropertyIds(),
                    e);
        } catch (JsonProcessingException e) {
            String cause = e.getCause() instanceof SkyshardException invalid
                    ? invalid.getMessage()
                    : e.getOriginalMessage().replaceAll("\\s+", " ");
            String position =
                    e.getLocation() == null ? "" : ", line " + e.getLocation().getLineNr();
            throw new SkyshardException(ErrorCode.INVALID_INPUT, file + position + ": " + cause, e);
        } catch (IOException e) {
            throw new SkyshardException(ErrorCode.INVALID_INPUT, "cannot read " + e.getMessage(), e);
        }
    }

    public boolean hasAccounts() {
        return !users.isEmpty() || oidc != null;
    }

    public long getUploadByteLimit() {
        return Objects.requireNonNullElse(maxUploadBytes, 256L << 20);
    }

    public long getUploadRowLimit() {
        return Objects.requireNonNullElse(maxUploadRows, 5_000_000L);
    }

    /** Returns 0 for no limit. The default suits a link of 1 Gbit/s, unless all clients are on this machine. */
    public long getDownloadRateLimit(boolean listensOnLoopback) {
        return Objects.requireNonNullElse(
                downloadBytesPerSecond, listensOnLoopback && publicUrl == null ? 0 : 100_000_000L);
    }

    /** Applies to an unused connection and to a blocked read or write, not to a request that waits for its query. */
    public Duration getIdleTimeout() {
        return Duration.ofSeconds(Objects.requireNonNullElse(idleTimeoutSeconds, 600));
    }

    /** Applies to a blocked transfer whose memory another one waits for. */
    public Duration getStallTimeout() {
        return getIdleTimeout().dividedBy(40);
    }

    UserDirectory createUserDirectory() {
        return new UserDirectory(users, groups, Objects.requireNonNullElse(quota, Quota.UNLIMITED), userQuotas);
    }
}
