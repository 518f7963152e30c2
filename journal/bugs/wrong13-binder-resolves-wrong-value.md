# WRONG13: three names and types differed from standard SQL

- **Found by:** an independent model-run test of SQL answers, against PostgreSQL.
- **Symptom:** `HAVING` preferred an alias to an outer query's column. The `USING` column of an integer and a `DOUBLE` was an integer.
  `SUM(1) OVER ()` skipped the subtotals of a `ROLLUP` with the key 1.
- **Cause:** The rule that prefers an alias to an ungrouped column also applied to outer columns. `USING` kept one side's type. A constant
  window argument was replaced by the equal key.
- **Fix:** All three follow the standard and PostgreSQL, from which DuckDB differs here.
- **Cost:** None.
- **Tests:** The last cases of `subqueries.sql`, `joins.sql` and `windows.sql`.
