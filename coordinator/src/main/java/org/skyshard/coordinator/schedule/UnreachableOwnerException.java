package org.skyshard.coordinator.schedule;

import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;

/** The workers cannot read a query's output from its coordinator, which itself reaches them. Another coordinator may succeed. */
public final class UnreachableOwnerException extends SkyshardException {
    private static final long serialVersionUID = 1;

    UnreachableOwnerException(String coordinatorId, int stageId, SkyshardException cause) {
        super(
                ErrorCode.UNAVAILABLE,
                "the workers cannot read the output of stage " + stageId + " from " + coordinatorId + ": "
                        + cause.getMessage(),
                cause);
    }
}
