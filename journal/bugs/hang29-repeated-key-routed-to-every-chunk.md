# HANG29: a repeated key was routed to every chunk

- **Found by:** an independent model-run test of secondary indexes.
- **Symptom:** `k IN (subquery)` wrote gigabytes on the coordinator if the subquery repeated a frequent key or a sentinel ID.
- **Cause:** Routing writes one copy of each row for each chunk of its key.
- **Fix:** The input of a semi or anti join loses its duplicates before it is routed by key.
- **Not covered:** Inner and outer joins, and rows that differ in another column of the condition, are still copied. Each copy meets a row of its key, so the copies do not
  exceed the join's pairs before other conditions.
- **Cost:** One aggregation on the coordinator; not measured.
- **Tests:** `PlanShapeTest`.
