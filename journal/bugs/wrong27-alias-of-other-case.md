# WRONG27: the alias "G" resolved to the alias "g"

- **Found by:** an independent model-run test of SQL answers.
- **Symptom:** With the aliases `"g"` and `"G"`, `"g" - "G"` was 0. `SELECT "g" FROM t ORDER BY "G"` sorted by `g`.
- **Cause:** Aliases were stored by their lower-case name, and `ORDER BY` took an output of any case before the exact column.
- **Fix:** Case chooses between aliases as between columns. `ORDER BY` takes the exact column if its table has both cases, or if the name is quoted.
- **Cost:** None.
- **Tests:** `expressions.sql`, `QueryErrorsTest`.
