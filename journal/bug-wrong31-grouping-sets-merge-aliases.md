# WRONG31: grouping sets merged two aliases of one expression

- **Found by:** an independent model-run test of SQL answers against DuckDB; PostgreSQL 15 confirmed it.
- **Symptom:** In `SELECT x AS a, x AS b ... GROUP BY CUBE (a, b)`, the sets `(a)` and `(b)` had the value in both columns, instead of NULL in one.
- **Cause:** A key was identified by its expression.
- **Fix:** With several grouping sets, each later item that `GROUP BY` names gets a distinct expression of the same value.
- **Limit:** Columns that `*` stands for are not separated from an earlier item.
- **Cost:** The select list of such a query is bound twice.
- **Test:** `aggregates.sql`.
