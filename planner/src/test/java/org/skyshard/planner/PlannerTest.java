package org.skyshard.planner;

import org.junit.jupiter.api.Test;

class PlannerTest {
    @Test
    void plansTheWarmUpWorkload() {
        new Planner().warmUp();
    }
}
