package org.skyshard.tap;

import com.google.common.net.HostAndPort;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.binder.jvm.JvmMemoryMetrics;
import io.micrometer.core.instrument.binder.jvm.JvmThreadMetrics;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.io.IOException;
import java.net.InetAddress;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.skyshard.cluster.ClusterRuntime;
import org.skyshard.cluster.node.NodeConfiguration;
import org.skyshard.cluster.setting.NodeSettings;
import org.skyshard.common.SkyshardException;
import org.skyshard.coordinator.CoordinatorNode;
import org.skyshard.exchange.memory.CoordinatorMemory;
import org.skyshard.ingest.reader.ParquetFormat;
import org.skyshard.tap.admin.QueryRoutes;
import org.skyshard.tap.admin.ReleaseRoutes;
import org.skyshard.tap.backend.ClusterBackend;
import org.skyshard.tap.backend.TapBackend;
import org.skyshard.tap.console.ConsoleRoutes;
import org.skyshard.tap.console.ProgressRoutes;
import org.skyshard.tap.format.DocumentStreamer;
import org.skyshard.tap.format.DownloadPacer;
import org.skyshard.tap.format.ResultStreamer;
import org.skyshard.tap.http.BufferBudget;
import org.skyshard.tap.http.DisconnectMonitor;
import org.skyshard.tap.http.RequestSettings;
import org.skyshard.tap.http.Router;
import org.skyshard.tap.http.Routes;
import org.skyshard.tap.link.LinkIssuer;
import org.skyshard.tap.link.LinkSigner;
import org.skyshard.tap.monitoring.MonitoringRoutes;
import org.skyshard.tap.monitoring.QueryLog;
import org.skyshard.tap.monitoring.QueryRecorder;
import org.skyshard.tap.protocol.CapabilitiesDocument;
import org.skyshard.tap.protocol.ErrorDocuments;
import org.skyshard.tap.protocol.JobReadRoutes;
import org.skyshard.tap.protocol.JobWriteRoutes;
import org.skyshard.tap.protocol.LookupWarmUp;
import org.skyshard.tap.protocol.ProtocolContext;
import org.skyshard.tap.protocol.QuotaEnforcer;
import org.skyshard.tap.protocol.ResultRoutes;
import org.skyshard.tap.protocol.ResultSender;
import org.skyshard.tap.protocol.SyncRoutes;
import org.skyshard.tap.protocol.UploadReader;
import org.skyshard.tap.protocol.VosiRoutes;
import org.skyshard.tap.security.Authenticator;

/** A coordinator's HTTP server: TAP, the console, monitoring and the operator routes. */
public final class TapServer implements AutoCloseable {
    private final Deque<AutoCloseable> resources = new ArrayDeque<>();
    private final ResultStreamer streamer;
    private final LookupWarmUp warmUp;
    private final Authenticator authenticator;
    private final String url;
    private volatile BooleanSupplier isWarmingUp = () -> false;

    /** Starts listening. */
    public TapServer(TapOptions options, TapBackend backend, CoordinatorMemory memory, List<Routes> additionalRoutes) {
        TapConfiguration configuration = options.configurationFile() == null
                ? TapConfiguration.DEFAULT
                : TapConfiguration.readFile(options.configurationFile());
        try {
            authenticator = addResource(new Authenticator(
                    configuration.createUserDirectory(), configuration.oidc(), configuration.allowAnonymous()));
            HttpListener.checkAddress(options.host(), configuration, authenticator.hasCredentials());
            if (configuration.downloadMemoryBytes() != null) {
                memory.setDownloadBytes(configuration.downloadMemoryBytes());
            }
            ParquetFormat.setDecoderMemory(memory.parquetDecoders);
            streamer = addResource(new ResultStreamer(
                    Math.max(2, Runtime.getRuntime().availableProcessors() / 2),
                    BufferBudget.createWithHeadroom(memory.downloads),
                    memory.interactiveResults,
                    options.directory().resolve("downloads"),
                    configuration.getStallTimeout()));
            Router router = createRouter(options, configuration, backend, memory);
            additionalRoutes.forEach(routes -> routes.addRoutes(router));
            HttpListener listener = addResource(
                    new HttpListener(options, configuration.tls(), configuration.getIdleTimeout(), true, router));
            warmUp = addResource(new LookupWarmUp(backend, streamer, listener::requestOwnHealth));
            url = (configuration.tls() == null ? "http://" : "https://")
                    + HostAndPort.fromParts(options.host(), listener.getPort());
        } catch (IOException | RuntimeException e) {
            close();
            throw SkyshardException.classify(e);
        }
    }

