package org.skyshard.coordinator.job;

import java.util.function.LongSupplier;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;

/** Bounds the queued and executing jobs of one coordinator, whose directory in the metadata store must stay listable. */
final class ActiveJobLimit {
    private static final int SHARED_JOB_COUNT = 10_000;

    /** Beyond the shared jobs, for DROP TABLE and for the users who have few. */
    private static final int RESERVED_JOB_COUNT = 2500;

    private static final int GUARANTEED_USER_JOB_COUNT = 100;

    private ActiveJobLimit() {}

    /** Throws if the coordinator has no room for another job of the user. */
    static void checkSubmission(int activeCount, LongSupplier userActiveCount, boolean dropsTable) {
        if (activeCount >= SHARED_JOB_COUNT
                && (activeCount >= SHARED_JOB_COUNT + RESERVED_JOB_COUNT
                        || (!dropsTable && userActiveCount.getAsLong() >= GUARANTEED_USER_JOB_COUNT))) {
            throw new SkyshardException(
                    ErrorCode.RESOURCE_EXHAUSTED,
                    "this coordinator already has " + activeCount + " queued and executing jobs, of which "
                            + userActiveCount.getAsLong()
                            + " are yours; submit the job later or to another coordinator");
        }
    }
}
