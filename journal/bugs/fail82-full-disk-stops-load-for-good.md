# FAIL82: a load that met a full disk did not resume on added workers

- **Symptom.** Repeating the load after adding workers failed on the same disk. The error named neither the worker nor the disk.
- **Cause.** Every attempt used the placement for the load's first workers, and replaced only those that were gone.
- **Fix.** Each attempt asks the workers for their free space and their written chunks, and `PlacementFitter` moves the unwritten replicas that have no room. Space errors name the worker and its directories.
- **Tests.** `FullDiskLoadTest`, `LoadSpaceTest`.
