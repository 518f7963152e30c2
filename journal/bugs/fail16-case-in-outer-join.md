# FAIL16: a CASE in an outer join did not guard its subquery

- **Found by:** an independent model-run test of the fix of FAIL2.
- **Symptom:** In an outer join's `ON`, a `CASE` that reads both inputs did not protect a subquery's `CAST` from bad values.
- **Cause:** The subquery was joined to one input, where the `CASE` condition cannot be evaluated.
- **Fix:** Such a condition is evaluated in an inner join, and the preserved input is joined with the matches by a row key.
  The [other conjuncts](outer-join-conjuncts-guard-no-subquery.md) guard it likewise.
- **Cost:** Those queries read the preserved input twice.
- **Tests:** The last cases of `subqueries.sql`.
