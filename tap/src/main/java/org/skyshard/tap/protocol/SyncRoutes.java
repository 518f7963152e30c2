package org.skyshard.tap.protocol;

import com.google.common.base.Strings;
import java.io.IOException;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import org.skyshard.cluster.concurrent.PollingScheduler;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.common.client.TapHeaders;
import org.skyshard.coordinator.api.QueryCost;
import org.skyshard.coordinator.api.QueryRequest;
import org.skyshard.coordinator.api.QueryResult;
import org.skyshard.coordinator.api.QueryService;
import org.skyshard.coordinator.api.QueryTrace;
import org.skyshard.coordinator.api.RedirectException;
import org.skyshard.coordinator.api.RetryBudget;
import org.skyshard.coordinator.query.TableChanges;
import org.skyshard.exchange.memory.MemoryPool;
import org.skyshard.tap.http.DisconnectMonitor;
import org.skyshard.tap.http.HttpCall;
import org.skyshard.tap.http.QueryTextBudget;
import org.skyshard.tap.http.Router;
import org.skyshard.tap.http.Routes;
import org.skyshard.tap.monitoring.QueryEvent;

/** {@code /tap/sync}. The response begins only once the result is complete. */
public final class SyncRoutes implements Routes {
    /** About half a millisecond of encoding in the slowest format. */
    private static final long MAXIMUM_LOOKUP_VALUE_COUNT = 8 << 10;

    private static final long MAXIMUM_LOOKUP_BYTES = 256 << 10;

    private final RefusalSender refusalSender =
            new RefusalSender(Runtime.getRuntime().availableProcessors());
    private final QueryTextBudget textBudget;
    private final QueryService queryService;
    private final DisconnectMonitor disconnectMonitor;
    private final ProtocolContext context;

    public SyncRoutes(
            QueryService queryService,
            DisconnectMonitor disconnectMonitor,
            ProtocolContext context,
            MemoryPool textMemory) {
        textBudget = new QueryTextBudget(textMemory);
        this.queryService = queryService;
        this.disconnectMonitor = disconnectMonitor;
        this.context = context;
    }

    @Override
    public void addRoutes(Router router) {
        router.addLookupRoute("POST", "/tap/sync", this::handleQuery);
        router.addLookupRoute("GET", "/tap/sync", this::handleQuery);
    }

    private void handleQuery(HttpCall call) throws IOException {
        try {
            recordQuery(call);
        } catch (RedirectException redirect) {
            Map<String, String> parameters = QueryParameters.selectParameters(call.getParameters());
            boolean needsPost = parameters.containsKey("UPLOAD")
                    || TableChanges.findChange(parameters.getOrDefault("QUERY", ""))
                            .isPresent();
            call.redirectToServer(redirect.getBaseUrl(), needsPost ? null : parameters);
        }
    }

    private void recordQuery(HttpCall call) throws IOException {
        context.recorder().recordEvent(QueryEvent.Kind.SYNC, call, event -> {
            if (!call.tryRetainText(textBudget)
                    || !queryService.admitQuery(call.getUser().name())) {
                refusalSender.sendRefusal(call, event);
                return;
            }
            event.getTrace().endPhase(QueryTrace.Phase.ADMISSION);
            context.quotas().beginSyncQuery(call.getUser().name());
            AtomicBoolean counted = new AtomicBoolean(true);
            Runnable endQuery = () -> {
                if (counted.getAndSet(false)) {
                    context.quotas().endSyncQuery(call.getUser().name());
                }
            };
            // The client's next query can arrive before the last write returns.
            call.setLastWriteListener(endQuery);
            try {
                executeQuery(call, event);
            } finally {
                endQuery.run();
            }
        });
    }

    private void executeQuery(HttpCall call, QueryEvent event) throws IOException {
        Map<String, String> parameters = QueryParameters.selectParameters(call.getParameters());
        event.setParameters(parameters);
        // After status 200, wget would skip the bytes that it has and append the rest of another execution.
        if (Strings.nullToEmpty(call.getHeader("Range")).matches("bytes=0*[1-9]\\d*-")
                && call.getHeader("If-Range") == null) {
            throw new SkyshardException(
                    ErrorCode.CONFLICT,
                    "the result of a synchronous query cannot be resumed with Range: " + call.getHeader("Range")
                            + "; delete the partial file and repeat the query, or run it as a job");
        }
        QueryParameters query = QueryParameters.parseParameters(parameters);
        boolean changesTable = TableChanges.findChange(query.sql()).isPresent();
        if (changesTable && !call.getMethod().equals("POST")) {
            throw new SkyshardException(
                    ErrorCode.INVALID_INPUT,
                    "CREATE, DROP, INSERT, GRANT and REVOKE need the method POST, but the request has "
                            + call.getMethod());
        }
        QueryRequest request = new QueryRequest(
                call.getUser().name(),
                call.getUserRole(),
                call.getUser().groups(),
                query.sql(),
                query.rowLimit(),
                context.uploadReader().readUploads(call, query.sql()),
                parameters.getOrDefault("RELEASE", ""),
                new RetryBudget(),
                new AtomicReference<>(QueryCost.ZERO),
                event.getTrace(),
                changesTable ? IdempotencyHeader.readKey(call) : "");
        try {
            sendResult(call, event, query, request);
        } finally {
            event.setCost(Objects.requireNonNull(request.cost().get()));
        }
    }

    private void sendResult(HttpCall call, QueryEvent event, QueryParameters query, QueryRequest request)
            throws IOException {
        while (true) {
            QueryResult source = disconnectMonitor.runWhileConnected(
                    call,
                    () -> call.canRedirectToServer()
                            ? queryService.executeOrRedirect(request)
                            : queryService.executeQuery(request));
            request.trace().endPhase(QueryTrace.Phase.EXECUTION);
            try (QueryResult result = ZeroLimitResult.applyLimit(source, query.rowLimit())) {
                if (result.getRowCount() * result.getColumns().size() > MAXIMUM_LOOKUP_VALUE_COUNT
                        || result.getByteCount() > MAXIMUM_LOOKUP_BYTES) {
                    PollingScheduler.moveToDefaultScheduler();
                }
                event.setResult(result, context.resultSender().sendResult(call, result, query.format()));
                request.trace().endPhase(QueryTrace.Phase.DELIVERY);
                return;
            } catch (SkyshardException failure) {
                // The result was lost with its node. While the client has received nothing, a new execution can replace
                // it.
                if (!failure.getCode().isRetryable()
                        || call.hasStartedBody()
                        || !request.retries().tryRestart()) {
                    throw failure;
                }
                call.removeHeader(TapHeaders.OVERFLOW);
            }
        }
    }
}
