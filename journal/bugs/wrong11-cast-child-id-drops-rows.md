# WRONG11: a child's ID that was cast in a subquery matched no row

- **Found by:** an independent model-run test of SQL answers.
- **Symptom:** Selecting by `CAST(detection_id AS DECIMAL)` from a subquery gave no rows, and by `DOUBLE` an internal error.
- **Cause:** `isIndexedOwnId` took any plain column for one of the stored type, so constants of another type reached the ID index.
- **Fix:** It compares the value's type with the stored one.
- **Cost:** Such a condition scans instead of using the index.
- **Tests:** `PlanShapeTest.looksUpAChildIdOnlyInATypeOfItsIndex`.
