package org.skyshard.tap.link;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import com.google.common.hash.Hashing;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.skyshard.cluster.metadata.CommitConflictException;
import org.skyshard.cluster.metadata.MetadataOperation;
import org.skyshard.cluster.metadata.MetadataStore;
import org.skyshard.cluster.metadata.VersionedValue;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;

/** Signs and verifies the request targets of links. Each grants one byte range of one file until it expires. Thread-safe. */
public final class LinkSigner {
    static final Duration LIFETIME = Duration.ofMinutes(2);
    private static final String KEY_PATH = "/cluster/link-key";
    private static final int KEY_BYTES = 32;
    /** A metadata restore can replace the key. While the metadata store is unavailable, the cached key stays in use. */
    private static final Duration KEY_REFRESH_INTERVAL = Duration.ofMinutes(1);

    private static final Pattern TARGET_PATTERN = Pattern.compile(
            "(/([^?]+)\\?offset=(\\d+)&length=(\\d+)&checksum=(-?\\d+)&expires=(\\d+))&signature=(\\p{XDigit}+)");

    private final Supplier<byte[]> key;
    private final InstantSource clock;

    LinkSigner(Supplier<byte[]> key, InstantSource clock) {
        this.key = key;
        this.clock = clock;
    }

    /** Uses the cluster's key, which the first use creates. */
    public static LinkSigner createSigner(MetadataStore metadata) {
        LoadingCache<String, byte[]> keys = Caffeine.newBuilder()
                .executor(Thread::startVirtualThread)
                .refreshAfterWrite(KEY_REFRESH_INTERVAL)
                .<String, byte[]>buildAsync(_ -> readOrCreateKey(metadata))
                .synchronous();
        return new LinkSigner(() -> keys.get(KEY_PATH), InstantSource.system());
    }

    private static byte[] readOrCreateKey(MetadataStore metadata) {
        return metadata.getValue(KEY_PATH).map(VersionedValue::data).orElseGet(() -> {
            byte[] key = new byte[KEY_BYTES];
            new SecureRandom().nextBytes(key);
            try {
                metadata.commit(new MetadataOperation.Create(KEY_PATH, key));
                return key;
            } catch (CommitConflictException _) {
                return readOrCreateKey(metadata);
            }
        });
    }

    /** Returns the path and query of a link to {@code range}. */
    String signRange(FileRange range) {
        String text = "/" + range.fileName() + "?offset=" + range.offset() + "&length=" + range.byteCount()
                + "&checksum=" + range.checksum() + "&expires="
                + clock.instant().plus(LIFETIME).getEpochSecond();
        return text + "&signature=" + computeSignature(text);
    }

    /** The inverse of {@link #signRange}. Fails with FORBIDDEN for a wrong signature and after the expiry. */
    FileRange verifyTarget(String target) {
        Matcher matcher = TARGET_PATTERN.matcher(target);
        if (!matcher.matches()
                || !MessageDigest.isEqual(
                        computeSignature(matcher.group(1)).getBytes(StandardCharsets.UTF_8),
                        matcher.group(7).getBytes(StandardCharsets.UTF_8))) {
            throw new SkyshardException(ErrorCode.FORBIDDEN, "the link has no valid signature");
        }
        Instant expiry = Instant.ofEpochSecond(Long.parseLong(matcher.group(6)));
        if (clock.instant().isAfter(expiry)) {
            throw new SkyshardException(ErrorCode.FORBIDDEN, "the link expired at " + expiry);
        }
        return new FileRange(
                matcher.group(2),
                Long.parseLong(matcher.group(3)),
                Long.parseLong(matcher.group(4)),
                Integer.parseInt(matcher.group(5)));
    }

    private String computeSignature(String text) {
        return Hashing.hmacSha256(key.get())
                .hashString(text, StandardCharsets.UTF_8)
                .toString();
    }
}
