# A subquery that repeated a grouping key did not match it

- **Found by:** an independent model-run test of SQL. A regression of the fix of WRONG34, which was not released.
- **Symptom:** With `AS FLAGS` in a subquery of `HAVING`, the repeated key `(SELECT MAX(FLAGS) ...)` was not NULL in a total, or was refused as ungrouped.
- **Cause:** The case-sensitive names came from all scopes bound so far, so a key's signature changed during binding.
- **Fix:** They come from the subquery's own scopes and the enclosing ones.
- **Cost:** None.
- **Test:** `aggregates.sql`.
