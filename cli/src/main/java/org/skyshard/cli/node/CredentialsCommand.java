package org.skyshard.cli.node;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.skyshard.cluster.security.CredentialsGenerator;
import org.skyshard.cluster.security.NodeCredentials;
import org.skyshard.common.client.Credentials;
import org.skyshard.tap.security.Passwords;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code skyshard credentials}. */
@Command(name = "credentials", description = "Create the credentials of a cluster that listens beyond loopback.")
public final class CredentialsCommand {
    /** The default of the setting {@code http.configuration} on a coordinator with credentials. */
    public static final String HTTP_CONFIGURATION_FILE = "http.yaml";

    private static final String TOKEN_FILE = "operator.token";

    @Command(
            name = "create",
            description = "Create a certificate authority, the nodes' certificate and an operator account.")
    void createCredentials(
            @Parameters(paramLabel = "DIRECTORY", description = "Where to write them; copy it to every node.")
                    Path directory,
            @Option(
                            names = "--host",
                            split = ",",
                            paramLabel = "HOST",
                            description = "A name or address under which clients reach a coordinator; repeatable.")
                    @Nullable
                    List<String> hosts)
            throws IOException {
        var _ = writeCredentials(directory, hosts == null ? List.of() : hosts);
        Path absoluteDirectory = directory.toAbsolutePath().normalize();
        System.out.println(
                "Copy " + absoluteDirectory + " to every machine and start each node with --credentials. For clients:");
        System.out.println("  export SKYSHARD_CA_FILE=" + absoluteDirectory.resolve(NodeCredentials.AUTHORITY_FILE));
        System.out.println("  export SKYSHARD_TOKEN=$(cat " + absoluteDirectory.resolve(TOKEN_FILE) + ")");
    }

    /** Returns the operator's credentials. */
    static Credentials writeCredentials(Path directory, List<String> hosts) throws IOException {
        CredentialsGenerator.generateCredentials(directory, hosts);
        String token = Passwords.generateSecret();
        CredentialsGenerator.writePrivateFile(directory.resolve(TOKEN_FILE), token + "\n");
        CredentialsGenerator.writePrivateFile(directory.resolve(HTTP_CONFIGURATION_FILE), """
    tls:
      certificate_file: %s
      private_key_file: %s
    users:
      - name: operator
        operator: true
        token_sha256: "%s"
    """.formatted(
                        NodeCredentials.CERTIFICATE_FILE, NodeCredentials.KEY_FILE, Passwords.hashToken(token)));
        return Credentials.createBearer(token)
                .withTrustedCertificates(directory.resolve(NodeCredentials.AUTHORITY_FILE));
    }
}
