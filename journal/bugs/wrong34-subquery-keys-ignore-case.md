# WRONG34: a grouped query confused subqueries on the columns `b` and `B`

- **Found by:** an independent model-run test of the core. A regression of the fix of WRONG4, which was not released.
- **Symptom:** `GROUP BY (SELECT b ...), (SELECT B ...)` had one key, and both columns had the values of `b`.
- **Cause:** Subqueries were matched with keys by their text in lower case.
- **Fix:** A name keeps its case in that text if one `SELECT` in or around the subquery has columns or aliases with that name in several cases.
- **Cost:** Such a name must have the same case wherever a key is repeated.
- **Test:** `aggregates.sql`.
