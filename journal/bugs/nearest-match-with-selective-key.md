# A nearest match with a selective key used the rings

- **Found by:** an independent model-run test of the planner's fixes.
- **Symptom:** `MIN(DISTANCE(...))` over a join of an ID with a column of 80 values took 18 s instead of 0.4 s. A regression of [K21](k21-quadratic-queries.md).
- **Cause:** Only the keys of the larger input were counted, but the greater of both counts divides the number of pairs.
- **Fix:** The rings need at most 100 keys in each input.
- **Limit:** If both have few keys, rows with a NULL key or without a partner still pass through every ring.
- **Test:** `PlanShapeTest.searchesRingsForANearestMatchOnlyIfItsKeyHasFewValues`.
