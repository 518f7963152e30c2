package org.skyshard.tap.admin;

import org.skyshard.coordinator.api.JobService;
import org.skyshard.coordinator.api.RunningQueryService;
import org.skyshard.tap.http.Access;
import org.skyshard.tap.http.Router;
import org.skyshard.tap.http.Routes;

/** Lets an operator list and cancel the queries of all users. No route gives access to a result. */
public record QueryRoutes(RunningQueryService queries, JobService jobs) implements Routes {
    @Override
    public void addRoutes(Router router) {
        router.addRoute("GET", "/admin/queries", Access.OPERATOR, call -> call.sendJson(queries.listQueries()));
        router.addRoute("POST", "/admin/queries/{id}/cancel", Access.OPERATOR, call -> {
            String id = call.getPathParameter("id");
            if (!queries.cancelSynchronousQuery(id)) {
                jobs.abortJob(id);
            }
            call.sendText("cancelled\n");
        });
    }
}
