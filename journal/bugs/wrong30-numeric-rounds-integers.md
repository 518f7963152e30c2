# WRONG30: a cast to NUMERIC rounded large integers

- **Found by:** a model-run review of an earlier fix. The regression was not released.
- **Symptom:** `id::numeric * 3` was rounded beyond 2^53, and `SUM(object_id::numeric)` was an error. 202bcee answered both exactly.
- **Cause:** `NUMERIC` had become `DOUBLE`, so that it keeps a fraction. No type here keeps both a fraction and all digits.
- **Fix:** An integer becomes a `DECIMAL`, which differs from PostgreSQL's `NUMERIC` in a division. If the statement has a division in `DECIMAL`
  that reads such a cast, or a `DECIMAL` column or subquery, it is bound again with `DOUBLE`. That also covers a value that reaches the division through a subquery, window or aggregate.
- **Second test:** An independent model-run test found that an unrelated `SUM(y) / COUNT(*)` also caused the switch. It no longer does.
- **Limit:** In such a statement, every cast to `NUMERIC` is `DOUBLE`: it fails from 2^53, later products round, and its text is `1.0`.
  A cast of a text column also fails from 2^53. `DECIMAL` stays exact.
- **`DECIMAL(p, s)`:** See [the verdicts](sql-leads-in-0.5.0.md).
- **Cost:** Such a statement is bound twice.
- **Tests:** `expressions.sql`, `QueryErrorsTest.failsACastToNumericThatWouldLoseDigits`.

## Large values that need no rounding

- **Found by:** an independent model-run test of the fix for `DECIMAL(p, s)`.
- **Symptom:** `CAST('6.02e23' AS DECIMAL(30, 2))` and `CAST(SUM(x) AS DECIMAL(38, 4)) / COUNT(*)` failed from 2^53. 0.4.0 answered both.
- **Cause:** The check tested the magnitude, not the rounding.
- **Fix:** A text fails only if the `DOUBLE` has other digits. A factor in a division has no check, since the quotient is rounded as much. A difference keeps it.
- **Regression:** At first an integer that a `DOUBLE` holds exactly passed too. A second model-run test showed that `ROUND` changed 187 of 1,000 such IDs, and that `+ 1` left the others unchanged. These fail again.
- **Limit:** Such an integer still fails if a subquery returns the cast, or an aggregate reads it.
- **Cost:** Two casts for each value from 2^53; not measured.
- **Tests:** `BoundaryValueTest`.
