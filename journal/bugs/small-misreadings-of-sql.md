# Small silent misreadings of SQL

**Found by** independent model-run tests of SQL answers and of the planner's fixes, which compared with PostgreSQL and DuckDB.

| symptom | cause | fix |
| --- | --- | --- |
| `QUALIFY rn = 1` in a subquery read the `rn` of the enclosing query. | Any visible column hid an alias. | In `QUALIFY`, the alias hides the outer column. `HAVING` keeps the standard's rule. |
| `ROUND(z::numeric, 2)` was an integer. | Calcite reads `NUMERIC` as `DECIMAL`, which has no fraction here. | Without a precision it is `DOUBLE`, except [for integers](wrong30-numeric-rounds-integers.md). |
| `IN ('r' 'i')` matched `'ri'`. | Calcite requires a line break between the parts only in its validator. | An error. |
| `ORDER BY 1.0` did not sort. | It was a constant key. | An error. |
| `x > 0 IS DISTINCT FROM y > 0` was grouped from the left. | Calcite gives these operators one precedence. | An error, as for other chains. |
| `DATE '2024-01-31 12:00:00'` kept its time. | The literal's keyword was ignored. | Midnight, as with `CAST`. |
| A key of `PARTITION BY` that starts with a subquery was a syntax error. | Calcite's grammar. | `PartitionKeys` wraps it in `COALESCE`. |
| `AREA` of a circle around NULL was a number. | Only the radius was read. | NULL. |

**Cost:** None in speed. **Tests:** `expressions.sql`, `subqueries.sql`, `geometry.sql`, `windows.sql`, `QueryErrorsTest`.
