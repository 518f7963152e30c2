package org.skyshard.tap;

import org.skyshard.coordinator.api.JobService;
import org.skyshard.coordinator.api.QueryService;

/** What the HTTP layer needs from a coordinator. */
public interface TapBackend {
    QueryService getQueryService();

    JobService getJobService();
}
