package org.skyshard.coordinator.job;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ActiveJobLimitTest {
    @ParameterizedTest
    @CsvSource({
        "9999, 9999, false, true",
        "10000, 10000, false, false",
        "10000, 10000, true, true",
        "10000, 0, false, true",
        "12499, 99, false, true",
        "12499, 100, false, false",
        "12500, 0, true, false"
    })
    void keepsRoomForOtherUsersAndForDrops(int activeCount, long userCount, boolean dropsTable, boolean isAccepted) {
        assertThat(catchThrowable(() -> ActiveJobLimit.checkSubmission(activeCount, () -> userCount, dropsTable))
                        == null)
                .isEqualTo(isAccepted);
    }
}
