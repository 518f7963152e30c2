# A bound on DATE_DIFF displaced a narrower interval

- **Found by:** an independent model-run test of the planner's fixes.
- **Symptom:** A join on `DATE_DIFF('year', a.t, b.t) = 0 AND ABS(a.z - b.z) < 1e-6` took 14 s instead of 0.3 s. A regression of [K21](k21-quadratic-queries.md).
- **Cause:** The first two-sided bound is indexed, and `DATE_DIFF` had given none before.
- **Fix:** Bounds from equalities, integer quotients and timestamp fields are indexed only if there is no other two-sided bound.
- **Cost:** Widths are not compared, so a wide bound of another kind takes precedence over a narrow one on `DATE_DIFF`.
- **Test:** `PlanShapeTest.prefersOtherIntervalsToThoseOfDateDiff`.
