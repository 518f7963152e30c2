# LOSS13: a value-added catalog was staged without its files

- **Found by.** An independent model-run test of loads and file readers.
- **Symptom.** A worker was added during the load. After the publication, 107 of 237 chunks had no verified replica, and queries
  failed.
- **Cause.** Staging verified the placement that the load had written to, and the commit substituted the parent's present one.
- **Fix.** Before each attempt to commit, `DependentReplicas` copies and verifies the files that the parent's placement in that
  catalog version requires. A move that was planned without knowledge of the new catalog is not committed.
- **Cost.** Staging waits for those copies.
- **Test.** `ReplicaRepairTest.stagesValueAddedCatalogOnPresentWorkersOfItsParent`.
