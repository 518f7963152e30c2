package org.skyshard.tap.http;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.eclipse.jetty.http.HttpFields;
import org.eclipse.jetty.http.HttpHeader;
import org.eclipse.jetty.http.HttpStatus;
import org.eclipse.jetty.http.PreEncodedHttpField;
import org.eclipse.jetty.server.ConnectionMetaData;
import org.eclipse.jetty.server.Handler;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.server.Response;
import org.eclipse.jetty.util.Callback;
import org.eclipse.jetty.util.URIUtil;
import org.jspecify.annotations.Nullable;
import org.skyshard.cluster.concurrent.PollingScheduler;
import org.skyshard.cluster.security.LocalAccount;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.common.client.TapHeaders;
import org.skyshard.tap.security.Authenticator;
import org.skyshard.tap.security.User;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Dispatches each request to the first matching route, after checking its access. Add all routes before the start. */
public final class Router extends Handler.Abstract {
    private static final Logger LOG = LoggerFactory.getLogger(Router.class);
    private static final int MAXIMUM_LOOKUP_BODY_BYTES = 16 << 10;
    private static final String LOCAL_USER_ATTRIBUTE = User.class.getName();

    private static final HttpFields COMMON_HEADERS = HttpFields.from(
            new PreEncodedHttpField(HttpHeader.SERVER, "Skyshard"),
            new PreEncodedHttpField("X-Content-Type-Options", "nosniff"));

    private record Route(
            String method, String[] segments, Access access, RouteHandler handler, boolean servesLookups) {}

    private final List<Route> routes = new ArrayList<>();
    private final Authenticator authenticator;
    private final RequestSettings settings;
    private final ErrorWriter errorWriter;
    private final Consumer<HttpCall> completionListener;

    public Router(
            Authenticator authenticator,
            RequestSettings settings,
            ErrorWriter errorWriter,
            Consumer<HttpCall> completionListener) {
        this.authenticator = authenticator;
        this.settings = settings;
        this.errorWriter = errorWriter;
        this.completionListener = completionListener;
    }

    /** Adds a route for a pattern such as {@code /admin/releases/{name}/publish}. A GET route also answers HEAD. */
    public void addRoute(String method, String pattern, Access access, RouteHandler handler) {
        routes.add(new Route(method, pattern.split("/"), access, handler, false));
    }

    /** Adds a route for users whose handler stays on the {@link PollingScheduler}, which it must leave before any long work. */
    public void addLookupRoute(String method, String pattern, RouteHandler handler) {
        routes.addFirst(new Route(method, pattern.split("/"), Access.USER, handler, true));
    }

    @Override
    public boolean handle(Request request, Response response, Callback callback) {
        HttpCall call = new HttpCall(request, response, settings);
        response.getHeaders().add(COMMON_HEADERS);
        // The idle timeout still fails a stalled read or write, but not a handler that waits for a query.
        request.addIdleTimeoutListener(_ -> false);
        Throwable abortCause = null;
        try {
            dispatchCall(call, request, response);
            call.finishBody();
        } catch (Throwable failure) {
            abortCause = reportFailure(call, response, failure);
        } finally {
            Thread.interrupted();
            call.releaseResources();
        }
        completionListener.accept(call);
        if (abortCause == null) {
            callback.succeeded();
        } else {
            call.resetIncompleteBody();
            callback.failed(abortCause);
        }
        return true;
    }

    private void dispatchCall(HttpCall call, Request request, Response response) throws IOException {
        String method = request.getMethod().equals("HEAD") ? "GET" : request.getMethod();
        String[] segments = call.getPath().split("/");
        Set<String> allowedMethods = new TreeSet<>();
        for (Route route : routes) {
            Map<String, String> pathParameters = matchSegments(route.segments(), segments);
            if (pathParameters != null && route.method().equals(method)) {
                if (!route.servesLookups() || request.getLength() > MAXIMUM_LOOKUP_BODY_BYTES) {
                    PollingScheduler.moveToDefaultScheduler();
                }
                call.setPathParameters(pathParameters);
                checkAccess(call, request.getConnectionMetaData(), route.access());
                route.handler().handleCall(call);
                return;
            } else if (pathParameters != null) {
                allowedMethods.add(route.method());
            }
        }
        if (allowedMethods.isEmpty()) {
            throw new SkyshardException(ErrorCode.NOT_FOUND, "unknown path " + call.getPath());
        }
        response.getHeaders().put(HttpHeader.ALLOW, String.join(", ", allowedMethods));
        call.setStatus(HttpStatus.METHOD_NOT_ALLOWED_405);
        errorWriter.sendError(call, "method " + method + " is not allowed here; use one of " + allowedMethods);
    }

