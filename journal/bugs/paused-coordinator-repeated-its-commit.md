# WRONG54: a paused coordinator repeated its commit

- **Found by:** an independent model-run test that paused a coordinator just after it had sent a commit.
- **Symptom:** A dropped table returned with other rows. The default release went back from `dr2` to `dr1`.
- **Cause:** After the pause, the coordinator looked for the effect of its commit. Other clients had undone that effect, so it committed again.
- **Fix:** The commit leaves evidence that outlasts its effect. A `CREATE TABLE` or `DROP TABLE` without an `Idempotency-Key` gets a random one, whose outcome record stays for an hour.
  The catalog has the IDs of its last 32 switches; after more, the command reports an unknown outcome.
- **Cost:** One small record for an hour after each such statement.
- **Limit:** A pause of more than an hour outlasts the outcome record. Another query's job that its user has deleted during the pause can return, which changes no data.
- **Tests:** `JobCommitTest.doesNotCreateAJobAgainWhoseRecordIsGoneAfterAnUnknownOutcome`, `ReleaseCatalogTest.doesNotRepeatAPublishThatOthersHaveCompletedAndReplacedDuringAPause`.
