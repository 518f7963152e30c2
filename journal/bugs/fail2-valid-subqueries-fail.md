# FAIL2: valid subqueries failed

- **Found by:** an independent model-run test of SQL answers.
- **Symptom:** `RAND` in a subquery that is correlated with a child table gave status 500. Six `LATERAL` aggregates, `GROUP BY` of a
  repeated subquery, and a `CAST` that `CASE` guards before `IN (SELECT ...)` gave 400.
- **Cause:** `ViewPlan` took the row ID for a stored column. The next two have the causes of CRASH2 and WRONG4. A subquery was joined for
  all rows, without the conditions of the enclosing `CASE`.
- **Fix:** `ViewPlan` checks the index. The domain of a subquery that can fail is filtered by the condition under which `CASE` reaches it.
- **Cost:** None.
- **Tests:** `RandomFunctionTest`, `subqueries.sql`, `PlanShapeTest.doesNotDoubleThePlanForEachSubquery`.
- **Follow-up:** A second test found that guards which read earlier subqueries doubled the plan for each branch. They are now omitted at
  the threshold of CRASH2. The fuzzer found that a rewrite could give the references of a shared relation different columns, which
  `Relations.mapInputs` now prevents.
- **Remainder:** [FAIL16](fail16-case-in-outer-join.md).
