package org.skyshard.cluster.security;

import com.google.common.collect.ImmutableMap;
import io.grpc.ChannelCredentials;
import io.grpc.ServerCredentials;
import io.grpc.TlsServerCredentials;
import io.grpc.netty.shaded.io.grpc.netty.GrpcSslContexts;
import io.grpc.netty.shaded.io.grpc.netty.NettySslContextChannelCredentials;
import io.grpc.netty.shaded.io.netty.handler.ssl.JdkSslContext;
import io.grpc.netty.shaded.io.netty.handler.ssl.SslContextBuilder;
import io.grpc.netty.shaded.io.netty.handler.ssl.SslProvider;
import java.io.File;
import java.io.IOException;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;

/**
 * The PEM files with which nodes authenticate each other by mutual TLS. Any certificate that the cluster's authority
 * signed for the DNS name {@value #NODE_DNS_NAME} identifies a node, so the authority must sign nothing else.
 */
public record NodeCredentials(Path directory) {
    public static final String NODE_DNS_NAME = "skyshard-node";
    public static final String AUTHORITY_FILE = "ca.crt";
    public static final String CERTIFICATE_FILE = "node.crt";
    public static final String KEY_FILE = "node.key";

    /** The key followed by the certificate, which is the form that ZooKeeper reads. */
    public static final String KEY_STORE_FILE = "node.pem";

    public NodeCredentials {
        for (String name : List.of(AUTHORITY_FILE, CERTIFICATE_FILE, KEY_FILE, KEY_STORE_FILE)) {
            if (!Files.isReadable(directory.resolve(name))) {
                throw new SkyshardException(
                        ErrorCode.INVALID_INPUT,
                        "cannot read " + directory.resolve(name)
                                + "; create credentials with 'skyshard credentials create'");
            }
        }
    }

    /** Returns null, which means plain text, for a null directory. */
    public static @Nullable NodeCredentials loadCredentials(@Nullable Path directory) {
        return directory == null ? null : new NodeCredentials(directory);
    }

    /** Fails unless {@code bindHost} is a loopback address or there are credentials. */
    public static void checkBindHost(String bindHost, @Nullable NodeCredentials credentials) {
        try {
            if (!InetAddress.getByName(bindHost).isLoopbackAddress() && credentials == null) {
                throw new SkyshardException(
                        ErrorCode.INVALID_INPUT,
                        "listening on " + bindHost
                                + ", which is not a loopback address, requires --credentials DIRECTORY; create it with 'skyshard credentials create'");
            }
        } catch (UnknownHostException failure) {
            throw new SkyshardException(ErrorCode.INVALID_INPUT, "cannot resolve the bind host " + bindHost, failure);
        }
    }

    public ServerCredentials createServerCredentials() throws IOException {
        return TlsServerCredentials.newBuilder()
                .keyManager(resolveFile(CERTIFICATE_FILE), resolveFile(KEY_FILE))
                .trustManager(resolveFile(AUTHORITY_FILE))
                .clientAuth(TlsServerCredentials.ClientAuth.REQUIRE)
                .build();
    }

    /** All channels share one TLS context, which takes tens of milliseconds to build. */
    public ChannelCredentials createChannelCredentials() throws IOException {
        return NettySslContextChannelCredentials.create(GrpcSslContexts.forClient()
                .keyManager(resolveFile(CERTIFICATE_FILE), resolveFile(KEY_FILE))
                .trustManager(resolveFile(AUTHORITY_FILE))
                .build());
    }

    /** Returns a context for both ends of blocking sockets. */
    public SSLContext createSslContext() {
        try {
            return ((JdkSslContext) SslContextBuilder.forClient()
                            .sslProvider(SslProvider.JDK)
                            .keyManager(resolveFile(CERTIFICATE_FILE), resolveFile(KEY_FILE))
                            .trustManager(resolveFile(AUTHORITY_FILE))
                            .build())
                    .context();
        } catch (IOException failure) {
            throw SkyshardException.classify(failure);
        }
    }

    /** Returns ZooKeeper's TLS properties, each key starting with {@code prefix}. */
    public Map<String, String> createZooKeeperProperties(String prefix) {
        // Nodes share one certificate, so the signature of the cluster's own authority is the whole identity.
        return ImmutableMap.of(
                prefix + "keyStore.location", resolveFile(KEY_STORE_FILE).getPath(),
                prefix + "keyStore.type", "PEM",
                prefix + "trustStore.location", resolveFile(AUTHORITY_FILE).getPath(),
                prefix + "trustStore.type", "PEM",
                prefix + "clientAuth", "need",
                prefix + "hostnameVerification", "false");
    }

    private File resolveFile(String name) {
        return directory.resolve(name).toAbsolutePath().toFile();
    }
}
