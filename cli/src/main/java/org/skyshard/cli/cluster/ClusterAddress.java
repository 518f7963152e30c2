package org.skyshard.cli.cluster;

import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import org.skyshard.cluster.ClusterAdministration;
import org.skyshard.cluster.metadata.MemberAddress;
import org.skyshard.cluster.metadata.MemberClient;
import org.skyshard.cluster.security.NodeCredentials;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import picocli.CommandLine.Option;

/** The options that locate a cluster's metadata members: a local cluster's directory, or their addresses. */
final class ClusterAddress {
    @Option(names = "--dir", paramLabel = "DIRECTORY", description = "A local cluster's directory.")
    private @Nullable Path directory;

    @Option(names = "--metadata", paramLabel = "HOST:PORT,...", description = "All metadata members, instead of --dir.")
    private @Nullable String metadataAddresses;

    @Option(names = "--credentials", paramLabel = "DIRECTORY", description = "The nodes' credentials, if they use any.")
    private @Nullable Path credentialsDirectory;

    String getMetadataAddresses() throws IOException {
        if (directory != null && metadataAddresses == null) {
            return ClusterLayout.readLayout(directory).metadataAddresses();
        }
        if (directory == null && metadataAddresses != null) {
            return metadataAddresses;
        }
        throw new SkyshardException(ErrorCode.INVALID_INPUT, "give either --dir or --metadata");
    }

    ClusterAdministration openAdministration() throws IOException {
        return new ClusterAdministration(getMetadataAddresses(), findCredentials());
    }

    private @Nullable NodeCredentials findCredentials() {
        return credentialsDirectory == null && directory != null
                ? LocalCredentials.findCredentials(directory)
                : NodeCredentials.loadCredentials(credentialsDirectory);
    }

    MemberClient openMemberClient() throws IOException {
        return new MemberClient(MemberAddress.parseAddresses(getMetadataAddresses()), findCredentials());
    }
}
