# WRONG31: grouping sets merged two aliases of one expression

- **Found by:** an independent model-run test of SQL answers against DuckDB; PostgreSQL 15 confirmed it.
- **Symptom:** In `SELECT x AS a, x AS b ... GROUP BY CUBE (a, b)`, the sets `(a)` and `(b)` had the value in both columns, instead of NULL in one.
- **Cause:** A key was identified by its expression.
- **Fix:** With several grouping sets, each later item that `GROUP BY` names gets a distinct expression of the same value.
- **Second test:** In `SELECT 1 AS a, 1 AS c ... GROUP BY ROLLUP (a)`, `c` was NULL in the total. A literal that is no key now keeps its value.
- **Limit:** Columns that `*` stands for are not separated from an earlier item. A cast to a value's own type is no other key, as in PostgreSQL,
  but here that includes `NUMERIC` for a `DOUBLE`, and `TEXT` for a `VARCHAR`. Aliases separate them.
- **Cost:** The select list of such a query is bound twice.
- **Replaced** by [keys with an identity](../grouping-key-identity.md).
- **Test:** `aggregates.sql`.
