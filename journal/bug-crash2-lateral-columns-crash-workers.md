# CRASH2: LATERAL columns ended every worker

- **Found by:** an independent model-run test of SQL answers.
- **Symptom:** Nine `CROSS JOIN LATERAL (SELECT expression)` became 512 scans in one stage, and exhausted the heaps.
- **Cause:** Each subquery that is not a join condition reads the distinct values of its left input, which included all earlier such
  subqueries, so the plan doubled with each.
- **Fix:** A subquery without `FROM` becomes a projection, and a global aggregate an outer join. The source of the other domains skips
  projections and, once it has 24 repeated operators, the filters and joins above them. If the subquery can fail, or reads the earlier ones,
  nothing can be skipped: beyond 100 repeated operators that input is evaluated once and stored.
- **Cost:** That stored input is gathered on one node. Long chains of the last kind still reach the limit on relational operators, which is
  an error before any task runs.
- **Tests:** `PlanShapeTest.doesNotDoubleThePlanForEachSubquery`, `subqueries.sql`.
