# WRONG14: a job mixed two releases, or two versions of a table

- **Found by** an independent model-run test of requests under faults and takeovers.
- **Symptom.** After a metadata outage and a publish, a job completed with 125,005 rows of dr1 and 75,057 of dr2. After a takeover, another joined two versions of a personal table.
- **Cause.** The scan started while its pins were being committed. If that commit failed, the next attempt pinned the then current sources, but continued from the old ledger or adopted the old tasks.
- **Fix.** The pins are committed before the first task, and the commit refuses to replace other pins. Saved ledgers carry a hash of all sources and are discarded if it differs, and the keys of adopted output name the jobs of personal tables. The hash includes the rows of `TAP_SCHEMA`, which no pin holds: a resumed job could mix two versions of it (a lead from reading).
- **Cost.** A job waits for two metadata writes before its first task, which took 2 to 3 ms each in job-latency.md. Checkpoints have one more field. A job that reads `TAP_SCHEMA` starts again if that has changed.
- **Test.** `JobCommitTest.readsTheReleaseThatItNamesAfterTheCommitOfItsPinsFails` and `discardsItsLedgersWhenTapSchemaHasChanged`; `OutputKeysTest`.
