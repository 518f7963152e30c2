# WRONG4: GROUP BY of an expression with RAND mislabelled its groups

- **Found by:** an independent model-run test of SQL answers.
- **Symptom:** An 80/20 split, written out in both the select list and `GROUP BY`, gave two groups named `train`.
- **Cause:** Each `RAND` call and subquery has its own placeholder, so the select item did not match the key, and drew a new number for each
  group.
- **Fix:** Placeholders have signatures, which are equal for calls that are written alike. `GroupingBinder` matches keys by them, in
  `HAVING`, `ORDER BY`, windows and `GROUPING` too.
- **Cost:** None.
- **Tests:** `RandomFunctionTest.labelsEachGroupWithItsKey` and `matchesUnseededKeyButKeepsTwoItemsIndependent`.
