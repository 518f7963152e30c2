package org.skyshard.coordinator.job;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.skyshard.coordinator.protocol.Checkpoint;
import org.skyshard.plan.PlanTypes;
import org.skyshard.plan.QueryPlan;

class CheckpointerTest {
    @ParameterizedTest
    @CsvSource({"0, false", "1, false", "2, true", "3, true", "4, true", "5, false"})
    void parsesThePlanOfSupportedFormatVersions(int version, boolean isSupported) {
        QueryPlan plan = QueryPlan.newBuilder()
                .setFormatVersion(PlanTypes.FORMAT_VERSION)
                .build();
        Checkpoint checkpoint = Checkpoint.newBuilder()
                .setFormatVersion(version)
                .setPlan(plan.toByteString())
                .build();
        assertThat(Checkpointer.parsePlan(checkpoint)).isEqualTo(isSupported ? plan : null);
    }
}
