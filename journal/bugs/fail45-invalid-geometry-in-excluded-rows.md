# FAIL45: invalid geometry text failed a query although a join excluded its row

- **Found by:** an independent model-run test of SQL semantics.
- **Symptom:** "invalid POINT 'unknown'" for a grouping key after a join, and in a correlated subquery.
- **Cause:** The planner knew only casts and integer overflow as failures, so it evaluated other functions for all rows of a table.
- **Fix:** `FunctionRegistry.canFail` names the other functions. A test compares it with the array, geometry, region and timestamp kernels.
- **Cost:** Not measured. Conditions on `REGION(text)` or on polygons with variable vertices are no longer moved below a join that may exclude their rows.
- **Regression:** A second model-run test found that a join on an `OR` with such a geometry became a nested loop: over 12 s instead of 0.2. That is worse than the fault, so the rewrites
  of disjunctive joins and nearest matches ignore these functions again. There, an invalid geometry in a row that matches nothing can still fail the query.
- **Tests:** `FallibleFunctionTest`, `FallibleKernelTest`.
