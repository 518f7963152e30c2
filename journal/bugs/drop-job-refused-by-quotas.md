# An asynchronous DROP TABLE was refused by the quotas that it would free

- **Found by.** A lead from a model's reading of the code, confirmed by a run.
- **Symptom.** A user whose table's job had reached `max_stored_rows` or `max_stored_jobs` could not submit its `DROP TABLE`.
- **Cause.** Only a synchronous `DROP` was exempt.
- **Fix.** A `DROP` job is exempt from the quotas on rows and bytes, and may exceed `max_stored_jobs` by one. A full exemption would let a user store any number of jobs.
- **Test.** `JobRequestTest.dropsTableAsJobAtTheQuotasThatTheTableUses`.
