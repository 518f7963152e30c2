package org.skyshard.planner;

import static org.assertj.core.api.Assertions.assertThatNoException;

import org.junit.jupiter.api.Test;

class PlannerTest {
    @Test
    void plansTheWarmUpWorkload() {
        assertThatNoException().isThrownBy(new Planner()::warmUp);
    }
}
