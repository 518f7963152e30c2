package org.skyshard.coordinator.job.store;

import com.google.common.hash.Hashing;
import java.nio.charset.StandardCharsets;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.Instant;
import java.util.HexFormat;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;

/**
 * Job IDs and the metadata paths that follow from them. An ID consists of a hash of the user, the minute of creation
 * and 96 bits that are random, or of which the last 32 are a hash of the others and the {@link StoreGeneration}.
 * The first two are directories, which keeps directories small and lists a user's newest jobs
 * without an index.
 */
public final class JobIds {
    public static final String ROOT = "/jobs";
    private static final Pattern VALID_ID = Pattern.compile("[0-9a-f]{8}-[0-9a-f]{7}-[0-9a-f]{24}");
    private static final int HASH_LENGTH = 8;
    private static final SecureRandom RANDOM = new SecureRandom();

    private JobIds() {}

    public static String createId(String user, long creationMillis) {
        byte[] random = new byte[12];
        RANDOM.nextBytes(random);
        return hashText(user) + "-" + HexFormat.of().toHexDigits(TimeUnit.MILLISECONDS.toMinutes(creationMillis), 7)
                + "-" + HexFormat.of().formatHex(random);
    }

    /** Returns an ID for which {@link #hasGeneration} is true. */
    public static String createId(String user, long creationMillis, String generationToken) {
        return replaceTag(createId(user, creationMillis), generationToken);
    }

    public static boolean hasGeneration(String id, String generationToken) {
        return isValid(id) && id.equals(replaceTag(id, generationToken));
    }

    private static String replaceTag(String id, String generationToken) {
        String prefix = id.substring(0, id.length() - HASH_LENGTH);
        return prefix + hashText(prefix + generationToken);
    }

    public static boolean isValid(String id) {
        return VALID_ID.matcher(id).matches();
    }

    public static String getRecordPath(String id) {
        return ROOT + "/" + id.replace('-', '/');
    }

    public static String getDirectoryPath(String id) {
        return getRecordPath(id.substring(0, id.lastIndexOf('-')));
    }

    /** Returns the time before which all jobs in the directory {@code directoryPath} were created. */
    static Instant getDirectoryEndTime(String directoryPath) {
        return Instant.EPOCH.plus(Duration.ofMinutes(
                1 + HexFormat.fromHexDigitsToLong(directoryPath.substring(directoryPath.lastIndexOf('/') + 1))));
    }

    /** The inverse of {@link #getRecordPath}. */
    public static String getId(String recordPath) {
        return recordPath.substring(ROOT.length() + 1).replace('/', '-');
    }

    static String getUserPath(String user) {
        return ROOT + "/" + hashText(user);
    }

    private static String hashText(String text) {
        return Hashing.sha256()
                .hashString(text, StandardCharsets.UTF_8)
                .toString()
                .substring(0, HASH_LENGTH);
    }
}
