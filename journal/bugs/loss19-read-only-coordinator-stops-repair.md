# LOSS19: a coordinator with a read-only disk stopped repair

- **Found by.** An independent model-run test of the operator's tools.
- **Symptom.** It answered queries on a new release with 503, and no release of the cluster was repaired.
- **Cause.** Manifests and placements were read only through a local copy, except on a full disk.
- **Fix.** They are read into memory from any node, and the local copy is optional. A coordinator whose planning fails also gives
  up the publication of placements (LOSS18).
- **Cost.** None.
- **Test.** `ReplicaRepairTest.repairsWhileCoordinatorCannotWriteToItsDisk`.
