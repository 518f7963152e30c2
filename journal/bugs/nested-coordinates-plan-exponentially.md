# Nested COORD1(POINT(...)) took exponential planning time

- **Found by:** an independent model-run test of the planner's fixes.
- **Symptom:** 24 levels of `COORD1(POINT(... + 1, dec))` took over 15 s to plan. A regression of [the derivation of frames](derived-coordinates-lose-frame.md).
- **Cause:** Deriving the system of `COORD1`, `CAST` or `IN_UNIT` bound its operand a second time.
- **Fix:** The scope records the value of each call and the system of each such point when they are bound.
- **Cost:** A map entry for each call during planning.
- **Test:** `PlanShapeTest.plansDeeplyNestedCoordinates`.
