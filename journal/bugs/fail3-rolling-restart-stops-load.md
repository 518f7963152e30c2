# FAIL3: a rolling restart stopped a load, and `load --publish` could not be repeated

- **Found by.** An independent model-run test of loads and file readers.
- **Symptom.** The third restart of a worker ended a load with "workers failed in 3 attempts without progress". A repeated command
  failed with "already exists and is PUBLISHED".
- **Cause.** Every lost process counted as a crash. Equal inputs were recognized only in the state STAGED.
- **Fix.** A node that gets SIGTERM records that (`PlannedShutdowns`). Such a stop, a drain and an outage of the metadata store
  count as no failure of a load, nor do unavailable nodes in the next 10 minutes, unless one crashes. Equal inputs are recognized
  in the state PUBLISHED too.
- **Cost.** One metadata write at each shutdown, and half a second for each retry of a load.
- **Test.** `ReleaseLoadTest.finishesThroughRollingRestart` and `repeatsLoadOfPublishedRelease`.
