package org.skyshard.cluster.metadata;

import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.skyshard.cluster.security.NodeCredentials;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;

/**
 * The options of one metadata member.
 *
 * @param members the same list, in the same order, on every member
 * @param index this member's position in {@code members}
 */
public record MemberConfiguration(
        List<MemberAddress> members,
        int index,
        Path dataDirectory,
        String bindHost,
        @Nullable NodeCredentials credentials) {
    public MemberConfiguration {
        members = List.copyOf(members);
        if (index < 0 || index >= members.size()) {
            throw new SkyshardException(
                    ErrorCode.INVALID_INPUT,
                    "member index must be between 0 and " + (members.size() - 1) + ", but is " + index);
        }
        NodeCredentials.checkBindHost(bindHost, credentials);
        // ZooKeeper binds the quorum and election ports to the member's own address.
        NodeCredentials.checkBindHost(members.get(index).host(), credentials);
    }

    /** Returns the configuration of a loopback member without TLS. */
    public static MemberConfiguration createLocal(String addresses, int index, Path dataDirectory) {
        return new MemberConfiguration(
                MemberAddress.parseAddresses(addresses), index, dataDirectory, "127.0.0.1", null);
    }

    public MemberAddress getOwnAddress() {
        return members.get(index);
    }
}
