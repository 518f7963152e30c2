package org.skyshard.tap.console;

import com.google.common.base.Strings;
import org.skyshard.coordinator.api.RunningQueryService;
import org.skyshard.tap.http.Access;
import org.skyshard.tap.http.Router;
import org.skyshard.tap.http.Routes;

/** Gives the console the progress of the caller's synchronous scans that have a RUNID, on whichever coordinator they run. */
public record ProgressRoutes(RunningQueryService queries) implements Routes {
    @Override
    public void addRoutes(Router router) {
        router.addRoute(
                "GET",
                "/api/progress",
                Access.USER,
                call -> call.sendJson(queries.listProgress(
                        call.getUser().name(),
                        Strings.nullToEmpty(call.getParameters().getValue("RUNID")))));
    }
}
