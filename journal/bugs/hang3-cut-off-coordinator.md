# HANG3: a cut-off coordinator kept jobs and failed a download

- **Found by** an independent model-run test of requests under faults, and one of clients.
- **Symptom.** On a coordinator that reached no worker, four of five jobs had not moved after 75 s, and the first download got 503.
- **Cause.** Only unavailable chunks caused a handover; other failures were retried for five minutes. A download chose its route once, before its own reads revealed the partition.
- **Fix.** A job that fails as unavailable moves once a registered worker has been silent for `query.unavailable_grace`. A download that has sent nothing is repeated through the peer if the route has changed.
- **Cost.** The first download still waits for its reads to fail, which took 7 to 12 s.
- **Test.** `CoordinatorPartitionTest.handsOverTheJobOfATableChangeInsteadOfRepeatingIt`; `ResultDownloadTest.forwardsADownloadWhoseFailureRevealsAPartition`.
