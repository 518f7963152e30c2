# FAIL50: frequent appends kept moved replicas on the disk

- **Found by:** an independent model-run test of the operator's tools.
- **Symptom:** A drained worker deleted nothing while appends were more frequent than `repair.deletion_delay`.
- **Cause:** Each version's inventory started the delay again, and a file stays while any inventory lists it.
- **Fix:** The delay belongs to the `ReplicaFile`, which all versions share.
- **Cost:** None.
- **Tests:** `SharedFileTest.deletesMovedReplicasWhileNewVersionsArrive`.
