package org.skyshard.coordinator.query;

import java.util.stream.Collectors;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.plan.CastSource;
import org.skyshard.plan.QueryPlan;

/** Completes the error of a failed CAST. A worker knows its value and its target type, but not the names in the query's text. */
final class CastErrors {
    private CastErrors() {}

    /** Returns {@code failure} itself if it is another error. */
    static SkyshardException addColumnNames(SkyshardException failure, QueryPlan plan) {
        String message = failure.getMessage();
        if (failure.getCode() != ErrorCode.INVALID_QUERY || !message.contains("cannot CAST ")) {
            return failure;
        }
        String names = plan.getCastSourcesList().stream()
                .filter(source -> message.endsWith(" to " + source.getTarget()))
                .map(CastSource::getColumnName)
                .collect(Collectors.joining(" or "));
        return names.isEmpty()
                ? failure
                : new SkyshardException(failure.getCode(), message + ", in the column " + names, failure);
    }
}
