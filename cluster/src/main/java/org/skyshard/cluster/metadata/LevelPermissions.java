package org.skyshard.cluster.metadata;

import java.nio.charset.StandardCharsets;
import java.security.NoSuchAlgorithmException;
import java.util.Arrays;
import java.util.List;
import org.apache.zookeeper.ZooDefs;
import org.apache.zookeeper.ZooKeeper;
import org.apache.zookeeper.data.ACL;
import org.apache.zookeeper.data.Id;
import org.apache.zookeeper.server.auth.DigestAuthenticationProvider;
import org.skyshard.cluster.membership.FormatLevel;

/**
 * Expresses "only from this {@link FormatLevel} on" as a ZooKeeper ACL, which the members enforce also for a client whose version
 * does not know about it. A session has one identity for each level that it reads. The identities are no secret.
 */
final class LevelPermissions {
    private static final String SCHEME = "digest";
    private static final String USER_PREFIX = "level-";

    private LevelPermissions() {}

    static ZooKeeper addIdentities(ZooKeeper client) {
        for (int level = FormatLevel.VERSION_0_6_0; level <= FormatLevel.CURRENT; level++) {
            client.addAuthInfo(SCHEME, formatIdentity(level).getBytes(StandardCharsets.UTF_8));
        }
        return client;
    }

    /** Returns the ACL of an entry whose children only the sessions of at least {@code level} may create. */
    static List<ACL> createAcl(int level) {
        try {
            // ZooKeeper calls contains(null), which List.of refuses.
            return Arrays.asList(
                    new ACL(ZooDefs.Perms.ALL & ~ZooDefs.Perms.CREATE, ZooDefs.Ids.ANYONE_ID_UNSAFE),
                    new ACL(
                            ZooDefs.Perms.CREATE,
                            new Id(SCHEME, DigestAuthenticationProvider.generateDigest(formatIdentity(level)))));
        } catch (NoSuchAlgorithmException failure) {
            throw new IllegalStateException(failure);
        }
    }

    /** Returns 0 for an ACL that {@link #createAcl} did not create. */
    static int parseLevel(List<ACL> acl) {
        return acl.stream()
                .map(entry -> entry.getId().getId())
                .filter(id -> id.startsWith(USER_PREFIX))
                .mapToInt(id -> Integer.parseInt(id.substring(USER_PREFIX.length(), id.indexOf(':'))))
                .max()
                .orElse(0);
    }

    private static String formatIdentity(int level) {
        return USER_PREFIX + level + ":public";
    }
}
