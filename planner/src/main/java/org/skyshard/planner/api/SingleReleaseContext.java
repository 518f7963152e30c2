package org.skyshard.planner.api;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.schema.AttachedTable;
import org.skyshard.common.schema.ReleaseSchema;

/** One release on one worker, for planning without a cluster. */
public record SingleReleaseContext(ReleaseSchema release) implements PlanningContext {
    @Override
    public List<String> getReleaseNames() {
        return List.of(release.name());
    }

    @Override
    public ReleaseSchema pinRelease(@Nullable String name) {
        return release;
    }

    @Override
    public List<AttachedTable> getAttachedTables(String schemaName) {
        return List.of();
    }

    @Override
    public int getWorkerCount() {
        return 1;
    }

    @Override
    public long getRandomSeed() {
        return 0;
    }
}
