# CRASH2: LATERAL columns ended every worker

- **Found by:** an independent model-run test of SQL answers.
- **Symptom:** Nine `CROSS JOIN LATERAL (SELECT expression)` became 512 scans in one stage, and exhausted the heaps.
- **Cause:** Each subquery that is not a join condition reads the distinct values of its left input, which included all earlier such
  subqueries, so the plan doubled with each.
- **Fix:** A subquery without `FROM` becomes a projection, and a global aggregate an outer join. The source of the other domains skips
  projections and, once it has 24 repeated operators, the filters and joins above them; for a subquery that can fail, once it has 60.
  If a subquery reads the earlier ones, nothing can be skipped: beyond 100 repeated operators that input is evaluated once and stored.
- **Second cause:** 150 scalar subqueries, or 200 joins, in one stage also ended a worker of 1 GB. Each join of a chain keeps a batch of all
  earlier columns, and had its own 8 MB beyond the budget. The joins of a stage now share 4 million buffered values and 64 MB for
  each thread (`HashJoinTest.dividesUnbudgetedMemoryAmongTheJoinsOfAStage`). Such stages run in smaller batches: the 150 subqueries
  take 16 s on 100,000 objects, and 350 did not finish in 150 s. A long chain is never a build side, and a stage of more than
  128 joins fails by name instead of spilling, because each spilled join needs buffers and files of its own.
- **Cost:** That stored input is gathered on one node, and about nine subqueries that each read the one before still reach the limit on
  relational operators, which is an error before any task runs. Beyond 60 repeated operators, a subquery can fail for a row that only an
  earlier subquery excludes. The first version took hidden columns of the skipped projections for join keys, which a second test found.
- **Tests:** `PlanShapeTest.doesNotDoubleThePlanForEachSubquery`, `subqueries.sql`.
