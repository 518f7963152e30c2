package org.skyshard.tap;

import com.google.common.net.HostAndPort;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.skyshard.cluster.file.FileReference;
import org.skyshard.cluster.file.FileStore;
import org.skyshard.cluster.file.ReplicatedFiles;
import org.skyshard.cluster.metadata.MetadataStore;
import org.skyshard.cluster.node.Counters;
import org.skyshard.cluster.node.NodeConfiguration;
import org.skyshard.cluster.setting.NodeSettings;
import org.skyshard.cluster.setting.Settings;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.tap.format.DownloadPacer;
import org.skyshard.tap.link.LinkHandler;
import org.skyshard.tap.link.LinkSigner;
import org.skyshard.tap.security.TlsSettings;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A worker's HTTP server, which serves only signed links. */
public final class DownloadServer implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(DownloadServer.class);
    /** A stalled client holds a buffer for this long. */
    private static final Duration IDLE_TIMEOUT = Duration.ofMinutes(2);

    private static final long DEFAULT_BYTES_PER_SECOND = 50L << 20;

    private final HttpListener listener;
    private final String url;

    /** Starts to listen on {@code port}. Fails for an address beyond loopback unless the HTTP configuration has TLS. */
    public DownloadServer(
            NodeConfiguration node,
            int port,
            MetadataStore metadata,
            FileStore files,
            ReplicatedFiles replicatedFiles,
            Counters counters) {
        Settings settings = node.settings();
        Path configurationFile = settings.findValue(NodeSettings.HTTP_CONFIGURATION)
                .map(Path::of)
                .orElse(null);
        TlsSettings tls = configurationFile == null
                ? null
                : TapConfiguration.readFile(configurationFile).tls();
        if (tls == null && !node.isLocal()) {
            throw new SkyshardException(
                    ErrorCode.INVALID_INPUT,
                    "refusing to serve download.port on " + node.bindHost()
                            + ", which is not a loopback address, without TLS: set tls in the HTTP configuration file");
        }
        Optional<String> publicUrl = settings.findValue(NodeSettings.DOWNLOAD_URL);
        if (publicUrl.isPresent() && !publicUrl.get().matches("https://[^\\s/?#]+(/[^\\s?#]*)?")) {
            throw new SkyshardException(
                    ErrorCode.INVALID_INPUT, "download.url is '" + publicUrl.get() + "'; expected https://HOST:PORT");
        }
        long bytesPerSecond = settings.findValue(NodeSettings.DOWNLOAD_BYTES_PER_SECOND)
                .orElse(node.isLocal() && publicUrl.isEmpty() ? 0 : DEFAULT_BYTES_PER_SECOND);
        LinkHandler handler = new LinkHandler(
                LinkSigner.createSigner(metadata),
                files,
                DownloadPacer.createRateLimit(bytesPerSecond),
                (range, offset) -> reportDamage(replicatedFiles, new FileReference(range, List.of(node.id())), offset),
                counters.getCounter("link_bytes_sent"));
        // Encryption on a virtual thread would occupy a carrier that lookups need.
        listener = new HttpListener(
                new TapOptions(node.bindHost(), port, node.dataDirectory(), configurationFile),
                tls,
                IDLE_TIMEOUT,
                false,
                handler);
        url = publicUrl
                .map(text -> text.replaceFirst("/+$", ""))
                .orElse((tls == null ? "http://" : "https://")
                        + HostAndPort.fromParts(node.advertisedHost(), listener.getPort()));
    }

    /** A failed read through {@code replicatedFiles} marks the replica as damaged, and starts its repair. */
    private static void reportDamage(ReplicatedFiles replicatedFiles, FileReference range, long offset) {
        Thread.startVirtualThread(() -> {
            try (InputStream input = replicatedFiles.openRange(range, offset)) {
                input.transferTo(OutputStream.nullOutputStream());
            } catch (IOException | SkyshardException failure) {
                LOG.warn("cannot serve a link to {}: {}", range.file().name(), failure.getMessage());
            }
        });
    }

    /** Returns the base URL under which clients reach this server. */
    public String getUrl() {
        return url;
    }

    @Override
    public void close() {
        listener.close();
    }
}
