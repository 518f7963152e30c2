# The alias of a constant grouping key was not NULL in expressions

- **Found by:** an independent model-run test of SQL.
- **Symptom:** `SELECT 'dr1' AS a ... GROUP BY ROLLUP (a) HAVING a IS NOT NULL` returned the total, and `COALESCE(a, 'total')` was `'dr1'` there.
- **Cause:** The alias was bound to the constant, and a constant inside an expression never matches a key.
- **Fix:** If a grouping set may omit the key, its alias is bound to a distinct expression, which grouping replaces by the key's column. An `IN` list does not fold it.
- **Cost:** After grouping, such an alias of a string is a `VARCHAR` value, without the implicit conversions of a literal.
- **Test:** `aggregates.sql`.
