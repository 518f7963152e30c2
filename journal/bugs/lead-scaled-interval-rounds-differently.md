# A multiple of an interval compared unequal to the same duration

- **Found by:** an independent model-run test of SQL answers, as a lead.
- **Symptom:** `t2 - t1 <= 5 * INTERVAL '1' HOUR` was false at exactly 5 hours.
- **Cause:** Durations are `DOUBLE` days, and `5 * (1 / 24.0)` is less than `5 / 24.0`.
- **Fix:** Sums, multiples and quotients of durations within one expression are computed in microseconds, and divided by the length of a day
  last. A duration that has become a column is an ordinary number.
- **Cost:** Such results can change in their last bit.
- **Tests:** `expressions.sql`.
