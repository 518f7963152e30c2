# CRASH22: forty queries on generate_series ended a coordinator

- **Found by:** an independent model-run test of one user's load on nodes of 1 GB.
- **Symptom:** Forty concurrent counts of a series of 100,000 rows, or one statement with 70 series, exhausted the heap.
- **Cause:** The planner expanded a series into a constant for each row, 17 MB in all. A short statement is planned without a reservation, since its plan is assumed to be small.
- **Options:** Counting the rows as tokens of the statement would have refused or queued valid queries, for memory that they do not need.
- **Fix:** The plan holds the start, the step and the row count, and the executor generates one batch at a time. Checkpoints have version 4, so an earlier coordinator plans such a job again.
- **Cost:** A join of a short series with an ID column is routed at run time, and no longer pruned by the planner.
- **Tests:** `DialectErrorsTest.keepsThePlanOfASeriesSmall`; `dialect.sql` has the values.
