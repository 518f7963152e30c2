package org.skyshard.cli.node;

import java.net.InetAddress;
import java.net.UnknownHostException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.skyshard.cluster.DirectoryIdentity;
import org.skyshard.cluster.node.NodeConfiguration;
import org.skyshard.cluster.node.NodeRole;
import org.skyshard.cluster.security.NodeCredentials;
import org.skyshard.cluster.setting.Settings;
import picocli.CommandLine.Option;

/** The options that coordinators and workers have in addition to {@link NodeOptions}. */
final class ServingNodeOptions {
    @Option(
            names = "--id",
            paramLabel = "ID",
            description =
                    "A unique, stable name (default: the one that a worker's --dir has, or else the advertised host and the name of --dir).")
    @Nullable
    String id;

    @Option(
            names = "--advertise",
            paramLabel = "HOST",
            description =
                    "The address at which other nodes reach this one (default: --bind, or the host name if that is a wildcard).")
    @Nullable
    String advertisedHost;

    @Option(
            names = "--rpc-port",
            paramLabel = "PORT",
            description = "The port for other nodes (default: any free port).")
    int rpcPort;

    @Option(
            names = "--failure-domain",
            paramLabel = "NAME",
            description = "Replicas are placed in different domains (default: the advertised host).")
    @Nullable
    String failureDomain;

    @Option(
            names = "--warm-up-file",
            paramLabel = "FILE",
            description = "A file that exists while the node warms up after its start.")
    @Nullable
    Path warmUpFile;

    NodeConfiguration createConfiguration(NodeRole role, NodeOptions options, int httpPort)
            throws UnknownHostException {
        NodeCredentials.checkBindHost(options.bindHost, NodeCredentials.loadCredentials(options.credentialsDirectory));
        String host = advertisedHost;
        if (host == null) {
            host = InetAddress.getByName(options.bindHost).isAnyLocalAddress()
                    ? InetAddress.getLocalHost().getHostName()
                    : options.bindHost;
        }
        Map<String, String> settings = new HashMap<>(options.settings);
        if (options.credentialsDirectory != null) {
            settings.putIfAbsent(
                    "http.configuration",
                    options.credentialsDirectory
                            .resolve(CredentialsCommand.HTTP_CONFIGURATION_FILE)
                            .toString());
        }
        if (role == NodeRole.COORDINATOR) {
            AccountCheck.checkNodeCredentials(new Settings(settings), options.credentialsDirectory);
            settings.putIfAbsent("http.url", NodeUrls.formatUrl(new Settings(settings), host, httpPort));
        }
        Path directory = options.directory.toAbsolutePath().normalize();
        String defaultId = (host + "-" + directory.getFileName()).replaceAll("[^A-Za-z0-9._-]", "_");
        return new NodeConfiguration(
                id != null ? id : DirectoryIdentity.findWorkerId(directory).orElse(defaultId),
                role,
                directory,
                options.bindHost,
                host,
                rpcPort,
                httpPort,
                options.metadataAddresses,
                failureDomain != null ? failureDomain : host,
                options.coreCount,
                Runtime.getRuntime().maxMemory(),
                options.credentialsDirectory,
                new Settings(settings));
    }
}
