package org.skyshard.benchmark;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.skyshard.benchmark.ObjectSample.SampledObject;
import org.skyshard.common.sky.Cone;

/**
 * One interactive query.
 *
 * @param objects those whose IDs it names, or the one at the center of its region
 * @param region includes every position that a regional query selects
 */
record InteractiveQuery(
        QueryTemplate template,
        String sql,
        List<SampledObject> objects,
        @Nullable Cone region) {}
