# HANG8: no job completed after a failure domain was renamed

- **Found by.** An independent model-run test of the code against its libraries.
- **Symptom.** On a cluster of one domain with a new host name, jobs were retried with "is stored in only 1 of 3 failure domains".
- **Cause.** Every name of a domain was recorded for good, and counted as another domain.
- **Fix.** `KnownWorkers` records the latest domain of each worker. A worker that is drained and down does not count. The error
  names the workers to start or drain. A domain that only an earlier version recorded still counts, since its workers may be down;
  `cluster drain` accepts its name.
- **Cost.** New entries under `/cluster/workers`. A write on a cluster with one live domain lists two metadata directories instead
  of one.
- **Test.** `ReplicatedFilesTest.writesSingleReplicaOnceOtherFailureDomainsAreRenamedOrDrained`.
