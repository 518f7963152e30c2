package org.skyshard.cluster.metadata;

import com.google.common.net.HostAndPort;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.skyshard.cluster.node.Ports;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;

/** A metadata member, which uses {@value #PORT_COUNT} consecutive ports: clients, quorum, election and control. */
public record MemberAddress(int index, String host, int clientPort) {
    public static final int PORT_COUNT = 4;

    /** Parses comma-separated {@code host:port} addresses; a member's index is its position in the list. */
    public static List<MemberAddress> parseAddresses(String addresses) {
        List<MemberAddress> members = new ArrayList<>();
        for (String text : addresses.split(",")) {
            try {
                HostAndPort address = HostAndPort.fromString(text.strip());
                members.add(new MemberAddress(members.size(), address.getHost(), address.getPort()));
            } catch (IllegalArgumentException | IllegalStateException failure) {
                throw new SkyshardException(
                        ErrorCode.INVALID_INPUT,
                        "metadata address '" + text + "' is not of the form host:port",
                        failure);
            }
        }
        return List.copyOf(members);
    }

    /** Returns {@code memberCount} loopback addresses whose ports are free now. */
    public static String allocateLocalAddresses(int memberCount) {
        return allocateLocalAddresses(memberCount, _ -> false);
    }

    /** See {@link Ports#findFreeRange(int, IntPredicate)}. */
    public static String allocateLocalAddresses(int memberCount, IntPredicate isExcludedPort) {
        int firstPort = Ports.findFreeRange(memberCount * PORT_COUNT, isExcludedPort);
        return IntStream.range(0, memberCount)
                .mapToObj(index -> "127.0.0.1:" + (firstPort + index * PORT_COUNT))
                .collect(Collectors.joining(","));
    }

    public String getNodeId() {
        return "metadata-" + index;
    }

    String formatClientAddress() {
        return HostAndPort.fromParts(host, clientPort).toString();
    }

    public HostAndPort getControlAddress() {
        return HostAndPort.fromParts(host, clientPort + 3);
    }

    /** Returns the value of ZooKeeper's {@code server.N} property. */
    String formatQuorumAddress() {
        return HostAndPort.fromParts(host, clientPort + 1) + ":" + (clientPort + 2);
    }
}
