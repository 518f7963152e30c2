# WRONG23: after a set operation, ORDER BY used a column of another table

- **Found by:** an independent model-run test of SQL answers.
- **Symptom:** `SELECT o.ra, d.ra AS match_ra ... UNION ALL ... ORDER BY d.ra LIMIT 3` sorted by `o.ra`.
- **Cause:** The qualifier was dropped, and the rest matched with the output names.
- **Fix:** `SelectedColumns` resolves the name in each operand, and uses the position at which they select that column. Otherwise it is an error.
- **Cost:** A qualifier that names no selected column is no longer accepted.
- **Tests:** `expressions.sql`, `QueryErrorsTest`.
