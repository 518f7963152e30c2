# FAIL45: invalid geometry text failed a query although a join excluded its row

- **Found by:** an independent model-run test of SQL semantics.
- **Symptom:** "invalid POINT 'unknown'" for a grouping key after a join, and in a correlated subquery.
- **Cause:** The planner knew only casts and integer overflow as failures, so it evaluated other functions for all rows of a table.
- **Fix:** `FunctionRegistry.canFail` names the other functions. A test compares it with the array, geometry, region and timestamp kernels.
- **Cost:** Not measured. Conditions on `REGION(text)` or on polygons with variable vertices are no longer moved below a join that may exclude their rows.
- **Regression:** A second model-run test found that a join on an `OR` with such a geometry became a nested loop: over 12 s instead of 0.2. That is worse than the fault, so the rewrites
  of disjunctive joins and nearest matches ignore these functions again.
- **Second fix:** `JoinKeyGuards` makes a fallible key or position NULL for the rows that an outer, anti or split join excludes by a condition on their own table. A nearest match first removes the
  rows that match nothing. The kernels of arrays, geometries, regions and integers take `canFail` from the registry, which now includes `FAIL_IF`.
- **Second regression:** An independent model-run test of clients found that `FROM footprints, object, detection` with `REGION(text)` in `WHERE` became a product. Such a condition is moved to
  its join again if nothing else indexes that join.
- **No fix:** In `ON a.id = b.id AND DISTANCE(...) < r`, or a product that a later join reduces, the position may be computed first. SQL gives conjuncts no order, and the alternative compares all pairs.
- **Cost of the second fix:** A semi join for a nearest match on geometry text with a join condition; not measured.
- **Tests:** `FallibleFunctionTest`, `FallibleKernelTest`.

## Rows that a subquery excludes

- **Found by:** an independent model-run test of the fix.
- **Symptom:** `id IN (subquery) AND CONTAINS(..., REGION(text)) = 1` failed for the text of a row that the subquery excludes.
- **Cause:** The semi join followed all plain conditions and all joins.
- **Fix:** `SemiJoinPushdown` moves a semi or anti join below a condition that validates a geometry of the same input.
- **Cost:** The semi join reads the rows that this condition would have removed; not measured.
- **Test:** `FallibleFunctionTest.skipsRowsThatAJoinConditionExcludes`.

## Casts

- **Found by:** a model-run review. No query is known to have failed.
- **Cause:** The planner and the executor each had a rule for casts. Both took casts such as `BOOLEAN` to `INTEGER` to be fallible, and they differed for casts to text.
- **Fix:** Both use `FunctionRegistry.canCastFail`.
- **Test:** `FallibleCastTest` compares both with the kernel's outcome for the extreme values of each pair of types.
