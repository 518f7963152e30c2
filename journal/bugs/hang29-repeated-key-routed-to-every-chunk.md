# HANG29: a repeated key was routed to every chunk

- **Found by:** an independent model-run test of secondary indexes.
- **Symptom:** `k IN (subquery)` wrote gigabytes on the coordinator if the subquery repeated a frequent key or a sentinel ID.
- **Cause:** Routing writes one copy of each row for each chunk of its key.
- **Fix:** The input of a semi or anti join loses its duplicates before it is routed by key.
- **Second fix:** Inner and outer joins still copied each row. They now broadcast the rows whose key may be frequent, and route one placeholder for each such key, so that its chunks are read.
  These are the rows with a sentinel ID, or all rows of a join by index key unless an upload shows that no key occurs more than 8 times.
- **Option:** A shared partition in the routed output would need no plan, but a worker of 0.4.0 would not read it, and would omit those rows during a rolling upgrade.
- **Cost:** An aggregation on the coordinator, and for sentinel IDs two more stages. Each task of such a join by index key fetches all rows, as it does without the index. Not measured.
- **Tests:** `PlanShapeTest`, `FrequentKeyRoutingTest`, where 100 rows had about 2,440 copies in 48 chunks.
