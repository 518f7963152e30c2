# The conjuncts of an outer join's ON did not guard its subquery

- **Found by:** an independent model-run test of the fix of FAIL16.
- **Symptom:** `a LEFT JOIN b ON a.id = b.id AND (SELECT ... CAST(b.label AS INTEGER)) > 1` failed on a row of `b` without a partner.
- **Cause:** Without a `CASE`, the subquery was joined to all rows of its input.
- **Fix:** If a subquery can fail for some rows, the condition is evaluated in an inner join, as for FAIL16. If the subquery may supply the only
  join key, it stays on its input, guarded by the conjuncts on that input that cannot fail: every row that passes them reaches the key.
- **Cost:** Such queries read the preserved input twice.
- **Tests:** The last cases of `subqueries.sql`.
