package org.skyshard.tap;

import com.google.common.net.HostAndPort;
import java.util.List;
import org.skyshard.tap.http.RequestSettings;
import org.skyshard.tap.http.Router;
import org.skyshard.tap.http.Routes;
import org.skyshard.tap.security.Authenticator;

/** A coordinator's HTTP server: TAP, the console, monitoring and the operator routes. */
public final class TapServer implements AutoCloseable {
    private final Authenticator authenticator;
    private final HttpListener listener;
    private final String url;

    /** Starts listening. */
    public TapServer(TapOptions options, TapBackend backend, List<Routes> additionalRoutes) {
        TapConfiguration configuration = options.configurationFile() == null
                ? TapConfiguration.DEFAULT
                : TapConfiguration.readFile(options.configurationFile());
        authenticator = new Authenticator(configuration.users(), configuration.oidc(), configuration.allowAnonymous());
        HttpListener.checkAddress(options.host(), configuration, authenticator.hasCredentials());
        RequestSettings settings =
                new RequestSettings(configuration.publicUrl(), options.directory(), configuration.getUploadByteLimit());
        Router router = new Router(authenticator, settings, (call, message) -> call.sendText(message), _ -> {});
        additionalRoutes.forEach(routes -> routes.addRoutes(router));
        listener = new HttpListener(options, configuration, router);
        url = (configuration.tls() == null ? "http://" : "https://")
                + HostAndPort.fromParts(options.host(), listener.getPort());
    }

    /** Returns the base URL of the address that the server listens on. */
    public String getUrl() {
        return url;
    }

    @Override
    public void close() {
        listener.close();
        authenticator.close();
    }
}
