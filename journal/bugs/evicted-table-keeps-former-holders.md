# A waiting query reread a small table from its former holders

- **Found by.** A lead from a model's reading of the code, confirmed by a unit test.
- **Symptom.** `UNAVAILABLE` when a table and its list of parts had left the coordinator's caches, and all holders of the list had been replaced.
  A job retried with a new plan, so nothing was lost.
- **Cause.** The query kept the record that it had read while planning.
- **Fix.** After a failed read of the list, the record is read again. There is no cost.
- **Test.** `ResultTablesTest`.
