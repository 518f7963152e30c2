# FAIL24: an IN subquery across an outer join was not guarded

- **Found by:** an independent model-run test of the planner's fixes.
- **Symptom:** `a LEFT JOIN b ON a.s <> 'bad' AND b.id IN (SELECT ... CAST(a.s AS INTEGER))` failed on the excluded rows. The inner join answered.
- **Cause:** The subquery was taken for a possible join key, and so was joined to the right input with only that input's guards.
- **Fix:** A subquery that reads both inputs is no key, so the condition is evaluated in an inner join.
- **Cost:** Such queries read the preserved input twice.
- **Tests:** `subqueries.sql`.

## COALESCE did not guard a subquery
`COALESCE(x, (SELECT ... CAST(s AS INTEGER)))` failed for rows with an `x`. Only `CASE` passed its conditions to the joins that compute
subqueries; `COALESCE` now does too, also in `ON` (`subqueries.sql`). As with `CASE`, a subquery that can fail then reads the earlier ones again:
six of them take 17 scans instead of 6.
