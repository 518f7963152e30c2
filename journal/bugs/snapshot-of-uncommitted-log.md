# An elected leader took a snapshot of uncommitted writes

- **Found by:** a model's reading of ZooKeeper 3.9.6, and then an independent model-run test.
- **Symptom:** One member kept a job's deletion that was never committed, and the workers deleted its result.
- **Cause:** `Leader.lead` takes a snapshot before any follower connects. If that leader fails and the next one truncates its log, it reloads the snapshot, and serves writes that no other member has.
- **Fix:** The leader takes its snapshot after a quorum has acknowledged its log.
- **Cost:** None; the snapshot only moves within the election.
- **Test:** `AbandonedLeaderTest.takesNoSnapshotOfALogThatNoQuorumHasAccepted`.
