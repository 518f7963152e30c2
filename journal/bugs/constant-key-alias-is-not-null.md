# The alias of a constant grouping key was not NULL in expressions

- **Found by:** an independent model-run test of SQL.
- **Symptom:** `SELECT 'dr1' AS a ... GROUP BY ROLLUP (a) HAVING a IS NOT NULL` returned the total, and `COALESCE(a, 'total')` was `'dr1'` there.
- **Cause:** The alias was bound to the constant, and a constant inside an expression never matches a key.
- **Fix:** If a grouping set may omit the key, its alias is bound to a distinct expression, which grouping replaces by the key's column. An `IN` list does not fold it.
- **Cost:** After grouping, such an alias of a string is a `VARCHAR` value, without the implicit conversions of a literal.
- **Replaced** by [keys with an identity](../grouping-key-identity.md), after a second independent test found the following.
  - WRONG36: with the key `1 + 1 AS a`, `2 IN (a, 3)` is true in the total, as in 202bcee, since the list is folded before grouping. Since the fix, a written
    `COALESCE(2, 2)` beside the key `2 AS a` is NULL there, because that is the distinct expression.
  - FAIL32: since the fix, `ROUND(x, a)` does not match the key `ROUND(x, 2)`, and a string's alias lacks a literal's conversions inside other keys too.
- **Tests:** `aggregates.sql`.
