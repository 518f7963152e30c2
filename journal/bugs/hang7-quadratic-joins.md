# HANG7: a row NOT IN and a range join on timestamps ran as nested loops

- **Found by:** an independent model-run test of SQL answers.
- **Symptom:** Each compared 10^11 pairs, and gave no answer in 60 s.
- **Cause:** `NOT IN` on rows searched all pairs for a NULL comparison unless statistics excluded NULLs, which uploads and personal tables
  lack. The interval index accepted only numbers, and no integer arithmetic that might overflow, which included every difference of
  timestamps.
- **Fix:** The search for a NULL comparison is two joins, each of which reads only the rows of one input that have a NULL. Timestamps are
  indexed by their microseconds. Integer sums are bounded in `DOUBLE`, with a slack for the rounding.
- **Cost:** `NOT IN` reads its left input once more. Its time still grows with the rows that have a NULL times the rows of the other input.
- **Tests:** `PlanShapeTest`, `joins.sql`, `subqueries.sql`.
