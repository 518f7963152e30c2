package org.skyshard.cli.cluster;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import org.skyshard.cluster.concurrent.Concurrency;
import org.skyshard.cluster.file.DurableFiles;
import org.skyshard.cluster.metadata.MemberAddress;
import org.skyshard.cluster.metadata.MemberClient;
import org.skyshard.cluster.metadata.MemberStorage;
import org.skyshard.cluster.proto.MemberPhase;
import org.skyshard.cluster.proto.MemberState;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code skyshard metadata}. */
@Command(name = "metadata", description = "Inspect, back up and recover the metadata store.")
public final class MetadataCommand {
    private static final Duration STATE_TIMEOUT = Duration.ofSeconds(5);

    @Command(name = "status", description = "List the members. Fails if there is no quorum.")
    void printStatus(@Mixin ClusterAddress address) throws IOException {
        try (MemberClient client = address.openMemberClient()) {
            List<MemberState> states = client.fetchStates(STATE_TIMEOUT);
            System.out.printf("%-12s %-24s %-12s %s%n", "MEMBER", "ADDRESS", "STATE", "LAST TRANSACTION");
            for (MemberAddress member : MemberAddress.parseAddresses(address.getMetadataAddresses())) {
                MemberState state = states.get(member.index());
                String position = state.getPhase() == MemberPhase.MEMBER_PHASE_UNREACHABLE
                        ? "-"
                        : state.getLastZxid() < 0 ? "none" : "0x" + Long.toHexString(state.getLastZxid());
                System.out.printf(
                        "%-12s %-24s %-12s %s%s%n",
                        member.getNodeId(),
                        member.host() + ":" + member.clientPort(),
                        state.getPhase()
                                .name()
                                .substring("MEMBER_PHASE_".length())
                                .toLowerCase(Locale.ROOT),
                        position,
                        state.getDamaged() ? " (has unreadable data)" : "");
            }
            for (int index = 0; index < states.size(); index++) {
                if (!states.get(index).getWaitReason().isEmpty()) {
                    System.err.println("metadata-" + index + " is waiting: "
                            + states.get(index).getWaitReason());
                }
            }
            if (!hasLeader(states)) {
                throw new SkyshardException(
                        ErrorCode.UNAVAILABLE,
                        "there is no metadata quorum; start every member, or, if one is lost for good, run 'skyshard metadata force-start', which can lose the latest writes");
            }
        }
    }

    @Command(
            name = "force-start",
            description = {
                "Let a majority of restarted members elect a leader without the unreachable, empty or damaged ones.",
                "Writes that only those members had are lost."
            })
    void forceStart(@Mixin ClusterAddress address) throws IOException {
        try (MemberClient client = address.openMemberClient()) {
            client.forceStart();
            if (!Concurrency.waitUntil(() -> hasLeader(client.fetchStates(STATE_TIMEOUT)), Duration.ofSeconds(40))) {
                throw new SkyshardException(
                        ErrorCode.UNAVAILABLE, "no leader was elected within 40 s; see 'skyshard metadata status'");
            }
            System.out.println("The metadata store has a quorum.");
        }
    }

    @Command(name = "backup", description = "Write a consistent backup of a running metadata store.")
    void writeBackup(
            @Mixin ClusterAddress address,
            @Parameters(paramLabel = "FILE", description = "The file to create or replace.") Path file)
            throws IOException {
        Path temporaryFile = Files.createTempFile(file.toAbsolutePath().getParent(), "backup", ".tmp");
        try (MemberClient client = address.openMemberClient()) {
            try (OutputStream output = Files.newOutputStream(temporaryFile)) {
                client.writeBackup(output);
            }
            DurableFiles.replaceFile(temporaryFile, file);
            System.out.println("Wrote " + Files.size(file) + " bytes to " + file + ".");
        } finally {
            Files.deleteIfExists(temporaryFile);
        }
    }

    @Command(
            name = "restore",
            description = {
                "Install a backup in one stopped, empty member.",
                "Stop all nodes first, and start the other members with empty directories."
            })
    void restoreBackup(
            @Option(
                            names = "--member-dir",
                            required = true,
                            paramLabel = "DIRECTORY",
                            description = "The member's data directory.")
                    Path directory,
            @Parameters(paramLabel = "FILE", description = "The backup.") Path file)
            throws IOException {
        new MemberStorage(directory).restoreBackup(file);
        System.out.println("Restored " + file + " into " + directory + ".");
    }

    private static boolean hasLeader(List<MemberState> states) {
        return states.stream().anyMatch(state -> state.getPhase() == MemberPhase.MEMBER_PHASE_LEADING);
    }
}
