# WRONG38: a radius of 1/3600 was 0

- **Found by:** an independent model-run test with published queries.
- **Symptom:** Cones, boxes and cross-matches with the radius `1/3600` returned no rows and no error.
- **Cause:** Integer division truncates, and geometry converted the quotient to DOUBLE afterwards.
- **Options:** Dividing as DOUBLE inside angles would give one expression two values, depending on where an alias is used. Rejecting only a radius of 0 would miss
  `20 + 30/60` and `90/60`. Rejecting every truncating constant division would break `id < 7/2`.
- **Fix:** `AngleChecker` rejects a constant integer division with a remainder in an angular argument, and in a sum or comparison with an angle. The error shows the
  correction. `AngleFacts` carries the division, an integer constant, and whether a value is an angle through subqueries.
- **Later fixes:** A column as the dividend, and `ANY` and `ALL`: see [the verdicts](sql-leads-in-0.5.0.md).
- **Tests:** `AngleDivisionTest`.
