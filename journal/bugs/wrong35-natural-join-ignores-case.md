# WRONG35: NATURAL JOIN compared both `b` and `B` with one column

- **Found by:** an independent model-run test of the core.
- **Symptom:** `stars (id, b, B) NATURAL JOIN bins (B, weight)` returned no rows.
- **Cause:** Each left name was resolved in the right table alone.
- **Fix:** A left column is common only if its partner's name resolves back to it.
- **Cost:** None.
- **Test:** `joins.sql`.
