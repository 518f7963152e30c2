# A drain moved a chunk to a damaged surplus replica

- **Found by:** an independent model-run test of the operator's tools.
- **Symptom:** With `--replication 1`, a drain returned although the only intact copy of a chunk was on the drained worker. With more replicas, it cost one intact replica.
- **Cause:** A move prefers a worker that still has a surplus replica, which then counted by its size. No read had found its damage, since nothing reads such a replica but the scrub.
- **Fix:** A surplus replica that is assigned again is checksummed before it counts, and replaced if it is damaged. So are the files of a move that a worker finds when it starts.
- **Cost:** One local read of each such replica.
- **Test:** `ReplicaRepairTest.checksumsSurplusReplicaBeforeADrainMovesItsUnitBack`.
