package org.skyshard.cluster.membership;

import java.time.Duration;
import java.util.List;
import java.util.stream.Collectors;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;

/** One number for all the stored formats that a node reads. During a rolling upgrade, it guards the writers of new formats. */
public final class FormatLevel {
    /** Raised once by each version that stores something which its predecessor cannot read. */
    public static final int CURRENT = 3;

    /** The level of the previous release, 0.5.0. No node runs beside one of a lower level. */
    public static final int PREVIOUS = 2;

    /** The level to check before a node stores or sends anything that version 0.5.0 cannot read. */
    public static final int VERSION_0_6_0 = 3;

    /** How long a coordinator remembers an outdated node that has left the membership. */
    public static final Duration OUTDATED_NODE_RETENTION = Duration.ofMinutes(10);

    private static final int MAX_LISTED_NODE_COUNT = 10;

    private FormatLevel() {}

    /** Throws CONFLICT if a registered node is below {@code level}. {@code operation} completes the phrase "cannot ...". */
    public static void checkNodes(Membership membership, int level, String operation) {
        refuseOperation(
                membership.listOutdatedNodes().stream()
                        .filter(node -> node.formatLevel() < level)
                        .toList(),
                level,
                operation,
                "");
    }

    /** As {@link #checkNodes}, but also counts a node that has recently left without a planned shutdown, since it may only be paused. */
    public static void checkRecentNodes(Membership membership, int level, String operation) {
        checkNodes(membership, level, operation);
        refuseOperation(
                membership.listUnstoppedNodesBelow(level),
                level,
                operation,
                "; a node that left without a planned shutdown counts for " + OUTDATED_NODE_RETENTION.toMinutes()
                        + " minutes");
    }

    private static void refuseOperation(List<NodeInfo> nodes, int level, String operation, String messageSuffix) {
        if (!nodes.isEmpty()) {
            throw new SkyshardException(
                    ErrorCode.CONFLICT,
                    "cannot " + operation + " during a rolling upgrade: upgrade or stop "
                            + nodes.stream()
                                    .limit(MAX_LISTED_NODE_COUNT)
                                    .map(NodeInfo::id)
                                    .collect(Collectors.joining(", "))
                            + (nodes.size() > MAX_LISTED_NODE_COUNT
                                    ? " and " + (nodes.size() - MAX_LISTED_NODE_COUNT) + " more"
                                    : "")
                            + ", whose version does not read format level " + level + ", and repeat the request"
                            + messageSuffix);
        }
    }
}
