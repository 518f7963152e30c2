# A drain released a stopped worker with the only replica of value-added rows

- **Found by.** An independent model-run test of the operator's tools.
- **Symptom.** With one replica, a worker stopped after its parent chunks had moved but before their value-added files had. The drain then printed "holds no replica".
- **Cause.** A move does not wait for files of which no live worker has a replica, and a worker that is down cannot report that it still stores them. The same held
  for any moved chunk whose new replicas were lost.
- **Fix.** The drain of a worker that is down fails while any release has unavailable chunks, and says so. Starting the worker restores them.
- **Cost.** It also fails if those chunks are on other workers that are down.
- **Test.** `ReplicaSafetyTest.refusesToConfirmDrainOfDeadWorkerWhoseMovedChunksAreUnavailable`.
