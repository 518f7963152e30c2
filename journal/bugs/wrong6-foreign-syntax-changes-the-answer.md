# WRONG6: syntax of other dialects changed the answer

- **Found by:** an independent model-run test of SQL answers, and one with DuckDB's test queries.
- **Symptom:** `//` dropped the rest of its line, `ANTI JOIN` and `SEMI JOIN` ran as inner joins, and `ROW_NUMBER() OVER ()` ignored its
  subquery's order.
- **Cause:** Calcite's lexer skips `//` as a comment. An unreserved word after a table is its alias. A subquery's order was applied only
  above the windows.
- **Fix:** `//`, the joins `ANTI`, `SEMI`, `ASOF` and `POSITIONAL`, and postfix `ISNULL` and `NOTNULL` are errors that say what to write. A
  window function without `ORDER BY` that depends on the order of its rows follows the subquery's.
- **Cost:** Such a window now sorts. A `//` comment, and one of those words as an alias without `AS` in that position, must be rewritten.
- **Tests:** `QueryErrorsTest`, `windows.sql`, `expressions.sql`.
