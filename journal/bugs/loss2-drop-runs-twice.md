# LOSS2: a synchronous DROP TABLE ran twice

- **Found by** an independent model-run test of requests under faults, and one of clients.
- **Symptom.** A partitioned coordinator answered a `DROP` through its peer. Two seconds later the table that the user had created since was gone.
- **Cause.** The statement was stored as a job and then forwarded or redirected like a query. The peer took the first job over, which resolved the name only then. A `CREATE TABLE` likewise ran as two jobs, so it could come back after its `DROP`.
- **Fix.** A table change takes one route once, and no layer restarts it. The commit that queues a `DROP` names the job of its table, or that there is none, so even a statement that the client repeats after a 503 cannot remove a later table.
- **Cost.** A statement that reaches a coordinator in the first second of a partition waits for its job to move, or gets 503, instead of being forwarded. Queueing a `DROP` takes one more quorum write.
- **Test.** `JobCommitTest.neverDropsALaterTableOfTheSameName`; `CoordinatorPartitionTest.handsOverTheJobOfATableChangeInsteadOfRepeatingIt`.
