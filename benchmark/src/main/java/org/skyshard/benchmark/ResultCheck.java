package org.skyshard.benchmark;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.skyshard.benchmark.ObjectSample.SampledObject;

/** What the sampled objects imply about an interactive result, without a reference engine. */
enum ResultCheck {
    /** The first column has each requested ID exactly once. */
    ONE_ROW_PER_ID,
    /** The row count is the object's {@code detection_count}. */
    ONE_ROW_PER_DETECTION,
    /** The first column has the ID of the object at the region's center exactly once. */
    INCLUDES_ID;

    boolean isSatisfied(List<SampledObject> objects, List<List<@Nullable String>> rows) {
        return switch (this) {
            case ONE_ROW_PER_ID -> rows.size() == objects.size() && INCLUDES_ID.isSatisfied(objects, rows);
            case ONE_ROW_PER_DETECTION -> rows.size() == objects.getFirst().detectionCount();
            case INCLUDES_ID ->
                objects.stream()
                        .map(object -> Long.toString(object.id()))
                        .allMatch(id -> rows.stream()
                                        .filter(row -> id.equals(row.getFirst()))
                                        .count()
                                == 1);
        };
    }
}
