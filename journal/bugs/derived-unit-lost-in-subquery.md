# A derived unit was lost in a subquery

- **Found by:** an independent model-run test of the planner's fixes.
- **Symptom:** `IN_UNIT(MAX(ra), 'rad')` was answered, but not if `MAX(ra)` came from a subquery. In `HAVING`, `IN_UNIT(MAX(ra), ...)` took the unit
  of an alias `ra` instead of the column's, which was a wrong answer.
- **Cause:** A select list recorded only the units of functions such as `DISTANCE`. The derivation resolved names inside an aggregate as outside.
- **Fix:** A select list records the unit that `IN_UNIT` derives. Units and coordinate systems resolve names with the same method.
- **Cost:** More result columns have a unit.
- **Tests:** The last cases of `frames.sql`, `PlanShapeTest`.
