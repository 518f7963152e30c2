# SEC3: job quotas could be bypassed

- **Found by** an independent model-run test of clients and security.
- **Symptom.** Six synchronous `CREATE TABLE` statements ran as six jobs under `max_active_jobs=1`. Pending jobs that were created in advance ran past `max_stored_rows`.
- **Cause.** Only the creation of a job through `/tap/async` checked the quotas.
- **Fix.** A synchronous `CREATE TABLE` goes through the same check, and its job is deleted before the response. Starting a pending job checks the stored rows and bytes. `DROP TABLE` is exempt, so that a user at a quota can free space.
- **Cost.** A synchronous table change waits for one more commit.
- **Test.** `JobRequestTest.appliesJobQuotasToASynchronousCreateButNotToADrop` and `refusesToStartAPendingJobBeyondTheRowQuota`.
