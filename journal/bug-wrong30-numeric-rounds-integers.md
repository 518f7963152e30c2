# WRONG30: a cast to NUMERIC rounded large integers

- **Found by:** a model-run review of an earlier fix. The regression was not released.
- **Symptom:** `id::numeric * 3` was rounded beyond 2^53, and `SUM(object_id::numeric)` was an error. 202bcee answered both exactly.
- **Cause:** `NUMERIC` had become `DOUBLE`, so that it keeps a fraction. No type here keeps both a fraction and all digits.
- **Fix:** An integer becomes a `DECIMAL`, which differs from PostgreSQL's `NUMERIC` in a division. If the statement has a division in `DECIMAL`,
  it is bound again with `DOUBLE`. That also covers a value that reaches the division through a subquery, window or aggregate.
- **Limit:** In such a statement, every cast to `NUMERIC` is `DOUBLE`: it fails from 2^53, and later products round. `DECIMAL` stays exact.
- **Cost:** Such a statement is bound twice.
- **Tests:** `expressions.sql`, `QueryErrorsTest.failsACastToNumericThatWouldLoseDigits`.
