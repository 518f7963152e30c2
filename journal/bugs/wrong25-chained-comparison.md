# WRONG25: a chain of comparisons selected all rows

- **Found by:** an independent model-run test of SQL answers.
- **Symptom:** `WHERE -10 <= dec <= 10` selected the whole sky.
- **Cause:** The grammar reads `(-10 <= dec) <= 10`, and a `BOOLEAN` compares with an integer, for `is_primary = 1`.
- **Fix:** A second comparison without parentheses is an error that names `BETWEEN`, unless it is with `TRUE` or `FALSE`. Only comparisons
  convert a `BOOLEAN` to a number implicitly; arithmetic and bit operators already refused it.
- **Cost:** `x > 0 = 1` needs parentheses.
- **Tests:** `QueryErrorsTest`, `expressions.sql`.