    private static @Nullable Map<String, String> matchSegments(String[] pattern, String[] segments) {
        if (pattern.length != segments.length) {
            return null;
        }
        Map<String, String> parameters = new HashMap<>();
        for (int index = 0; index < pattern.length; index++) {
            String expected = pattern[index];
            if (expected.startsWith("{") && !segments[index].isEmpty()) {
                parameters.put(expected.substring(1, expected.length() - 1), URIUtil.decodePath(segments[index]));
            } else if (!expected.equals(segments[index])) {
                return null;
            }
        }
        return parameters;
    }

    private void checkAccess(HttpCall call, ConnectionMetaData connection, Access access) throws IOException {
        if (access == Access.PUBLIC && !call.requiresCredentials()) {
            return;
        }
        BrowserGuard.checkRequest(call, authenticator.hasCredentials());
        call.setUser(
                authenticator.hasCredentials()
                        ? authenticator.authenticateUser(
                                call.getClientAddress(), call.getHeader("Authorization"), call.requiresCredentials())
                        : getLocalUser(connection));
        if (call.getUser().monitor()) {
            if (access == Access.USER || access == Access.OPERATOR) {
                throw new SkyshardException(
                        ErrorCode.FORBIDDEN, "user " + call.getUser().name() + " may only read metrics");
            }
        } else if ((access == Access.OPERATOR || access == Access.MONITOR)
                && !call.getUser().operator()) {
            throw new SkyshardException(
                    call.getUser().isAnonymous() ? ErrorCode.UNAUTHENTICATED : ErrorCode.FORBIDDEN,
                    "user " + call.getUser().name() + " lacks the operator role, which " + call.getPath() + " requires"
                            + (authenticator.hasCredentials()
                                    ? ""
                                    : "; without configured accounts, only the account that runs the coordinator has it"));
        }
    }

    private static User getLocalUser(ConnectionMetaData connection) throws IOException {
        if (connection.getAttribute(LOCAL_USER_ATTRIBUTE) instanceof User user) {
            return user;
        }
        User user = LocalAccount.findPeer(connection.getLocalSocketAddress(), connection.getRemoteSocketAddress())
                .map(User::fromLocalAccount)
                .orElseThrow(
                        () -> new SkyshardException(
                                ErrorCode.FORBIDDEN,
                                "the connection belongs to no local account: set users or oidc in the HTTP configuration file"));
        connection.setAttribute(LOCAL_USER_ATTRIBUTE, user);
        return user;
    }

    /** Sends an error response if that is still possible; otherwise returns the cause to abort the connection with. */
    private @Nullable Throwable reportFailure(HttpCall call, Response response, Throwable failure) {
        Thread.interrupted();
        SkyshardException error = SkyshardException.classify(failure);
        if (error.getCode() == ErrorCode.INTERNAL) {
            LOG.error("request failed: path={}", call.getPath(), failure);
        }
        if (response.isCommitted()) {
            return failure;
        }
        try {
            call.resetResponse();
            COMMON_HEADERS.forEach(response.getHeaders()::put);
            call.setStatus(getStatus(error.getCode()));
            call.setHeader(TapHeaders.ERROR_CODE, error.getCode().name());
            // A challenge would make a browser open its own password dialog over the console's.
            if (error.getCode() == ErrorCode.UNAUTHENTICATED && call.getHeader("X-Requested-With") == null) {
                authenticator
                        .getChallenges()
                        .forEach(value -> response.getHeaders().add(HttpHeader.WWW_AUTHENTICATE, value));
            }
            call.discardBody();
            errorWriter.sendError(call, error.getMessage());
            return null;
        } catch (IOException | RuntimeException e) {
            return e;
        }
    }

    private static int getStatus(ErrorCode code) {
        return switch (code) {
            case INVALID_QUERY, INVALID_INPUT, LIMIT_EXCEEDED -> HttpStatus.BAD_REQUEST_400;
            case UNAUTHENTICATED -> HttpStatus.UNAUTHORIZED_401;
            case FORBIDDEN -> HttpStatus.FORBIDDEN_403;
            case NOT_FOUND -> HttpStatus.NOT_FOUND_404;
            case CONFLICT -> HttpStatus.CONFLICT_409;
            case INTERNAL -> HttpStatus.INTERNAL_SERVER_ERROR_500;
            case CANCELLED, CHUNKS_UNAVAILABLE, UNAVAILABLE, CORRUPT_DATA, RESOURCE_EXHAUSTED ->
                HttpStatus.SERVICE_UNAVAILABLE_503;
        };
    }
}
