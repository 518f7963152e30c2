# K14: a parent with millions of children exhausted the heap

- **Found by:** a review of the project's own records, and confirmed by a run.
- **Symptom:** Every query on a child table in which one parent has 12 million rows exhausted a worker of 700 MB. As many orphans did not.
- **Cause:** A batch of children ended only at a parent boundary.
- **Fix:** Beyond four times the batch size, a parent's children are read in ordinary batches without run information, as orphans are.
  Clustered operators then find the boundaries themselves, and spill a large cluster.
- **Cost:** Those rows skip the fast paths for runs.
- **Tests:** `SharedScanTest.dividesTheChildrenOfALargeParentIntoBatches`.
