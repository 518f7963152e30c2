# Deleted jobs kept their user's share of the metadata store while a worker was down

**Found by** an independent model-run test of the fix of CRASH10.

**How it showed.** A user who had reached the share deleted all 1,832 jobs while one worker was down, and was still refused.

**Cause.** A tombstone waited up to seven days for an absent holder, even a drained one, with the job's whole record.

**Fix.** A waiting tombstone drops the request, result and error, and does not wait for a drained worker.

**Cost.** One more write. A tombstone still takes the overhead of an entry, so deleting very small jobs frees less until the worker returns or is drained.

**Test.** `ReplicaSafetyTest.keepsOnlyASmallTombstoneUntilItsAbsentHolderIsDrained`.
