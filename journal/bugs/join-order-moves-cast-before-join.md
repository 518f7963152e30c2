# Join ordering moved a CAST before the join that drops its bad rows

- **Found by:** the random outer joins of an independent model-run test, rerun after the fix of FAIL24.
- **Symptom:** `a JOIN b ON a.id = b.id JOIN c ON c.id = CAST(b.label AS INTEGER)` failed for a row of `b` without a partner in `a`. So did a
  `CAST` beside a scalar subquery, which is a third input.
- **Cause:** Only conditions on one input were kept above their join. The ordering could join `b` and `c` first.
- **Fix:** A condition that can fail waits until the tables below its join are joined, in any order. If it is the join's key, the joins below it
  stay together instead, unless they contain a join without a key or distance bound, which would then run as a product.
  The first version kept them together for every such condition, which a second test showed to turn a cone query into a join of the whole sky.
- **Cost:** Fewer join orders below a key that can fail. Column statistics prove most integer arithmetic safe.
- **Tests:** The last cases of `joins.sql`, `PlanShapeTest.ordersJoinsWithAResidualCastAsWithoutIt`.
