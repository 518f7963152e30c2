# WRONG54: a paused coordinator repeated its commit

- **Found by:** an independent model-run test that paused a coordinator just after it had sent a commit.
- **Symptom:** A dropped table returned with other rows. The default release went back from `dr2` to `dr1`.
- **Cause:** After the pause, the coordinator looked for the effect of its commit. Other clients had undone that effect, so it committed again.
- **Fix:** The commit leaves evidence that outlasts its effect. A `CREATE TABLE` or `DROP TABLE` without an `Idempotency-Key` gets a random one, whose outcome record stays for an hour.
  The catalog has the IDs of its last 32 switches; after more, the command reports an unknown outcome.
- **Cost:** One small record for an hour after each such statement.
- **Remainder, found by reading:** A pause of more than an hour outlasted the outcome record, and a query's job that its user had deleted returned.
  A job's ID is now committed at most once. If the record is missing after an unknown outcome and its key is free, the submission starts again with a new ID, or fails with 503 if the metadata session has expired.
  So a user who lists and deletes a job during a short disconnection of its submitter, before the reply, can see a second job for that request.
- **Rejected:** Failing after every unknown outcome, which would refuse submissions at each change of the metadata leader. A time limit, since the monotonic clock stops in a suspended machine. A receipt in each commit, which would slow every submission.
- **Tests:** `JobCommitTest.doesNotCreateAJobAgainWhoseRecordIsGoneAfterAnUnknownOutcome`, `doesNotRunAStatementAgainAfterAPauseThatOutlastsItsOutcomeRecord`, `doesNotRestoreAJobThatWasDeletedBeforeItsSubmitterLearnedTheOutcome` and `runsAJobOnceWhoseFirstCommitWasLost`; `ReleaseCatalogTest.doesNotRepeatAPublishThatOthersHaveCompletedAndReplacedDuringAPause`.
