package org.skyshard.cli.node;

import com.google.common.net.HostAndPort;
import java.nio.file.Files;
import java.nio.file.Path;
import org.skyshard.cluster.setting.NodeSettings;
import org.skyshard.cluster.setting.Settings;
import org.skyshard.tap.TapConfiguration;

/** Derives a coordinator's base URL from its settings. */
public final class NodeUrls {
    private NodeUrls() {}

    /** The scheme is https if the file named by {@code http.configuration} exists and enables TLS. */
    public static String formatUrl(Settings settings, String host, int port) {
        boolean usesTls = settings.findValue(NodeSettings.HTTP_CONFIGURATION)
                .map(Path::of)
                .filter(Files::exists)
                .map(file -> TapConfiguration.readFile(file).tls())
                .isPresent();
        return (usesTls ? "https://" : "http://") + HostAndPort.fromParts(host, port);
    }
}
