# FAIL18: regrouped workers could be neither drained nor repaired

- **Found by.** An independent model-run test of the fix of LOSS12. The case of results was a lead from reading.
- **Symptom.** After four workers with three replicas were regrouped into two racks, a drain failed and a dead worker's chunks stayed. A
  result kept a dead holder for good, and so failed health, although its rack had another replica.
- **Cause.** A replica could move only to a domain without another one. The placement kept a worker's old domain unless something moved. A
  result dropped a dead holder only once it had as many domains as holders.
- **Fix.** Without an unused domain, a replica that shares its domain moves within it, or elsewhere while a verified one stays. A changed domain
  is stored at once. A safe file drops a dead holder whose last domain has an intact replica.
- **Cost.** One new placement for each change of a domain. Regrouped workers are now also balanced.
- **Test.** `MovePlannerTest.movesReplicasThatShareFailureDomainOffDrainedOrDeadWorker`,
  `ReplicatedFilesTest.forgetsDeadHolderOfThreeOnceItsFailureDomainHasAnotherReplica`.
