# LOSS18 and LOSS21: a coordinator that was cut off from the workers stopped repair

- **Found by.** An independent model-run test of the operator's tools.
- **Symptom.** While `coordinator-0` reached the metadata store but no worker, no release was repaired, nor was its share of the
  personal tables. Three workers lost 30 s apart took all replicas of some chunks.
- **Cause.** Membership alone decided which coordinator publishes placements, and how the jobs are divided.
- **Fix.** `MaintenanceRoles`: a coordinator that gets answers from at most half of the workers in two successive polls sets an
  ephemeral flag, and the others take both tasks. One that has completed no round of planning for 30 s gives up the publication.
- **Cost.** Two directory listings a second for each coordinator. Health fails while a coordinator
  is cut off.
- **Test.** `ReplicaRepairTest.repairsWhileFirstCoordinatorIsCutOffFromWorkers`.
