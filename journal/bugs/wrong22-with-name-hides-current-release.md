# WRONG22: an unqualified table read an old release if a WITH query had its name

- **Found by:** an independent model-run test of SQL answers.
- **Symptom:** In `WITH p AS (... dr1.object), object AS (SELECT ... FROM object)`, the inner `object` read dr1 instead of being an error.
- **Cause:** The search for unqualified tables, which decides whether the current release is pinned, ignored the scope of `WITH` names.
- **Fix:** It follows their scope. Its only other caller, the check for recursion, now also refuses a reference to a later query of
  `WITH RECURSIVE`, which read the table of that name. Everything else gets its tables from the binder.
- **Cost:** None.
- **Tests:** `QueryErrorsTest`, `expressions.sql`.
