package org.skyshard.cli.cluster;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.skyshard.cli.node.CredentialsCommand;
import org.skyshard.cluster.file.LocalFileStore;
import org.skyshard.cluster.security.CredentialsGenerator;
import org.skyshard.cluster.security.NodeCredentials;

/** The node credentials that a local cluster gets once it has accounts. */
public final class LocalCredentials {
    private static final String DIRECTORY_NAME = "skyshard-node-credentials";

    private LocalCredentials() {}

    /** Returns null if the cluster's nodes use plain text. */
    public static @Nullable NodeCredentials findCredentials(Path clusterDirectory) {
        Path directory = clusterDirectory.resolve(DIRECTORY_NAME);
        return Files.isDirectory(directory) ? new NodeCredentials(directory) : null;
    }

    /** Does nothing if they exist. No node may be running, since it would not reach those that start later. */
    static void createCredentials(Path clusterDirectory) throws IOException {
        if (findCredentials(clusterDirectory) != null) {
            return;
        }
        Path staging = clusterDirectory.resolve(DIRECTORY_NAME + ".tmp");
        LocalFileStore.deleteTree(staging);
        var _ = CredentialsGenerator.generateCredentials(staging, List.of());
        // The nodes' default, if the setting http.configuration is removed again.
        CredentialsGenerator.writePrivateFile(staging.resolve(CredentialsCommand.HTTP_CONFIGURATION_FILE), "{}\n");
        try (var files = Files.list(staging)) {
            for (Path file : files.toList()) {
                LocalFileStore.syncPath(file);
            }
        }
        LocalFileStore.syncPath(staging);
        Files.move(staging, clusterDirectory.resolve(DIRECTORY_NAME), StandardCopyOption.ATOMIC_MOVE);
    }
}
