# FAIL45: invalid geometry text failed a query although a join excluded its row

- **Found by:** an independent model-run test of SQL semantics.
- **Symptom:** "invalid POINT 'unknown'" for a grouping key after a join, and in a correlated subquery.
- **Cause:** The planner knew only casts and integer overflow as failures, so it evaluated other functions for all rows of a table.
- **Fix:** `FunctionRegistry.canFail` names the other functions. A test compares it with the array, geometry, region and timestamp kernels.
- **Cost:** Not measured. Conditions on `REGION(text)` or on polygons with variable vertices are no longer moved below a join that may exclude their rows.
- **Tests:** `FallibleFunctionTest`, `FallibleKernelTest`.
