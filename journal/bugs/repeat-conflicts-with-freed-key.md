# A repeated statement failed with 409 although its key was free

**Found by** an independent model-run test. Six clients repeated keyed statements through two coordinators, and closed most connections after 4 to 200 ms.
Three `CREATE TABLE` statements with an upload got "a concurrent request has the same Idempotency-Key" within a minute, and created no table. No release had this bug.

**Cause.** The repeat found the key taken by the first request. That request's disconnect then deleted its job and freed the key, before the repeat
looked for the job to wait for. It returned the conflict, and clients do not retry a 409.

**Fix.** `JobSubmitter` creates the job again, with a new ID, if the key is free after a conflict. Each further attempt needs another request that takes
and frees the key. Answering 503 instead would have left the retry to the client, and `skyshard query` repeats no 503.

**Test.** `JobCommitTest.createsAJobIfAConcurrentRepeatTakesAndFreesItsKey`.