    /** Serves a coordinator. Its setting {@code http.configuration} names the configuration file. */
    public static TapServer start(ClusterRuntime runtime, CoordinatorNode coordinator) {
        NodeConfiguration node = runtime.getConfiguration();
        TapOptions options = new TapOptions(
                node.bindHost(),
                node.httpPort(),
                node.dataDirectory().resolve("http"),
                node.settings()
                        .findValue(NodeSettings.HTTP_CONFIGURATION)
                        .map(Path::of)
                        .orElse(null));
        TapServer server = new TapServer(
                options,
                new ClusterBackend(
                        runtime.getLocalNode(),
                        runtime.getMembership(),
                        runtime.getReleaseCatalog(),
                        coordinator.getQueryService(),
                        coordinator.getJobService(),
                        new LinkIssuer(runtime.getMembership(), LinkSigner.createSigner(runtime.getMetadataStore()))),
                coordinator.getMemory(),
                List.of(
                        new QueryRoutes(coordinator.getRunningQueryService(), coordinator.getJobService()),
                        new ProgressRoutes(coordinator.getRunningQueryService()),
                        new ReleaseRoutes(coordinator.getReleaseService(), coordinator.getLoadStatusRouter())));
        coordinator.setUserWeights(server.authenticator::getWeight);
        if (node.settings().findValue(NodeSettings.QUERY_WARM_UP).orElse(!node.isLocal())) {
            server.startWarmUp();
        }
        return server;
    }

    void startWarmUp() {
        isWarmingUp = warmUp::defersToPeer;
        warmUp.start();
    }

    private Router createRouter(
            TapOptions options, TapConfiguration configuration, TapBackend backend, CoordinatorMemory memory)
            throws IOException {
        Path uploadDirectory = Files.createDirectories(options.directory().resolve("uploads"));
        // Jetty names the file of a part with this prefix.
        try (DirectoryStream<Path> leftovers = Files.newDirectoryStream(uploadDirectory, "MultiPart*")) {
            for (Path leftover : leftovers) {
                Files.delete(leftover);
            }
        }
        PrometheusMeterRegistry registry = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
        new JvmMemoryMetrics().bindTo(registry);
        new JvmThreadMetrics().bindTo(registry);
        if (options.configurationFile() != null) {
            ConfigurationReloader reloader =
                    addResource(new ConfigurationReloader(options.configurationFile(), authenticator));
            Gauge.builder("skyshard.configuration.valid", () -> reloader.isValid() ? 1 : 0)
                    .register(registry);
        }
        long maxUploadBytes = configuration.getUploadByteLimit();
        DisconnectMonitor disconnectMonitor = addResource(new DisconnectMonitor());
        ProtocolContext context = new ProtocolContext(
                addResource(new UploadReader(
                        new BufferBudget(memory.uploads),
                        disconnectMonitor,
                        maxUploadBytes,
                        configuration.getUploadRowLimit())),
                new ResultSender(
                        streamer,
                        DownloadPacer.createPacer(configuration.getDownloadRateLimit(
                                InetAddress.getByName(options.host()).isLoopbackAddress())),
                        backend.getJobService(),
                        memory.resultLayouts),
                new QuotaEnforcer(authenticator, backend.getJobService()),
                new QueryRecorder(
                        registry, addResource(new QueryLog(options.directory().resolve("queries.log")))));
        backend.getJobService().setByteQuotas(context.quotas()::getByteLimit, context.quotas()::getTableByteLimit);
        backend.getJobService().setPolicy(context.quotas());
        backend.getJobService().setOutcomeListener(context.recorder()::recordJobOutcome);
        Router router = new Router(
                authenticator,
                new RequestSettings(
                        configuration.publicUrl(),
                        uploadDirectory,
                        new BufferBudget(memory.multipartBodies),
                        new BufferBudget(memory.forms, 2),
                        maxUploadBytes,
                        configuration.getStallTimeout()),
                new ErrorDocuments(),
                context.recorder()::countResponse);
        List.of(
                        new SyncRoutes(backend.getQueryService(), disconnectMonitor, context, memory.synchronousTexts),
                        new JobReadRoutes(
                                backend.getJobService(),
                                new DocumentStreamer(
                                        new BufferBudget(memory.jobDocuments), configuration.getStallTimeout())),
                        new ResultRoutes(backend, context, disconnectMonitor),
                        new JobWriteRoutes(backend.getJobService(), context, memory),
                        new VosiRoutes(
                                backend,
                                new CapabilitiesDocument(listSecurityMethods(authenticator), maxUploadBytes),
                                authenticator.allowsAnonymous()),
                        new MonitoringRoutes(backend, registry, () -> isWarmingUp.getAsBoolean()),
                        new ConsoleRoutes(backend))
                .forEach(routes -> routes.addRoutes(router));
        return router;
    }

    private static List<String> listSecurityMethods(Authenticator authenticator) {
        List<String> methods = new ArrayList<>();
        if (authenticator.hasCredentials()) {
            if (authenticator.allowsAnonymous()) {
                methods.add("");
            }
            methods.add("ivo://ivoa.net/sso#BasicAA");
            methods.add("ivo://ivoa.net/sso#OAuth");
        }
        return methods;
    }

    private <T extends AutoCloseable> T addResource(T resource) {
        resources.push(resource);
        return resource;
    }

    /** Returns the base URL of the address that the server listens on. */
    public String getUrl() {
        return url;
    }

    @Override
    public void close() {
        while (!resources.isEmpty()) {
            try {
                resources.pop().close();
            } catch (Exception e) {
                throw SkyshardException.classify(e);
            }
        }
    }
}
