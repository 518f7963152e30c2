# FAIL28: the store stopped for a minute although a majority was up

- **Found by.** The project's fault test, seed 9805: 370 forbidden errors after a partition of one member and a kill of another.
- **Symptom.** Two healthy members stayed `electing` for 60 s. Queries without a release's name, and all job requests, failed with `UNAVAILABLE`.
- **Cause.** A member that received no connections won an election, and its voters gave up and elected another. ZooKeeper then waits for followers for
  `initLimit`, which is 60 s so that a snapshot can be transferred. Meanwhile the member votes for nobody else, so the next failure left no quorum.
- **Fix.** The wait for followers to connect and accept the epoch ends after 5 s. The transfer keeps its 60 s. ZooKeeper's own `leader.maxTimeToWaitForEpoch` was not enough:
  it needs a message from one of the voters, and the voter may be the member that failed.
- **Cost.** An election is repeated if the followers need over 5 s to store an epoch.
- **Test.** `AbandonedLeaderTest`.
