# `b` and `B` were ambiguous after a join merged one of them

- **Found by:** an independent model-run test of SQL.
- **Symptom:** After `stars (id, b, B) NATURAL JOIN bins (B, weight)`, or `USING (B)`, both names were refused as ambiguous.
- **Cause:** Letter case decides only between columns of one table, and a merged column has no qualifier.
- **Fix:** A merged column belongs to each table whose merged input has exactly its name.
- **Cost:** None.
- **Test:** `joins.sql`.
