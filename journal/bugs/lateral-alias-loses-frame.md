# An alias in a LATERAL subquery lost its frame

- **Found by:** an independent model-run test of the planner's fixes.
- **Symptom:** `p` and `q` of `LATERAL (SELECT l AS p, b AS q)` were read as ICRS.
- **Cause:** A select list searched only its own tables for the other coordinate, not those of the enclosing queries.
- **Fix:** It searches all visible columns.
- **Cost:** None.
- **Tests:** The `LATERAL` cases of `frames.sql`.
